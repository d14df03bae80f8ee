package io.epochstore.server.storehealth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.epochstore.core.bucket.BucketConnector;
import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.controller.ClusterAgent;
import io.epochstore.simulator.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreMonitorTest {
    private final Set<String> failingMethods = new HashSet<>();
    private final Set<String> hangingMethods = new HashSet<>();
    private final InMemoryObjectStore healthyBucket = createBucket();
    private final InMemoryObjectStore faultyBucket = createBucket();
    private Duration hangDuration = Duration.ofMinutes(1);

    @ParameterizedTest
    @ValueSource(strings = {"read", "create"})
    void failureOfOneOperationInOneBucketMakesStoreUnreachableUntilItEnds(String method) {
        runScenario((monitor, scheduler) -> {
            failingMethods.add(method);
            assertThatThrownBy(() -> IntStream.range(0, 100).forEach(index -> {
                        monitor.getStore().create("key-" + index, Unpooled.wrappedBuffer(new byte[1]));
                        monitor.getStore().exists("key-" + index);
                    }))
                    .isInstanceOf(ObjectStoreException.class);
            assertThat(runTicks(monitor, scheduler, false)).endsWith(StoreHealth.UNREACHABLE);
            runTicks(monitor, scheduler, true);
            assertThat(monitor.getLogHealth()).isEqualTo(StoreHealth.VERIFIED);

            failingMethods.clear();
            assertThat(runTicks(monitor, scheduler, false)).endsWith(StoreHealth.SUSPECT, StoreHealth.REACHABLE);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"read", "create"})
    void idleNodeDoesNotVerifyPartlyFailedStore(String method) {
        runScenario((monitor, scheduler) -> {
            assertThat(runTicks(monitor, scheduler, false)).containsExactly(StoreHealth.REACHABLE);
            failingMethods.add(method);
            assertThat(runTicks(monitor, scheduler, true)).doesNotContain(StoreHealth.VERIFIED);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatStartsOrResumesDuringAnOutageVerifiesNothing(boolean answeredBeforePause) {
        runScenario((monitor, scheduler) -> {
            for (int index = 0; answeredBeforePause && index < 100; index++) {
                monitor.getStore().create("key-" + index, Unpooled.wrappedBuffer(new byte[1]));
                monitor.getStore().exists("key-" + index);
            }
            hangingMethods.addAll(List.of("read", "create"));

            assertThat(runTicks(monitor, scheduler, true)).doesNotContain(StoreHealth.VERIFIED);
        });
    }

    @Test
    void idleNodeVerifiesHealthyStoreWithOneProbeObject() {
        runScenario((monitor, scheduler) -> assertThat(runTicks(monitor, scheduler, true))
                .containsExactly(StoreHealth.REACHABLE, StoreHealth.VERIFIED));
        assertThat(healthyBucket.getObjects()).containsOnlyKeys(ClusterRecord.KEY, ProbeObjects.HEALTH_KEY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unansweredBucketIsToleratedForLongerWhileAnotherAnswers(boolean otherBucketAnswers) {
        runScenario((monitor, scheduler) -> {
            hangingMethods.addAll(List.of("read", "create"));
            int tickCount = 0;
            for (; monitor.getHealth() != StoreHealth.UNREACHABLE && tickCount < 100; tickCount++) {
                if (otherBucketAnswers || tickCount == 0) {
                    IntStream.range(0, 10)
                            .forEach(index -> scheduler.start(
                                    "read", () -> monitor.getStore().exists("key-" + index)));
                }
                scheduler.sleep(ClusterAgent.TICK_INTERVAL);
                monitor.onTick(false);
            }
            assertThat(tickCount)
                    .isEqualTo(otherBucketAnswers ? StoreMonitor.PARTIAL_STALL_TICKS : StoreMonitor.UNREACHABLE_TICKS);
        });
    }

    @Test
    void bucketThatHasAnsweredLateMayTimeOutForLongerWhileAnotherWorks() {
        runScenario((monitor, scheduler) -> {
            hangDuration = Duration.ofSeconds(3);
            hangingMethods.addAll(List.of("read", "create"));
            for (int round = 0; round < 3; round++) {
                assertThat(runTicks(monitor, scheduler, true)).doesNotContain(StoreHealth.UNREACHABLE);
            }

            failingMethods.addAll(hangingMethods);

            assertThat(runTicks(monitor, scheduler, true)).doesNotContain(StoreHealth.UNREACHABLE);
            assertThat(runTicks(monitor, scheduler, true)).doesNotContain(StoreHealth.UNREACHABLE);
            runTicks(monitor, scheduler, true);
            assertThat(runTicks(monitor, scheduler, true)).endsWith(StoreHealth.UNREACHABLE);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void nodeNeedsOnlyAMajorityOfTheLogBuckets(int lostCount) {
        new Simulation(1).run(environment -> {
            Map<String, InMemoryObjectStore> buckets = new HashMap<>();
            BucketConnector connector = uri ->
                    new ForwardingObjectStore(buckets.computeIfAbsent(uri, _ -> new InMemoryObjectStore(() -> 0))) {
                        @Override
                        public String getName() {
                            return uri;
                        }
                    };
            List<ObjectStore> formatBuckets = List.of(connector.openBucket("format"));
            List<String> logBuckets = List.of("a", "b", "c");
            ClusterRecord cluster = ClusterRecord.format(formatBuckets, List.of("format"), 1, environment.random());
            new BucketEditor(cluster, formatBuckets, connector, environment)
                    .changeBuckets(BucketRecord.Role.LOG, logBuckets, List.of());
            logBuckets.subList(0, lostCount).forEach(buckets::remove);
            var monitor = new StoreMonitor(cluster, formatBuckets, connector, environment, new SimpleMeterRegistry());
            monitor.getBuckets().loadRecord();

            assertThat(runTicks(monitor, environment.scheduler(), true))
                    .endsWith(lostCount == 1 ? StoreHealth.VERIFIED : StoreHealth.UNREACHABLE);
            assertThat(monitor.getLogHealth()).isEqualTo(monitor.getHealth());
        });
    }

    @Test
    void outageOfAnotherBucketDoesNotExplainAFailedRead() {
        new Simulation(1).run(environment -> {
            String chunkKey = "c0/E1/pack/O0.b0";
            var monitor = new StoreMonitor(
                    new ClusterRecord(new UUID(1, 2), 1, List.of("reachable", "down")),
                    List.of(createBucketWithFailingReads(chunkKey::equals), createBucketWithFailingReads(_ -> true)),
                    _ -> createBucket(),
                    environment,
                    new SimpleMeterRegistry());
            assertThat(runTicks(monitor, environment.scheduler(), true)).endsWith(StoreHealth.UNREACHABLE);

            for (String key : List.of("c0/E1/pack/O1.b1", chunkKey)) {
                assertThatThrownBy(() -> monitor.getStore().exists(key)).isInstanceOf(ObjectStoreException.class);
                runTicks(monitor, environment.scheduler(), false);
                runTicks(monitor, environment.scheduler(), false);

                assertThat(monitor.pollUnreadableKey())
                        .isEqualTo(Optional.of(key).filter(chunkKey::equals));
            }
        });
    }

    private static ObjectStore createBucketWithFailingReads(Predicate<String> failsRead) {
        return new ForwardingObjectStore(createBucket()) {
            @Override
            public Optional<ObjectContent> read(String key, ByteRange range) {
                if (failsRead.test(key)) {
                    throw new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, "GET " + key + " timed out");
                }
                return super.read(key, range);
            }
        };
    }

    private void runScenario(BiConsumer<StoreMonitor, Scheduler> scenario) {
        new Simulation(1).run(environment -> {
            Scheduler scheduler = environment.scheduler();
            ObjectStore faulty = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                if (failingMethods.contains(method.getName())) {
                    throw new ObjectStoreException(
                            ObjectStoreException.Kind.TRANSIENT, method.getName() + " timed out");
                }
                if (hangingMethods.contains(method.getName())) {
                    scheduler.sleep(hangDuration);
                }
                return method.invoke(faultyBucket, arguments);
            });
            scenario.accept(
                    new StoreMonitor(
                            new ClusterRecord(new UUID(1, 2), 1, List.of("healthy", "faulty")),
                            List.of(healthyBucket, faulty),
                            BucketConnector.NONE,
                            environment,
                            new SimpleMeterRegistry()),
                    scheduler);
        });
    }

    /** Returns the successive distinct healths of the monitor. */
    private static List<StoreHealth> runTicks(StoreMonitor monitor, Scheduler scheduler, boolean verify) {
        List<StoreHealth> healths = new ArrayList<>();
        for (int tick = 0; tick < 2 * StoreMonitor.UNREACHABLE_TICKS; tick++) {
            monitor.onTick(verify);
            if (healths.isEmpty() || healths.getLast() != monitor.getHealth()) {
                healths.add(monitor.getHealth());
            }
            scheduler.sleep(ClusterAgent.TICK_INTERVAL);
        }
        return healths;
    }

    private static InMemoryObjectStore createBucket() {
        var bucket = new InMemoryObjectStore(() -> 0);
        bucket.getObjects().put(ClusterRecord.KEY, new byte[1]);
        return bucket;
    }
}
