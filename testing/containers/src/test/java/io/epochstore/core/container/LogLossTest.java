package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.REJECTION;
import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.Format;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log buckets are 1 to 3. A bucket that loses objects keeps its identity, so no node can notice the loss. */
class LogLossTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void takeoverKeepsAppendsWhoseOnlyRemainingCopyIsInTheSlowestBucket(int appendCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.injectFault(request -> request.key().endsWith(".b3"), TRANSIENT_FAILURE);
            for (int sequence = 1; sequence <= appendCount; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "x"));
            }
            owner.close();
            cluster.sleepMillis(1000);
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
            delayBucket(cluster, 2);

            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("x".repeat(appendCount));
        });
    }

    @Test
    void fencedOwnerCommitsNothingInAnEmptiedAndAnUnsealedBucket() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            // The zombie's background work must end first, or it would find a journal seal.
            cluster.sleepMillis(2000);
            cluster.injectFault(request -> request.key().endsWith(".b3"), TRANSIENT_FAILURE);
            cluster.openContainer("next");
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
            delayBucket(cluster, 2);

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(1, "x")));
        });
    }

    /** The owner is not paused, and sends its PUT before the takeover, so no earlier proof of ownership would suffice. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fencedOwnerCommitsNothingAfterTheLossOfItsOnlyLogSeal(int logBucketCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            CompletableFuture<Void> release = cluster.holdCreates("zombie", "/log/");
            CompletableFuture<Long> append = cluster.startAppend(zombie, writer.newAppend(1, "x"));
            cluster.openContainer("next");

            assertThat(cluster.getObjects().keySet().removeIf(key -> key.contains("/E1/log/O2")))
                    .isTrue();
            release.complete(null);

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, append);
        });
    }

    /** Slot 2 has content only in bucket 3, so the end of the log depends on the bucket that a contender misses. */
    @Test
    void auditKeepsTheSealsThatAReplacedEpochRecordOmits() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            var zombieRelease = new CompletableFuture<Void>();
            var claimRelease = new CompletableFuture<Void>();
            var hasClaimed = new AtomicBoolean();
            cluster.store.setFaultInjector(request -> {
                String key = request.key();
                boolean isCreate = request.operation() == StoreRequest.Operation.CREATE;
                return switch (request.clientName()) {
                    case "zombie" ->
                        isCreate && key.matches(".*/log/.*b[12]")
                                ? new StoreFault.Hold(zombieRelease)
                                : new StoreFault.None();
                    case "late" -> {
                        if (isCreate && key.endsWith("/epoch/E2")) {
                            yield new StoreFault.Hold(claimRelease);
                        }
                        yield key.endsWith(".b1") ? TRANSIENT_FAILURE : new StoreFault.None();
                    }
                    default -> key.endsWith(".b3") && !hasClaimed.get() ? TRANSIENT_FAILURE : new StoreFault.None();
                };
            });
            CompletableFuture<Long> append = cluster.startAppend(zombie, writer.newAppend(1, "x"));
            cluster.sleepMillis(500);
            var _ = cluster.createContainer("late", TestCluster.CONTAINER_ID).open(TakeoverHint.NONE);
            cluster.sleepMillis(2000);
            Container next = cluster.openContainer("next");
            hasClaimed.set(true);
            assertThat(cluster.readAll(next, writer)).isEmpty();

            assertThat(cluster.getObjects().remove("c3/epoch/E2")).isNotNull();
            claimRelease.complete(null);
            cluster.sleepMillis(5000);
            assertThat(cluster.getObjects()).containsKey("c3/epoch/E2");
            cluster.await(next.auditNow(Format.FIRST_EPOCH));
            assertThat(cluster.getObjects()).containsKeys("c3/E1/log/O2.b1", "c3/E1/log/O2.b2");
            zombieRelease.complete(null);

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, append);
        });
    }

    @Test
    void secondClaimantDoesNotServeAfterTheLossOfTheRecordAndItsFirstJournalSlot() {
        runScenario(cluster -> {
            cluster.useWitness();
            CompletableFuture<Void> release = cluster.holdCreates("late", "/epoch/");
            Container late = cluster.createContainer("late", TestCluster.CONTAINER_ID);
            CompletableFuture<Boolean> opened = late.open(TakeoverHint.NONE).handle((_, failure) -> failure == null);
            cluster.sleepMillis(1000);
            cluster.openContainer("owner");

            assertThat(cluster.getObjects().remove("c3/epoch/E1")).isNotNull();
            assertThat(cluster.getObjects().remove("c3/E1/journal/O1")).isNotNull();
            release.complete(null);

            assertThat(cluster.await(opened)).isFalse();
        });
    }

    @Test
    void claimantWhoseFirstJournalSlotIsDelayedDoesNotServeAUsedEpoch() {
        runScenario(cluster -> {
            CompletableFuture<Void> release = cluster.holdCreates("late", "/journal/");
            Container late = cluster.createContainer("late", TestCluster.CONTAINER_ID);
            CompletableFuture<Boolean> opened = late.open(TakeoverHint.NONE).handle((_, failure) -> failure == null);
            cluster.sleepMillis(1000);
            assertThat(cluster.getObjects().remove("c3/epoch/E1")).isNotNull();
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "acknowledged"));
            assertThat(cluster.getObjects().remove("c3/E1/journal/O1")).isNotNull();

            release.complete(null);

            assertThat(cluster.await(opened)).isFalse();
            assertThat(cluster.readAll(owner, writer)).isEqualTo("acknowledged");
        });
    }

    /** Of the keys that the second claimant reads, only {@code remainingKey} exists. */
    @ParameterizedTest
    @ValueSource(strings = {"c3/E1/log/O0", "c3/E1/journal/O2", "c3/epoch/E2"})
    void secondClaimantDoesNotServeAnEpochThatHasAcknowledgedAppends(String remainingKey) {
        runScenario(cluster -> {
            CompletableFuture<Void> release = cluster.holdCreates("late", "/epoch/");
            Container late = cluster.createContainer("late", TestCluster.CONTAINER_ID);
            CompletableFuture<Boolean> opened = late.open(TakeoverHint.NONE).handle((_, failure) -> failure == null);
            cluster.sleepMillis(1000);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "acknowledged"));
            if (!remainingKey.contains("/log/")) {
                cluster.await(owner.collectNow());
            }
            if (remainingKey.contains("/epoch/")) {
                cluster.await(cluster.openContainer("next").collectNow());
            }
            assertThat(Stream.of("c3/E1/log/O0", "c3/E1/journal/O2", "c3/epoch/E2")
                            .filter(cluster.getObjects()::containsKey))
                    .containsExactly(remainingKey);
            assertThat(cluster.getObjects().remove("c3/epoch/E1")).isNotNull();
            assertThat(cluster.getObjects().remove("c3/E1/journal/O1")).isNotNull();

            release.complete(null);

            assertThat(cluster.await(opened)).isFalse();
            assertThat(cluster.readAll(cluster.openContainer("last"), writer)).isEqualTo("acknowledged");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {".b3", "/journal/"})
    void refusedCopyIsRetriedWhileAnotherBucketIsDown(String failingKeyPart) {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            var refused = new AtomicBoolean();
            cluster.store.setFaultInjector(request -> {
                if (request.key().endsWith("/log/O2.b2") && !refused.getAndSet(true)) {
                    return REJECTION;
                }
                return request.key().contains(failingKeyPart) ? TRANSIENT_FAILURE : new StoreFault.None();
            });

            assertThat(cluster.append(owner, writer.newAppend(1, "x"))).isZero();
            assertThat(refused).isTrue();
        });
    }

    private static void delayBucket(TestCluster cluster, int bucket) {
        cluster.injectFault(
                request -> request.key().endsWith(".b" + bucket), new StoreFault.Delay(Duration.ofSeconds(1)));
    }
}
