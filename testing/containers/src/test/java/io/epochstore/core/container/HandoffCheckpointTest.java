package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.REJECTION;
import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.Termination;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Handoffs of a container whose only log bucket is separate from its other buckets. */
class HandoffCheckpointTest {
    private static final int APPEND_INTERVAL_MILLIS = 20;
    private static final int HANDOFF_SEQUENCE = 30;
    private static final int LAST_SEQUENCE = 120;

    /** Each seed loses the bucket at another time before, during or after the handoff, under continuous appends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfTheLogBucketAtAnyTimeLosesNoAcknowledgedAppend(boolean grantsEpoch) {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 60,
                cluster -> {
                    SimulatedBuckets buckets = cluster.useBuckets(1, 1);
                    Container owner = cluster.openContainer("owner");
                    Writer writer = cluster.createSegment(owner, "a");
                    cluster.await(owner.checkpointNow());
                    RandomGenerator random = cluster.environment.random();
                    int lossSequence = random.nextInt(HANDOFF_SEQUENCE / 2, LAST_SEQUENCE);
                    var fault = random.nextBoolean() ? REJECTION : TRANSIENT_FAILURE;

                    List<CompletableFuture<Long>> appends = new ArrayList<>();
                    for (int sequence = 1; sequence <= LAST_SEQUENCE; sequence++) {
                        appends.add(cluster.startAppend(owner, writer.newAppend(sequence, "x")));
                        if (sequence == lossSequence) {
                            buckets.loseBucket(1);
                            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
                            cluster.injectFault(request -> request.key().endsWith(".b1"), fault);
                        }
                        if (sequence == HANDOFF_SEQUENCE) {
                            var _ = grantsEpoch
                                    ? owner.handOffTo(new HandoffOffer("target", new UUID(7, 7), 0, 0))
                                    : owner.handOff();
                        }
                        cluster.sleepMillis(APPEND_INTERVAL_MILLIS);
                    }
                    cluster.sleepMillis(30_000);

                    long acknowledgedCount = appends.stream()
                            .filter(append -> append.state() == Future.State.SUCCESS)
                            .count();
                    assertThat(acknowledgedCount).isPositive();
                    assertThat(repairAndRead(cluster, buckets, owner, writer))
                            .hasSizeGreaterThanOrEqualTo((int) acknowledgedCount);
                });
    }

    @Test
    void ownerWhoseLogBucketIsLostWaitsForAStalledCheckpoint() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.await(owner.checkpointNow());
            cluster.append(owner, writer.newAppend(1, "one"));
            buckets.loseBucket(1);
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
            cluster.injectFault(
                    request -> request.key().endsWith(".b1") || request.key().contains("/pack/"), TRANSIENT_FAILURE);

            var _ = owner.handOff();
            cluster.sleepMillis(15_000);
            cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);
            cluster.sleepMillis(30_000);

            assertThat(repairAndRead(cluster, buckets, owner, writer)).isEqualTo("one");
        });
    }

    /** No request has failed yet, so only the owner's probe shows that the log is gone. */
    @Test
    void ownerWhoseLogBucketIsEmptiedWaitsForAStalledCheckpoint() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.await(owner.checkpointNow());
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
            cluster.injectFault(request -> request.key().contains("/pack/"), TRANSIENT_FAILURE);

            var handoff = owner.handOff();
            cluster.sleepMillis(15_000);
            assertThat(handoff).isNotDone();

            cluster.clearFaults();
            cluster.sleepMillis(30_000);
            buckets.loseBucket(1);
            assertThat(repairAndRead(cluster, buckets, owner, writer)).isEqualTo("one");
        });
    }

    @Test
    void ownerWhoseCheckpointIsStalledServesAndThenHandsOffAnIntactLog() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.injectFault(
                    request -> request.clientName().equals("owner")
                            && request.key().contains("/pack/"),
                    TRANSIENT_FAILURE);

            var handoff = owner.handOff();
            cluster.sleepMillis(1000);
            cluster.append(owner, writer.newAppend(2, "two"));

            assertThat(cluster.environment.scheduler().awaitCompletion(handoff, Duration.ofSeconds(6)))
                    .isTrue();
            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("onetwo");
        });
    }

    private static String repairAndRead(TestCluster cluster, SimulatedBuckets buckets, Container owner, Writer writer) {
        if (owner.getTermination().isDone() && owner.getTermination().join().reason() == Termination.Reason.FAILED) {
            // A rejected log PUT ends the epoch once its log is checkpointed.
            cluster.assertFailedWith(owner, ObjectStoreException.class);
        }
        owner.close();
        buckets.replaceLostBucket();
        cluster.clearFaults();
        cluster.repairContainer(buckets);
        return cluster.readAll(cluster.openContainer("next"), writer);
    }
}
