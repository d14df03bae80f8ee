package io.epochstore.core.history;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.maintenance.audit.KeyClassifier;
import io.epochstore.core.maintenance.audit.KeyStatus;
import io.epochstore.core.recovery.CollectedJournal;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.objectstore.ListPage;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compares the recovered state of a copy with one listing of its keys. A copy of a running store can lack chunks that its
 * tables reference, or have bytes that its journal and log lack. One task uses it; its memory does not grow with the chunks.
 */
final class CopyInspection {
    static final int MAX_LISTED_SPARE_CHUNKS = 1 << 16;

    private static final int MAX_CONCURRENT_KEYS = 16;

    private final ContainerStore store;
    private final Scheduler scheduler;
    private final JournalState journal;
    private final long logEnd;
    private final Snapshot snapshot;
    private final KeyClassifier classifier;
    private final List<ChunkKey> spareChunks = new ArrayList<>();
    private long referencedChunkCount;
    private long highestEpoch;

    /** Whether an earlier version has skipped the state's epoch, and so discarded its slots. */
    private final boolean isSkipped;

    CopyInspection(ContainerStore store, Scheduler scheduler, TableStore tables, RecoveredState state) {
        this.store = store;
        this.scheduler = scheduler;
        journal = state.journal();
        logEnd = state.getLogEnd();
        isSkipped = EpochRecord.readIfIntact(store, journal.epoch())
                .filter(EpochRecord::isSkipped)
                .isPresent();
        snapshot = new Snapshot(
                new MetadataView(store.containerId(), tables.openView(journal.tables())),
                state.liveLog().stream().map(LiveChunk::new).toList());
        classifier = new KeyClassifier(store, journal, snapshot.tables(), scheduler);
    }

    /**
     * Returns if the state is complete, and the copy has no later one. Blocks.
     *
     * @throws CorruptObjectException otherwise
     */
    void verifyCopy() {
        String cursor = null;
        do {
            cursor = inspectPage(cursor);
        } while (cursor != null);
        long expectedCount = journal.tables().size() + store.rereadOnFailure(this::countReferencedDataChunks);
        if (referencedChunkCount < expectedCount) {
            throw new CorruptObjectException(
                    new EpochKey(store.containerId(), journal.epoch()),
                    "the copy lacks %d of the %d chunks that its epoch references"
                            .formatted(expectedCount - referencedChunkCount, expectedCount));
        }
        CollectedJournal.findLoss(store, journal).ifPresent(loss -> {
            throw loss;
        });
    }

    /** Returns the packs and segment chunks that the state does not reference, but at most {@link #MAX_LISTED_SPARE_CHUNKS}. */
    List<ChunkKey> getSpareChunks() {
        return spareChunks;
    }

    /** Returns the highest epoch of the keys that have been listed, or 0. */
    long getHighestEpoch() {
        return highestEpoch;
    }

    /** Returns the next cursor. */
    private @Nullable String inspectPage(@Nullable String cursor) {
        ListPage page = store.objects().list(ChunkKey.formatContainerPrefix(store.containerId()), cursor);
        List<ChunkKey> keys = page.objects().stream()
                .flatMap(entry -> ChunkKey.parse(entry.key()).stream())
                .toList();
        keys.forEach(key -> highestEpoch = Math.max(highestEpoch, key.epoch()));
        List<Boolean> referenced = Parallel.map(
                scheduler,
                "import-key",
                MAX_CONCURRENT_KEYS,
                keys,
                key -> store.rereadOnFailure(() -> inspectKey(key)));
        for (int index = 0; index < keys.size(); index++) {
            if (referenced.get(index)) {
                referencedChunkCount++;
            } else if (isDataChunk(keys.get(index)) && spareChunks.size() < MAX_LISTED_SPARE_CHUNKS) {
                spareChunks.add(keys.get(index));
            }
        }
        return page.nextCursor();
    }

    /** Returns whether {@code key} is a referenced table or data chunk. */
    private boolean inspectKey(ChunkKey key) {
        if (key instanceof TableKey || isDataChunk(key)) {
            if (classifier.classifyIgnoringMarks(key) == KeyStatus.LIVE) {
                return true;
            }
            if (isDataChunk(key) && key.epoch() >= journal.epoch()) {
                verifyNoLaterBytes(key);
            }
        } else if (key.epoch() > journal.epoch() || (key.epoch() == journal.epoch() && !isSkipped)) {
            LossProof.asSlot(key).ifPresent(this::verifyNoLaterCommit);
        }
        return false;
    }

    private void verifyNoLaterBytes(ChunkKey key) {
        List<ChunkExtent> extents = new ChunkReader(store, scheduler).readFooter(key);
        Map<Long, SegmentState> segments = snapshot.loadSegments(
                extents.stream().map(ChunkExtent::segmentId).distinct().toList());
        for (ChunkExtent extent : extents) {
            SegmentState segment = segments.get(extent.segmentId());
            boolean isLater = segment == null
                    ? extent.segmentId() / Format.MAX_CONTAINERS
                            >= snapshot.loadCounters().nextSerial()
                    : extent.getEndOffset() > segment.getLength();
            if (isLater) {
                throw new CorruptObjectException(key, "it has bytes that the copy's journal and log lack");
            }
        }
    }

    private void verifyNoLaterCommit(SystemChunkKey slot) {
        long endOffset = slot instanceof LogKey ? logEnd : journal.offset() + 1;
        if (slot.epoch() > journal.epoch()) {
            // The first journal slot changes nothing.
            boolean mayHaveEffect = !(slot instanceof JournalKey && slot.offset() == JournalState.FIRST_SLOT);
            if (mayHaveEffect && LossProof.readSlot(store, slot) instanceof Slot.Written) {
                throw new CorruptObjectException(slot, "the copy lacks the record of its epoch");
            }
        } else if (slot.offset() > endOffset) {
            Optional<LossProof> proof = LossProof.findFirst(store, slot.withOffset(endOffset), List.of(slot));
            if (proof.isPresent()) {
                throw proof.get().toException();
            }
        }
    }

    /** The extents of one segment chunk are adjacent rows. */
    private long countReferencedDataChunks() {
        long count = snapshot.tables().scanPacks().count();
        ChunkKey previous = null;
        for (Iterator<ExtentRow> extents = snapshot.tables().scanAllExtents().iterator(); extents.hasNext(); ) {
            ExtentRow extent = extents.next();
            if (!extent.isLost()
                    && extent.chunk() instanceof SegmentChunkKey
                    && !extent.chunk().equals(previous)) {
                previous = extent.chunk();
                count++;
            }
        }
        return count;
    }

    private static boolean isDataChunk(ChunkKey key) {
        return key instanceof PackKey || key instanceof SegmentChunkKey;
    }
}
