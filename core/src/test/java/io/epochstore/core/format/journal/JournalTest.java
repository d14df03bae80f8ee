package io.epochstore.core.format.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.format.journal.JournalEdit.AbandonIntent;
import io.epochstore.core.format.journal.JournalEdit.AddIntent;
import io.epochstore.core.format.journal.JournalEdit.AdvanceLog;
import io.epochstore.core.format.journal.JournalEdit.PublishIntent;
import io.epochstore.core.format.journal.JournalEdit.RemoveGarbage;
import io.epochstore.core.format.journal.JournalEdit.ReplaceTables;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.TrackingAllocator;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class JournalTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final JournalState INITIAL = JournalState.createInitial(0);
    private static final PackKey PACK = new PackKey(0, 1, 0);

    @Test
    void takeoverMarksIntentsJournalAndFencedSlotsButNoPermanentSlot() {
        JournalState next = applyEdits(INITIAL, new AddIntent(PACK))
                .startNextEpoch(
                        new EpochEnd(
                                4,
                                5,
                                7,
                                List.of(new JournalKey(0, 1, 2), new JournalKey(0, 1, 3), new LogKey(0, 1, 4)),
                                List.of()),
                        EpochPlacement.HASHED,
                        0);
        assertThat(next.intents()).isEmpty();
        assertThat(next.inheritedLog()).containsExactly(new LogRange(1, 0, 4));
        assertThat(listMarkedKeys(next))
                .containsExactly("c0/E1/pack/O0", "c0/E1/journal/O4", "c0/E1/log/O5", "c0/E1/log/O6");
    }

    @Property
    void advancingTheLogMarksExactlyTheEarlierLiveChunks(
            @ForAll @IntRange(min = 1, max = 3) int epoch, @ForAll @IntRange(max = 4) int offset) {
        JournalState state = applyEdits(createThirdEpoch(), new AdvanceLog(epoch, offset, 1000));
        for (int keyEpoch = 1; keyEpoch <= 3; keyEpoch++) {
            for (int keyOffset = 0; keyOffset < 4; keyOffset++) {
                var key = new LogKey(0, keyEpoch, keyOffset);
                boolean released = keyEpoch < epoch || (keyEpoch == epoch && keyOffset < offset);
                assertThat(state.isMarked(key)).isEqualTo(released);
                assertThat(state.isLiveLog(key)).isEqualTo(!released);
            }
            assertThat(state.isMarked(new LogKey(0, keyEpoch, 4)))
                    .as("mark of the seal")
                    .isFalse();
        }
    }

    @Property
    void removingGarbageUnmarksExactlyTheGivenKeys(
            @ForAll @IntRange(max = 12) int first, @ForAll @IntRange(min = 1, max = 12) int count) {
        JournalState state = applyEdits(
                INITIAL,
                new AdvanceLog(1, 5, 0),
                new AdvanceLog(1, 10, 0),
                new AddIntent(PACK),
                new AbandonIntent(PACK),
                new RemoveGarbage(new LogKey(0, 1, first), count));
        for (int offset = 0; offset < 25; offset++) {
            assertThat(state.isMarked(new LogKey(0, 1, offset)))
                    .isEqualTo(offset < 10 && (offset < first || offset >= first + count));
        }
        assertThat(state.isMarked(PACK)).isTrue();
    }

    @Test
    void logGarbageStaysCompactWhileNothingIsCollected() {
        JournalState state = INITIAL;
        for (int offset = 1; offset <= 1000; offset++) {
            state = applyEdits(state, new AdvanceLog(1, offset, 10));
        }
        assertThat(state.garbage()).hasSizeLessThanOrEqualTo(64);
        assertThat(listMarkedKeys(state)).hasSize(1000).doesNotHaveDuplicates();
    }

    @Test
    void markIsIrrevocableAndPublicationNeedsAnIntent() {
        JournalState state = applyEdits(INITIAL, new AddIntent(PACK), new AbandonIntent(PACK));
        assertThatThrownBy(() -> applyEdits(state, new PublishIntent(PACK))).hasMessageContaining("no pending intent");
        assertThatThrownBy(() -> applyEdits(state, new AddIntent(PACK))).hasMessageContaining("reuses a marked key");
    }

    @Test
    void tableIsMarkedWhenRemovedButNotWhenMoved() {
        var key = new TableKey(0, 1, 0);
        JournalState moved = applyEdits(
                INITIAL,
                new AddIntent(key),
                new ReplaceTables(List.of(), List.of(describeTable(key, 0))),
                new ReplaceTables(List.of(key), List.of(describeTable(key, 1))));
        assertThat(moved.tables()).containsExactly(describeTable(key, 1));
        assertThat(moved.garbage()).isEmpty();
        assertThat(listMarkedKeys(applyEdits(moved, new ReplaceTables(List.of(key), List.of()))))
                .containsExactly(key.format());
    }

    @Property(tries = 200)
    void deltasAndSnapshotsRoundTrip(@ForAll @LongRange(min = 1, max = 1L << 60) long number, @ForAll long timeMillis) {
        var table = new TableKey(0, 3, number);
        var pack = new PackKey(0, 3, number);
        var segment = new SegmentChunkKey(0, 3, number, number / 2, 1);
        var delta = new JournalRecord.Delta(
                List.of(
                        new AddIntent(table),
                        new AddIntent(pack),
                        new AddIntent(segment),
                        new AddIntent(pack.withOffset(0)),
                        new PublishIntent(pack),
                        new AbandonIntent(segment),
                        new ReplaceTables(List.of(), List.of(describeTable(table, 0))),
                        new ReplaceTables(List.of(table), List.of(describeTable(table, 2))),
                        new AdvanceLog(2, 1, number),
                        new RemoveGarbage(new LogKey(0, 1, 2), number)),
                timeMillis);
        JournalState state = createThirdEpoch().applyEdits(delta.edits(), timeMillis);
        while (state.offset() <= Format.SNAPSHOT_INTERVAL) {
            var key = new JournalKey(0, 3, state.offset());
            JournalRecord expected =
                    state.offset() == Format.SNAPSHOT_INTERVAL ? new JournalRecord.Snapshot(state) : delta;
            assertThat(JournalCodec.decode(CLUSTER_ID, key, JournalCodec.encode(CLUSTER_ID, key, delta, state)))
                    .isEqualTo(new Slot.Written<>(expected, key.offset()));
            state = applyEdits(state);
        }
    }

    @Test
    void writerBatchesConcurrentSubmissionsAndStopsAtASeal() {
        var simulation = new Simulation(1);
        var objects = new SimulatedObjectStore(simulation);
        simulation.run(environment -> {
            var store =
                    new ContainerStore(objects.connect("owner", environment, new TrackingAllocator()), CLUSTER_ID, 0);
            var writer = new JournalWriter(store, environment, INITIAL);
            List<CompletableFuture<JournalState>> results = LongStream.range(0, 10)
                    .mapToObj(offset -> writer.submit(List.of(new AddIntent(PACK.withOffset(offset)))))
                    .toList();
            JournalState state = environment.scheduler().await(results.getLast());
            assertThat(state.offset()).isEqualTo(2);
            assertThat(state.intents()).hasSize(10);

            var sealKey = new JournalKey(0, 1, 3);
            store.createObject(sealKey, Envelope.encodeSeal(CLUSTER_ID, sealKey));
            assertThatThrownBy(() -> environment.scheduler().await(writer.submit(List.of(new AbandonIntent(PACK)))))
                    .isInstanceOf(FencedException.class);
            objects.getBackingStore().getObjects().remove(sealKey.format());
            assertThatThrownBy(() -> environment.scheduler().await(writer.submit(List.of())))
                    .isInstanceOf(FencedException.class);
            assertThat(writer.getState()).isEqualTo(state);
        });
    }

    @Test
    void recordRepeatsOnlyTheNewEditsOfThePreviousRecord() {
        var simulation = new Simulation(1);
        var objects = new SimulatedObjectStore(simulation);
        simulation.run(environment -> {
            var store =
                    new ContainerStore(objects.connect("owner", environment, new TrackingAllocator()), CLUSTER_ID, 0);
            var writer = new JournalWriter(store, environment, INITIAL);
            for (JournalEdit edit : List.of(new AddIntent(PACK), new AbandonIntent(PACK))) {
                environment.scheduler().await(writer.submit(List.of(edit)));
            }
            JournalState state = environment.scheduler().await(writer.submit(List.of()));

            var last = (Slot.Written<JournalRecord>) JournalRecord.readSlot(store, state.getJournalKey(state.offset()));

            assertThat(((JournalRecord.Delta) last.content()).findPreviousEdits())
                    .contains(List.of(new AbandonIntent(PACK)));
        });
    }

    @Test
    void recordIsWrittenBesideItsMarkerAndCommitsAfterIt() {
        var simulation = new Simulation(1);
        var objects = new SimulatedObjectStore(simulation);
        simulation.run(environment -> {
            var store =
                    new ContainerStore(objects.connect("owner", environment, new TrackingAllocator()), CLUSTER_ID, 0);
            var writer = new JournalWriter(store, environment, INITIAL);
            while (writer.getState().offset() < JournalProgress.INTERVAL - 1) {
                environment.scheduler().await(writer.submit(List.of()));
            }
            var markerRelease = new CompletableFuture<Void>();
            objects.setFaultInjector(
                    request -> request.key().equals(INITIAL.getProgressKey(1).format())
                            ? new StoreFault.Hold(markerRelease)
                            : new StoreFault.None());

            CompletableFuture<JournalState> result = writer.submit(List.of());
            environment.scheduler().sleep(Duration.ofSeconds(1));

            assertThat(objects.getBackingStore().getObjects())
                    .containsKey(INITIAL.getJournalKey(JournalProgress.INTERVAL).format());
            assertThat(result).isNotDone();
            markerRelease.complete(null);
            assertThat(environment.scheduler().await(result).offset()).isEqualTo(JournalProgress.INTERVAL);
        });
    }

    /** Returns a state that inherits four log chunks from each of two epochs. */
    private static JournalState createThirdEpoch() {
        JournalState state = INITIAL;
        while (state.epoch() < 3) {
            state = state.startNextEpoch(
                    new EpochEnd(4, 1, 5, List.of(new LogKey(0, state.epoch(), 4)), List.of()),
                    EpochPlacement.HASHED,
                    0);
        }
        return state;
    }

    private static TableChunkDescriptor describeTable(TableKey key, int level) {
        return new TableChunkDescriptor(key, level, 1000, 100, new byte[] {1}, new byte[] {2, 3});
    }

    private static JournalState applyEdits(JournalState state, JournalEdit... edits) {
        return state.applyEdits(List.of(edits), 0);
    }

    private static List<String> listMarkedKeys(JournalState state) {
        return state.garbage().stream()
                .flatMap(GarbageRange::streamKeys)
                .map(ChunkKey::format)
                .toList();
    }
}
