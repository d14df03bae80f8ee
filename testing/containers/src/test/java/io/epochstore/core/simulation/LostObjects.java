package io.epochstore.core.simulation;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.simulation.History.ObjectLost;
import io.epochstore.objectstore.InMemoryObjectStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The objects that the store has lost, with the copies from which an operator restores those that stop a container. */
final class LostObjects {
    private final InMemoryObjectStore store;
    private final History history;
    private final Map<JournalKey, byte[]> records = new LinkedHashMap<>();
    private final Map<SystemChunkKey, byte[]> seals = new LinkedHashMap<>();
    private final Map<Integer, LostTail> tailsByContainer = new TreeMap<>();

    /** The newest objects of a container, whose loss only {@code committed} shows, or else a later slot. */
    private record LostTail(TakeoverHint committed, Map<String, byte[]> objects) {}

    LostObjects(InMemoryObjectStore store, History history) {
        this.store = store;
        this.history = history;
    }

    void loseJournalSlot(JournalKey key) {
        boolean seal = JournalRecord.readSlot(openStore(store, key), key) instanceof Slot.Sealed;
        history.getRarePaths().add(seal ? RarePath.JOURNAL_SEAL_LOST : RarePath.JOURNAL_RECORD_LOST);
        Map<? super JournalKey, byte[]> copies = seal ? seals : records;
        copies.put(key, removeObject(key.format()));
    }

    void loseLogCopy(LogKey key) {
        boolean seal = isLogSeal(key);
        history.getRarePaths().add(seal ? RarePath.LOG_SEAL_LOST : RarePath.LOG_COPY_LOST);
        byte[] content = removeObject(key.format());
        if (seal) {
            seals.put(key, content);
        }
    }

    void loseFence(String key) {
        history.getRarePaths().add(RarePath.FENCE_LOST);
        var _ = removeObject(key);
    }

    boolean isLogSeal(LogKey key) {
        return new LogReader(openStore(store, key)).readSlot(key) instanceof Slot.Sealed;
    }

    void loseTail(int containerId, TakeoverHint committed, List<String> keys) {
        Map<String, byte[]> objects = new HashMap<>();
        keys.forEach(key -> objects.put(key, removeObject(key)));
        tailsByContainer.put(containerId, new LostTail(committed, objects));
    }

    boolean wasSealLost(ChunkKey key) {
        return seals.containsKey(key);
    }

    /** Returns whether {@code key} is a journal slot that was lost and not restored. */
    boolean isJournalSlotLost(ChunkKey key) {
        return seals.containsKey(key) || records.containsKey(key);
    }

    /** Returns the hint that every takeover of the container gets while its newest objects are lost. */
    Optional<TakeoverHint> findHint(int containerId) {
        return Optional.ofNullable(tailsByContainer.get(containerId)).map(LostTail::committed);
    }

    /** Restores the objects that stop a takeover. A seal, and a last journal record, stay lost. */
    void restoreBlockingObjects(long nowMillis) {
        Set<JournalKey> restoredRecords = copyBlockingObjects(store);
        records.keySet().removeAll(restoredRecords);
        Stream.concat(
                        restoredRecords.stream().map(JournalKey::format),
                        tailsByContainer.values().stream().flatMap(tail -> tail.objects().keySet().stream()))
                .forEach(key -> history.addEvent(new History.ObjectRestored(key, nowMillis)));
        tailsByContainer.clear();
    }

    /** Adds to {@code copy} the objects whose loss fsck rightly reports, so that it finds only further damage. */
    void copyReportableObjects(InMemoryObjectStore copy) {
        var _ = copyBlockingObjects(copy);
        seals.forEach((key, content) -> EpochRecord.read(openStore(copy, key), key.epoch() + 1)
                .filter(successor -> successor.getPermanentSeals().contains(key))
                .ifPresent(_ -> copy.getObjects().put(key.format(), content)));
    }

    /**
     * Adds to {@code copy} the lost journal record {@code key}, and returns false if no such record is lost. A contender
     * that has not yet claimed may have sealed its slot.
     */
    boolean copyLostRecord(ChunkKey key, InMemoryObjectStore copy) {
        if (!(key instanceof JournalKey slot) || !records.containsKey(slot)) {
            return false;
        }
        ContainerStore objects = openStore(copy, slot);
        Slot<JournalRecord> current = JournalRecord.readSlot(objects, slot);
        if (current instanceof Slot.Written || (current instanceof Slot.Sealed && objects.isSuperseded(slot.epoch()))) {
            return false;
        }
        copy.getObjects().put(slot.format(), records.get(slot));
        return true;
    }

    /** Returns the keys of the copied journal records. */
    private Set<JournalKey> copyBlockingObjects(InMemoryObjectStore target) {
        // A delayed PUT can re-create a lost epoch record, whose journal slot 1 is then sealed. That seal must stay.
        // If the PUT was a losing contender's, its record contradicts the committed position, and must be replaced.
        for (LostTail tail : tailsByContainer.values()) {
            boolean firstSlotRecreated = tail.objects().keySet().stream()
                    .anyMatch(key -> key.matches(".*/journal/O1(\\.b\\d+)?")
                            && target.getObjects().containsKey(key));
            tail.objects().forEach((key, content) -> {
                if ((key.contains("/epoch/") && !firstSlotRecreated)
                        || !target.getObjects().containsKey(key)) {
                    target.getObjects().put(key, content);
                }
            });
        }
        Set<JournalKey> copiedKeys = new HashSet<>();
        records.forEach((key, content) -> {
            if (isProvenByNextSlot(key) && !openStore(target, key).isSuperseded(key.epoch())) {
                target.getObjects().put(key.format(), content);
                copiedKeys.add(key);
            }
        });
        return copiedKeys;
    }

    private boolean isProvenByNextSlot(JournalKey key) {
        JournalKey nextKey = EpochRecord.read(openStore(store, key), key.epoch())
                .map(found -> found.snapshot().getJournalKey(key.offset() + 1))
                .orElse(key);
        return switch (JournalRecord.readSlot(openStore(store, key), nextKey)) {
            case Slot.Absent<JournalRecord> _ -> false;
            case Slot.Sealed<JournalRecord> seal -> seal.committedOffset() > 0;
            case Slot.Written<JournalRecord> _ -> true;
        };
    }

    private byte[] removeObject(String key) {
        history.addEvent(new ObjectLost(key));
        return Objects.requireNonNull(store.getObjects().remove(key));
    }

    private static ContainerStore openStore(InMemoryObjectStore objects, ChunkKey key) {
        return new ContainerStore(objects, SimulatedCluster.CLUSTER_ID, key.containerId());
    }
}
