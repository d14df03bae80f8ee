package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.witness.SimulatedWitness;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store accepts a create of an existing key, as MinIO does after a disk read error. The log buckets are 1 to 3. */
class SealOverwriteTest {
    /** Bucket 3 is down during the takeover, so the log's seals are in buckets 1 and 2. */
    @ParameterizedTest
    @CsvSource({
        "0, .*,          '',                      ''",
        "0, .*,          .*/E1/journal/.*,        ''",
        "1, .*,          .*/E1/journal/.*,        ''",
        "0, .*,          .*/fence/O0,             ''",
        "0, .*,          .*/fence/O1,             ''",
        "1, .*,          .*b1,                    ''",
        "3, .*/log/.*b1, '',                      .*b2",
        "3, .*/log/.*b1, .*b2,                    ''",
        "3, .*/log/.*,   '',                      ''",
        "3, .*/log/.*,   '',                      .*(?<!b[123])",
        "3, '',          .*b1|.*/E1/journal/.*,   .*b2",
        "3, .*,          .*b1,                    .*b2"
    })
    void fencedOwnerAcknowledgesNothing(
            int logBucketCount, String overwrittenKeys, String lostKeys, String unreachableKeys) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            cluster.injectFault(request -> request.key().endsWith(".b3"), TRANSIENT_FAILURE);
            cluster.openContainer("next").close();
            cluster.getObjects().keySet().removeIf(key -> key.replace(".b0", "").matches(lostKeys));
            cluster.store.setFaultInjector(request -> {
                if (request.key().matches(unreachableKeys)) {
                    return TRANSIENT_FAILURE;
                }
                return request.key().matches(overwrittenKeys)
                        ? new StoreFault.OverwriteObject()
                        : new StoreFault.None();
            });

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(1, "x")));
        });
    }

    /** Bucket 3 is down during the takeover, so it has neither a seal nor a fence. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void fencedOwnerAcknowledgesNothingAfterTheLossOfAllLogSealsAndFences(int logBucketCount) {
        runScenario(cluster -> {
            cluster.useWitness();
            cluster.useBuckets(1, logBucketCount);
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            cluster.injectFault(request -> request.key().endsWith(".b3"), TRANSIENT_FAILURE);
            cluster.openContainer("next").close();
            cluster.clearFaults();
            String lostKeys = logBucketCount == 0 ? "c3/E1/(log/O2|fence/).*" : "c3/E1/(log/O2|fence/O1).*";
            cluster.getObjects().keySet().removeIf(key -> key.matches(lostKeys));

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(1, "x")));
        });
    }

    /** No probe for the next epoch would find this contender. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void ownerAcknowledgesNothingBetweenTheSealsAndTheClaim(int logBucketCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            var _ = cluster.holdCreates("next", "/epoch/");
            var _ = cluster.createContainer("next", TestCluster.CONTAINER_ID).open(TakeoverHint.NONE);
            cluster.sleepMillis(1500);
            cluster.injectFault(_ -> true, new StoreFault.OverwriteObject());

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(1, "x")));
        });
    }

    @Test
    void fencedOwnerDeletesNothing() {
        runScenario(cluster -> {
            SimulatedProcess node = cluster.simulation.startProcess("zombie");
            Container zombie = cluster.openContainer(node);
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.append(zombie, writer.newAppend(1, "acknowledged"));
            cluster.sleepMillis(1000);
            node.pause();
            cluster.openContainer("next").close();
            cluster.injectFault(request -> request.clientName().equals("zombie"), new StoreFault.OverwriteObject());
            node.resume();

            cluster.environment.scheduler().awaitCompletion(zombie.collectNow());

            assertThat(cluster.getObjects()).containsKey("c3/E1/log/O2");
            assertThat(cluster.readAll(cluster.openContainer("last"), writer)).isEqualTo("acknowledged");
        });
    }

    /** The log's fences are lost while the contender's seals are on their way, and those then replace the owner's copies. */
    @ParameterizedTest
    @EnumSource(names = {"AVAILABLE", "REFUSING"})
    void sealsReplaceNoCommittedCopyAfterTheLossOfTheFences(SimulatedWitness.Condition laterCondition) {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            witness.setMemberCount(2);
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.sleepMillis(2000);
            var fault = new CompletableFuture<StoreFault>();
            cluster.injectFault(
                    request -> request.clientName().equals("next")
                            && request.operation() == StoreRequest.Operation.CREATE
                            && request.key().contains("/E1/log/"),
                    new StoreFault.Defer(fault));
            Container next = cluster.createContainer("next", TestCluster.CONTAINER_ID);
            CompletableFuture<?> opened = next.open(TakeoverHint.NONE);
            cluster.sleepMillis(2000);
            assertThat(cluster.getObjects().keySet().removeIf(key -> key.contains("/E1/fence/O1")))
                    .isTrue();
            witness.setCondition(laterCondition);

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(owner, writer.newAppend(1, "x")));

            fault.complete(new StoreFault.OverwriteObject());
            cluster.await(opened);
        });
    }

    /** The owner commits after the contender's first scan, in the slots that this scan has found free. */
    @ParameterizedTest
    @CsvSource({"0, false", "3, false", "0, true"})
    void contenderOverwritesNoCommittedSlot(int logBucketCount, boolean collectsLog) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.sleepMillis(2000);
            var fault = new CompletableFuture<StoreFault>();
            cluster.injectFault(
                    request ->
                            request.clientName().equals("next") && request.operation() == StoreRequest.Operation.CREATE,
                    new StoreFault.Defer(fault));
            Container next = cluster.createContainer("next", TestCluster.CONTAINER_ID);
            CompletableFuture<?> opened = next.open(TakeoverHint.NONE);
            cluster.sleepMillis(1000);
            cluster.append(owner, writer.newAppend(1, "acknowledged"));
            if (collectsLog) {
                cluster.await(owner.collectNow());
            }

            fault.complete(new StoreFault.OverwriteObject());

            cluster.await(opened);
            assertThat(cluster.readAll(next, writer)).isEqualTo("acknowledged");
        });
    }
}
