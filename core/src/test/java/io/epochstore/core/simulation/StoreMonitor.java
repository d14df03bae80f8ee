package io.epochstore.core.simulation;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.simulation.History.ClaimedWithoutFence;
import io.epochstore.core.simulation.History.PermanentObjectDeleted;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.simulator.StoreRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Observes every request as the store executes it. Unlike fsck, it shares no classification of keys with the audit, and
 * it misses no intermediate state.
 */
final class StoreMonitor {
    private final InMemoryObjectStore objects;
    private final LostObjects lostObjects;
    private final History history;
    private final Map<Integer, EpochRecord> latestRecords = new HashMap<>();
    private final Set<ChunkKey> permanentKeys = new HashSet<>();
    private final Set<String> storedKeys = new HashSet<>();
    private final Set<String> collectedKeys = new HashSet<>();

    StoreMonitor(InMemoryObjectStore objects, LostObjects lostObjects, History history) {
        this.lostObjects = lostObjects;
        this.objects = objects;
        this.history = history;
    }

    void observeRequest(StoreRequest request) {
        switch (request.operation()) {
            case CREATE -> {
                if (storedKeys.add(request.key())) {
                    observeCreation(parseKey(request.key()));
                }
            }
            case READ ->
                history.countIf(
                        collectedKeys.contains(request.key()) && !isSlot(parseKey(request.key())),
                        RarePath.COLLECTED_CHUNK_READ);
            case DELETE -> observeDeletion(request);
            case LIST -> {}
        }
    }

    /** Returns the stored log, pack and segment chunks. */
    List<ChunkKey> findDataKeys() {
        return objects.getObjects().keySet().stream()
                .map(StoreMonitor::parseKey)
                .filter(key -> key instanceof PackKey
                        || key instanceof SegmentChunkKey
                        || (key instanceof LogKey && !isSeal(key)))
                .toList();
    }

    private void observeCreation(ChunkKey key) {
        if (key instanceof EpochKey) {
            permanentKeys.add(key);
            observeClaim(EpochRecord.read(openStore(key), key.epoch()).orElseThrow());
            return;
        }
        boolean seal = isSeal(key);
        history.countIf(
                collectedKeys.remove(key.format()),
                seal ? RarePath.COLLECTED_SLOT_SEALED : RarePath.COLLECTED_CHUNK_RECREATED);
        history.countIf(
                !seal
                        && key.epoch()
                                < latestRecords
                                        .get(key.containerId())
                                        .snapshot()
                                        .epoch(),
                RarePath.CHUNK_CREATED_BY_FENCED_EPOCH);
    }

    private void observeDeletion(StoreRequest request) {
        EpochRecord latest = latestRecords.get(parseKey(request.key()).containerId());
        history.countIf(!latest.ownerId().equals(request.clientName()), RarePath.DELETE_BY_FENCED_OWNER);
        for (String key : request.keys()) {
            if (!objects.getObjects().containsKey(key) && storedKeys.remove(key)) {
                collectedKeys.add(key);
                if (permanentKeys.contains(parseKey(key))) {
                    history.addEvent(new PermanentObjectDeleted(key));
                }
            }
        }
    }

    private void observeClaim(EpochRecord claim) {
        JournalState snapshot = claim.snapshot();
        latestRecords.put(snapshot.containerId(), claim);
        if (snapshot.epoch() == Format.FIRST_EPOCH) {
            return;
        }
        for (SystemChunkKey seal : claim.getPermanentSeals()) {
            permanentKeys.add(seal);
            checkFence(seal);
            SystemChunkKey next = seal.withOffset(seal.offset() + 1);
            history.countIf(
                    isSeal(next) && !claim.getPermanentSeals().contains(next),
                    seal instanceof LogKey ? RarePath.LOG_SEALED_AHEAD : RarePath.JOURNAL_SEALED_AHEAD);
            history.countIf(storedKeys.contains(next.format()) && !isSeal(next), RarePath.LOG_CHUNK_ABOVE_SEAL);
        }
        history.countIf(snapshot.inheritedLog().size() > 1, RarePath.LOG_INHERITED_FROM_SEVERAL_EPOCHS);
        history.countIf(
                snapshot.garbage().size() > JournalState.GARBAGE_RANGE_LIMIT, RarePath.JOURNAL_GARBAGE_OVER_LIMIT);
        history.countIf(
                snapshot.garbage().stream()
                        .map(GarbageRange::firstKey)
                        .anyMatch(key -> key instanceof SegmentChunkKey && key.epoch() == snapshot.epoch() - 1),
                RarePath.SEGMENT_INTENT_ABANDONED);
    }

    /** A journal is collected only after the next claim, so it must still be dense below its seal. */
    private void checkFence(SystemChunkKey seal) {
        long firstOffset = seal instanceof JournalKey ? JournalState.FIRST_SLOT : seal.offset();
        LongStream.rangeClosed(firstOffset, seal.offset())
                .mapToObj(seal::withOffset)
                .filter(slot -> !lostObjects.wasSealLost(slot))
                .filter(slot -> slot.equals(seal) ? !isSeal(slot) : !storedKeys.contains(slot.format()))
                .forEach(slot -> history.addEvent(new ClaimedWithoutFence(slot.format())));
    }

    private boolean isSeal(ChunkKey key) {
        return switch (key) {
            case LogKey slot -> new LogReader(openStore(key)).readSlot(slot) instanceof Slot.Sealed;
            case JournalKey slot -> JournalRecord.readSlot(openStore(key), slot) instanceof Slot.Sealed;
            default -> false;
        };
    }

    private ContainerStore openStore(ChunkKey key) {
        return new ContainerStore(objects, SimulatedCluster.CLUSTER_ID, key.containerId());
    }

    private static boolean isSlot(ChunkKey key) {
        return key instanceof LogKey || key instanceof JournalKey;
    }

    private static ChunkKey parseKey(String key) {
        return ChunkKey.parse(key).orElseThrow();
    }
}
