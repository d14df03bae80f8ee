package io.epochstore.core.state.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.format.table.Row;
import io.epochstore.runtime.RadixSort;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Derives the rows that the log of a snapshot changes, for a checkpoint. Blocks on table reads; single use.
 *
 * <p>The rows can be a thousand times larger than their operations, so they are derived in pages of ascending keys.
 */
public final class ChangedRows {
    /** The heap size of a row that is being derived, besides its name or logged offsets, for which the log is charged. */
    private static final int ROW_BYTES = 256;

    /** Receives the rows. Its methods may block. */
    public interface Output {
        /** Returns the batch for the next row. Its reads see all earlier rows. */
        MetadataBatch prepareBatch();

        /** Takes a row whose key is above those of all earlier calls. Reads see it only after {@link #finishSortedRows}. */
        void putSortedRow(Row row);

        void finishSortedRows();

        /** Returns how much heap the rows of one page may take. */
        long getMaxPageBytes();

        /** Returns the size of the rows that the range deletions of attributes may read. */
        long getDeletionBudgetBytes();

        /** Reports that no further page follows. */
        void releasePageMemory();

        /** Reports the size to which the current page has grown. */
        void reserveMemory(long sizeBytes);
    }

    private final Snapshot snapshot;
    private final List<LiveChunk> log;
    private final Output output;
    private final int maxPageSize;

    private ChangedRows(Snapshot snapshot, Output output) {
        this.snapshot = snapshot;
        this.output = output;
        log = snapshot.log();
        maxPageSize = Math.clamp(output.getMaxPageBytes() / ROW_BYTES, 1, Integer.MAX_VALUE);
    }

    /** Writes the counter, suspect interval, name, pending mark, segment, writer and attribute rows. */
    public static void writeRows(Snapshot snapshot, Output output) {
        var rows = new ChangedRows(snapshot, output);
        rows.writeCounters(output.prepareBatch());
        rows.writeSuspectInterval(output.prepareBatch());
        snapshot.log()
                .forEach(chunk -> chunk.getHeader().getControlOperations().forEach(rows::writeNameAndPendingMark));
        List<List<Long>> pages = rows.listSegmentPages();
        pages.forEach(rows::writeSegments);
        pages.forEach(rows::writeWriters);
        output.releasePageMemory();
        AttributeRows.writeRows(
                Lists.transform(snapshot.log(), LiveChunk::getHeader),
                snapshot.tables().getAttributes(),
                output.getDeletionBudgetBytes(),
                output::putSortedRow,
                row -> output.prepareBatch().getChanges().put(row));
        output.finishSortedRows();
    }

    private void writeCounters(MetadataBatch batch) {
        Snapshot.Counters counters = snapshot.loadCounters();
        batch.putCounter(Counter.NEXT_SERIAL, counters.nextSerial());
        batch.putCounter(Counter.LAST_COMMIT_TIME, counters.lastCommitTimeMillis());
    }

    /** Covers all early commit times with one interval, so that no table holds such a time without it. */
    private void writeSuspectInterval(MetadataBatch batch) {
        log.stream()
                .map(chunk ->
                        Range.closedOpen(chunk.getHeader().commitTimeMillis(), chunk.getEffectiveCommitTimeMillis()))
                .filter(interval -> !interval.isEmpty())
                .reduce(Range::span)
                .ifPresent(interval -> batch.addSuspectInterval(interval.lowerEndpoint(), interval.upperEndpoint()));
    }

    private void writeNameAndPendingMark(LogOperation operation) {
        MetadataBatch batch = output.prepareBatch();
        switch (operation) {
            case LogOperation.CreateSegment create -> batch.putSegmentName(create.name(), create.segmentId());
            case LogOperation.TruncateSegment truncate -> batch.putPendingMark(truncate.segmentId());
            case LogOperation.DeleteSegment delete -> {
                batch.deleteSegmentName(delete.name());
                batch.putPendingMark(delete.segmentId());
            }
            case LogOperation.ChangeRule change -> batch.changeRule(change.version(), change.ruleId(), change.rule());
            case LogOperation.EndGrace end -> batch.putPendingMark(end.segmentId());
            case LogOperation.SealSegment _,
                    LogOperation.StartGrace _,
                    LogOperation.DeferGrace _,
                    LogOperation.RenewGrace _,
                    LogOperation.SetRetention _,
                    LogOperation.OpenImport _,
                    LogOperation.WriterOperation _,
                    LogOperation.AttributeOperation _ -> {}
        }
    }

    /** Returns the ids of the log's segments in ascending order. A page has room for two writers of each segment. */
    private List<List<Long>> listSegmentPages() {
        long[] sectionIds = Longs.concat(
                log.stream().map(chunk -> chunk.getHeader().copySegmentIds()).toArray(long[][]::new));
        long[] segmentIds = new long[sectionIds.length];
        int distinctCount = 0;
        for (int index : RadixSort.sortIndexes(sectionIds)) {
            if (distinctCount == 0 || sectionIds[index] != segmentIds[distinctCount - 1]) {
                segmentIds[distinctCount++] = sectionIds[index];
            }
        }
        return Lists.partition(Longs.asList(Arrays.copyOf(segmentIds, distinctCount)), Math.ceilDiv(maxPageSize, 2));
    }

    private void writeSegments(List<Long> segmentIds) {
        reserveRows(2 * segmentIds.size());
        Map<Long, SegmentState> segments = snapshot.loadStoredSegments(segmentIds);
        Map<Long, SegmentRow> storedRows = new HashMap<>();
        segments.forEach((segmentId, segment) -> storedRows.put(segmentId, segment.toRow()));
        forEachSection(segmentIds, section -> Snapshot.replaySegment(section, segments));
        for (long segmentId : segmentIds) {
            SegmentRow row = requireNonNull(segments.get(segmentId)).toRow();
            Optional<SegmentRow> storedRow = Optional.ofNullable(storedRows.get(segmentId));
            if (MetadataBatch.changesSegmentIndexes(storedRow, row)) {
                output.prepareBatch().updateSegment(storedRow, row);
            } else {
                output.putSortedRow(RowCodec.encodeSegment(row));
            }
        }
    }

    private void writeWriters(List<Long> segmentIds) {
        var page =
                new KeyPage<WriterKey, WriterRowBuilder>(maxPageSize, _ -> new WriterRowBuilder(), this::reserveRows);
        do {
            forEachSection(segmentIds, section -> replayWriters(section, page));
            Map<WriterKey, WriterRowBuilder> writers = page.getValues();
            snapshot.tables()
                    .forEachWriter(
                            writers.keySet(),
                            (key, storedRow) -> writeWriter(key, requireNonNull(writers.get(key)), storedRow));
        } while (page.advance());
    }

    /** Replays in log order: visiting the operations segment by segment would miss the processor's cache on each. */
    private void forEachSection(List<Long> pageIds, Consumer<SegmentOperations> action) {
        log.forEach(chunk -> chunk.getHeader()
                .sliceSegments(pageIds.getFirst(), pageIds.getLast())
                .forEach(action));
    }

    private void writeWriter(WriterKey key, WriterRowBuilder writer, Optional<WriterRow> storedRow) {
        if (!writer.isRemoved()) {
            output.putSortedRow(RowCodec.encodeWriter(writer.build(key, storedRow)));
        } else if (storedRow.isPresent()) {
            output.prepareBatch().deleteWriter(key);
        }
    }

    private static void replayWriters(SegmentOperations section, KeyPage<WriterKey, WriterRowBuilder> page) {
        section.forEachOperation(operation -> {
            if (operation instanceof LogOperation.WriterOperation change) {
                WriterRowBuilder writer = page.visitKey(change.getWriterKey());
                if (writer != null) {
                    writer.replay(change, section.header().commitTimeMillis());
                }
            }
        });
    }

    private void reserveRows(int rowCount) {
        output.reserveMemory((long) rowCount * ROW_BYTES);
    }
}
