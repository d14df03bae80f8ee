package io.epochstore.simulator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreScheduler;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OvertakenLogPutTest {
    private static final int CHUNK_BYTES = 100_000;
    private static final Duration COMMIT_INTERVAL = Duration.ofMillis(160);

    @Test
    void hangingLogPutGetsACopyAlthoughWastedCopiesHaveExhaustedTheBalanceOfTheLink() {
        var simulation = new Simulation(1);
        var store = new SimulatedObjectStore(simulation);
        List<String> sentKeys = new ArrayList<>();
        store.setLatencyModel(request -> {
            sentKeys.add(request.key());
            boolean hangs = request.key().equals("hanging") && Collections.frequency(sentKeys, "hanging") == 1;
            return Duration.ofMillis(hangs ? 30_000 : request.key().startsWith("queued") ? 400 : 50);
        });
        simulation.run(environment -> {
            Scheduler tasks = environment.scheduler();
            StoreSession session = new StoreScheduler(
                            store.connect("node", environment, new TrackingAllocator()), environment, () -> 100, null)
                    .openSession(RetryPolicy.UNLIMITED);
            createChunks(session, "fast", 50, CHUNK_BYTES);
            createChunks(session, "queued", 3, CHUNK_BYTES);
            createChunks(session, "queued-large", 1, 6_000_000);
            assertThat(Collections.frequency(sentKeys, "queued-large0"))
                    .as("attempts, which include a wasted copy")
                    .isGreaterThan(1);

            CompletableFuture<?> hanging =
                    session.createAsync("hanging", Unpooled.wrappedBuffer(new byte[CHUNK_BYTES]), tasks);
            for (int index = 0; index < 20; index++) {
                tasks.sleep(COMMIT_INTERVAL);
                var _ = session.createAsync("later" + index, Unpooled.wrappedBuffer(new byte[CHUNK_BYTES]), tasks);
            }

            assertThat(hanging).isDone();
            tasks.sleep(Duration.ofMinutes(1));
        });
    }

    private static void createChunks(StoreSession session, String keyPrefix, int count, int sizeBytes) {
        for (int index = 0; index < count; index++) {
            session.create(keyPrefix + index, Unpooled.wrappedBuffer(new byte[sizeBytes]));
        }
    }
}
