package io.epochstore.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.recovery.EpochRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seals the logs of the last epochs, and reads the committed slots that follow a journal version. Immutable. */
final class SurvivingLog {
    /** A part of the live log. */
    sealed interface Entry {}

    /** A committed slot whose header is intact. */
    record Intact(StoredLogHeader stored) implements Entry {}

    /** A run of committed slots, from {@code firstKey} on, whose operations are lost. */
    record Lost(SystemChunkKey firstKey) implements Entry {}

    /**
     * A stored log chunk with an intact header.
     *
     * @param copies the keys that may hold it
     * @param committed false if it follows a slot that was never written, or the end of its epoch
     * @param live whether it is among the entries
     */
    record Chunk(LogHeader header, List<LogKey> copies, boolean committed, boolean live) {}

    private final RepairContext context;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, Long> endOffsetsByEpoch = new TreeMap<>();

    /** By the key of the slot, without a bucket. */
    private final Map<LogKey, Chunk> chunks = new LinkedHashMap<>();

    /** Blocks. Afterwards no owner can acknowledge another operation. */
    SurvivingLog(RepairContext context, SurvivingJournal journal, Ancestry ancestry, Inventory inventory) {
        this.context = context;
        JournalState version = journal.getVersion();
        // After the loss of journal records, most of the log may have been checkpointed and collected.
        boolean isStartProved = journal.findLossCause().isEmpty();
        for (LogRange range : version.inheritedLog()) {
            addEntries(
                    SurvivingSlots.listLog(context, range.epoch(), range.buckets()),
                    range.startOffset(),
                    range.endOffset(),
                    isStartProved);
        }
        for (long epoch : journal.getEpochs()) {
            SurvivingSlots<StoredLogHeader> slots = SurvivingSlots.listLog(context, epoch);
            long startOffset = epoch == version.epoch() ? version.logStart() : 0;
            slots.reportCommittedSlots(epoch == version.epoch() ? version.committedLogOffset() : 0);
            long endOffset = sealLog(slots, startOffset);
            endOffsetsByEpoch.put(epoch, endOffset);
            addEntries(slots, startOffset, endOffset, isStartProved);
        }
        inventory
                .streamKeys(LogKey.class)
                .filter(key -> !chunks.containsKey(key.inBucket(ChunkKey.HASHED)))
                .collect(Collectors.groupingBy(LogKey::epoch, TreeMap::new, Collectors.toList()))
                .forEach((epoch, keys) -> addOtherChunks(epoch, keys, ancestry));
    }

    List<Entry> getEntries() {
        return entries;
    }

    /** Returns the live chunks, and all others that the inventory has. */
    Collection<Chunk> getChunks() {
        return chunks.values();
    }

    Chunk getChunk(LogHeader header) {
        return requireNonNull(chunks.get(header.key().inBucket(ChunkKey.HASHED)));
    }

    /** Returns the slot after the last committed one of {@code epoch}, or 0 if that epoch has had no owner. */
    long getEndOffset(long epoch) {
        return endOffsetsByEpoch.getOrDefault(epoch, 0L);
    }

    /** Returns the first free slot above all that are proved or reported as committed. A lost slot stays free. */
    private long sealLog(SurvivingSlots<StoredLogHeader> slots, long startOffset) {
        slots.readSlots(List.copyOf(slots.getStoredOffsets().tailSet(startOffset)));
        List<Integer> buckets = Lists.transform(slots.listCopies(0), ChunkKey::bucket);
        if (EpochPlacement.isMajorityLost(buckets, context.getStore().buckets().getRecord()::isRetired)
                && !slots.isSealedByOwner()) {
            slots.reportLostTail(startOffset);
        }
        long endOffset = Math.max(startOffset, slots.getReportedOffset());
        while (!slots.trySeal(endOffset)) {
            endOffset = Math.max(endOffset + 1, slots.getReportedOffset());
        }
        return endOffset;
    }

    private void addEntries(
            SurvivingSlots<StoredLogHeader> slots, long startOffset, long endOffset, boolean isStartProved) {
        if (isStartProved && endOffset - startOffset <= Format.MAX_LIVE_LOG_CHUNKS + Format.LOG_WINDOW) {
            slots.readCommittedSlots(startOffset, endOffset);
        } else {
            slots.readSlots(List.copyOf(slots.getStoredOffsets().subSet(startOffset, endOffset)));
        }
        List<LogHeader> headers = new ArrayList<>();
        for (long offset = startOffset; offset < endOffset; offset++) {
            Optional<StoredLogHeader> stored = slots.findContent(offset);
            if (stored.isPresent()) {
                LogHeader header = stored.get().header();
                List<LogKey> copies = slots.listCopies(offset).stream()
                        .map(LogKey.class::cast)
                        .toList();
                entries.add(new Intact(stored.get()));
                addChunk(new Chunk(header, copies, /* committed= */ true, /* live= */ true));
                headers.add(header);
            } else if (entries.isEmpty() || entries.getLast() instanceof Intact) {
                entries.add(new Lost(slots.getKey(offset)));
            }
        }
        context.forEachPayloadInParallel(headers, this::verifyPayloads);
    }

    /** Records the damage of the copy that {@code header} was read from, so that its appends are read one by one. */
    private void verifyPayloads(LogHeader header) {
        context.tryRead(() -> new LogReader(context.getStore()).readChunk(header))
                .flatMap(found -> found)
                .ifPresent(LogChunk::close);
    }

    /** Adds the chunks of {@code epoch} that are checkpointed, or lie beyond its end. */
    private void addOtherChunks(long epoch, List<LogKey> keys, Ancestry ancestry) {
        NavigableMap<Long, List<LogKey>> copiesByOffset =
                keys.stream().collect(Collectors.groupingBy(LogKey::offset, TreeMap::new, Collectors.toList()));
        List<LogHeader> headers = context.mapInParallel(List.copyOf(copiesByOffset.values()), this::readHeader).stream()
                .flatMap(Optional::stream)
                .toList();
        long endOffset = Optional.ofNullable(endOffsetsByEpoch.get(epoch))
                .or(() -> ancestry.findRecord(epoch + 1).map(EpochRecord::previousLogEnd))
                .orElseGet(() -> findProvedEnd(headers, ancestry.isParentEpoch(epoch)));
        headers.forEach(header -> addChunk(new Chunk(
                header,
                requireNonNull(copiesByOffset.get(header.key().offset())),
                header.key().offset() < endOffset,
                /* live= */ false)));
    }

    /**
     * Returns the slot below which {@code headers}, in ascending order, prove a commit.
     *
     * @param endsHistory whether no takeover has followed their epoch. A chunk that follows the committed ones is then as good
     */
    private static long findProvedEnd(List<LogHeader> headers, boolean endsHistory) {
        long endOffset =
                headers.stream().mapToLong(LogHeader::committedOffset).max().orElse(0);
        for (LogHeader header : headers) {
            if (endsHistory && header.key().offset() == endOffset) {
                endOffset++;
            }
        }
        return endOffset;
    }

    /** Returns empty if no copy has an intact header. No journal version needs the slot, so that is no damage. */
    private Optional<LogHeader> readHeader(List<LogKey> copies) {
        return copies.stream()
                .flatMap(copy ->
                        context.readUnlessDamaged(() -> new LogReader(context.getStore()).readSlot(copy)).stream())
                .flatMap(slot -> slot instanceof Slot.Written<StoredLogHeader> written
                        ? Stream.of(written.content().header())
                        : Stream.empty())
                .findFirst();
    }

    private void addChunk(Chunk chunk) {
        chunks.put(chunk.header().key().inBucket(ChunkKey.HASHED), chunk);
    }
}
