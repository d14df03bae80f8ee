package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.TaskScope;
import io.epochstore.simulator.StoreRequest.Operation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class SimulatedObjectStoreTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedObjectStore store = new SimulatedObjectStore(simulation);
    private final TrackingAllocator allocator = new TrackingAllocator();
    private final ByteBuf content = Unpooled.wrappedBuffer(new byte[] {1, 2, 3});

    @Test
    void failedCreateCanExecuteLater() {
        store.setFaultInjector(_ -> new StoreFault.ExecuteLate(Duration.ofSeconds(30)));
        simulation.run(environment -> {
            ObjectStore client = store.connect("client", environment, allocator);
            assertThatThrownBy(() -> client.create("key", content)).isInstanceOf(ObjectStoreException.class);
            assertThat(store.getBackingStore().exists("key")).isFalse();
            environment.scheduler().sleep(Duration.ofSeconds(31));
            assertThat(store.getBackingStore().exists("key")).isTrue();
        });
    }

    @Test
    void retryAfterLostResponseFindsItsOwnObject() {
        store.setFaultInjector(_ ->
                store.getRequestCount(Operation.CREATE) == 0 ? new StoreFault.LoseResponse() : new StoreFault.None());
        simulation.run(environment -> {
            ObjectStore client = connectWithRetries(environment);
            assertThat(client.create("key", content)).isEqualTo(CreateResult.ALREADY_EXISTS);
            assertThat(client.readBytes("key", ByteRange.all()).orElseThrow()).containsExactly(1, 2, 3);
        });
    }

    @Test
    void retriesBackOffUntilCancelled() {
        store.setFaultInjector(_ -> new StoreFault.Fail(Kind.TRANSIENT));
        simulation.run(environment -> {
            var scope = new TaskScope(environment.scheduler());
            simulation.schedule(Duration.ofMinutes(5), scope::cancel);
            ObjectStore client = connectWithRetries(environment.withScheduler(scope));
            assertThatThrownBy(() -> client.exists("key")).isInstanceOf(CancellationException.class);
        });
        assertThat(store.getRequestCount(Operation.READ)).isBetween(150L, 310L);
    }

    @Test
    void rejectedRequestIsNotRetried() {
        store.setFaultInjector(_ -> new StoreFault.Fail(Kind.REJECTED));
        simulation.run(environment -> assertThatThrownBy(
                        () -> connectWithRetries(environment).exists("key"))
                .isInstanceOf(ObjectStoreException.class));
        assertThat(store.getRequestCount(Operation.READ)).isEqualTo(1);
    }

    @Test
    void unclosedReadIsReportedAsLeak() {
        store.getBackingStore().create("key", content);
        simulation.run(environment -> {
            ObjectContent result =
                    connectWithRetries(environment).read("key", ByteRange.all()).orElseThrow();
            assertThatThrownBy(allocator::assertNoLeaks).hasMessageContaining("3 bytes");
            result.close();
            allocator.assertNoLeaks();
        });
    }

    private ObjectStore connectWithRetries(Environment environment) {
        return StoreSession.openStandalone(
                store.connect("client", environment, allocator), environment, RetryPolicy.UNLIMITED);
    }
}
