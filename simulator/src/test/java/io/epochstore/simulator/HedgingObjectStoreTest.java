package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.HedgingObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.simulator.StoreRequest.Operation;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class HedgingObjectStoreTest {
    private static final Duration STALL = Duration.ofMinutes(1);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedObjectStore store = new SimulatedObjectStore(simulation);

    @Test
    void fastRequestsAreSentOnce() {
        createAndRead();
        assertThat(store.getRequestCount(Operation.CREATE)).isEqualTo(1);
        assertThat(store.getRequestCount(Operation.READ)).isEqualTo(1);
    }

    @Test
    void hedgeAnswersStalledRequests() {
        stallOriginals(new StoreFault.None());
        assertThat(createAndRead()).isLessThan(STALL);
    }

    @Test
    void failedHedgeDoesNotFailTheRequest() {
        stallOriginals(new StoreFault.Fail(Kind.TRANSIENT));
        assertThat(createAndRead()).isGreaterThan(STALL.multipliedBy(2));
    }

    private void stallOriginals(StoreFault hedgeFault) {
        store.setFaultInjector(request ->
                store.getRequestCount(request.operation()) % 2 == 0 ? new StoreFault.Delay(STALL) : hedgeFault);
    }

    /** Returns the simulated duration of both calls, after checking that the slower copies leak nothing. */
    private Duration createAndRead() {
        var allocator = new TrackingAllocator();
        var duration = new AtomicReference<Duration>();
        simulation.run(environment -> {
            ObjectStore client = new HedgingObjectStore(
                    store.connect("client", environment, allocator), environment.scheduler(), Duration.ofSeconds(1));
            ByteBuf content = allocator.buffer().writeByte(7);
            assertThat(client.create("key", content)).isEqualTo(CreateResult.CREATED);
            content.release();
            assertThat(client.readBytes("key", ByteRange.of(0, 10)).orElseThrow())
                    .containsExactly(7);
            duration.set(simulation.getElapsedTime());
            environment.scheduler().sleep(STALL.multipliedBy(2));
        });
        allocator.assertNoLeaks();
        return duration.get();
    }
}
