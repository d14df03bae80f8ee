package io.epochstore.core.recovery;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.Slot;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * Finds the end of a journal or log, and keeps the slots that it has read. It writes nothing. One task uses it at a time.
 *
 * <p>It keeps content, which is immutable, and never absence. A search only chooses what to read: {@link #getEndOffset}
 * depends on nothing but the slots observed.
 */
final class SlotScanner<T> {
    /** An interval up to this long is read whole, and not searched further. */
    private static final int SEARCH_RESOLUTION = 32;

    /** Without a hint, this many slots above the last content are probed at a stride of {@link #SEARCH_RESOLUTION}. */
    private static final int NEAR_SLOT_COUNT = Format.MAX_LIVE_LOG_CHUNKS;

    /** The stride above those slots. It saves more probes than the read of one such interval adds. */
    private static final int FAR_RESOLUTION = 3 * SEARCH_RESOLUTION;

    private static final int EXPONENTIAL_PROBES = 10;
    private static final int MAX_HINT_MARGIN = 8;

    /** Half of a full live log. All of it would exceed the connections that one container gets, and take two rounds. */
    private static final int TAIL_SLOT_COUNT = Format.MAX_LIVE_LOG_CHUNKS / 2;

    private final SlotSequence<T> sequence;
    private final BooleanSupplier minimizesRequests;
    private final NavigableMap<Long, T> contents = new TreeMap<>();
    private final NavigableSet<Long> seals = new TreeSet<>();
    private final NavigableMap<Long, CorruptObjectException> corruptions = new TreeMap<>();
    private long startOffset;

    /** Some slot's header, or the journal, states that every slot below this offset is committed. */
    private long provenOffset;

    /** Like {@link #provenOffset}, without the journal. */
    private long headerOffset;

    /** The owner reported, outside the store, that every slot below this offset is committed. */
    private long reportedOffset;

    /** While {@code minimizesRequests} holds, a scan takes another round instead of reading slots that are probably free. */
    SlotScanner(SlotSequence<T> sequence, long startOffset, BooleanSupplier minimizesRequests) {
        this.minimizesRequests = minimizesRequests;
        this.sequence = sequence;
        this.startOffset = startOffset;
    }

    SlotSequence<T> getSequence() {
        return sequence;
    }

    /** Makes {@link #getEndOffset} fail below {@code offset}, which the owner reported as its committed offset. */
    void requireEndAtLeast(long offset) {
        reportedOffset = Math.max(reportedOffset, offset);
    }

    /** Records that the journal proves every slot below {@code offset} committed, and returns whether that is new. */
    @CanIgnoreReturnValue
    boolean advanceProvenOffset(long offset) {
        boolean advanced = offset > provenOffset;
        provenOffset = Math.max(provenOffset, offset);
        return advanced;
    }

    /** Reads the last slot that the owner reported as committed, if any. */
    void readReportedEnd() {
        readSlots(LongStream.of(reportedOffset - 1).filter(offset -> offset >= getTailOffset()));
    }

    boolean reachesReportedEnd() {
        return getTailOffset() >= reportedOffset;
    }

    /**
     * Discards the slots below {@code offset}. Returns true if {@code offset} is beyond everything read so far, so that
     * earlier scans say nothing about the end.
     */
    boolean advanceStart(long offset) {
        boolean beyondScannedSlots = offset > getTailOffset();
        startOffset = Math.max(startOffset, offset);
        contents.headMap(startOffset).clear();
        return beyondScannedSlots;
    }

    /**
     * Reads every needed slot that was committed before the call, and probes the slots above them. Takes one round if
     * {@code hintOffset} is near the end.
     */
    void scan(long hintOffset) {
        scanLastSlots(hintOffset, Integer.MAX_VALUE);
    }

    /** Like {@link #scan}, but may skip the oldest slots of a long log, which {@link SlotSealer} reads while it seals. */
    void scanTail(long hintOffset) {
        scanLastSlots(hintOffset, TAIL_SLOT_COUNT);
    }

    private void scanLastSlots(long hintOffset, int slotCount) {
        int probeDistance = sequence.getProbeDistance();
        NavigableSet<Long> probed = new TreeSet<>();
        long origin = clampHint(hintOffset);
        long limit = startOffset + sequence.getMaxLength();
        boolean hasHint = hintOffset != 0 && hintOffset >= startOffset;
        LongStream distantProbes = hasHint
                ? Probes.chooseSparse(origin, SEARCH_RESOLUTION, limit)
                : chooseProbesWithoutHint(origin, limit);
        int resolution = hasHint ? SEARCH_RESOLUTION : FAR_RESOLUTION;
        // The owner usually commits a few slots after its last report. More than this margin cost another round.
        int hintMargin = hasHint && minimizesRequests.getAsBoolean() ? 0 : Math.min(probeDistance / 2, MAX_HINT_MARGIN);
        readSlots(
                LongStream.concat(
                        chooseLastSlots(origin, slotCount, origin + hintMargin + probeDistance), distantProbes),
                probed);

        Long upperBound = probed.ceiling(getTailOffset());
        while (upperBound == null || upperBound - getTailOffset() > resolution) {
            readSlots(
                    upperBound == null
                            ? Probes.chooseExponential(getTailOffset(), SEARCH_RESOLUTION, EXPONENTIAL_PROBES)
                            : Probes.chooseBetween(getTailOffset(), upperBound, SEARCH_RESOLUTION),
                    probed);
            upperBound = probed.ceiling(getTailOffset());
        }
        // If upperBound is a lost slot, the proof lies within one window above it.
        long lastOffset = upperBound + Math.max(probeDistance, sequence.getWindow());
        boolean foundLaterSlot = false;
        if (!chooseLastSlots(getTailOffset(), slotCount, getTailOffset() + probeDistance)
                .allMatch(offset -> probed.contains(offset) || isOccupied(offset))) {
            LongStream nearProbes = hasHint
                    ? LongStream.empty()
                    : chooseNearProbes(origin, Math.min(limit, upperBound + NEAR_SLOT_COUNT))
                            .filter(offset -> offset > lastOffset && !probed.contains(offset));
            readSlots(LongStream.concat(chooseLastSlots(getTailOffset(), slotCount, lastOffset), nearProbes));
            foundLaterSlot = getTailOffset() > lastOffset + 1;
        }
        // As in rereadProvenSlots, except that proven slots below skipLimit stay unread.
        long skipLimit = getTailOffset() - slotCount;
        readSlots(LongStream.range(
                Math.max(findFirstUnwritten(), Math.min(provenOffset, skipLimit)), Math.max(provenOffset, skipLimit)));
        if (foundLaterSlot || (corruptions.containsKey(upperBound) && getTailOffset() > upperBound)) {
            // The search took a lost or corrupt slot for a free one.
            scanLastSlots(hintOffset, slotCount);
        }
    }

    /** Repeats a {@link #scan}, with one request unless the owner has written since. */
    void scanNewSlots() {
        long tailOffset = getTailOffset();
        readSlots(LongStream.of(tailOffset));
        if (getTailOffset() > tailOffset) {
            scan(getTailOffset());
        }
    }

    /** Reads the slots up to the seals at {@code hintOffset} in one round, and returns whether the end is sealed. */
    boolean scanToSeal(long hintOffset) {
        long origin = clampHint(hintOffset);
        readSlots(chooseReplayRange(origin, origin + sequence.getSealCount() - 1));
        return hasEndSealsAt(findFirstUnwritten());
    }

    /** Reads the slots below {@code hintOffset} in one round, without probes, and returns whether all are written. */
    boolean scanBelow(long hintOffset) {
        long origin = clampHint(hintOffset);
        readSlots(chooseReplayRange(origin, origin - 1));
        return findFirstUnwritten() >= origin;
    }

    /** Reads again the slots that seemed free although a later header proves them committed: the reads may have raced. */
    void rereadProvenSlots() {
        readSlots(LongStream.range(findFirstUnwritten(), provenOffset));
    }

    /** Returns the slots that {@link #scanTail} has left unread, in ascending order. All are proven committed. */
    List<Long> listSkippedOffsets() {
        return LongStream.range(findFirstUnwritten(), Math.min(provenOffset, getTailOffset() - TAIL_SLOT_COUNT))
                .filter(offset -> !isOccupied(offset))
                .boxed()
                .toList();
    }

    /**
     * Returns the first slot, from the replay start, that is not known to hold owner content.
     *
     * @throws CorruptObjectException if that slot is corrupt, or is known to have been committed
     */
    long getEndOffset() {
        return getEndOffsetFrom(getReplayStart(getTailOffset()));
    }

    /** Like {@link #getEndOffset}, but ignores the slots below {@code firstOffset}. */
    long getEndOffsetFrom(long firstOffset) {
        long endOffset = findFirstUnwrittenFrom(firstOffset);
        Map.Entry<Long, CorruptObjectException> corruption = corruptions.ceilingEntry(endOffset);
        if (corruption != null && corruption.getKey() < endOffset + sequence.getSealCount()) {
            throw corruption.getValue();
        }
        if (endOffset < provenOffset) {
            throw CorruptObjectException.forMissingObject(
                    sequence.getKey(endOffset),
                    "a later slot proves that all slots below " + provenOffset + " were committed");
        }
        if (endOffset < reportedOffset) {
            throw new BucketBehindException(
                    sequence.getKey(endOffset),
                    "the owner reported that all slots below " + reportedOffset + " were committed");
        }
        return endOffset;
    }

    /** Returns the contents of the slots from the replay start up to {@link #getEndOffset}, by offset. */
    SortedMap<Long, T> getCommittedContents() {
        return Collections.unmodifiableSortedMap(contents.subMap(getReplayStart(getTailOffset()), getEndOffset()));
    }

    /** Returns an offset below which every slot is known to have been committed. */
    long getCommittedOffset() {
        return Math.max(provenOffset, reportedOffset);
    }

    /** Like {@link #getCommittedOffset}, but ignores {@link #advanceProvenOffset}. */
    long getCommittedOffsetWithoutJournal() {
        return Math.max(headerOffset, reportedOffset);
    }

    /** Returns all owner content that has been read, including any above the end. */
    SortedMap<Long, T> getReadContents() {
        return Collections.unmodifiableSortedMap(contents);
    }

    /** Returns the slot after the highest known owner content. Unlike the end offset, it may lie above a hole. */
    long getTailOffset() {
        return contents.isEmpty() ? startOffset : contents.lastKey() + 1;
    }

    /** Returns the highest known seal; there must be one. */
    long getHighestSealOffset() {
        return seals.last();
    }

    void forgetContent(long offset) {
        contents.remove(offset);
    }

    boolean isSealed(long offset) {
        return seals.contains(offset);
    }

    /** Returns whether as many seals as end the sequence start at {@code offset}. */
    boolean hasEndSealsAt(long offset) {
        return LongStream.range(offset, offset + sequence.getSealCount()).allMatch(this::isSealed);
    }

    /** Returns whether seals follow the content that has been read or skipped. */
    boolean isEndSealed() {
        List<Long> skippedOffsets = listSkippedOffsets();
        return hasEndSealsAt(
                skippedOffsets.isEmpty() ? findFirstUnwritten() : findFirstUnwrittenFrom(skippedOffsets.getLast() + 1));
    }

    boolean isOccupied(long offset) {
        return contents.containsKey(offset) || seals.contains(offset) || corruptions.containsKey(offset);
    }

    void recordSlots(List<Long> offsets, List<SlotRead<T>> reads) {
        for (int index = 0; index < offsets.size(); index++) {
            switch (reads.get(index)) {
                case SlotRead.Verified<T>(Slot<T> slot) -> recordSlot(offsets.get(index), slot);
                case SlotRead.Damaged<T>(CorruptObjectException cause) -> corruptions.put(offsets.get(index), cause);
            }
        }
    }

    private void recordSlot(long offset, Slot<T> slot) {
        switch (slot) {
            case Slot.Absent<T> _ -> {}
            case Slot.Sealed<T> seal -> {
                seals.add(offset);
                headerOffset = Math.max(headerOffset, seal.committedOffset());
            }
            case Slot.Written<T> written -> {
                contents.put(offset, written.content());
                headerOffset = Math.max(headerOffset, written.committedOffset());
            }
        }
        advanceProvenOffset(headerOffset);
    }

    long findFirstUnwritten() {
        return findFirstUnwrittenFrom(getReplayStart(getTailOffset()));
    }

    private long findFirstUnwrittenFrom(long firstOffset) {
        long offset = firstOffset;
        while (contents.containsKey(offset)) {
            offset++;
        }
        return offset;
    }

    private static LongStream chooseProbesWithoutHint(long origin, long limit) {
        long nearLimit = Math.min(limit, origin + NEAR_SLOT_COUNT);
        return LongStream.concat(
                chooseNearProbes(origin, nearLimit),
                Probes.chooseBetween(nearLimit, limit + FAR_RESOLUTION, FAR_RESOLUTION));
    }

    private static LongStream chooseNearProbes(long origin, long nearLimit) {
        return Probes.chooseBetween(origin, nearLimit + SEARCH_RESOLUTION, SEARCH_RESOLUTION);
    }

    private long clampHint(long hintOffset) {
        return Math.max(getTailOffset(), Math.min(hintOffset, startOffset + sequence.getMaxLength()));
    }

    private long getReplayStart(long tailOffset) {
        return Math.max(startOffset, sequence.getReplayStart(tailOffset - 1));
    }

    private LongStream chooseReplayRange(long tailOffset, long lastOffset) {
        return LongStream.rangeClosed(getReplayStart(tailOffset), lastOffset);
    }

    private LongStream chooseLastSlots(long tailOffset, int slotCount, long lastOffset) {
        return chooseReplayRange(tailOffset, lastOffset).filter(offset -> offset >= tailOffset - slotCount);
    }

    private void readSlots(LongStream candidates, Set<Long> probed) {
        long[] offsets = candidates.toArray();
        LongStream.of(offsets).forEach(probed::add);
        readSlots(LongStream.of(offsets));
    }

    private void readSlots(LongStream candidates) {
        List<Long> offsets = candidates
                .distinct()
                .filter(offset -> !isOccupied(offset))
                .boxed()
                .toList();
        recordSlots(offsets, sequence.readSlots(offsets, getCommittedOffset()));
    }
}
