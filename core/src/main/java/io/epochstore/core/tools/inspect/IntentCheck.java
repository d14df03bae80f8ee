package io.epochstore.core.tools.inspect;

import com.google.common.collect.Iterators;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.KeyBound;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.SalvagedChunk;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.tools.inspect.ContainerInspector.Version;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds intended chunks that prove the loss of the end of the journal or of the log, which no later slot can show. A takeover
 * would delete them, although they may be the only copy. Methods block.
 */
public final class IntentCheck {
    private static final int MAX_CONCURRENT_READS = 16;

    private final ContainerStore store;
    private final Scheduler scheduler;
    private final List<ChunkExtent> extents;

    /** Reads the footers of the data chunks that {@code journal} intends. */
    public IntentCheck(ContainerStore store, Scheduler scheduler, JournalState journal) {
        this.store = store;
        this.scheduler = scheduler;
        List<ChunkKey> keys = journal.intents().stream()
                .filter(key -> !(key instanceof TableKey))
                .toList();
        extents = Parallel.map(scheduler, "read-intent", MAX_CONCURRENT_READS, keys, this::readFooter).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the loss that {@code version} shows. If its owner is running, a later version must confirm the result. */
    public Optional<CorruptObjectException> findLoss(Version version) {
        return findCollectedSource(version)
                .map(key -> CorruptObjectException.forMissingObject(
                        version.getJournalEnd(), key + " is absent, and the chunks that replace it are only intended"))
                .or(() -> findUnknownExtent(version)
                        .map(extent -> CorruptObjectException.forMissingObject(
                                // The publication of a checkpoint needs a table chunk. Without one, the log has lost
                                // its end.
                                hasIntendedTable(version) ? version.getJournalEnd() : version.getLogEnd(),
                                "%s holds committed bytes of segment %d up to offset %d, which neither the tables nor the log have"
                                        .formatted(extent.chunk(), extent.segmentId(), extent.getEndOffset()))));
    }

    private List<ChunkExtent> readFooter(ChunkKey key) {
        try {
            return new ChunkReader(store, scheduler).readFooter(key);
        } catch (CorruptObjectException notNeeded) {
            return List.of();
        }
    }

    /** Returns an input of a merge, a compaction or a checkpoint that was deleted on the strength of a record that the store has lost. */
    private Optional<ChunkKey> findCollectedSource(Version version) {
        boolean mayDependOnLastRecord = !version.journal().intents().isEmpty()
                && EpochRecord.readUnlessDamaged(store, version.journal().epoch())
                        .filter(EpochRecord::mayDependOnLastJournalRecord)
                        .isPresent();
        if (!mayDependOnLastRecord || !hasIntendedTable(version)) {
            return Optional.empty();
        }
        return findAbsentKey(version.journal().tables().stream().map(TableChunkDescriptor::key))
                .or(() -> findAbsentKey(extents.stream()
                        .flatMap(extent -> version.metadata()
                                .scanExtents(extent.segmentId(), extent.startOffset())
                                .takeWhile(row -> row.startOffset() < extent.getEndOffset()))
                        .map(ExtentRow::chunk)))
                .or(() -> version.journal().intents().stream()
                                .anyMatch(key -> key instanceof TableKey table && hasUnknownOperation(table, version))
                        ? Optional.of(version.getLogEnd())
                        : Optional.empty());
    }

    /** A merge only repeats rows, and a checkpoint derives them from committed log, so none is newer than a complete state. */
    private boolean hasUnknownOperation(TableKey key, Version version) {
        Iterator<Row> rows = readRows(key);
        var codec = new RowCodec(store.containerId());
        Snapshot.Counters counters = version.toSnapshot().loadCounters();
        return Iterators.any(
                rows,
                row -> row.isTombstone()
                        ? isUnknownWriterRemoval(row, version)
                        : switch (Table.ofKey(row.getKey())) {
                            case COUNTERS -> {
                                long code = Table.decodeField(row.getKey(), 0);
                                yield (code == Counter.LAST_COMMIT_TIME.getCode()
                                                && codec.decodeNumber(row) > counters.lastCommitTimeMillis())
                                        || (code == Counter.NEXT_SERIAL.getCode()
                                                && codec.decodeNumber(row) > counters.nextSerial());
                            }
                            // Commit times stay equal while a clock is behind the previous owner's.
                            case SEGMENTS ->
                                version.liveLog().isEmpty() && isNewerThanTables(codec.decodeSegment(row), version);
                            default -> false;
                        });
    }

    private Iterator<Row> readRows(TableKey key) {
        try {
            return SalvagedChunk.read(store, key, new byte[0]).iterateRows();
        } catch (CorruptObjectException notNeeded) {
            return Collections.emptyIterator();
        }
    }

    /** A merge can repeat the tombstone of a writer that was opened again, but only from a listed chunk. */
    private boolean isUnknownWriterRemoval(Row tombstone, Version version) {
        byte[] key = tombstone.getKey();
        if (Table.ofKey(key) != Table.WRITERS || !version.liveLog().isEmpty()) {
            return false;
        }
        var writer = new WriterKey(Table.decodeField(key, 0), Table.decodeField(key, 1), Table.decodeField(key, 2));
        var tables = new TableStore(store, scheduler, new BlockCache(0), TableSettings.DEFAULT);
        return !version.toSnapshot().loadWriters(List.of(writer)).isEmpty()
                && version.journal().tables().stream()
                        .flatMap(table ->
                                tables.openView(List.of(table)).scanWithTombstones(key, KeyBound.afterPrefix(key)))
                        .noneMatch(Row::isTombstone);
    }

    private static boolean isNewerThanTables(SegmentRow row, Version version) {
        return version.metadata()
                .getSegment(row.segmentId())
                .filter(stored -> row.state().compareTo(stored.state()) > 0
                        || row.startOffset() > stored.startOffset()
                        || row.retentionVersion() > stored.retentionVersion())
                .isPresent();
    }

    private Optional<ChunkKey> findAbsentKey(Stream<? extends ChunkKey> keys) {
        List<ChunkKey> distinctKeys = keys.<ChunkKey>map(key -> key).distinct().toList();
        int index = Parallel.map(scheduler, "probe-source", MAX_CONCURRENT_READS, distinctKeys, this::isStored)
                .indexOf(false);
        return index < 0 ? Optional.empty() : Optional.of(distinctKeys.get(index));
    }

    /** A chunk is written only from committed log, so its bytes never exceed a complete state. */
    private Optional<ChunkExtent> findUnknownExtent(Version version) {
        Snapshot snapshot = version.toSnapshot();
        long nextSerial = extents.isEmpty() ? 0 : snapshot.loadCounters().nextSerial();
        return extents.stream()
                .filter(extent -> findLength(snapshot, extent.segmentId())
                        .map(length -> extent.getEndOffset() > length)
                        .orElse(extent.segmentId() / Format.MAX_CONTAINERS >= nextSerial))
                .findFirst();
    }

    /** Unlike a replay, this accepts a log that does not continue the tables. */
    private static Optional<Long> findLength(Snapshot snapshot, long segmentId) {
        return Stream.concat(
                        snapshot.tables().getSegment(segmentId).map(SegmentRow::length).stream(),
                        snapshot.findSections(segmentId).stream()
                                .map(section -> section.operations().getEndOffset()))
                .max(Long::compare);
    }

    private boolean hasIntendedTable(Version version) {
        return version.journal().intents().stream().anyMatch(key -> key instanceof TableKey && isStored(key));
    }

    private boolean isStored(ChunkKey key) {
        return store.objects().exists(key.format());
    }
}
