package io.epochstore.core.tools.repair;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.CheckpointRange;
import io.epochstore.core.recovery.EpochRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Seals the log of the latest epoch, and reads every slot that may be live. It reads none beyond a recorded log end. */
final class LogSalvage {
    /** Bounds the distance from the start of the live log to any slot that its owner writes. */
    static final int MAX_LIVE_SLOTS = Format.MAX_LIVE_LOG_CHUNKS + Format.LOG_WINDOW;

    /** One slot of the live log. */
    sealed interface Entry {}

    /** A slot whose header is intact. */
    record Intact(LogHeader header, long creationTimeMillis) implements Entry {}

    /** A slot whose operations are lost. */
    record Lost(SystemChunkKey key) implements Entry {}

    /**
     * A slot without content that a checkpoint in a lost journal record may have covered.
     *
     * @param committed false if it may also never have been written
     */
    record Vacant(SystemChunkKey key, boolean committed) implements Entry {}

    private final RepairContext context;
    private final SurvivingSlots<StoredLogHeader> slots;
    private final List<Entry> entries = new ArrayList<>();
    private final List<SystemChunkKey> additionalSeals = new ArrayList<>();
    private final Map<LogKey, List<LogKey>> copiesByKey = new LinkedHashMap<>();
    private final long endOffset;

    /** Blocks. Afterwards the owner of the journal's epoch can acknowledge nothing more. */
    LogSalvage(RepairContext context, JournalSalvage journal) {
        this.context = context;
        JournalState state = journal.getState();
        slots = SurvivingSlots.listLog(context, state.epoch());
        slots.readSlots(slots.getStoredOffsets().tailSet(state.logStart()));
        if (EpochPlacement.isMajorityLost(
                        state.placement().logBuckets(),
                        context.getStore().buckets().getRecord()::isRetired)
                && !slots.isSealedByOwner()) {
            slots.reportLostTail(state.logStart());
        }
        slots.reportCommittedSlots(state.committedLogOffset());
        boolean exact = journal.isLogStartExact(state.epoch());
        // A slot that the operator has reported as lost may instead be the next one of a running owner.
        long lowestSeal = sealFirstFreeSlot(state.logStart());
        long firstSeal = sealFirstFreeSlot(Math.max(lowestSeal, slots.getReportedOffset()));
        boolean tailLost = firstSeal > state.logStart() && !slots.isWritten(firstSeal - 1);
        long lastSeal = slots.isSealedByOwner() || (exact && !tailLost) ? firstSeal : sealAllFreeSlots(firstSeal);
        endOffset = exact ? firstSeal : lastSeal;
        slots.getSeals().subSet(lowestSeal, lastSeal + 1).stream()
                .filter(offset -> offset != endOffset && offset >= slots.getProvenOffset())
                .forEach(offset -> additionalSeals.addAll(slots.listSealCopies(offset)));
        for (LogRange range : state.inheritedLog()) {
            addEntries(
                    SurvivingSlots.listLog(context, range.epoch(), range.buckets()),
                    range.startOffset(),
                    range.endOffset(),
                    journal.isLogStartExact(range.epoch()));
        }
        // Without its journal, an epoch of any length seems to start at slot 0. One collected slot stands for all
        // earlier ones.
        long minStartOffset = exact || !journal.isTailLost()
                ? 0
                : Math.min(
                                slots.getProvenOffset(),
                                requireNonNull(slots.getStoredOffsets().ceiling(state.logStart())))
                        - 1;
        addEntries(slots, Math.max(state.logStart(), minStartOffset), endOffset, exact);
    }

    SurvivingSlots<StoredLogHeader> getSlots() {
        return slots;
    }

    /** Returns the slot of the seal that the next epoch record names. */
    long getEndOffset() {
        return endOffset;
    }

    /** Returns the other seals that must be permanent, because any of them may be the one that fences the owner. */
    List<SystemChunkKey> getAdditionalSeals() {
        return additionalSeals;
    }

    /** Returns the keys that may hold the chunk of {@code header}, which this class has read. */
    List<LogKey> listCopies(LogHeader header) {
        return requireNonNull(copiesByKey.get(header.key()));
    }

    /** Returns every copy of the written slots that this class has read. */
    Set<LogKey> getWrittenKeys() {
        return copiesByKey.keySet();
    }

    /** Returns the position after the last committed slot that is absent although no surviving journal record has checkpointed it, or 0. */
    long getCollectedPosition() {
        return entries.stream()
                .mapToLong(entry -> entry instanceof Vacant(SystemChunkKey key, boolean committed) && committed
                        ? CheckpointRange.computePosition(key.epoch(), key.offset() + 1)
                        : 0)
                .max()
                .orElse(0);
    }

    List<LogHeader> getHeaders() {
        return entries.stream()
                .flatMap(entry -> entry instanceof Intact intact ? Stream.of(intact.header()) : Stream.empty())
                .toList();
    }

    /**
     * Returns the slots after the last one that was collected. Replaying them is idempotent, whereas a chunk before a
     * collected one could undo a deletion or a change of retention.
     *
     * @param checkpointTimeMillis the latest commit time that the tables cover
     */
    List<Entry> selectReplaySuffix(long checkpointTimeMillis) {
        int firstIndex = 0;
        long previousTimeMillis = Long.MIN_VALUE;
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index) instanceof Intact intact) {
                previousTimeMillis = intact.header().commitTimeMillis();
            } else if (entries.get(index) instanceof Lost) {
                previousTimeMillis = Long.MAX_VALUE;
            } else if (entries.get(index) instanceof Vacant vacant
                    && previousTimeMillis < checkpointTimeMillis + (vacant.committed() ? 1 : 0)) {
                firstIndex = vacant.committed() ? index + 1 : index;
            }
        }
        return entries.subList(firstIndex, entries.size());
    }

    /** Returns the checkpointed chunks that await deletion, if a damaged chunk may have held their bytes. Blocks. */
    List<LogHeader> readMarkedHeaders(JournalState state) {
        if (context.getDamage().keySet().stream()
                .noneMatch(key -> key instanceof PackKey || key instanceof SegmentChunkKey)) {
            return List.of();
        }
        return state.garbage().stream()
                .map(GarbageRange::firstKey)
                .filter(LogKey.class::isInstance)
                .map(ChunkKey::epoch)
                .distinct()
                .flatMap(epoch ->
                        readHeadersBelow(epoch, epoch == state.epoch() ? state.logStart() : readRecordedEnd(epoch)))
                .filter(header -> state.isMarked(header.key()))
                .toList();
    }

    /** The slots above the end are marked too, and hold a fenced owner's bytes. */
    private long readRecordedEnd(long epoch) {
        return context.readEpochRecord(epoch + 1)
                .map(EpochRecord::previousLogEnd)
                .orElse(0L);
    }

    private Stream<LogHeader> readHeadersBelow(long epoch, long limitOffset) {
        SurvivingSlots<StoredLogHeader> log = SurvivingSlots.listLog(context, epoch);
        Set<Long> offsets = log.getStoredOffsets().headSet(limitOffset);
        log.readSlots(offsets);
        offsets.forEach(offset -> addCopies(log, offset));
        return offsets.stream()
                .flatMap(offset -> log.findContent(offset).stream())
                .map(StoredLogHeader::header);
    }

    private long sealFirstFreeSlot(long logStart) {
        long offset = Math.max(logStart, slots.getProvenOffset());
        while (!slots.trySeal(offset)) {
            offset++;
        }
        return offset;
    }

    /** If the last chunks were collected or lost, no object shows which slot their owner writes next. */
    private long sealAllFreeSlots(long firstOffset) {
        long lastOffset = firstOffset + MAX_LIVE_SLOTS;
        context.forEachInParallel(
                LongStream.range(firstOffset, lastOffset).boxed().toList(), slots::trySeal);
        return sealFirstFreeSlot(lastOffset);
    }

    private void addEntries(SurvivingSlots<StoredLogHeader> log, long startOffset, long limitOffset, boolean exact) {
        if (exact) {
            log.readCommittedSlots(startOffset, limitOffset);
        } else {
            log.readSlots(LongStream.range(startOffset, limitOffset).boxed().toList());
        }
        LongStream.range(startOffset, limitOffset).forEach(offset -> addCopies(log, offset));
        entries.addAll(context.mapInParallel(
                LongStream.range(startOffset, limitOffset).boxed().toList(), offset -> readEntry(log, offset, exact)));
    }

    private void addCopies(SurvivingSlots<StoredLogHeader> log, long offset) {
        if (log.isWritten(offset)) {
            List<LogKey> copies =
                    log.listCopies(offset).stream().map(LogKey.class::cast).toList();
            copies.forEach(copy -> copiesByKey.put(copy, copies));
        }
    }

    private Entry readEntry(SurvivingSlots<StoredLogHeader> log, long offset, boolean exact) {
        Optional<StoredLogHeader> stored = log.findContent(offset);
        if (stored.isPresent()) {
            verifyPayloads(stored.get().header());
            return new Intact(stored.get().header(), stored.get().creationTimeMillis());
        }
        return exact || log.isWritten(offset)
                ? new Lost(log.getKey(offset))
                : new Vacant(log.getKey(offset), !log.equals(slots) || offset < log.getReportedOffset());
    }

    /** Records the damage of the copy that {@code header} was read from, so that its appends are read one by one. */
    private void verifyPayloads(LogHeader header) {
        context.tryRead(() -> new LogReader(context.getStore()).readChunk(header))
                .flatMap(found -> found)
                .ifPresent(LogChunk::close);
    }
}
