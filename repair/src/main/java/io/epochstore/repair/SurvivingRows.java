package io.epochstore.repair;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.PendingDeletions;
import io.epochstore.core.format.metadata.PinnedKeyRow;
import io.epochstore.core.format.metadata.PrefixWatches;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.state.segment.AttributeRows;
import io.epochstore.core.state.segment.CommitTimeBound;
import io.epochstore.core.state.segment.LiveChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rows of all tables except the extents, which do not fit in memory, after the surviving live log. A table that needs no
 * repair is copied row by row. Not thread-safe.
 */
final class SurvivingRows {
    /** No epoch issues this many segment ids and writer generations. */
    private static final long MAX_SERIALS_PER_EPOCH = 1L << 26;

    /** The counters that describe tables which a rebuild replaces. */
    private static final Set<Long> REBUILT_COUNTERS = Stream.of(
                    Counter.GARBAGE_HEAD,
                    Counter.GARBAGE_TAIL,
                    Counter.GARBAGE_CHUNKS,
                    Counter.GARBAGE_BYTES,
                    Counter.PACK_HEAD_EPOCH,
                    Counter.PACK_HEAD_OFFSET,
                    Counter.CHECKPOINT_END,
                    Counter.RETENTION_BACKFILL)
            .map(counter -> (long) counter.getCode())
            .collect(toImmutableSet());

    /** The attributes with which a copy records its sources. Each value starts with the offset below which it has their bytes. */
    private static final AttributeRange ORIGIN_RANGE = new AttributeRange(-4, Long.MIN_VALUE, Long.MAX_VALUE);

    /** Stands for origins that may be lost, so that an erasure names the segment. It has no source name, and no token is 0. */
    private static final Attribute LOST_ORIGIN = new Attribute(
            new AttributeKey(ORIGIN_RANGE.namespace(), 0), AttributeValue.ofLongs(0), Attribute.NEVER_EXPIRES);

    private final SurvivingTables tables;
    private final int containerId;
    private final RowCodec codec;
    private final MetadataBatch output;
    private final SegmentDrafts segments;
    private final LostAndFound lostAndFound;
    private final WriterDrafts writers = new WriterDrafts();
    private final List<SurvivingTables.Entry> nameEntries = new ArrayList<>();

    /** The segments that the proved journal version has created, and whose latest row may be lost. */
    private final List<SegmentDraft> outdatedSegments = new ArrayList<>();

    private final Map<PackKey, PackRow> packs = new HashMap<>();
    private final List<SourcePages.SurvivingExtent> inlineExtents = new ArrayList<>();
    private final Set<ChunkKey> markedKeys = new HashSet<>();
    private final Set<Long> provedPinIds = new HashSet<>();
    private boolean tailLost;
    private long nextSerial = 1;
    private long rulesVersion;
    private long lastCommitTimeMillis;

    /** Reads the rows into {@code segments} and {@code lostAndFound}, and copies those that need no repair to {@code output}. Blocks. */
    SurvivingRows(
            RepairContext context,
            SurvivingTables tables,
            SegmentDrafts segments,
            LostAndFound lostAndFound,
            MetadataBatch output) {
        this.tables = tables;
        this.segments = segments;
        this.lostAndFound = lostAndFound;
        this.output = output;
        containerId = context.getContainerId();
        codec = new RowCodec(containerId);
        tables.iterateEntries(table -> table != Table.EXTENTS).forEachRemaining(this::addEntry);
        nameEntries.forEach(this::addName);
        dropSegmentsWithFreedNames();
        lostAndFound.getStoredRows().stream()
                .filter(row -> row.segmentStartOffset() > 0)
                .forEach(row ->
                        segments.requireSegment(row.segmentId()).raiseStoredStartOffset(row.segmentStartOffset()));
    }

    /** Applies the log of {@code survey}, after which {@code tailLossCause} may have held any number of operations. Blocks. */
    void replayLog(Survey survey, Optional<ChunkKey> tailLossCause) {
        List<StoredLogHeader> replayed = new ArrayList<>();
        for (SurvivingLog.Entry entry : survey.log().getEntries()) {
            switch (entry) {
                case SurvivingLog.Lost(SystemChunkKey key) -> addLostOperations(key);
                case SurvivingLog.Intact(StoredLogHeader stored) -> {
                    replayChunk(stored.header());
                    replayed.add(stored);
                }
            }
        }
        AttributeRows.writeRows(
                Lists.transform(replayed, StoredLogHeader::header),
                output.getAttributes(),
                /* deletionBudgetBytes= */ Long.MAX_VALUE,
                output.getChanges()::put,
                output.getChanges()::put);
        finishRules();
        tailLossCause.ifPresent(this::addLostOperations);
        tailLost = tailLossCause.isPresent();
        for (LiveChunk chunk : CommitTimeBound.dateInheritedLog(replayed, survey.fencedByMillis())) {
            long commitTimeMillis = chunk.getHeader().commitTimeMillis();
            if (chunk.getEffectiveCommitTimeMillis() > commitTimeMillis) {
                output.addSuspectInterval(commitTimeMillis, chunk.getEffectiveCommitTimeMillis());
            }
        }
        // Without the suspect intervals of commit times, an age limit could remove bytes early.
        if (tables.findLossCause(Table.COUNTERS.encodeKey(Counter.SUSPECT_INTERVAL_CODE))
                .isPresent()) {
            segments.getSegments().stream()
                    .filter(segment -> segment.getRetention().maxAgeMillis() > 0)
                    .forEach(SegmentDraft::addLostMetadata);
        }
    }

    /** A lost rule may have been a hold on any segment, so all are suspended until an operator has checked the holds. */
    private void finishRules() {
        if (rulesVersion > 0) {
            output.putCounter(Counter.RULES_VERSION, rulesVersion);
        }
        if ((rulesVersion > 0 || !isCounterProved(Counter.RULES_VERSION))
                && tables.findLossCause(Table.RULES.encodeKey()).isPresent()) {
            segments.getSegments().forEach(SegmentDraft::addLostMetadata);
            output.putCounter(Counter.RULES_UNPROVED, 1);
        }
    }

    boolean isTailLost() {
        return tailLost;
    }

    /** Returns whether this repair has made a segment of the bytes of {@code segmentId} in lost+found. */
    boolean isAdopted(long segmentId) {
        return segments.isAdopted(segmentId);
    }

    /** Returns whether the rows have no live segment for {@code segmentId}, so that no check has read its chunks. */
    boolean isUnchecked(long segmentId) {
        return isAdopted(segmentId)
                || segments.findSegment(segmentId)
                        .filter(SegmentDraft::keepsBytes)
                        .isEmpty();
    }

    /** Returns whether an earlier repair has listed {@code source} in lost+found with proved offsets. Thread-safe. */
    boolean hasProvedOffsets(long segmentId, ByteSource source) {
        return lostAndFound.hasProvedOffsets(segmentId, source);
    }

    /** Returns whether neither the tables nor the log, nor a known loss in them, account for the creation of {@code segmentId}. */
    boolean isUnallocated(long segmentId) {
        return segmentId / Format.MAX_CONTAINERS >= nextSerial
                && isCounterProved(Counter.NEXT_SERIAL)
                && !segments.hasLostOperations();
    }

    /** Returns the offset below which an import may have split the appends of the original of {@code segment}. Blocks. */
    long findCopiedLength(SegmentDraft segment) {
        return segment.toRow().isImportOpen()
                ? Long.MAX_VALUE
                : output.getAttributes()
                        .scanDescending(segment.getId(), ORIGIN_RANGE)
                        .filter(origin -> origin.value().getSizeBytes() >= Long.BYTES)
                        .mapToLong(origin -> origin.value().getLong(0))
                        .max()
                        .orElse(0);
    }

    /** Returns whether a lost table chunk may have had the pin {@code pinId}, with which a history began. */
    boolean mayLackInitialPin(long pinId) {
        return !provedPinIds.contains(pinId) && tables.mayLackInitialRow(Table.PINS.encodeKey(pinId));
    }

    /** Returns any surviving page of the pack {@code key}. */
    Optional<PackRow> findPack(PackKey key) {
        return Optional.ofNullable(packs.get(key));
    }

    /** Returns the extents that the surviving pages of packs hold, in no order. The rebuild gives them rows. */
    List<SourcePages.SurvivingExtent> getInlineExtents() {
        return inlineExtents;
    }

    /** Returns whether a row marks {@code key}, so that a paused owner may delete it at any time. */
    boolean isMarked(ChunkKey key) {
        return markedKeys.contains(key);
    }

    /**
     * Writes the segment, name and writer rows, and the counters.
     *
     * @param maxSegmentId the highest id that any object has
     * @param lostEpochCount in how many epochs lost objects may have allocated serials
     */
    void writeRows(long maxSegmentId, long lostEpochCount) {
        for (SegmentDraft segment : segments.getSegments()) {
            SegmentRow row = segment.keepsBytes() ? markPossibleCopy(segment.toRow()) : segment.toRow();
            if (segment.isLive()) {
                output.putSegment(row);
                output.putSegmentName(row.name(), row.segmentId());
                lastCommitTimeMillis = Math.max(lastCommitTimeMillis, row.lastCommitTimeMillis());
            } else if (segment.isDeleted()) {
                // The next owner removes the segment's rows from the copied tables.
                output.putSegment(row);
                output.putPendingMark(row.segmentId());
            }
        }
        boolean areSerialsProved = !segments.hasLostOperations() && isCounterProved(Counter.NEXT_SERIAL);
        long fencingGeneration =
                Longs.max(nextSerial, writers.getMaxGeneration() + 1, maxSegmentId / Format.MAX_CONTAINERS + 1)
                        + (areSerialsProved ? 0 : Math.multiplyExact(lostEpochCount, MAX_SERIALS_PER_EPOCH));
        writers.writeRows(output, segments, fencingGeneration);
        if (tables.findLossCause(PrefixWatches.encodeRootKey()).isPresent()) {
            // No segment has the serial of a generation.
            output.getPrefixWatches().raiseRoot(fencingGeneration * Format.MAX_CONTAINERS + containerId);
        }
        output.putCounter(Counter.NEXT_SERIAL, fencingGeneration + 1);
        output.putCounter(Counter.LAST_COMMIT_TIME, lastCommitTimeMillis);
    }

    /** Makes an erasure find {@code row} if it may be a copy: it reads the origins of the unfinished imports and of the segments with a later policy. */
    private SegmentRow markPossibleCopy(SegmentRow row) {
        // The rows of an adopted segment were lost before an earlier repair, whose tables are intact.
        boolean isAdopted = isAdopted(row.segmentId());
        boolean isRowLost = isAdopted
                || (row.creationToken() == 0
                        && tables.findLossCause(Table.SEGMENTS.encodeKey(row.segmentId()))
                                .isPresent());
        // The token of an import is the second half of a UUID, which starts with the bits 10.
        boolean mayBeCopy = isRowLost
                || (row.creationToken() >>> 62 == 2
                        && (row.isImportOpen() || row.retentionVersion() > SegmentRow.FIRST_RETENTION_VERSION));
        if (!mayBeCopy || row.name().startsWith(NameScope.SUBSTITUTE_PREFIX)) {
            return row;
        }
        if (isAdopted
                || tables.findLossCause(Table.ATTRIBUTES.encodeKey(row.segmentId(), ORIGIN_RANGE.namespace()))
                        .isPresent()) {
            output.getAttributes().putAttribute(row.segmentId(), LOST_ORIGIN);
        }
        return isRowLost
                        && row.canOpenImport()
                        && !row.isImportOpen()
                        && output.getAttributes()
                                .scanDescending(row.segmentId(), ORIGIN_RANGE)
                                .findAny()
                                .isPresent()
                ? row.toBuilder().replaceRetention(row.retention()).build()
                : row;
    }

    private void addLostOperations(ChunkKey cause) {
        segments.addLostOperations(cause);
        writers.addLostLogChunk();
    }

    private boolean isCounterProved(Counter counter) {
        return tables.findLossCause(Table.COUNTERS.encodeKey(counter.getCode())).isEmpty();
    }

    private void addEntry(SurvivingTables.Entry entry) {
        switch (Table.ofKey(entry.getKey())) {
            case COUNTERS -> addCounter(entry);
            case SEGMENT_NAMES -> nameEntries.add(entry);
            case SEGMENTS -> addSegment(entry);
            case SEGMENT_PROGRESS -> addProgress(entry);
            case RULES -> addRule(entry);
            case PINS -> addPin(entry);
            case PREFIX_WATCHES -> addPrefixWatch(entry);
            case WRITERS ->
                entry.streamValues()
                        .map(codec::decodeWriter)
                        .forEach(row -> writers.mergeRow(row, entry.lossCause().isPresent()));
            case PENDING_DELETIONS -> applyPendingDeletion(entry);
            case PENDING_DELETION_SEGMENTS -> {}
            case PACKS -> addPackPage(entry);
            case LOST_AND_FOUND ->
                entry.findLikelyValue().map(codec::decodeLostAndFound).ifPresent(lostAndFound::addStoredRow);
            // No mark is copied, since the repair may reference its chunk. The audit finds them again after the
            // release.
            case GARBAGE ->
                entry.streamValues()
                        .forEach(row -> markedKeys.add(codec.decodeGarbage(row).key()));
            case PINNED_KEYS ->
                entry.findLikelyValue().ifPresent(row -> {
                    PinnedKeyRow listed = codec.decodePinnedKey(row);
                    if (listed.marked()) {
                        markedKeys.add(listed.key());
                    } else {
                        output.getChanges().put(row);
                    }
                });
            // The rebuild of the extents replaces these.
            case PENDING_MARKS, DAMAGED_EXTENTS, KNOWN_DAMAGE, INLINE_PACKS -> {}
            // Without their counter, the next owner rebuilds them.
            case RETENTION_QUEUE, RETENTION_TIMES -> {}
            // Each segment row writes its entry.
            case GRACE_PERIODS -> {}
            default -> copyRow(entry);
        }
    }

    /**
     * The attributes precede these rows. No pending deletion is copied, since those of different times may overlap. One that may be
     * outdated could contain later puts, so it is dropped like a lost tombstone, and its segment is suspended.
     */
    private void applyPendingDeletion(SurvivingTables.Entry entry) {
        if (entry.lossCause().isEmpty() && !entry.hasTombstone()) {
            entry.findLikelyValue()
                    .ifPresent(row -> output.getAttributes().deleteRange(PendingDeletions.decodeDeletion(codec, row)));
        }
    }

    private void addPin(SurvivingTables.Entry entry) {
        copyRow(entry);
        if (entry.lossCause().isEmpty()) {
            provedPinIds.add(Table.decodeField(entry.getKey(), 0));
        }
    }

    /** A row that may be outdated is dropped, so that the row of the empty prefix answers for it. */
    private void addPrefixWatch(SurvivingTables.Entry entry) {
        if (entry.lossCause().isEmpty() && !entry.hasTombstone()) {
            entry.streamValues().forEach(output.getPrefixWatches()::mergeRow);
        }
    }

    /** Also restores the version, without which the rules are not read. */
    private void addRule(SurvivingTables.Entry entry) {
        copyRow(entry);
        rulesVersion = Math.max(rulesVersion, Table.decodeField(entry.getKey(), 0));
    }

    /** A page only loses inline extents, so its version with the fewest is the latest. */
    private void addPackPage(SurvivingTables.Entry entry) {
        List<PackRow> versions = entry.streamValues().map(codec::decodePack).toList();
        versions.forEach(page -> packs.put(page.key(), page));
        if (!entry.hasTombstone()) {
            Collections.min(
                            versions,
                            Comparator.comparingInt(page -> page.inlineExtents().size()))
                    .inlineExtents()
                    .forEach(extent -> inlineExtents.add(
                            new SourcePages.SurvivingExtent(extent, tables.isExact(entry), /* listed= */ false)));
        }
    }

    private void copyRow(SurvivingTables.Entry entry) {
        entry.findLikelyValue().ifPresent(output.getChanges()::put);
    }

    private void addCounter(SurvivingTables.Entry entry) {
        long code = Table.decodeField(entry.getKey(), 0);
        long maxValue =
                entry.streamValues().mapToLong(codec::decodeNumber).max().orElse(0);
        if (code == Counter.NEXT_SERIAL.getCode()) {
            nextSerial = Math.max(nextSerial, maxValue);
        } else if (code == Counter.LAST_COMMIT_TIME.getCode()) {
            lastCommitTimeMillis = maxValue;
        } else if (code == Counter.RULES_VERSION.getCode()) {
            rulesVersion = Math.max(rulesVersion, maxValue);
        } else if (code == Counter.SUSPECT_INTERVAL_CODE) {
            entry.streamValues()
                    .forEach(row ->
                            output.addSuspectInterval(codec.decodeNumber(row), Table.decodeField(row.getKey(), 1)));
        } else if (!REBUILT_COUNTERS.contains(code)) {
            copyRow(entry);
        }
    }

    private void addSegment(SurvivingTables.Entry entry) {
        long segmentId = Table.decodeField(entry.getKey(), 0);
        SegmentDraft segment = segments.addSegment(
                segmentId, entry.streamValues().map(codec::decodeSegment).toList(), entry.lossCause());
        // The writers' rows are at least as recent as the listed row, unless a chunk that is no newer than it is lost.
        if (tables.findLossCause(Table.WRITERS.encodeKey(segmentId)).isEmpty()
                || (entry.lossCause().isPresent() && tables.countDamagedChunks() == 1)) {
            entry.versions().stream()
                    .filter(version -> version.status() == SurvivingTables.Status.LISTED
                            && !version.row().isTombstone())
                    .forEach(version -> segment.setAttributedLength(
                            codec.decodeSegment(version.row()).length()));
        }
        // An obsolete row proves a deletion, but not the end of its grace period.
        segment.setRecorded(mayBeLive(entry) || segment.isDeleted());
        if (entry.hasTombstone()
                || (!entry.hasValueIn(SurvivingTables.Status.LISTED) && segments.isCoveredByListedChunks(segmentId))) {
            segment.markDeleted();
        } else if (entry.lossCause().isPresent() && entry.hasValueIn(SurvivingTables.Status.LISTED)) {
            outdatedSegments.add(segment);
        }
    }

    /**
     * Only a deletion frees a name, so a proved row of the name shows a deletion whose own row is lost. The segment's bytes go to
     * lost+found, since its grace period is unknown.
     */
    private void dropSegmentsWithFreedNames() {
        Map<ByteBuffer, SurvivingTables.Entry> entriesByKey = outdatedSegments.isEmpty()
                ? Map.of()
                : Maps.uniqueIndex(nameEntries, entry -> ByteBuffer.wrap(entry.getKey()));
        for (SegmentDraft segment : outdatedSegments) {
            byte[] key = Table.SEGMENT_NAMES.encodeKey(segment.findName().orElse(""));
            SurvivingTables.Entry entry = entriesByKey.get(ByteBuffer.wrap(key));
            boolean isNameFreed = entry == null
                    ? tables.findLossCause(key).isEmpty()
                    : entry.lossCause().isEmpty()
                            && entry.versions().stream()
                                    .filter(version -> version.status() == SurvivingTables.Status.LISTED)
                                    .map(SurvivingTables.Version::row)
                                    .allMatch(row -> row.isTombstone() || codec.decodeNumber(row) != segment.getId());
            if (isNameFreed && segment.isLive()) {
                segment.setRecorded(false);
            }
        }
    }

    /** Only the removal of a deleted segment deletes its progress, and marking never passes the start offset of another. */
    private void addProgress(SurvivingTables.Entry entry) {
        findUnprovedOrKnownSegment(Table.decodeField(entry.getKey(), 0)).ifPresent(segment -> {
            entry.streamValues()
                    .forEach(row -> segment.raiseStoredStartOffset(
                            codec.decodeProgress(row).markedOffset()));
            if (entry.hasTombstone()) {
                segment.markDeleted();
            }
        });
    }

    /** A name's row shows a segment whose own row is lost. */
    private void addName(SurvivingTables.Entry entry) {
        String name = new String(entry.getKey(), 1, entry.getKey().length - 1, UTF_8);
        for (SurvivingTables.Version version : entry.versions()) {
            if (!version.row().isTombstone()) {
                findUnprovedOrKnownSegment(codec.decodeNumber(version.row())).ifPresent(segment -> {
                    if (version.status() != SurvivingTables.Status.OBSOLETE) {
                        segment.setRecorded(true);
                    }
                    if (segment.findName().isEmpty()) {
                        segment.setName(name);
                    }
                });
            }
        }
    }

    private Optional<SegmentDraft> findUnprovedOrKnownSegment(long segmentId) {
        return segments.isCoveredByListedChunks(segmentId)
                ? segments.findSegment(segmentId)
                : Optional.of(segments.requireSegment(segmentId));
    }

    private static boolean mayBeLive(SurvivingTables.Entry entry) {
        return entry.hasValueIn(SurvivingTables.Status.LISTED) || entry.hasValueIn(SurvivingTables.Status.NEWER);
    }

    private void replayChunk(LogHeader header) {
        long commitTimeMillis = header.commitTimeMillis();
        lastCommitTimeMillis = Math.max(lastCommitTimeMillis, commitTimeMillis);
        for (LogOperation.ChangeRule change : header.getRuleChanges()) {
            output.changeRule(change.version(), change.ruleId(), change.rule());
            rulesVersion = Math.max(rulesVersion, change.version());
        }
        for (SegmentOperations section : header.segments()) {
            segments.requireSegment(section.segmentId()).replaySection(section);
            nextSerial = Math.max(nextSerial, section.segmentId() / Format.MAX_CONTAINERS + 1);
        }
        header.forEachOperation(operation -> {
            if (operation instanceof LogOperation.WriterOperation change) {
                writers.replayOperation(change, commitTimeMillis);
            }
            if (operation instanceof LogOperation.OpenWriter open) {
                nextSerial = Math.max(nextSerial, open.generation() + 1);
            } else if (operation instanceof LogOperation.ImportWriter imported) {
                nextSerial = Math.max(nextSerial, imported.generation() + 1);
            }
        });
    }
}
