package io.epochstore.simulator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.SchedulerSettings;
import io.epochstore.objectstore.scheduler.StoreScheduler;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestHedgingTest {
    private static final Duration STALL = Duration.ofMinutes(1);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedObjectStore store = new SimulatedObjectStore(simulation);
    private boolean locksKeys;

    @Test
    void fastRequestsAreSentOnce() {
        createAndRead();
        assertThat(store.getRequestCount(Operation.CREATE)).isEqualTo(1);
        assertThat(store.getRequestCount(Operation.READ)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"CREATE", "READ"})
    void hedgeAnswersStalledRequests(Operation operation) {
        stallOriginal(operation, new StoreFault.None());
        assertThat(createAndRead()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void hedgeAnswersStalledReadOfWholeObject() {
        stallOriginal(Operation.READ, new StoreFault.None());
        assertThat(runClient((client, _, _) -> client.readBytes("key", ByteRange.all())))
                .isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @EnumSource(names = {"CREATE", "READ"})
    void failedHedgesDoNotFailTheRequest(Operation operation) {
        stallOriginal(operation, new StoreFault.Fail(Kind.TRANSIENT));

        assertThat(createAndRead()).isGreaterThan(STALL);
        assertThat(store.getRequestCount(operation)).isEqualTo(1 + RetryPolicy.BOUNDED.maxAttempts());
    }

    @Test
    void createIsNotCopiedWhileTheStoreLocksItsKey() {
        store.setFaultInjector(_ -> new StoreFault.Delay(STALL));
        createAndRead();
        assertThat(store.getRequestCount(Operation.CREATE)).isEqualTo(1);
    }

    /** Reads wait for the lock from {@code lockDelayMillis} on, and another create is answered meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void lockedKeyGetsOneUploadWhileOtherCreatesSucceed(int lockDelayMillis) {
        locksKeys = true;
        store.setFaultInjector(request -> request.key().equals("key")
                        && (request.operation() == Operation.CREATE
                                || simulation.getElapsedTime().toMillis() >= lockDelayMillis)
                ? new StoreFault.Delay(STALL)
                : new StoreFault.None());

        runClient((client, scheduler, allocator) -> {
            ByteBuf content = allocator.buffer().writeByte(7);
            var stalled = client.createAsync("key", content, scheduler);
            client.create("other", content);
            scheduler.await(stalled);
            content.release();
        });

        assertThat(store.getRequestCount(Operation.CREATE)).isEqualTo(2);
    }

    @Test
    void createThatNeverLocksItsKeyIsCopied() {
        locksKeys = true;
        stallOriginal(Operation.CREATE, new StoreFault.None());
        assertThat(createAndRead()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void requestFailsWhenAllAttemptsFail() {
        store.setLatencyModel(_ -> Duration.ofSeconds(5));
        store.setFaultInjector(request ->
                request.operation() == Operation.CREATE ? new StoreFault.Fail(Kind.TRANSIENT) : new StoreFault.None());

        runClient((client, _, allocator) -> {
            ByteBuf content = allocator.buffer().writeByte(7);
            assertThatThrownBy(() -> client.create("key", content)).isInstanceOf(ObjectStoreException.class);
            content.release();
        });

        // One copy is in flight when the last permitted attempt fails.
        assertThat(store.getRequestCount(Operation.CREATE)).isEqualTo(RetryPolicy.BOUNDED.maxAttempts() + 1L);
    }

    @Test
    void delayFollowsTheLatencyOfASlowStore() {
        store.setLatencyModel(_ -> Duration.ofSeconds(5));

        runClient((client, _, _) -> IntStream.range(0, 100).forEach(_ -> client.exists("key")));

        assertThat(store.getRequestCount(Operation.READ)).isBetween(101L, 105L);
    }

    @Test
    void budgetBoundsTheCopiesWhenEveryCreateStalls() {
        store.setFaultInjector(request ->
                request.operation() == Operation.CREATE ? new StoreFault.Delay(STALL) : new StoreFault.None());

        runClient((client, scheduler, allocator) -> {
            ByteBuf content = allocator.buffer().writeZero(3 << 20);
            IntStream.range(0, 10)
                    .mapToObj(index -> client.createAsync("key" + index, content, scheduler))
                    .toList()
                    .forEach(scheduler::await);
            content.release();
        });

        assertThat(store.getRequestCount(Operation.CREATE)).isEqualTo(13);
    }

    private void stallOriginal(Operation operation, StoreFault hedgeFault) {
        store.setFaultInjector(request -> {
            if (request.operation() != operation) {
                return new StoreFault.None();
            }
            return store.getRequestCount(operation) == 0 ? new StoreFault.Delay(STALL) : hedgeFault;
        });
    }

    /** Returns the simulated duration of both calls. */
    private Duration createAndRead() {
        return runClient((client, _, allocator) -> {
            ByteBuf content = allocator.buffer().writeByte(7);
            assertThat(client.create("key", content)).isEqualTo(CreateResult.CREATED);
            content.release();
            assertThat(client.readBytes("key", ByteRange.of(0, 10)).orElseThrow())
                    .containsExactly(7);
        });
    }

    /** Returns the simulated duration of {@code requests}, after checking that the slower copies leak nothing. */
    private Duration runClient(ClientRequests requests) {
        var allocator = new TrackingAllocator();
        var duration = new AtomicReference<Duration>();
        simulation.run(environment -> {
            var client = new StoreScheduler(
                            new ForwardingObjectStore(store.connect("client", environment, allocator)) {
                                @Override
                                public boolean locksKeyDuringUpload() {
                                    return locksKeys;
                                }
                            },
                            environment,
                            SchedulerSettings.DEFAULT::maxConnections,
                            null)
                    .openSession(RetryPolicy.BOUNDED);
            requests.sendRequests(client, environment.scheduler(), allocator);
            duration.set(simulation.getElapsedTime());
            environment.scheduler().sleep(STALL.multipliedBy(2));
        });
        allocator.assertNoLeaks();
        return duration.get();
    }

    private interface ClientRequests {
        void sendRequests(ObjectStore client, Scheduler scheduler, TrackingAllocator allocator);
    }
}
