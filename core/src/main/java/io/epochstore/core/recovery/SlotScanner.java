package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.CorruptObjectException;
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

    private static final int EXPONENTIAL_PROBES = 10;

    private final SlotSequence<T> sequence;
    private final NavigableMap<Long, T> contents = new TreeMap<>();
    private final NavigableSet<Long> seals = new TreeSet<>();
    private final NavigableMap<Long, CorruptObjectException> corruptions = new TreeMap<>();
    private long startOffset;

    /** Some slot's header states that every slot below this offset is committed. */
    private long provenOffset;

    /** The owner reported, outside the store, that every slot below this offset is committed. */
    private long reportedOffset;

    SlotScanner(SlotSequence<T> sequence, long startOffset) {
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
        int probeDistance = sequence.getProbeDistance();
        NavigableSet<Long> probed = new TreeSet<>();
        long origin = clampHint(hintOffset);
        long limit = startOffset + sequence.getMaxLength();
        LongStream distantProbes = hintOffset == 0
                ? Probes.chooseBetween(origin, limit + SEARCH_RESOLUTION, SEARCH_RESOLUTION)
                : sequence.chooseDistantProbes(origin, limit);
        readSlots(LongStream.concat(chooseReplayRange(origin, origin + 2L * probeDistance), distantProbes), probed);

        Long upperBound = probed.ceiling(getTailOffset());
        while (upperBound == null || upperBound - getTailOffset() > SEARCH_RESOLUTION) {
            readSlots(
                    upperBound == null
                            ? Probes.chooseExponential(getTailOffset(), SEARCH_RESOLUTION, EXPONENTIAL_PROBES)
                            : Probes.chooseBetween(getTailOffset(), upperBound, SEARCH_RESOLUTION),
                    probed);
            upperBound = probed.ceiling(getTailOffset());
        }
        if (!chooseReplayRange(getTailOffset(), getTailOffset() + probeDistance)
                .allMatch(offset -> probed.contains(offset) || isOccupied(offset))) {
            // If upperBound is a lost slot, the proof lies within one window above it.
            readSlots(chooseReplayRange(getTailOffset(), upperBound + Math.max(probeDistance, sequence.getWindow())));
        }
        rereadProvenSlots();
        if (corruptions.containsKey(upperBound) && getTailOffset() > upperBound) {
            // The search took a corrupt slot for a free one.
            scan(hintOffset);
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
    private void rereadProvenSlots() {
        readSlots(LongStream.range(findFirstUnwritten(), provenOffset));
    }

    /**
     * Returns the first slot, from the replay start, that is not known to hold owner content.
     *
     * @throws CorruptObjectException if that slot is corrupt, or is known to have been committed
     */
    long getEndOffset() {
        long endOffset = findFirstUnwritten();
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
                provenOffset = Math.max(provenOffset, seal.committedOffset());
            }
            case Slot.Written<T> written -> {
                contents.put(offset, written.content());
                provenOffset = Math.max(provenOffset, written.committedOffset());
            }
        }
    }

    long findFirstUnwritten() {
        long offset = getReplayStart(getTailOffset());
        while (contents.containsKey(offset)) {
            offset++;
        }
        return offset;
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
