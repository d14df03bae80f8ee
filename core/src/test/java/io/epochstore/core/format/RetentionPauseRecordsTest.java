package io.epochstore.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.runtime.Parallel;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionPauseRecordsTest {
    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final RetentionPauseRecords records = new RetentionPauseRecords(store, SampleObjects.CLUSTER_ID);

    @Test
    void recordsHaveTheGoldenBytes() {
        records.writeIfNewer(new RetentionPause(true, 1));
        records.writeIfNewer(new RetentionPause(false, 300));

        assertThat(store.getObjects()).containsExactlyEntriesOf(ObjectArchive.readObjects(1, "retention-pause.txt"));
    }

    @Test
    void latestSettingIsFoundInHistoryOfAnyLength() {
        assertThat(records.readLatest()).isEqualTo(RetentionPause.INITIAL);
        for (int updateCount = 1; updateCount <= 70; updateCount++) {
            var setting = new RetentionPause(updateCount % 2 == 1, updateCount);
            records.writeIfNewer(setting);
            assertThat(records.readLatest()).isEqualTo(setting);
        }
    }

    @Test
    void concurrentWritersLeaveTheLatestSettingAndPauseWinsTie() {
        var expected = new RetentionPause(true, 3);
        List<RetentionPause> settings = List.of(
                new RetentionPause(true, 1), new RetentionPause(false, 2), expected, new RetentionPause(false, 3));
        for (int seed = 0; seed < 20; seed++) {
            var simulation = new Simulation(seed);
            simulation.run(environment -> {
                var shared = new RetentionPauseRecords(
                        new SimulatedObjectStore(simulation)
                                .connect("node", environment, UnpooledByteBufAllocator.DEFAULT),
                        SampleObjects.CLUSTER_ID);
                Parallel.forEach(environment.scheduler(), "writer", settings.size(), settings, shared::writeIfNewer);
                assertThat(shared.readLatest()).isEqualTo(expected);
            });
        }
    }
}
