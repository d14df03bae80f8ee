package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.witness.SimulatedWitness;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A second call of {@link TestCluster#useWitness} gives a contender another witness, so that its revocation has no effect. */
class FenceLeaseTest {
    private static final int APPEND_COUNT = 40;
    private static final Duration LOG_BUCKET_LEASE = Duration.ofMillis(120);

    /** What hides a takeover from a suspended owner, besides its monotonic clock and the loss of the seals. */
    enum SuspensionFault {
        OTHER_WITNESS,
        STOPPED_WALL_CLOCK,
        STOPPED_WALL_CLOCK_AND_EMPTIED_WITNESS,
        STOPPED_WALL_CLOCK_AND_UNAVAILABLE_WITNESS
    }

    private static boolean isFenceRead(StoreRequest request) {
        return request.operation() == StoreRequest.Operation.READ
                && request.key().contains("/E1/fence/");
    }

    /** Returns how long sequential appends take on average, each of which has its own slot. */
    private static Duration measureAppends(TestCluster cluster, Container owner, Writer writer, long firstSequence) {
        Duration total = Duration.ZERO;
        for (int index = 0; index < APPEND_COUNT; index++) {
            cluster.sleepMillis(100);
            Duration start = cluster.simulation.getElapsedTime();
            cluster.append(owner, writer.newAppend(firstSequence + index, "x"));
            total = total.plus(cluster.simulation.getElapsedTime().minus(start));
        }
        return total.dividedBy(APPEND_COUNT);
    }

    @Test
    void commitTakesOneRoundTripWithTheWitnessAndFourWithoutIt() {
        runScenario(cluster -> {
            cluster.store.setLatencyModel(_ -> Duration.ofMillis(40));
            SimulatedWitness witness = cluster.useWitness();
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            var readCount = new AtomicInteger();
            cluster.store.addObserver(request -> readCount.addAndGet(isFenceRead(request) ? 1 : 0));

            assertThat(measureAppends(cluster, owner, writer, 1)).isLessThan(Duration.ofMillis(70));
            assertThat(readCount.get()).isLessThan(APPEND_COUNT + 10);

            // The chunk and its journal record each need a PUT and a probe, of two fences and of one.
            witness.setMemberCount(2);
            var _ = cluster.createContainer("peer", TestCluster.CONTAINER_ID);
            witness.setCondition(SimulatedWitness.Condition.REFUSING);
            readCount.set(0);
            assertThat(measureAppends(cluster, owner, writer, 1 + APPEND_COUNT))
                    .isBetween(Duration.ofMillis(160), Duration.ofMillis(170));
            assertThat(readCount.get()).isBetween(3 * APPEND_COUNT, 3 * APPEND_COUNT + 15);

            // Without peers, the next epoch is probed too.
            witness.setMemberCount(0);
            readCount.set(0);
            assertThat(measureAppends(cluster, owner, writer, 1 + 2 * APPEND_COUNT))
                    .isBetween(Duration.ofMillis(200), Duration.ofMillis(210));
            assertThat(readCount.get()).isBetween(3 * APPEND_COUNT, 3 * APPEND_COUNT + 15);
        });
    }

    /** Appends every 10 ms until 1 s after {@code operation}, and returns the acknowledged appends. */
    private static List<CompletableFuture<Long>> appendDuring(
            TestCluster cluster, Container owner, Writer writer, CompletableFuture<?> operation) {
        List<CompletableFuture<Long>> appends = new ArrayList<>();
        for (int remainingCount = 100; remainingCount > 0; remainingCount -= operation.isDone() ? 1 : 0) {
            appends.add(cluster.startAppend(owner, writer.newAppend(appends.size() + 1, "x")));
            cluster.sleepMillis(10);
        }
        cluster.sleepMillis(2000);
        return appends.stream()
                .filter(append -> append.state() == Future.State.SUCCESS)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void takeoverKeepsTheCommitsOfALeaseAlthoughEveryLogCreateOverwrites(int logBucketCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            if (logBucketCount > 0) {
                // Log buckets have the short lease, which covers no commit at the latency of S3 Standard.
                cluster.store.setLatencyModel(_ -> Duration.ofMillis(5));
            }
            cluster.useWitness();
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.useWitness();
            CompletableFuture<Void> fenceRelease = cluster.holdCreates("next", "/fence/");
            Container next = cluster.createContainer("next", TestCluster.CONTAINER_ID);
            CompletableFuture<?> opened = next.open(TakeoverHint.NONE);
            cluster.sleepMillis(1000);
            // A new lease starts just before the fence.
            cluster.createSegment(owner, "b");
            fenceRelease.complete(null);
            // The owner's probes find no fence while their responses are late, so its last lease runs in full.
            cluster.store.setFaultInjector(request -> {
                if (isFenceRead(request) && !cluster.findKeys("/E1/fence/").isEmpty()) {
                    return new StoreFault.Delay(Duration.ofSeconds(2));
                }
                return request.key().contains("/log/") ? new StoreFault.OverwriteObject() : new StoreFault.None();
            });

            int acknowledgedCount = appendDuring(cluster, owner, writer, opened).size();

            assertThat(acknowledgedCount).isPositive();
            assertThat(cluster.readAll(next, writer)).startsWith("x".repeat(acknowledgedCount));
        });
    }

    /** Buckets 1 and 2 get their fences first. Bucket 1 then answers no seal, so the contender needs bucket 3. */
    @Test
    void sealInTheThirdLogBucketWaitsForTheLeaseThere() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            cluster.store.setLatencyModel(_ -> Duration.ofMillis(5));
            cluster.useWitness();
            cluster.openContainer("owner");
            var fenceRelease = new CompletableFuture<Void>();
            var sealRelease = new CompletableFuture<Void>();
            Map<String, Duration> firstTimesByKind = new HashMap<>();
            cluster.store.addObserver(request -> Stream.of("fence", "log")
                    .filter(kind -> isContenderCreate(request, kind, 3))
                    .forEach(kind -> firstTimesByKind.putIfAbsent(kind, cluster.simulation.getElapsedTime())));
            cluster.store.setFaultInjector(request -> isContenderCreate(request, "fence", 3)
                    ? new StoreFault.Hold(fenceRelease)
                    : isContenderCreate(request, "log", 1) ? new StoreFault.Hold(sealRelease) : new StoreFault.None());

            CompletableFuture<?> opened =
                    cluster.createContainer("next", TestCluster.CONTAINER_ID).open(TakeoverHint.NONE);
            cluster.sleepMillis(2000);
            fenceRelease.complete(null);
            cluster.await(opened);
            sealRelease.complete(null);

            assertThat(firstTimesByKind.get("log"))
                    .isGreaterThan(requireNonNull(firstTimesByKind.get("fence")).plus(LOG_BUCKET_LEASE));
        });
    }

    private static boolean isContenderCreate(StoreRequest request, String kind, int bucket) {
        return request.clientName().equals("next")
                && request.operation() == StoreRequest.Operation.CREATE
                && request.key().matches(".*/E1/" + kind + "/O\\d+\\.b" + bucket);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void claimWithoutARevocationWaitsForTheTimeOfTheBucket(boolean isRepair, boolean allowsHedging) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            cluster.useWitness();
            cluster.openContainer("owner");
            ListMultimap<String, Duration> timesByKey = LinkedListMultimap.create();
            cluster.store.addObserver(request -> {
                if (request.operation() == StoreRequest.Operation.CREATE
                        && request.key().matches(".*/(E1/fence/O1|epoch/E2).*")
                        && !(allowsHedging && timesByKey.containsKey(request.key()))) {
                    timesByKey.put(request.key(), cluster.simulation.getElapsedTime());
                }
            });

            if (isRepair) {
                cluster.interruptRepair(buckets);
            } else {
                if (!allowsHedging) {
                    // With equal latencies, no CREATE is hedged.
                    cluster.store.setLatencyModel(_ -> Duration.ofMillis(27));
                }
                cluster.useWitness().refuseWrites();
                cluster.openContainer("next").close();
            }

            List<Duration> times = List.copyOf(timesByKey.values());
            assertThat(times).as("CREATEs %s", timesByKey).hasSize(2);
            assertThat(times.getLast().minus(times.getFirst())).isGreaterThan(Duration.ofMillis(2050));
        });
    }

    @ParameterizedTest
    @EnumSource
    void suspendedOwnerAcknowledgesNothingAfterTheLossOfItsSeals(SuspensionFault fault) {
        runSuspension(fault, /* stopsStoreClock= */ false);
    }

    /** The bucket's time ends a lease by itself, and so would hide a defect in each other rule. */
    @ParameterizedTest
    @EnumSource
    void suspendedOwnerAcknowledgesNothingAlthoughTheClockOfTheStoreHasStoppedToo(SuspensionFault fault) {
        runSuspension(fault, /* stopsStoreClock= */ true);
    }

    private static void runSuspension(SuspensionFault fault, boolean stopsStoreClock) {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            SimulatedProcess node = cluster.simulation.startProcess("zombie");
            Container zombie = cluster.openContainer(node);
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            cluster.append(zombie, writer.newAppend(1, "x"));
            node.suspend();
            Duration suspensionStart = cluster.simulation.getElapsedTime();
            if (fault == SuspensionFault.OTHER_WITNESS) {
                cluster.useWitness();
            }
            cluster.openContainer("next").close();
            cluster.injectFault(request -> request.key().contains("/log/"), new StoreFault.OverwriteObject());
            if (fault == SuspensionFault.STOPPED_WALL_CLOCK_AND_EMPTIED_WITNESS) {
                witness.restoreSnapshotForFirstNode(Map.of());
            } else if (fault == SuspensionFault.STOPPED_WALL_CLOCK_AND_UNAVAILABLE_WITNESS) {
                witness.setCondition(SimulatedWitness.Condition.REFUSING);
            }
            if (stopsStoreClock) {
                cluster.store.setClockSkew(suspensionStart.minus(cluster.simulation.getElapsedTime()));
            }
            node.resume();
            if (fault == SuspensionFault.OTHER_WITNESS) {
                node.setClockSkew(Duration.ZERO);
            }

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(2, "y")));
        });
    }

    /** The owner's witness works, and has no revocation. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerWhoseClocksHaveStoppedAcknowledgesNothingAfterFencesWithoutARevocation(boolean isRepair) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            cluster.store.setLatencyModel(_ -> Duration.ofMillis(20));
            cluster.useWitness();
            SimulatedProcess node = cluster.simulation.startProcess("zombie");
            Container zombie = cluster.openContainer(node);
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            cluster.append(zombie, writer.newAppend(1, "x"));
            node.suspend();
            if (isRepair) {
                cluster.interruptRepair(buckets);
            } else {
                cluster.useWitness().refuseWrites();
                cluster.openContainer("next").close();
                cluster.injectFault(request -> request.key().contains("/log/"), new StoreFault.OverwriteObject());
            }
            node.resume();

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(2, "y")));
        });
    }

    @Test
    void probeWhoseResponseFollowsATakeoverGrantsNoLease() {
        runScenario(cluster -> {
            cluster.useWitness();
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            var probeResponses = new CompletableFuture<Void>();
            var putFault = new CompletableFuture<StoreFault>();
            cluster.store.setFaultInjector(request -> {
                if (isFenceRead(request)) {
                    return new StoreFault.HoldResponse(probeResponses);
                }
                return request.clientName().equals("zombie") && request.key().contains("/log/")
                        ? new StoreFault.Defer(putFault)
                        : new StoreFault.None();
            });
            CompletableFuture<Long> append = cluster.startAppend(zombie, writer.newAppend(1, "x"));
            cluster.useWitness();
            cluster.openContainer("next").close();

            probeResponses.complete(null);
            cluster.sleepMillis(100);
            putFault.complete(new StoreFault.OverwriteObject());

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, append);
        });
    }
}
