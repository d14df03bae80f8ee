package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Seals a journal or log, also against an owner that is still writing it. */
final class SlotSealer {
    private static final int MAX_SEAL_DISTANCE = Format.MAX_LIVE_LOG_CHUNKS;

    private final Scheduler scheduler;

    /**
     * The end of a sealed sequence.
     *
     * @param offset the first slot that is not part of it
     * @param limitOffset neither the owner nor this contender can have written a slot from this one on
     */
    record SealedEnd(long offset, long limitOffset, List<SystemChunkKey> seals) {}

    SlotSealer(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /**
     * Blocks until {@code scanner}, which must have scanned, has observed the seals that end its sequence, and owner
     * content in every needed slot below them.
     *
     * <p>The first attempt assumes a stopped owner. A contender that went on slot by slot would lose every race to a
     * pipelined writer, so each later attempt seals, in parallel, a range that reaches beyond the owner's window and is
     * twice as long as the one before.
     */
    <T> SealedEnd seal(SlotScanner<T> scanner) {
        SlotSequence<T> sequence = scanner.getSequence();
        int minDistance = Math.max(sequence.getWindow(), sequence.getProbeDistance());
        int distance = 0;
        List<Long> skippedOffsets = scanner.listSkippedOffsets();
        if (!skippedOffsets.isEmpty()) {
            sealWhileReading(scanner, skippedOffsets);
            distance = minDistance;
        }
        while (!scanner.hasEndSealsAt(scanner.getEndOffset())) {
            sealRange(scanner, scanner.getEndOffset(), distance);
            distance = Math.clamp(2L * distance, minDistance, MAX_SEAL_DISTANCE);
        }
        long sealOffset = scanner.getEndOffset();
        List<SystemChunkKey> seals = new ArrayList<>();
        LongStream.range(sealOffset, sealOffset + sequence.getSealCount())
                .forEach(offset -> seals.addAll(sequence.listSeals(offset)));
        return new SealedEnd(
                sealOffset, Math.max(sealOffset + sequence.getWindow(), scanner.getHighestSealOffset() + 1), seals);
    }

    /** Makes the first attempt. The end does not depend on the content of slots that are proven committed. */
    private <T> void sealWhileReading(SlotScanner<T> scanner, List<Long> skippedOffsets) {
        long endOffset = scanner.getEndOffsetFrom(skippedOffsets.getLast() + 1);
        long committedOffset = scanner.getCommittedOffset();
        CompletableFuture<List<SlotRead<T>>> reads =
                scheduler.fork("slot-scan", () -> scanner.getSequence().readSlots(skippedOffsets, committedOffset));
        try {
            if (!scanner.hasEndSealsAt(endOffset)) {
                sealRange(scanner, endOffset, 0);
            }
        } finally {
            scheduler.awaitCompletion(reads);
        }
        scanner.recordSlots(skippedOffsets, scheduler.await(reads));
        scanner.rereadProvenSlots();
    }

    /** Seals the free slots from {@code endOffset} to {@code distance} slots above the known content, in parallel. */
    private <T> void sealRange(SlotScanner<T> scanner, long endOffset, int distance) {
        SlotSequence<T> sequence = scanner.getSequence();
        List<Long> offsets = LongStream.range(endOffset, scanner.getTailOffset() + distance + sequence.getSealCount())
                .filter(offset -> !scanner.isOccupied(offset))
                .boxed()
                .toList();
        scanner.recordSlots(
                offsets,
                Parallel.map(
                        scheduler,
                        "slot-seal",
                        Probes.MAX_CONCURRENCY,
                        offsets,
                        offset -> sequence.sealSlot(offset, offset == endOffset)));
    }
}
