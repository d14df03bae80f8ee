package io.epochstore.core.recovery;

import io.epochstore.core.format.journal.SealPosition;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.stream.LongStream;

/** Seals a journal or log, also against an owner that is still writing it. */
final class SlotSealer {
    private static final int MAX_SEAL_DISTANCE = Format.MAX_LIVE_LOG_CHUNKS;

    private final ContainerStore store;
    private final Scheduler scheduler;

    SlotSealer(ContainerStore store, Scheduler scheduler) {
        this.store = store;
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
    <T> SealPosition seal(SlotScanner<T> scanner) {
        SlotSequence<T> sequence = scanner.getSequence();
        int minDistance = Math.max(sequence.getWindow(), sequence.getProbeDistance());
        int distance = 0;
        while (!scanner.hasEndSealsAt(scanner.getEndOffset())) {
            long endOffset = scanner.getEndOffset();
            List<Long> offsets = LongStream.range(
                            endOffset, scanner.getTailOffset() + distance + sequence.getSealCount())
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
                            offset -> sealOrRead(sequence, offset, offset == endOffset)));
            distance = Math.clamp(2L * distance, minDistance, MAX_SEAL_DISTANCE);
        }
        long sealOffset = scanner.getEndOffset();
        return new SealPosition(
                sealOffset, Math.max(sealOffset + sequence.getWindow() - 1, scanner.getHighestSealOffset()));
    }

    private <T> SlotRead<T> sealOrRead(SlotSequence<T> sequence, long offset, boolean followsContent) {
        SystemChunkKey key = sequence.getKey(offset);
        // If this contender stops before its claim, an end seal lets the next one detect the loss of the last slot.
        byte[] seal = followsContent && sequence.needsLastSlot()
                ? Envelope.encodeEndSeal(store.clusterId(), key)
                : Envelope.encodeSeal(store.clusterId(), key);
        if (store.createObject(key, seal) == CreateResult.CREATED) {
            return new SlotRead.Verified<>(new Slot.Sealed<>(0));
        }
        SlotRead<T> read = sequence.readSlots(List.of(offset)).getFirst();
        if (read instanceof SlotRead.Verified<T>(Slot.Absent<T> _)) {
            throw CorruptObjectException.forMissingObject(key, "a create found it present");
        }
        return read;
    }
}
