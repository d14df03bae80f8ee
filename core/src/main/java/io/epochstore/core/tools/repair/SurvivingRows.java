package io.epochstore.core.tools.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.GarbageRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The surviving rows of all tables except the extents, which do not fit in memory. Not thread-safe. */
final class SurvivingRows {
    private final TableSalvage tables;
    private final RowCodec codec;
    private final MetadataBatch output;
    private final SegmentDrafts segments;
    private final WriterDrafts writers;

    /** The segment id of each name whose row is exact; empty for a tombstone. */
    private final Map<String, Optional<Long>> exactNames = new HashMap<>();

    private final Map<Long, String> namesById = new TreeMap<>();
    private final Map<PackKey, List<PackRow>> packPages = new LinkedHashMap<>();
    private final Map<ChunkKey, GarbageRow> garbage = new LinkedHashMap<>();
    private final List<QuarantineRow> quarantine = new ArrayList<>();

    /** The segments of which a chunk that may be live has a row. */
    private final Set<Long> recordedIds = new HashSet<>();

    private long nextSerial = 1;
    private boolean nextSerialExact;
    private long lastCommitTimeMillis;

    /** Reads the rows into {@code segments} and {@code writers}, and copies those that need no repair to {@code output}. Blocks. */
    SurvivingRows(
            TableSalvage tables, RowCodec codec, SegmentDrafts segments, WriterDrafts writers, MetadataBatch output) {
        this.tables = tables;
        this.codec = codec;
        this.segments = segments;
        this.writers = writers;
        this.output = output;
        tables.iterateEntries(table -> table != Table.EXTENTS).forEachRemaining(this::addEntry);
        applyNames();
        segments.listLiveSegments().forEach(segment -> segment.setObsolete(!recordedIds.contains(segment.getId())));
        segments.setRecordedSerialLimit(nextSerial, nextSerialExact);
    }

    long getNextSerial() {
        return nextSerial;
    }

    long getLastCommitTimeMillis() {
        return lastCommitTimeMillis;
    }

    /** Returns the surviving pages of each pack. An extent that its page does not list is dead, however old that page is. */
    Map<PackKey, List<PackRow>> getPackPages() {
        return packPages;
    }

    Map<ChunkKey, GarbageRow> getGarbage() {
        return garbage;
    }

    List<QuarantineRow> getQuarantine() {
        return quarantine;
    }

    private void addEntry(TableSalvage.Entry entry) {
        Table table = Table.ofKey(entry.getKey());
        if (table == Table.SEGMENTS || table == Table.SEGMENT_PROGRESS) {
            entry.streamLiveValues().forEach(row -> recordedIds.add(Table.decodeField(row.getKey(), 0)));
        }
        switch (table) {
            case COUNTERS -> entry.streamValues().forEach(row -> addCounter(row, entry));
            case AUDIT_STATE -> entry.streamValues().forEach(row -> output.putAuditState(row.getValue()));
            case SEGMENT_NAMES -> addName(entry);
            case SEGMENTS -> addSegment(entry);
            case SEGMENT_PROGRESS -> addProgress(entry);
            case WRITERS -> entry.streamValues().map(codec::decodeWriter).forEach(writers::mergeRow);
            case PACKS -> addPackPage(entry);
            case GARBAGE ->
                entry.streamPublished()
                        .filter(row -> !row.isTombstone())
                        .map(codec::decodeGarbage)
                        .forEach(row -> garbage.put(row.key(), row));
            case QUARANTINE ->
                entry.streamValues().limit(1).map(codec::decodeQuarantine).forEach(quarantine::add);
            case PINS, PINNED_KEYS -> {} // A backup that loses its pin fails, and the audit finds the keys.
            case PENDING_MARKS, EXTENTS, DAMAGED_EXTENTS -> {} // The rebuild of the extents replaces these.
            case ATTRIBUTES, ATTRIBUTE_EXPIRIES, HISTORIES, FORK_LENGTHS ->
                entry.streamPublished()
                        .limit(1)
                        .filter(row -> !row.isTombstone())
                        .forEach(output.getChanges()::put);
            case RETENTION_QUEUE, RETENTION_TIMES -> {} // Without their counter, the next owner rebuilds them.
        }
    }

    private void addCounter(Row row, TableSalvage.Entry entry) {
        long code = Table.decodeField(row.getKey(), 0);
        long value = codec.decodeNumber(row);
        if (code == Counter.NEXT_SERIAL.getCode()) {
            nextSerial = Math.max(nextSerial, value);
            nextSerialExact = tables.isOrdered() && entry.lossCause().isEmpty();
        } else if (code == Counter.LAST_COMMIT_TIME.getCode()) {
            lastCommitTimeMillis = Math.max(lastCommitTimeMillis, value);
        } else if (code == Counter.SUSPECT_INTERVAL_CODE) {
            output.addSuspectInterval(value, Table.decodeField(row.getKey(), 1));
        }
    }

    private void addName(TableSalvage.Entry entry) {
        String name = new String(entry.getKey(), 1, entry.getKey().length - 1, UTF_8);
        List<Long> segmentIds = entry.streamValues().map(codec::decodeNumber).toList();
        segmentIds.forEach(segmentId -> namesById.put(segmentId, name));
        entry.streamLiveValues().map(codec::decodeNumber).forEach(recordedIds::add);
        if (entry.lossCause().isEmpty()) {
            exactNames.put(name, segmentIds.stream().findFirst());
        }
    }

    private void addSegment(TableSalvage.Entry entry) {
        SegmentDraft segment = segments.addSegment(Table.decodeField(entry.getKey(), 0), entry.lossCause());
        entry.streamValues().map(codec::decodeSegment).forEach(segment::mergeRow);
        if (entry.hasTombstone()) {
            segment.markDeleted();
        }
    }

    /** Only the removal of a deleted segment deletes its progress, and marking never passes the start offset of another. */
    private void addProgress(TableSalvage.Entry entry) {
        segments.findOrRecoverSegment(Table.decodeField(entry.getKey(), 0)).ifPresent(segment -> {
            entry.streamValues()
                    .forEach(row ->
                            segment.raiseStartOffset(codec.decodeProgress(row).markedOffset()));
            if (entry.hasTombstone()) {
                segment.markDeleted();
            }
        });
    }

    private void addPackPage(TableSalvage.Entry entry) {
        entry.streamPublished()
                .map(codec::decodePack)
                .min(Comparator.comparingLong(PackRow::getLiveBytes))
                .ifPresent(page -> packPages
                        .computeIfAbsent(page.key(), _ -> new ArrayList<>())
                        .add(page));
    }

    /** A name's row restores the name of a segment whose row is lost, and can prove a deletion whose row is lost. */
    private void applyNames() {
        namesById.forEach((segmentId, name) -> segments.findOrRecoverSegment(segmentId)
                .filter(segment -> segment.findName().isEmpty())
                .ifPresent(segment -> segment.setName(name)));
        for (SegmentDraft segment : segments.listLiveSegments()) {
            if (tables.isOrdered()
                    && segment.isUncertain(SegmentDraft.Uncertainty.START)
                    && segment.findName()
                            .map(name -> isUnbound(name, segment.getId()))
                            .orElse(!segments.mayLackNames())) {
                segment.markNameUnbound();
            }
        }
    }

    private boolean isUnbound(String name, long segmentId) {
        Optional<Long> boundId = exactNames.get(name);
        return boundId == null
                ? tables.findLossCause(Table.SEGMENT_NAMES.encodeKey(name)).isEmpty()
                : !boundId.equals(Optional.of(segmentId));
    }
}
