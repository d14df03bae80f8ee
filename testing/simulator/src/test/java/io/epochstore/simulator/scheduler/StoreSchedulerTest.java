package io.epochstore.simulator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.objectstore.scheduler.StoreScheduler;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreSchedulerTest {
    private static final int MAX_CONNECTIONS = 12;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedObjectStore store = new SimulatedObjectStore(simulation);
    private final TrackingAllocator allocator = new TrackingAllocator();
    private final List<String> sentKeys = new ArrayList<>();
    private StoreFault fault = new StoreFault.None();

    @Test
    void stalledRequestsAndTheirCopiesStayWithinTheConnections() {
        runNode(node -> {
            var release = new CompletableFuture<Void>();
            fault = new StoreFault.Hold(release);
            CompletableFuture<?> reads = node.startReadsOfManySessions(RequestClass.APPEND, "key");

            node.sleepSeconds(10);
            assertThat(sentKeys).hasSize(MAX_CONNECTIONS);
            CompletableFuture<Void> permit = node.openSession().acquireCreatePermit("log");
            assertThat(permit).isNotDone();

            release.complete(null);
            node.tasks.await(CompletableFuture.allOf(reads, permit));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 1000})
    void standaloneSessionUsesExactlyItsConnections(int maxConnections) {
        simulation.run(environment -> {
            var release = new CompletableFuture<Void>();
            store.setFaultInjector(_ -> new StoreFault.Hold(release));
            var session = StoreSession.openStandalone(
                    store.connect("command", environment, allocator), environment, RetryPolicy.BOUNDED, maxConnections);
            var reads = IntStream.range(0, 2 * maxConnections)
                    .mapToObj(_ -> environment.scheduler().fork("read", () -> session.exists("key")))
                    .toList();

            environment.scheduler().sleep(Duration.ofSeconds(1));

            assertThat(store.getRequestCount(Operation.READ)).isEqualTo(maxConnections);
            release.complete(null);
            reads.forEach(environment.scheduler()::await);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 5500})
    void commandWithManyConnectionsAdaptsToThrottlingBeforeItsRetriesEnd(int requestsPerSecond) {
        int connectionCount = 3072;
        Multiset<Long> requestsByWindow = HashMultiset.create();
        store.setFaultInjector(_ -> requestsByWindow.add(simulation.getTimeMillis() / 100, 1) < requestsPerSecond / 10
                ? new StoreFault.None()
                : new StoreFault.Fail(Kind.THROTTLED));
        simulation.run(environment -> {
            var session = StoreSession.openStandalone(
                    store.connect("command", environment, allocator),
                    environment,
                    RetryPolicy.BOUNDED,
                    connectionCount);
            List<String> keys = Collections.nCopies(connectionCount + 10 * requestsPerSecond, "key");

            assertThat(Parallel.map(environment.scheduler(), "read", connectionCount, keys, session::exists))
                    .containsOnly(false);
        });
    }

    @Test
    void stalledReadersLeaveConnectionsForEveryOtherClass() {
        runNode(node -> {
            fault = new StoreFault.Delay(Duration.ofSeconds(20));
            StoreSession session = node.openSession();
            var _ = node.startReads(session, RequestClass.BULK_READ, "bulk", 100);
            node.sleepSeconds(5);

            var _ = node.startReads(session, RequestClass.MAINTENANCE, "audit", 1);
            var _ = node.startReads(session, RequestClass.APPEND, "row", 1);

            assertThat(sentKeys.size() + 2).isEqualTo(node.scheduler.getLoad().inFlightCount());
            assertThat(session.acquireCreatePermit("log")).isCompleted();
            session.close();
        });
    }

    @Test
    void containerWhoseKeysStallDoesNotStopItsClass() {
        runNode(node -> {
            fault = new StoreFault.Delay(Duration.ofSeconds(20));
            StoreSession stalled = node.openSession();
            var _ = node.startReads(stalled, RequestClass.TAKEOVER, "stalled", 100);
            node.sleepSeconds(5);
            fault = new StoreFault.None();

            CompletableFuture<?> reads = node.startReads(node.openSession(), RequestClass.TAKEOVER, "healthy", 20);

            node.sleepSeconds(2);
            assertThat(reads).isCompleted();
            stalled.close();
        });
    }

    @Test
    void lowestClassProgressesWhileTheHighestHasABacklog() {
        runNode(node -> {
            StoreSession session = node.openSession();
            CompletableFuture<?> rows = node.startReadsOfManySessions(RequestClass.APPEND, "row");

            node.tasks.await(node.startReads(session, RequestClass.MAINTENANCE, "audit", 20));

            assertThat(Collections.frequency(sentKeys, "row")).isBetween(200, 700);
            node.tasks.await(rows);
        });
    }

    @Test
    void promotionAppliesToRequestsThatAlreadyWait() {
        runNode(node -> {
            StoreSession promoted = node.openSession();
            CompletableFuture<?> others = node.startReadsOfManySessions(RequestClass.CHECKPOINT, "other");
            CompletableFuture<?> reads = node.startReads(promoted, RequestClass.CHECKPOINT, "promoted", 50);

            promoted.setPromoted(RequestClass.CHECKPOINT, true);

            node.tasks.await(reads);
            // Without the promotion, all 1,000 would have been sent.
            assertThat(Collections.frequency(sentKeys, "other")).isLessThan(100);
            node.tasks.await(others);
        });
    }

    @Test
    void tenantGetsAnEqualShareHoweverManyContainersAnotherUses() {
        runNode(node -> {
            var heavy = new RequestTag(RequestClass.QUERY, "heavy");
            List<StoreSession> sessions =
                    IntStream.range(0, 10).mapToObj(_ -> node.openSession()).toList();
            for (int index = 0; index < sessions.size(); index++) {
                var _ = node.startReads(sessions.get(index), heavy, "heavy" + index, 100);
            }

            node.tasks.await(
                    node.startReads(sessions.getFirst(), new RequestTag(RequestClass.QUERY, "light"), "light", 100));

            assertThat(sentKeys).hasSizeBetween(200, 240);
            assertThat(Collections.frequency(sentKeys, "heavy9")).isBetween(9, 14);
            sessions.forEach(StoreSession::close);
        });
    }

    @Test
    void failedRequestIsRepeatedBeforeTheTurnsOfOtherSessions() {
        runNode(node -> {
            failFirstAttempts("failing", 3);
            CompletableFuture<?> failing = node.startReads(node.openSession(), RequestClass.APPEND, "failing", 1);
            var others = IntStream.range(0, 200)
                    .mapToObj(_ -> node.startReads(node.openSession(), RequestClass.APPEND, "other", 5))
                    .toList();

            node.tasks.await(failing);

            assertThat(sentKeys).hasSizeLessThan(200);
            others.forEach(node.tasks::await);
        });
    }

    @Test
    void takeoverHasTheShortBackoffOfAnAppend() {
        runNode(node -> {
            failFirstAttempts("slot", 10);
            long startMillis = simulation.getTimeMillis();

            node.tasks.await(node.startReads(node.openSession(), RequestClass.TAKEOVER, "slot", 1));

            assertThat(simulation.getTimeMillis() - startMillis).isLessThan(1000);
        });
    }

    @Test
    void runOfThrottledReadsAfterMoreOtherErrorsCausesNoLimit() {
        runNode(node -> {
            StoreSession session = node.openSession();
            for (int index = 0; index < 100; index++) {
                var failure = new StoreFault.Fail(index < 68 ? Kind.TRANSIENT : Kind.THROTTLED);
                int attemptCount = sentKeys.size();
                store.setFaultInjector(request -> {
                    sentKeys.add(request.key());
                    return sentKeys.size() == attemptCount + 1 ? failure : new StoreFault.None();
                });
                node.tasks.await(node.startReads(session, RequestClass.TAKEOVER, "slot", 1));

                assertThat(node.scheduler.getLoad().rateLimited()).isFalse();
            }
        });
    }

    @Test
    void forkedTaskInheritsTheTag() {
        runNode(node -> {
            var tag = new RequestTag(RequestClass.QUERY, "tenant");
            Scheduler tasks = RequestTag.propagateThrough(node.tasks);

            assertThat(tasks.await(tag.call(() -> tasks.fork("child", RequestTag::getCurrent))))
                    .isEqualTo(tag);
        });
    }

    @Test
    void cancellingOrClosingEndsTheRetriesAndReleasesTheContent() {
        runNode(node -> {
            fault = new StoreFault.Fail(Kind.TRANSIENT);
            StoreSession closed = node.openSession();
            ByteBuf content = allocator.buffer().writeByte(7);
            var cancelledCreate = node.openSession().createAsync("cancelled", content, node.tasks);
            var closedCreate = closed.createAsync("closed", content, node.tasks);
            content.release();
            node.sleepSeconds(30);
            assertThat(content.refCnt()).isEqualTo(2);

            cancelledCreate.cancel(false);
            closed.close();

            int sentCount = sentKeys.size();
            node.sleepSeconds(30);
            assertThat(sentKeys).hasSize(sentCount).hasSizeBetween(40, 100);
            assertThat(closedCreate).isCancelled();
            assertThat(closed.readAsync("key", ByteRange.all(), node.tasks)).isCancelled();
        });
    }

    @Test
    void cancelledLogPutsToASlowBucketRetainBoundedMemory() {
        runNode(node -> {
            var release = new CompletableFuture<Void>();
            fault = new StoreFault.Hold(release);
            StoreSession session = node.openSession();
            var payload = new byte[16 << 20];
            List<ByteBuf> chunks = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                ByteBuf chunk = Unpooled.wrappedBuffer(payload);
                chunks.add(chunk);
                CompletableFuture<?> create = session.createAsync("log" + index, chunk, node.tasks);
                chunk.release();
                node.tasks.sleep(Duration.ofMillis(100));
                create.cancel(false);
            }
            CompletableFuture<?> later = session.createAsync("later", Unpooled.wrappedBuffer(new byte[1]), node.tasks);

            assertThat(chunks).filteredOn(chunk -> chunk.refCnt() > 0).hasSize(2);
            release.complete(null);
            node.tasks.await(later);
        });
    }

    @Test
    void deleteShrinksAfterATimeout() {
        store.setLatencyModel(request -> Duration.ofSeconds(request.keys().size() > 50 ? 10 : 1));
        runNode(node -> {
            store.setFaultInjector(request -> request.keys().size() > 50 ? new StoreFault.Fail(Kind.TRANSIENT) : fault);
            StoreSession session = node.openSession();
            List<String> keys = new ArrayList<>(
                    IntStream.range(0, 1000).mapToObj(Integer::toString).toList());

            for (int call = 0; call < 20; call++) {
                keys.removeAll(session.delete(keys).deletedKeys());
            }

            assertThat(keys).isEmpty();
        });
    }

    private void failFirstAttempts(String key, int failureCount) {
        store.setFaultInjector(request -> {
            sentKeys.add(request.key());
            return request.key().equals(key) && Collections.frequency(sentKeys, key) <= failureCount
                    ? new StoreFault.Fail(Kind.TRANSIENT)
                    : new StoreFault.None();
        });
    }

    private void runNode(Consumer<TestNode> scenario) {
        store.setFaultInjector(request -> {
            sentKeys.add(request.key());
            return fault;
        });
        simulation.run(environment -> {
            var node = new TestNode(environment);
            scenario.accept(node);
            node.sleepSeconds(60);
            assertThat(node.scheduler.getLoad()).isEqualTo(new StoreScheduler.Load(0, 0, false));
        });
        allocator.assertNoLeaks();
    }

    private final class TestNode {
        final Scheduler tasks;
        final StoreScheduler scheduler;

        TestNode(Environment environment) {
            tasks = environment.scheduler();
            scheduler = new StoreScheduler(
                    store.connect("node", environment, allocator), environment, () -> MAX_CONNECTIONS, null);
        }

        StoreSession openSession() {
            return scheduler.openSession(RetryPolicy.UNLIMITED);
        }

        CompletableFuture<?> startReads(StoreSession session, RequestClass requestClass, String key, int count) {
            return startReads(session, new RequestTag(requestClass, ""), key, count);
        }

        CompletableFuture<?> startReads(StoreSession session, RequestTag tag, String key, int count) {
            return CompletableFuture.allOf(IntStream.range(0, count)
                    .mapToObj(_ -> tag.call(() -> session.readAsync(key, ByteRange.all(), tasks)))
                    .toArray(CompletableFuture<?>[]::new));
        }

        CompletableFuture<?> startReadsOfManySessions(RequestClass requestClass, String key) {
            return CompletableFuture.allOf(IntStream.range(0, 20)
                    .mapToObj(_ -> startReads(openSession(), requestClass, key, 50))
                    .toArray(CompletableFuture<?>[]::new));
        }

        void sleepSeconds(int seconds) {
            tasks.sleep(Duration.ofSeconds(seconds));
        }
    }
}
