package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.RuleCodec;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.format.table.TableView;
import io.epochstore.core.format.table.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Changes to one version of the tables. Its reads see its own writes. Changes of packs and garbage may block. Not thread-safe. */
public final class MetadataBatch extends MetadataView {
    private final WriteBatch changes;
    private long lastInlineSegmentId;

    MetadataBatch(RowCodec codec, TableView base, WriteBatch changes) {
        super(codec, base.withBatch(changes));
        this.changes = changes;
    }

    /** Returns the changes, for {@link TableStore#flush}. */
    public WriteBatch getChanges() {
        return changes;
    }

    @Override
    public AttributeTables.Batch getAttributes() {
        AttributeTables view = super.getAttributes();
        return new AttributeTables.Batch(view.codec, view.rows, changes);
    }

    @Override
    public PrefixWatches.Batch getPrefixWatches() {
        return new PrefixWatches.Batch(super.getPrefixWatches(), this);
    }

    public boolean isEmpty() {
        return changes.getRowCount() == 0;
    }

    public void putCounter(Counter counter, long value) {
        changes.put(RowCodec.encodeNumber(Table.COUNTERS.encodeKey(counter.getCode()), value));
    }

    public void putHistory(HistoryRow history) {
        changes.put(history.encode());
    }

    public void putContinuedVersion(ContinuedVersionRow continued) {
        changes.put(continued.encode());
    }

    public void putFork(ForkRow fork) {
        changes.put(fork.encode());
    }

    /** Records that commit times from {@code startMillis} on may be early. This can lower the start of an open interval. */
    public void openSuspectInterval(long startMillis) {
        addSuspectInterval(startMillis, OPEN_END_MILLIS);
    }

    /** Records that all commits of the suspect intervals that end at {@code oldEndsMillis} happened by {@code endMillis}. */
    public void closeSuspectIntervals(List<Long> oldEndsMillis, long endMillis) {
        findSuspectStartMillis(endMillis).ifPresent(startMillis -> addSuspectInterval(startMillis, endMillis));
        oldEndsMillis.stream()
                .filter(end -> end > endMillis)
                .forEach(end -> changes.delete(encodeSuspectIntervalKey(end)));
    }

    /** Deletes the suspect interval that ends at {@code endMillis}, which must precede every stored commit time. */
    public void deleteSuspectInterval(long endMillis) {
        changes.delete(encodeSuspectIntervalKey(endMillis));
    }

    /** Records that commits with times from {@code startMillis} on may really have happened as late as {@code endMillis}. */
    public void addSuspectInterval(long startMillis, long endMillis) {
        // Starts must not decrease in key order: drop the intervals inside this one, and start no later than the next.
        findSuspectEndsWithin(startMillis, endMillis).forEach(end -> changes.delete(encodeSuspectIntervalKey(end)));
        long minStartMillis =
                Math.min(startMillis, findSuspectStartMillis(endMillis).orElse(startMillis));
        changes.put(RowCodec.encodeNumber(encodeSuspectIntervalKey(endMillis), minStartMillis));
    }

    /** Sets the rule {@code ruleId}, or removes it if {@code rule} is empty. */
    public void changeRule(long version, long ruleId, Optional<SegmentRule> rule) {
        putCounter(Counter.RULES_VERSION, version);
        byte[] key = Table.RULES.encodeKey(ruleId);
        var value = new BinaryWriter();
        rule.ifPresentOrElse(
                present -> {
                    RuleCodec.writeRule(present, value);
                    changes.put(new Row(key, value.toByteArray()));
                },
                () -> changes.delete(key));
    }

    public void putKnownDamage(KnownDamageRow row) {
        changes.put(row.encode());
    }

    public void deleteKnownDamage(ChunkKey key) {
        changes.delete(KnownDamageRow.encodeKey(key));
    }

    public void putAuditState(byte[] state) {
        changes.put(new Row(Table.AUDIT_STATE.encodeKey(), state.clone()));
    }

    /** Puts the row by id. The name changes rarely, so {@link #putSegmentName} writes it separately. */
    public void putSegment(SegmentRow segment) {
        changes.put(RowCodec.encodeSegment(segment));
        if (!segment.grace().isEmpty()) {
            changes.put(RowCodec.encodeNumber(
                    Table.GRACE_PERIODS.encodeKey(segment.segmentId()),
                    segment.grace().removals().getFirst().getEndTimeMillis()));
        }
    }

    /** Replaces {@code storedRow} with {@code segment}, and enqueues the segment if the change affects its retention. */
    public void updateSegment(Optional<SegmentRow> storedRow, SegmentRow segment) {
        putSegment(segment);
        if (segment.grace().isEmpty()
                && storedRow.isPresent()
                && !storedRow.get().grace().isEmpty()) {
            changes.delete(Table.GRACE_PERIODS.encodeKey(segment.segmentId()));
        }
        if (segment.affectsRetention(storedRow)) {
            enqueueRetention(segment.segmentId());
        }
    }

    /** Returns whether {@link #updateSegment} changes more than the segment's own row. */
    public static boolean changesSegmentIndexes(Optional<SegmentRow> storedRow, SegmentRow segment) {
        return !segment.grace().isEmpty()
                || (storedRow.isPresent() && !storedRow.get().grace().isEmpty())
                || segment.affectsRetention(storedRow);
    }

    /** Adds an entry that is due immediately. It reads nothing, so a later entry of the segment remains. */
    public void enqueueRetention(long segmentId) {
        changes.put(new Row(new RetentionRow(RetentionRow.IMMEDIATELY, segmentId).encodeKey(), new byte[0]));
    }

    /** Makes each of {@code entries} the only one of its segment. Entries of one segment must be equal. Blocks. */
    public void rescheduleRetention(List<RetentionRow> entries) {
        List<Optional<Long>> oldTimes = getRetentionTimes(Lists.transform(entries, RetentionRow::segmentId));
        for (int index = 0; index < entries.size(); index++) {
            RetentionRow entry = entries.get(index);
            byte[] timeKey = Table.RETENTION_TIMES.encodeKey(entry.segmentId());
            changes.delete(new RetentionRow(RetentionRow.IMMEDIATELY, entry.segmentId()).encodeKey());
            oldTimes.get(index).ifPresent(oldTimeMillis -> {
                changes.delete(new RetentionRow(oldTimeMillis, entry.segmentId()).encodeKey());
                changes.delete(timeKey);
            });
            if (entry.dueTimeMillis() == RetentionRow.IMMEDIATELY) {
                enqueueRetention(entry.segmentId());
            } else if (entry.dueTimeMillis() != RetentionRow.NEVER) {
                changes.put(new Row(entry.encodeKey(), new byte[0]));
                changes.put(RowCodec.encodeNumber(timeKey, entry.dueTimeMillis()));
            }
        }
    }

    /** Removes the last rows of a deleted segment, after its name, extents and writers are gone. Blocks. */
    public void deleteSegment(long segmentId) {
        getSegment(segmentId)
                .filter(segment -> segment.length() > segment.initialStartOffset())
                .ifPresent(getPrefixWatches()::recordCollection);
        changes.delete(Table.SEGMENTS.encodeKey(segmentId));
        changes.delete(Table.SEGMENT_PROGRESS.encodeKey(segmentId));
        deletePendingMark(segmentId);
    }

    public void putSegmentName(String name, long segmentId) {
        changes.put(RowCodec.encodeNumber(Table.SEGMENT_NAMES.encodeKey(name), segmentId));
    }

    /** Frees {@code name}. If the name is also reused in this batch, call this first: the last change wins. */
    public void deleteSegmentName(String name) {
        changes.delete(Table.SEGMENT_NAMES.encodeKey(name));
    }

    public void putProgress(SegmentProgressRow progress) {
        changes.put(RowCodec.encodeProgress(progress));
    }

    /** Records that a segment was truncated or deleted, so that its extents need marking. */
    public void putPendingMark(long segmentId) {
        changes.put(new Row(Table.PENDING_MARKS.encodeKey(segmentId), new byte[0]));
    }

    public void deletePendingMark(long segmentId) {
        changes.delete(Table.PENDING_MARKS.encodeKey(segmentId));
    }

    public void putWriter(WriterRow writer) {
        changes.put(RowCodec.encodeWriter(writer));
    }

    public void deleteWriter(WriterKey key) {
        changes.delete(RowCodec.encodeWriterKey(key));
    }

    /** Adds an extent that overlaps no other. */
    public void putExtent(ExtentRow extent) {
        changes.put(RowCodec.encodeExtent(extent));
        if (extent.isInLog()) {
            changes.put(RowCodec.encodeNumber(RowCodec.encodeDamagedExtentKey(extent), extent.length()));
        }
    }

    /**
     * Removes a truncated extent. An inline one remains until {@link ChunkReferences#releaseExtents}. Compaction must use {@link
     * #replaceExtents}: its output has the key of its last input.
     */
    public void deleteExtent(ExtentRow extent) {
        changes.delete(RowCodec.encodeExtentKey(extent));
        if (extent.isInLog()) {
            changes.delete(RowCodec.encodeDamagedExtentKey(extent));
        }
    }

    /** Replaces the consecutive extents {@code inputs} with {@code output}, which covers the same bytes. */
    public void replaceExtents(List<ExtentRow> inputs, ExtentRow output) {
        long offset = output.startOffset();
        for (ExtentRow input : inputs) {
            checkArgument(
                    input.segmentId() == output.segmentId() && input.startOffset() == offset,
                    "input %s does not continue output %s at offset %s",
                    input,
                    output,
                    offset);
            offset = input.getEndOffset();
        }
        checkArgument(
                offset == output.getEndOffset(), "inputs end at %s, the output at %s", offset, output.getEndOffset());
        inputs.forEach(this::deleteExtent);
        putExtent(output);
    }

    /** Adds a pack that has no row yet. */
    public void putPack(PackRow pack) {
        pack.splitIntoPages().forEach(page -> changes.put(RowCodec.encodePack(page)));
        lowerPackHead(pack.key());
    }

    /** Adds a pack that has no row yet to the packs with inline extents. {@link #putInlinePage} then adds its pages. */
    public void listInlinePack(PackKey key) {
        List<PackKey> packs = new ArrayList<>(getInlineExtents().listPacks());
        packs.add(key);
        changes.put(InlineExtents.encodePackList(packs));
        lowerPackHead(key);
    }

    public void putInlinePage(PackRow page) {
        changes.put(RowCodec.encodePack(page));
    }

    /** Removes {@code key} from the packs with inline extents, if it has none left. */
    public void unlistPackWithoutInlineExtents(PackKey key) {
        List<PackKey> packs = new ArrayList<>(getInlineExtents().listPacks());
        if (!packs.remove(key) || hasInlineExtents(key)) {
            return;
        }
        if (packs.isEmpty()) {
            changes.delete(Table.INLINE_PACKS.encodeKey());
        } else {
            changes.put(InlineExtents.encodePackList(packs));
        }
    }

    /** Merges empty all packs up to the same segment, so the first extent of the previous pack shows where the tombstones end. */
    private boolean hasInlineExtents(PackKey key) {
        Optional<ExtentRow> found = findInlineExtent(key, lastInlineSegmentId).or(() -> findInlineExtent(key, 0));
        found.ifPresent(extent -> lastInlineSegmentId = extent.segmentId());
        return found.isPresent();
    }

    private Optional<ExtentRow> findInlineExtent(PackKey key, long firstSegmentId) {
        return getInlineExtents()
                .scanExtents(List.of(key), firstSegmentId, Long.MAX_VALUE)
                .findFirst();
    }

    private void lowerPackHead(PackKey key) {
        if (Arrays.compareUnsigned(RowCodec.encodePackKey(key), getPackHead()) < 0) {
            putPackHead(key);
        }
    }

    /** Replaces the stored page with the range of {@code page}, or deletes it if {@code page} is empty. */
    void replacePackPage(PackRow page) {
        if (page.getLiveExtentCount() == 0) {
            changes.delete(RowCodec.encodePackPageKey(page));
        } else {
            changes.put(RowCodec.encodePack(page));
        }
    }

    /** Removes a pack that has at most a row for all segments, and moves the head past its tombstones. */
    void deletePack(PackKey key) {
        changes.delete(RowCodec.encodePackKey(key));
        unlistPackWithoutInlineExtents(key);
        putPackHead(scanPackPages().findFirst().map(PackRow::key).orElse(key));
    }

    private void putPackHead(PackKey key) {
        putCounter(Counter.PACK_HEAD_EPOCH, key.epoch());
        putCounter(Counter.PACK_HEAD_OFFSET, key.offset());
    }

    public void putLostAndFound(LostAndFoundRow row) {
        changes.put(row.encode());
    }

    public void deleteLostAndFound(LostAndFoundRow row) {
        changes.delete(row.encode().getKey());
    }

    public void deleteQuarantine(ChunkKey key) {
        changes.delete(QuarantineRow.encodeKey(key));
    }

    public void putQuarantine(QuarantineRow row) {
        changes.put(row.encode());
    }

    /** Adds or replaces a pin. It cannot keep a chunk that an earlier version marks, whose DELETE may be in flight. */
    public void putPin(PinRow pin) {
        checkArgument(pin.pinId() != PinRow.QUARANTINE_ID, "pinId %s is that of the quarantine", pin.pinId());
        changes.put(pin.encode());
    }

    /** Lists {@code key} under the existing pin {@code pinId}, unless it is listed. Blocks. */
    public void pinKey(long pinId, ChunkKey key, String reason) {
        if (pinId == PinRow.QUARANTINE_ID) {
            if (!isQuarantined(key)) {
                putQuarantine(new QuarantineRow(key, /* permanent= */ false, reason));
            }
        } else if (getPinnedKey(pinId, key).isEmpty()) {
            changes.put(new PinnedKeyRow(pinId, key, /* marked= */ false, 0, reason).encode());
            putPin(getPin(pinId).orElseThrow().addTotals(1, 0));
        }
    }

    /** Lists the keys of {@code sizesByKey}, whose marks the caller removes, under the existing pin {@code pinId}. Blocks. */
    public void deferMarks(long pinId, Map<ChunkKey, Long> sizesByKey) {
        if (pinId == PinRow.QUARANTINE_ID) {
            return;
        }
        PinRow pin = getPin(pinId).orElseThrow();
        for (Map.Entry<ChunkKey, Long> mark : sizesByKey.entrySet()) {
            Optional<PinnedKeyRow> listed = getPinnedKey(pinId, mark.getKey());
            if (listed.filter(PinnedKeyRow::marked).isEmpty()) {
                String reason = listed.map(PinnedKeyRow::reason).orElse("");
                changes.put(
                        new PinnedKeyRow(pinId, mark.getKey(), /* marked= */ true, mark.getValue(), reason).encode());
                pin = pin.addTotals(listed.isPresent() ? 0 : 1, mark.getValue());
            }
        }
        putPin(pin);
    }

    /** Ends the pin {@code pinId}, if it exists. The collector then removes its keys. Blocks. */
    public void releasePin(long pinId) {
        getPin(pinId).ifPresent(pin -> putReleasedPin(pin.withRelease()));
    }

    /**
     * Removes up to {@code maxRows} keys of a released pin, and returns the deferred marks among them to the garbage queue. Any other
     * key may be referenced, so it is left to the audit. Blocks.
     */
    public void removeReleasedKeys(long pinId, int maxRows, long timeMillis) {
        getPin(pinId).filter(PinRow::released).ifPresent(pin -> {
            List<PinnedKeyRow> keys = scanPinnedKeys(pinId).limit(maxRows).toList();
            for (PinnedKeyRow row : keys) {
                changes.delete(PinnedKeyRow.encodeKey(pinId, row.key()));
                if (row.marked()) {
                    addGarbage(row.key(), row.sizeBytes(), timeMillis);
                }
            }
            // A repair can lose listed keys, so only a full batch shows that some may remain.
            putReleasedPin(pin.addTotals(
                    keys.size() < maxRows ? -pin.keyCount() : -Math.min(keys.size(), pin.keyCount() - 1),
                    -Math.min(
                            pin.retainedBytes(),
                            keys.stream().mapToLong(PinnedKeyRow::sizeBytes).sum())));
        });
    }

    private void putReleasedPin(PinRow pin) {
        if (pin.keyCount() == 0 && pin.pinId() != PinRow.QUARANTINE_ID) {
            changes.delete(Table.PINS.encodeKey(pin.pinId()));
        } else {
            putPin(pin);
        }
    }

    /** Appends {@code key} to the garbage queue. */
    public void addGarbage(ChunkKey key, long sizeBytes, long markTimeMillis) {
        long sequence = getCounter(Counter.GARBAGE_TAIL);
        changes.put(RowCodec.encodeGarbage(new GarbageRow(sequence, key, sizeBytes, markTimeMillis)));
        putCounter(Counter.GARBAGE_TAIL, sequence + 1);
        addToGarbageTotals(1, sizeBytes);
    }

    /** Removes {@code collected} from the garbage queue, and moves its head to the first remaining row. */
    public void removeGarbage(Collection<GarbageRow> collected) {
        collected.forEach(row -> changes.delete(Table.GARBAGE.encodeKey(row.sequence())));
        addToGarbageTotals(
                -collected.size(),
                -collected.stream().mapToLong(GarbageRow::sizeBytes).sum());
        putCounter(
                Counter.GARBAGE_HEAD,
                scanGarbage().findFirst().map(GarbageRow::sequence).orElseGet(() -> getCounter(Counter.GARBAGE_TAIL)));
    }

    /** Records that the rows cover the log up to slot {@code logOffset} of {@code epoch}. */
    public void putCheckpointEnd(long epoch, long logOffset) {
        putCounter(Counter.CHECKPOINT_END, LogPositions.computePosition(epoch, logOffset));
    }

    private void addToGarbageTotals(int chunkCount, long sizeBytes) {
        putCounter(Counter.GARBAGE_CHUNKS, getCounter(Counter.GARBAGE_CHUNKS) + chunkCount);
        putCounter(Counter.GARBAGE_BYTES, getCounter(Counter.GARBAGE_BYTES) + sizeBytes);
    }
}
