package io.epochstore.core.tools.fsck;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.tools.inspect.ContainerInspector;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Checks that no intended chunk holds bytes beyond the recovered state. A chunk is written only from committed log, so such
 * bytes prove that the end of the journal or of the log is lost, which no later slot can show.
 */
final class IntentCheck {
    private final CheckContext context;
    private final ContainerInspector inspector;

    IntentCheck(CheckContext context) {
        this.context = context;
        this.inspector = context.inspector();
    }

    void verifyIntents() {
        List<ChunkKey> keys = inspector.getVersion().journal().intents().stream()
                .filter(key -> !(key instanceof TableKey))
                .toList();
        List<ChunkExtent> extents = context.mapInParallel(keys, this::readFooter).stream()
                .flatMap(List::stream)
                .toList();
        if (findUnknownExtent(extents).isPresent()) {
            // A live owner may have committed these bytes since the recovery.
            inspector.refreshVersion();
            findUnknownExtent(extents).ifPresent(this::reportLoss);
        }
    }

    private List<ChunkExtent> readFooter(ChunkKey key) {
        try {
            return new ChunkReader(inspector.getStore(), context.environment().scheduler()).readFooter(key);
        } catch (CorruptObjectException notNeeded) {
            return List.of();
        }
    }

    private Optional<ChunkExtent> findUnknownExtent(List<ChunkExtent> extents) {
        return inspector.runQuery(version -> {
            var snapshot = new Snapshot(version.metadata(), version.liveLog());
            long nextSerial = extents.isEmpty() ? 0 : snapshot.loadCounters().nextSerial();
            return extents.stream()
                    .filter(extent -> findLength(snapshot, extent.segmentId())
                            .map(length -> extent.getEndOffset() > length)
                            .orElse(extent.segmentId() / Format.MAX_CONTAINERS >= nextSerial))
                    .findFirst();
        });
    }

    /** Unlike a replay, this accepts a log that does not continue the tables. */
    private static Optional<Long> findLength(Snapshot snapshot, long segmentId) {
        return Stream.concat(
                        snapshot.tables().getSegment(segmentId).map(SegmentRow::length).stream(),
                        snapshot.findSections(segmentId).stream()
                                .map(section -> section.operations().getEndOffset()))
                .max(Long::compare);
    }

    /** The publication of a checkpoint needs a table chunk. Without one, the log itself has lost its end. */
    private void reportLoss(ChunkExtent extent) {
        JournalState journal = inspector.getVersion().journal();
        boolean published = journal.intents().stream()
                .anyMatch(key -> key instanceof TableKey
                        && inspector.getStore().objects().exists(key.format()));
        context.findings()
                .addDamage(CorruptObjectException.forMissingObject(
                        published
                                ? inspector.getVersion().getJournalEnd()
                                : inspector.getVersion().getLogEnd(),
                        "%s holds committed bytes of segment %d up to offset %d, which neither the tables nor the log have"
                                .formatted(extent.chunk(), extent.segmentId(), extent.getEndOffset())));
    }
}
