package io.epochstore.repair;

import com.google.common.primitives.Longs;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SlotWriter;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.StoredLogHeader;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * The journal or log of one epoch, in which any slot may be absent or corrupt. A takeover's search assumes a dense
 * sequence, so this class lists. Thread-safe; methods block.
 */
final class SurvivingSlots<T> {
    private final RepairContext context;
    private final ContainerStore store;
    private final SlotAccess<T> access;
    private final NavigableMap<Long, Long> sizesByOffset = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, T> contents = new ConcurrentSkipListMap<>();
    private final NavigableSet<Long> seals = new ConcurrentSkipListSet<>();

    /** The slots that the owner has written, whether they are intact or not. */
    private final NavigableSet<Long> writtenOffsets = new ConcurrentSkipListSet<>();

    private final AtomicLong provenOffset = new AtomicLong();

    /** The slots that a check or the operator has reported as missing, or that a progress record requires. */
    private final NavigableSet<Long> missingOffsets = new ConcurrentSkipListSet<>();

    private volatile boolean sealedByOwner;

    /** What differs between a journal and a log. {@code seal} creates the fence, reads the slot, and seals it unless it is
     * written. A defective store could replace a slot that has committed since an earlier read. */
    private record SlotAccess<T>(
            LongFunction<List<? extends SystemChunkKey>> listCopies,
            LongFunction<Slot<T>> read,
            BiFunction<Long, byte[], Slot<T>> seal) {}

    private SurvivingSlots(RepairContext context, SlotAccess<T> access) {
        this.context = context;
        this.store = context.getStore();
        this.access = access;
        context.listSiblingKeys(getKey(0), (key, sizeBytes) -> {
            if (key instanceof SystemChunkKey slot && listCopies(slot.offset()).contains(slot)) {
                sizesByOffset.merge(slot.offset(), sizeBytes, Math::max);
            }
        });
        context.getDamage().forEach((key, failure) -> {
            if (failure.isMissing()
                    && key instanceof SystemChunkKey slot
                    && listCopies(slot.offset()).contains(slot)) {
                missingOffsets.add(slot.offset());
            }
        });
    }

    static SurvivingSlots<JournalRecord> listJournal(RepairContext context, long epoch) {
        ContainerStore store = context.getStore();
        EpochPlacement placement = SurvivingPlacement.findPlacement(context, epoch);
        LongFunction<JournalKey> keys = offset -> placement.getJournalKey(store.containerId(), epoch, offset);
        LongFunction<Slot<JournalRecord>> read = offset -> JournalRecord.readSlot(store, keys.apply(offset));
        var fences = new Fences();
        return new SurvivingSlots<>(
                context, new SlotAccess<>(offset -> List.of(keys.apply(offset)), read, (offset, seal) -> {
                    if (store.buckets().getRecord().isRetired(keys.apply(offset).bucket())) {
                        return new Slot.Sealed<>(0);
                    }
                    fences.ensureCreated(
                            store, FenceKey.ofJournal(store.containerId(), epoch, placement.journalBucket()));
                    return read.apply(offset) instanceof Slot.Written<JournalRecord> written
                            ? written
                            : SlotWriter.sealSlot(store, keys.apply(offset), seal, () -> read.apply(offset));
                }));
    }

    static SurvivingSlots<StoredLogHeader> listLog(RepairContext context, long epoch) {
        return listLog(
                context, epoch, SurvivingPlacement.findPlacement(context, epoch).logBuckets());
    }

    static SurvivingSlots<StoredLogHeader> listLog(RepairContext context, long epoch, List<Integer> buckets) {
        var quorum = new LogQuorum(context.getStore(), context.getEnvironment().scheduler());
        LongFunction<List<LogKey>> copies =
                offset -> new LogKey(context.getContainerId(), epoch, offset).listCopies(buckets);
        var fences = new Fences();
        return new SurvivingSlots<>(
                context,
                new SlotAccess<>(
                        copies::apply,
                        offset -> quorum.readAllCopies(copies.apply(offset)).slot(),
                        (offset, seal) -> sealLogSlot(context, quorum, copies.apply(offset), seal, fences)));
    }

    /** A retired bucket accepts no commit, as if every slot were sealed, but says nothing about an earlier one. */
    private static Slot<StoredLogHeader> sealLogSlot(
            RepairContext context, LogQuorum quorum, List<LogKey> copies, byte[] seal, Fences fences) {
        BucketRecord buckets = context.getStore().buckets().getRecord();
        List<LogKey> retired =
                copies.stream().filter(copy -> buckets.isRetired(copy.bucket())).toList();
        List<LogKey> surviving =
                copies.stream().filter(copy -> !retired.contains(copy)).toList();
        int majority = LogQuorum.computeMajority(copies.size());
        if (retired.size() >= majority) {
            return new Slot.Sealed<>(0);
        }
        quorum.createFence(surviving, fences);
        LogQuorum.Observation stored = quorum.readAllCopies(surviving);
        return (stored.slot() instanceof Slot.Written ? stored : quorum.sealSlot(surviving, seal, fences)).slot();
    }

    /** Returns the first copy of a slot. */
    SystemChunkKey getKey(long offset) {
        return listCopies(offset).getFirst();
    }

    List<? extends SystemChunkKey> listCopies(long offset) {
        return access.listCopies().apply(offset);
    }

    /** Returns the slots that were listed, or have been found or sealed since. */
    NavigableSet<Long> getStoredOffsets() {
        return sizesByOffset.navigableKeySet();
    }

    Optional<T> findContent(long offset) {
        return Optional.ofNullable(contents.get(offset));
    }

    boolean isSealedByOwner() {
        return sealedByOwner;
    }

    boolean isWritten(long offset) {
        return writtenOffsets.contains(offset);
    }

    /** Returns an offset below which a stored slot proves that every slot was committed. The owner may write any other. */
    long getProvenOffset() {
        return provenOffset.get();
    }

    /** Like {@link #getProvenOffset}, but assumes that the slots which were reported as missing were committed too. */
    long getReportedOffset() {
        return Math.max(getProvenOffset(), missingOffsets.isEmpty() ? 0 : missingOffsets.last() + 1);
    }

    /** Reports the first slot from {@code startOffset} on that follows all written and proven ones as missing. */
    void reportLostTail(long startOffset) {
        missingOffsets.add(
                Longs.max(startOffset, getProvenOffset(), writtenOffsets.isEmpty() ? 0 : writtenOffsets.last() + 1));
    }

    /** Reports that an object outside this sequence shows all slots below {@code endOffset} to be committed. */
    void reportCommittedSlots(long endOffset) {
        if (endOffset > 0) {
            missingOffsets.add(endOffset - 1);
        }
    }

    /** Returns the slot after the last one that the owner is known or reported to have written. */
    long getTailOffset() {
        return Math.max(getReportedOffset(), writtenOffsets.isEmpty() ? 0 : writtenOffsets.last() + 1);
    }

    /** Reads those of {@code offsets} whose content is not yet known. */
    void readSlots(Collection<Long> offsets) {
        context.forEachInParallel(List.copyOf(offsets), offset -> readSlot(offset, /* committed= */ false));
    }

    /** Like {@link #readSlots}, but a slot without the owner's content is damage. */
    void readCommittedSlots(long startOffset, long endOffset) {
        context.forEachInParallel(
                LongStream.range(startOffset, endOffset).boxed().toList(), offset -> {
                    readSlot(offset, /* committed= */ true);
                    if (!isWritten(offset)) {
                        context.addDamage(newMissingException(offset));
                    }
                });
    }

    /** Creates a seal unless the slot is occupied, and returns whether it holds one. A dry run only assumes the seal. */
    boolean trySeal(long offset) {
        if (!isOccupied(offset)) {
            if (context.isDryRun()) {
                readSlot(offset, /* committed= */ false);
            } else if (!trySealOrRead(offset)) {
                readSlot(offset, /* committed= */ true);
                if (!isOccupied(offset)) {
                    throw new FencedException(getKey(offset), "the slot was deleted after a create found it present");
                }
            }
            if (!isWritten(offset)) {
                seals.add(offset);
            }
            sizesByOffset.putIfAbsent(offset, 0L);
        }
        return seals.contains(offset);
    }

    /** Returns false if the slot is occupied but unreadable. */
    private boolean trySealOrRead(long offset) {
        try {
            recordSlot(offset, access.seal().apply(offset, encodeSeal(offset)));
            return true;
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    private boolean isOccupied(long offset) {
        return isWritten(offset) || seals.contains(offset);
    }

    private void readSlot(long offset, boolean committed) {
        if (isOccupied(offset)) {
            return;
        }
        try {
            recordSlot(offset, store.rereadOnFailure(() -> {
                Slot<T> observed = access.read().apply(offset);
                if (observed instanceof Slot.Absent && (committed || sizesByOffset.containsKey(offset))) {
                    throw newMissingException(offset);
                }
                return observed;
            }));
        } catch (CorruptObjectException failure) {
            if (!failure.isMissing()) {
                context.addDamage(failure);
                // Any content is longer than a seal. A corrupt seal still occupies its slot, and held no operation.
                boolean seal = sizesByOffset.getOrDefault(offset, 0L) == encodeSeal(offset).length;
                (seal ? seals : writtenOffsets).add(offset);
            }
        }
    }

    private void recordSlot(long offset, Slot<T> observed) {
        switch (observed) {
            case Slot.Absent<T> _ -> {}
            case Slot.Sealed<T>(long committedOffset) -> {
                seals.add(offset);
                if (committedOffset > 0) {
                    sealedByOwner = true;
                }
                provenOffset.accumulateAndGet(committedOffset, Math::max);
            }
            case Slot.Written<T>(T content, long committedOffset) -> {
                contents.put(offset, content);
                writtenOffsets.add(offset);
                provenOffset.accumulateAndGet(committedOffset, Math::max);
            }
        }
    }

    private byte[] encodeSeal(long offset) {
        return Envelope.encodeSeal(store.clusterId(), getKey(offset));
    }

    private CorruptObjectException newMissingException(long offset) {
        return CorruptObjectException.forMissingObject(getKey(offset), "the slot was committed");
    }
}
