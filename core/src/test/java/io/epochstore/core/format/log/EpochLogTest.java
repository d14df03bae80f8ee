package io.epochstore.core.format.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.TrackingAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EpochLogTest {
    @Test
    void commitsInOrderBelowASealThenFailsOnceAndReleasesAllBuffers() {
        var simulation = new Simulation(1);
        var objects = new SimulatedObjectStore(simulation);
        var allocator = new TrackingAllocator();
        List<Long> committedOffsets = new ArrayList<>();
        List<Throwable> failures = new ArrayList<>();
        simulation.run(environment -> {
            var store = new ContainerStore(objects.connect("owner", environment, allocator), new UUID(1, 2), 0);
            var sealKey = new LogKey(0, 1, 5);
            store.createObject(sealKey, Envelope.encodeSeal(store.clusterId(), sealKey));
            objects.setFaultInjector(request -> request.key().equals(sealKey.format())
                    ? new StoreFault.Delay(Duration.ofSeconds(1))
                    : new StoreFault.None());
            SerialExecutor executor = environment.scheduler().newSerialExecutor();

            var writer =
                    new EpochLog(store, JournalState.createInitial(0), environment, executor, new EpochLog.Source() {
                        @Override
                        public LogChunk takeChunk(LogKey slot, long committedOffset) {
                            return new LogBatch().assembleChunk(store.clusterId(), slot, committedOffset, 0, allocator);
                        }

                        @Override
                        public List<FenceKey> listFences(int bucket) {
                            return List.of();
                        }

                        @Override
                        public CompletableFuture<Void> commitInJournal(List<JournalEdit> edits) {
                            return CompletableFuture.completedFuture(null);
                        }

                        @Override
                        public void onCommitted(LogChunk chunk) {
                            committedOffsets.add(chunk.header().key().offset());
                            chunk.close();
                        }

                        @Override
                        public void onFailed(Throwable cause) {
                            failures.add(cause);
                        }
                    });
            executor.execute(writer::requestAppend);
            environment.scheduler().sleep(Duration.ofSeconds(1));
            executor.execute(() -> {
                for (int index = 0; index < Format.LOG_WINDOW; index++) {
                    writer.requestAppend();
                }
            });
            environment.scheduler().sleep(Duration.ofSeconds(10));
            writer.requestAppend();
            assertThat(writer.getNextSlot().offset()).isEqualTo(1 + Format.LOG_WINDOW);
        });
        assertThat(committedOffsets).containsExactly(0L, 1L, 2L, 3L, 4L);
        assertThat(failures).singleElement().isInstanceOf(FencedException.class);
        allocator.assertNoLeaks();
    }
}
