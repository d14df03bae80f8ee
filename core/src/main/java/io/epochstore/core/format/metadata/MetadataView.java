package io.epochstore.core.format.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.RuleCodec;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.table.KeyBound;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableView;
import io.epochstore.core.format.table.WriteBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the typed rows of one version of the tables. Immutable and thread-safe, unless it is a {@link MetadataBatch}.
 *
 * <p>Methods block and fail as {@link TableView} describes. Scans are lazy streams in key order that need no closing:
 * bound them with {@code limit} or {@code takeWhile}. Batched lookups run in parallel and keep the order of their keys.
 */
public sealed class MetadataView permits MetadataBatch {
    /** The end of a suspect interval that is still open. */
    static final long OPEN_END_MILLIS = Long.MAX_VALUE;

    private final TableView rows;
    private final RowCodec codec;
    private final InlineExtents inlineExtents;
    private final QueryMemo<SuspectStart> suspectStarts;

    private record SuspectStart(long minEndMillis, OptionalLong startMillis) {}

    public MetadataView(int containerId, TableView rows) {
        this(new RowCodec(containerId), rows);
    }

    MetadataView(RowCodec codec, TableView rows) {
        this.codec = codec;
        this.rows = rows;
        inlineExtents = new InlineExtents(codec, rows);
        suspectStarts = new QueryMemo<>(rows, Table.COUNTERS);
    }

    /** See {@link TableView#runBoundedQuery}. */
    public <T> T runBoundedQuery(long expectedBytes, Function<MetadataView, T> query) {
        return rows.runBoundedQuery(expectedBytes, view -> query.apply(new MetadataView(codec, view)));
    }

    /** Returns an empty batch of changes to this version. */
    public MetadataBatch newBatch() {
        return newBatch(new WriteBatch());
    }

    /** Returns a batch that continues {@code changes} on this version. */
    public MetadataBatch newBatch(WriteBatch changes) {
        return new MetadataBatch(codec, rows, changes);
    }

    public AttributeTables getAttributes() {
        return new AttributeTables(codec, rows);
    }

    public PrefixWatches getPrefixWatches() {
        return new PrefixWatches(codec, rows);
    }

    public InlineExtents getInlineExtents() {
        return inlineExtents;
    }

    public long getCounter(Counter counter) {
        return rows.get(Table.COUNTERS.encodeKey(counter.getCode()))
                .map(codec::decodeNumber)
                .orElse(0L);
    }

    /**
     * Returns a lower bound on the recorded time of all commits that really happened at or after {@code timeMillis}: the
     * start of the suspect interval that contains {@code timeMillis}, or else {@code timeMillis} itself.
     */
    public long findMinCommitTimeMillis(long timeMillis) {
        SuspectStart start = suspectStarts.getOrCompute(
                known -> known.minEndMillis == timeMillis,
                () -> new SuspectStart(timeMillis, findSuspectStartMillis(timeMillis)));
        return Math.min(timeMillis, start.startMillis.orElse(timeMillis));
    }

    /** Scans the ends of the suspect intervals from {@code minEndMillis} on. That of an open interval is the last. */
    public Stream<Long> scanSuspectEnds(long minEndMillis) {
        return rows.scan(encodeSuspectIntervalKey(minEndMillis), Table.COUNTERS.getEnd(Counter.SUSPECT_INTERVAL_CODE))
                .map(row -> codec.decodeKeyField(row.getKey(), 1));
    }

    /**
     * Returns the lowest start of the suspect intervals that end at or after {@code minEndMillis}. Starts never decrease
     * in key order, so one row decides.
     */
    OptionalLong findSuspectStartMillis(long minEndMillis) {
        return rows.scan(
                        encodeSuspectIntervalKey(Math.max(0, minEndMillis)),
                        Table.COUNTERS.getEnd(Counter.SUSPECT_INTERVAL_CODE))
                .mapToLong(codec::decodeNumber)
                .findFirst();
    }

    /** Returns the ends of the suspect intervals within the range from {@code startMillis} to {@code endMillis}. */
    List<Long> findSuspectEndsWithin(long startMillis, long endMillis) {
        return rows.scan(
                        encodeSuspectIntervalKey(startMillis),
                        Table.COUNTERS.getEnd(Counter.SUSPECT_INTERVAL_CODE, endMillis))
                .filter(row -> codec.decodeNumber(row) >= startMillis)
                .map(row -> codec.decodeKeyField(row.getKey(), 1))
                .toList();
    }

    static byte[] encodeSuspectIntervalKey(long endMillis) {
        return Table.COUNTERS.encodeKey(Counter.SUSPECT_INTERVAL_CODE, endMillis);
    }

    /** Scans the histories after the root, oldest first. */
    public Stream<HistoryRow> scanHistories() {
        return scanTable(Table.HISTORIES).map(row -> HistoryRow.decode(codec, row));
    }

    Optional<ContinuedVersionRow> getContinuedVersion(long firstEpoch) {
        return rows.get(Table.CONTINUED_VERSIONS.encodeKey(firstEpoch))
                .map(row -> ContinuedVersionRow.decode(codec, row));
    }

    /** Scans the renewals of ids by the history of {@code firstEpoch}, by stored id. */
    public Stream<ForkRow> scanForks(long firstEpoch) {
        return rows.scan(Table.FORK_LENGTHS.encodeKey(firstEpoch), Table.FORK_LENGTHS.getEnd(firstEpoch))
                .map(row -> ForkRow.decode(codec, row));
    }

    /** Returns the length at which the history of {@code firstEpoch} has renewed the segment's id, if it has. */
    public Optional<ForkRow> getFork(long firstEpoch, long segmentId) {
        return rows.get(Table.FORK_LENGTHS.encodeKey(firstEpoch, segmentId)).map(row -> ForkRow.decode(codec, row));
    }

    /** Returns the audit's cursor and schedule, in the audit's own encoding. */
    public Optional<byte[]> getAuditState() {
        return rows.get(Table.AUDIT_STATE.encodeKey()).map(Row::getValue);
    }

    /** Returns the segment, which may be in the state {@link SegmentRow.State#DELETED}. */
    public Optional<SegmentRow> getSegment(long segmentId) {
        return rows.get(Table.SEGMENTS.encodeKey(segmentId)).map(codec::decodeSegment);
    }

    public List<Optional<SegmentRow>> getSegments(List<Long> segmentIds) {
        return getAll(segmentIds, Table.SEGMENTS::encodeKey, codec::decodeSegment);
    }

    /** Like {@link #getSegments}, but passes each row that exists to {@code action} instead of retaining it. Ascending ids are fastest. */
    public void forEachSegment(List<Long> segmentIds, Consumer<SegmentRow> action) {
        rows.forEach(Lists.transform(segmentIds, segmentId -> Table.SEGMENTS.encodeKey(segmentId)), row -> {
            if (row.isPresent()) {
                action.accept(codec.decodeSegment(row.get()));
            }
        });
    }

    /** Returns the id of the segment that has {@code name} and is not deleted. */
    public Optional<Long> getSegmentId(String name) {
        return getSegmentIds(List.of(name)).getFirst();
    }

    public List<Optional<Long>> getSegmentIds(List<String> names) {
        return getAll(names, Table.SEGMENT_NAMES::encodeKey, codec::decodeNumber);
    }

    /** Scans the segments from {@code firstSegmentId} on, deleted ones included. */
    public Stream<SegmentRow> scanSegments(long firstSegmentId) {
        return scanTable(Table.SEGMENTS, firstSegmentId).map(codec::decodeSegment);
    }

    /** Scans the names that have {@code prefix} and follow {@code afterName}, with their segment ids, in UTF-8 byte order. */
    public Stream<Map.Entry<String, Long>> scanSegmentNames(String prefix, String afterName) {
        byte[] prefixKey = Table.SEGMENT_NAMES.encodeKey(prefix);
        KeyBound successor = KeyBound.before(Table.SEGMENT_NAMES.encodeKey(afterName + '\0'));
        return rows.scan(prefixKey, successor, KeyBound.afterPrefix(prefixKey))
                .map(row -> Map.entry(Table.decodeText(row.getKey()), codec.decodeNumber(row)));
    }

    /** Returns the progress of marking in a segment; its offset is 0 if there has been none. */
    public SegmentProgressRow getProgress(long segmentId) {
        return rows.get(Table.SEGMENT_PROGRESS.encodeKey(segmentId))
                .map(codec::decodeProgress)
                .orElseGet(() -> new SegmentProgressRow(segmentId, 0));
    }

    /** Scans the ids, from {@code firstSegmentId} on, of truncated or deleted segments whose extents may need marking. */
    public Stream<Long> scanPendingMarks(long firstSegmentId) {
        return scanTable(Table.PENDING_MARKS, firstSegmentId).map(row -> codec.decodeKeyField(row.getKey(), 0));
    }

    public boolean hasPendingMark(long segmentId) {
        return rows.get(Table.PENDING_MARKS.encodeKey(segmentId)).isPresent();
    }

    /** Returns the earliest due time of the segment's entries in the retention queue. */
    public long findRetentionDueTimeMillis(long segmentId) {
        return Stream.concat(
                        Stream.of(RetentionRow.IMMEDIATELY), getRetentionTimes(List.of(segmentId)).getFirst().stream())
                .filter(timeMillis -> rows.get(new RetentionRow(timeMillis, segmentId).encodeKey())
                        .isPresent())
                .findFirst()
                .orElse(RetentionRow.NEVER);
    }

    /** Scans the retention queue from {@code first} on, up to the entries that are due at {@code maxDueTimeMillis}. */
    public Stream<RetentionRow> scanRetentionQueue(RetentionRow first, long maxDueTimeMillis) {
        return rows.scan(first.encodeKey(), Table.RETENTION_QUEUE.getEnd(maxDueTimeMillis))
                .map(row ->
                        new RetentionRow(codec.decodeKeyField(row.getKey(), 0), codec.decodeKeyField(row.getKey(), 1)));
    }

    List<Optional<Long>> getRetentionTimes(List<Long> segmentIds) {
        return getAll(segmentIds, Table.RETENTION_TIMES::encodeKey, codec::decodeNumber);
    }

    /** Passes the row of each of {@code keys} to {@code action}, in key order. Together, they may not fit in memory. */
    public void forEachWriter(Collection<WriterKey> keys, BiConsumer<WriterKey, Optional<WriterRow>> action) {
        List<WriterKey> sortedKeys = keys.stream().sorted().toList();
        Iterator<WriterKey> nextKeys = sortedKeys.iterator();
        rows.forEach(
                Lists.transform(sortedKeys, RowCodec::encodeWriterKey),
                row -> action.accept(nextKeys.next(), row.map(codec::decodeWriter)));
    }

    /** Scans the writers of one segment. */
    public Stream<WriterRow> scanWriters(long segmentId) {
        return rows.scan(Table.WRITERS.encodeKey(segmentId), Table.WRITERS.getEnd(segmentId))
                .map(codec::decodeWriter);
    }

    /** Scans the writers of all segments from {@code firstKey} on. Writer ids are ordered as unsigned numbers. */
    public Stream<WriterRow> scanAllWriters(WriterKey firstKey) {
        return rows.scan(RowCodec.encodeWriterKey(firstKey), Table.WRITERS.getEnd())
                .map(codec::decodeWriter);
    }

    /** Scans the extents of a segment that end after {@code offset}. */
    public Stream<ExtentRow> scanExtents(long segmentId, long offset) {
        Stream<ExtentRow> stored = rows.scan(
                        Table.EXTENTS.encodeKey(segmentId, offset + 1), Table.EXTENTS.getEnd(segmentId))
                .map(codec::decodeExtent);
        return getInlineExtents().completeScan(stored, segmentId, offset);
    }

    /** Scans the extents of all segments, except the inline ones. */
    public Stream<ExtentRow> scanAllExtents() {
        return scanTable(Table.EXTENTS).map(codec::decodeExtent);
    }

    /** Returns the extent that contains the byte at {@code offset}. */
    public Optional<ExtentRow> findExtent(long segmentId, long offset) {
        return findStoredExtent(segmentId, offset)
                .or(() -> getInlineExtents().listSegmentExtents(segmentId, offset).stream()
                        .findFirst()
                        .filter(extent -> extent.startOffset() <= offset));
    }

    private Optional<ExtentRow> findStoredExtent(long segmentId, long offset) {
        // No extent is longer than this, so a lookup in a truncated prefix does not cross all of its tombstones.
        KeyBound end = Table.EXTENTS.getEnd(segmentId, LongMath.saturatedAdd(offset, Integer.MAX_VALUE));
        return rows.scan(Table.EXTENTS.encodeKey(segmentId, offset + 1), end)
                .findFirst()
                .map(codec::decodeExtent)
                .filter(extent -> extent.startOffset() <= offset);
    }

    /**
     * Returns whether an extent references {@code key}. The lookup starts above the extents that marking has removed,
     * because crossing their tombstones for each of their chunks takes quadratic time.
     */
    public boolean isReferenced(SegmentChunkKey key) {
        long segmentId = key.segmentId();
        long offset = Math.max(key.startOffset(), getProgress(segmentId).markedOffset());
        return getSegment(segmentId).isPresent()
                && findStoredExtent(segmentId, offset)
                        .filter(extent -> !extent.isLost() && extent.chunk().equals(key))
                        .isPresent();
    }

    /** Returns whether a damaged extent keeps the checkpointed log chunk {@code key}. It keeps every copy. */
    public boolean isReferenced(LogKey key) {
        return rows.scan(
                        Table.DAMAGED_EXTENTS.encodeKey(key.epoch(), key.offset()),
                        Table.DAMAGED_EXTENTS.getEnd(key.epoch(), key.offset()))
                .findFirst()
                .isPresent();
    }

    /** Scans the ids, from {@code firstSegmentId} on, of the segments that have a grace period, with the end time of their first one. */
    public Stream<Map.Entry<Long, Long>> scanGracePeriods(long firstSegmentId) {
        return scanTable(Table.GRACE_PERIODS, firstSegmentId)
                .map(row -> Map.entry(codec.decodeKeyField(row.getKey(), 0), codec.decodeNumber(row)));
    }

    /** Returns the rules. A container that has never had one reads only a counter. */
    public RuleSet loadRules() {
        long version = getCounter(Counter.RULES_VERSION);
        return version == 0
                ? RuleSet.EMPTY
                : new RuleSet(
                        version,
                        scanTable(Table.RULES)
                                .collect(Collectors.toMap(
                                        row -> codec.decodeKeyField(row.getKey(), 0),
                                        row -> codec.decodeValue(row, RuleCodec::readRule))));
    }

    /** Reads the blocks of {@link #loadRules} one at a time, until {@code isCancelled}, and retains none. */
    public void probeRules(BooleanSupplier isCancelled) {
        if (getCounter(Counter.RULES_VERSION) != 0) {
            var _ = new MetadataView(codec, rows.withReadAheadCondition(() -> false))
                    .scanTable(Table.RULES)
                    .anyMatch(_ -> isCancelled.getAsBoolean());
        }
    }

    public Stream<KnownDamageRow> scanKnownDamage() {
        return scanTable(Table.KNOWN_DAMAGE).map(row -> KnownDamageRow.decode(codec, row));
    }

    /** Scans the extents that reference a log chunk, in log order. */
    public Stream<DamagedExtentRow> scanDamagedExtents() {
        return scanTable(Table.DAMAGED_EXTENTS).map(codec::decodeDamagedExtent);
    }

    /**
     * Returns an append boundary, not below {@code minOffset}, at or before the first byte from {@code minOffset} on that
     * committed at or after {@code timeMillis}. Returns empty if no extent has such a byte. Costs as much as a lookup by offset.
     */
    public OptionalLong findOffsetByTime(long segmentId, long minOffset, long timeMillis) {
        Optional<ExtentRow> stored = rows.scan(
                        Table.EXTENTS.encodeKey(segmentId, minOffset + 1),
                        codec.getExtentTimeBound(segmentId, timeMillis),
                        Table.EXTENTS.getEnd(segmentId))
                .findFirst()
                .map(codec::decodeExtent)
                .flatMap(found -> bisectExtentsByTime(segmentId, Math.max(minOffset, found.startOffset()), timeMillis));
        // Commit times never decrease, so no earlier extent qualifies if this one starts before the time.
        boolean isFirst = stored.filter(extent ->
                        extent.startOffset() <= minOffset || extent.findOffsetByTime(timeMillis) > extent.startOffset())
                .isPresent();
        Stream<ExtentRow> inline = isFirst
                ? Stream.empty()
                : getInlineExtents().listSegmentExtents(segmentId, minOffset).stream()
                        .filter(extent -> extent.getLastCommitTimeMillis() >= timeMillis);
        return Stream.concat(stored.stream(), inline)
                .mapToLong(extent -> Math.max(minOffset, extent.findOffsetByTime(timeMillis)))
                .min();
    }

    /**
     * Returns the first stored extent after {@code minOffset} whose last commit is at or after {@code timeMillis}. That is normally the first
     * one. But an import lowers the times in the keys, so until a merge the seek by time can stop early, at a replaced row or its tombstone.
     */
    private Optional<ExtentRow> bisectExtentsByTime(long segmentId, long minOffset, long timeMillis) {
        Optional<ExtentRow> result = findNextStoredExtent(segmentId, minOffset);
        if (result.isEmpty() || result.get().getLastCommitTimeMillis() >= timeMillis) {
            return result;
        }
        long lowOffset = result.get().getEndOffset();
        long highOffset = getSegment(segmentId).map(SegmentRow::length).orElse(0L);
        result = Optional.empty();
        while (lowOffset < highOffset) {
            long middleOffset = LongMath.mean(lowOffset, highOffset);
            Optional<ExtentRow> extent = findNextStoredExtent(segmentId, middleOffset);
            if (extent.isPresent() && extent.get().getLastCommitTimeMillis() < timeMillis) {
                lowOffset = extent.get().getEndOffset();
            } else {
                highOffset = Math.min(
                        middleOffset, extent.map(ExtentRow::startOffset).orElse(middleOffset));
                result = extent;
            }
        }
        return result;
    }

    private Optional<ExtentRow> findNextStoredExtent(long segmentId, long offset) {
        return rows.scan(Table.EXTENTS.encodeKey(segmentId, offset + 1), Table.EXTENTS.getEnd(segmentId))
                .findFirst()
                .map(codec::decodeExtent);
    }

    /** Returns whether an extent references {@code key}. */
    public boolean isReferenced(PackKey key) {
        return scanPackPages(key).findFirst().isPresent();
    }

    /** Like {@link #isReferenced(PackKey)}, but looks first after {@code segmentId}: merges and marking leave tombstones before it. */
    boolean isReferenced(PackKey key, long segmentId) {
        TableView.ScanRange laterPages = getPackPageRange(key, segmentId);
        return rows.scan(laterPages.firstKey(), laterPages.end())
                        .findFirst()
                        .filter(row -> codec.decodePack(row).key().equals(key))
                        .isPresent()
                || isReferenced(key);
    }

    /** Returns the packed {@code extents} in their order, and caches the table blocks of their pages in few round trips. */
    Iterator<ExtentRow> prefetchPackPages(Iterator<ExtentRow> extents) {
        return rows.prefetchScans(
                extents,
                extent -> Optional.of(getPackPageRange((PackKey) extent.chunk(), extent.segmentId())),
                /* maxBlocksPerRun= */ 1);
    }

    /** A page's key starts with its last segment id, so the range starts at the page of {@code segmentId}. */
    static TableView.ScanRange getPackPageRange(PackKey key, long segmentId) {
        return new TableView.ScanRange(
                Table.PACKS.encodeKey(key.epoch(), key.offset(), segmentId),
                Table.PACKS.getEnd(key.epoch(), key.offset()));
    }

    /** Returns the pack with the live extents of all its pages. */
    public Optional<PackRow> getPack(PackKey key) {
        return joinPackPages(scanPackPages(key)).findFirst();
    }

    public List<Optional<PackRow>> getPacks(List<PackKey> keys) {
        return keys.stream().map(this::getPack).toList();
    }

    /** Returns the page of the pack {@code key} that lists the live extents of {@code segmentId}. */
    public Optional<PackRow> findPackPage(PackKey key, long segmentId) {
        TableView.ScanRange range = getPackPageRange(key, segmentId);
        return rows.scan(range.firstKey(), range.end())
                .findFirst()
                .or(() -> rows.get(RowCodec.encodePackKey(key)))
                .map(codec::decodePack)
                .filter(page -> page.key().equals(key) && page.coversSegment(segmentId));
    }

    /** Scans all packs by epoch and offset, which is from the oldest to the newest. */
    public Stream<PackRow> scanPacks() {
        return joinPackPages(scanPackPages());
    }

    /** Scans the pages of all packs, in the order of {@link #scanPacks}. It costs much less if they have inline extents. */
    public Stream<PackPage> scanLiveExtents() {
        return rows.scan(getPackHead(), Table.PACKS.getEnd()).map(codec::decodePackPage);
    }

    Stream<PackRow> scanPackPages() {
        return rows.scan(getPackHead(), Table.PACKS.getEnd()).map(codec::decodePack);
    }

    private Stream<PackRow> scanPackPages(PackKey key) {
        return rows.scan(
                        Table.PACKS.encodeKey(key.epoch(), key.offset()), Table.PACKS.getEnd(key.epoch(), key.offset()))
                .map(codec::decodePack)
                .filter(page -> page.key().equals(key));
    }

    private static Stream<PackRow> joinPackPages(Stream<PackRow> pages) {
        PeekingIterator<PackRow> remaining = Iterators.peekingIterator(pages.iterator());
        return Streams.stream(new AbstractIterator<PackRow>() {
            @Override
            protected @Nullable PackRow computeNext() {
                List<PackRow> packPages = new ArrayList<>();
                while (remaining.hasNext()
                        && (packPages.isEmpty()
                                || requireNonNull(remaining.peek())
                                        .key()
                                        .equals(packPages.getFirst().key()))) {
                    packPages.add(remaining.next());
                }
                return packPages.isEmpty() ? endOfData() : PackRow.joinPages(packPages);
            }
        });
    }

    /** Returns the row key at which a scan of packs starts, so that it skips the tombstones of older packs. */
    byte[] getPackHead() {
        return Table.PACKS.encodeKey(getCounter(Counter.PACK_HEAD_EPOCH), getCounter(Counter.PACK_HEAD_OFFSET));
    }

    /** Scans the garbage queue from its head. */
    public Stream<GarbageRow> scanGarbage() {
        return scanGarbage(0);
    }

    /** Scans the garbage queue from {@code firstSequence} on, without crossing the tombstones below its head. */
    public Stream<GarbageRow> scanGarbage(long firstSequence) {
        return scanTable(Table.GARBAGE, Math.max(firstSequence, getCounter(Counter.GARBAGE_HEAD)))
                .map(codec::decodeGarbage);
    }

    public boolean isQuarantined(ChunkKey key) {
        return rows.get(QuarantineRow.encodeKey(key)).isPresent();
    }

    /** Scans lost+found by segment id and offset. */
    public Stream<LostAndFoundRow> scanLostAndFound() {
        return scanTable(Table.LOST_AND_FOUND).map(codec::decodeLostAndFound);
    }

    public Stream<QuarantineRow> scanQuarantine() {
        return scanTable(Table.QUARANTINE).map(codec::decodeQuarantine);
    }

    /** Scans the pins, released ones included. The quarantine comes first, unless it is empty. */
    public Stream<PinRow> scanPins() {
        return Stream.concat(
                scanTable(Table.QUARANTINE).limit(1).map(_ -> PinRow.QUARANTINE),
                scanTable(Table.PINS).map(codec::decodePin));
    }

    /** Returns the pin, which may be released. */
    public Optional<PinRow> getPin(long pinId) {
        return pinId == PinRow.QUARANTINE_ID
                ? Optional.of(PinRow.QUARANTINE)
                : rows.get(Table.PINS.encodeKey(pinId)).map(codec::decodePin);
    }

    /** Scans the keys that are listed under a pin. */
    public Stream<PinnedKeyRow> scanPinnedKeys(long pinId) {
        return pinId == PinRow.QUARANTINE_ID
                ? scanQuarantine().map(PinnedKeyRow::of)
                : rows.scan(Table.PINNED_KEYS.encodeKey(pinId), Table.PINNED_KEYS.getEnd(pinId))
                        .map(codec::decodePinnedKey);
    }

    Optional<PinnedKeyRow> getPinnedKey(long pinId, ChunkKey key) {
        return rows.get(PinnedKeyRow.encodeKey(pinId, key)).map(codec::decodePinnedKey);
    }

    /** Returns whether {@link #isPinned(PinRow, ChunkKey)} holds for any pin. */
    public boolean isPinned(ChunkKey key) {
        return scanPins().anyMatch(pin -> isPinned(pin, key));
    }

    /** Returns whether {@code key} is listed under {@code pin}, or is in its epochs. The tables of a pinned version are not read. */
    public boolean isPinned(PinRow pin, ChunkKey key) {
        if (pin.pinId() == PinRow.QUARANTINE_ID) {
            return isQuarantined(key);
        }
        return (!pin.released()
                        && pin.selector() instanceof PinSelector.EarlierEpochs(long endEpoch)
                        && key.epoch() < endEpoch)
                || (pin.keyCount() > 0 && getPinnedKey(pin.pinId(), key).isPresent());
    }

    private Stream<Row> scanTable(Table table, long... firstKeyFields) {
        return rows.scan(table.encodeKey(firstKeyFields), table.getEnd());
    }

    private <K, V> List<Optional<V>> getAll(List<K> keys, Function<K, byte[]> keyEncoder, Function<Row, V> decoder) {
        return rows.getAll(keys.stream().map(keyEncoder).toList()).stream()
                .map(row -> row.map(decoder))
                .toList();
    }
}
