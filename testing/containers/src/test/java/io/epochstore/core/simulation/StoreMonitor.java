package io.epochstore.core.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.chunk.ZstdEncoding;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.simulation.History.ClaimedWithoutFence;
import io.epochstore.core.simulation.History.PermanentObjectDeleted;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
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
    private final Scheduler scheduler;
    private final Clock clock;
    private final Map<Integer, EpochRecord> latestRecords = new HashMap<>();
    private final Set<ChunkKey> permanentKeys = new HashSet<>();
    private final Set<ChunkKey> grantedEnds = new HashSet<>();
    private final Set<String> storedKeys = new HashSet<>();
    private final Set<String> collectedKeys = new HashSet<>();

    /** The nodes that have written under each epoch's prefix. */
    private final SetMultimap<String, String> epochWriters = HashMultimap.create();

    /** The log copies that were stored with content and not deleted, including those that the store has lost. */
    private final Set<String> writtenLogKeys = new HashSet<>();

    private final Map<FenceKey, Long> fenceCreationNanos = new HashMap<>();
    private final Map<EpochKey, Duration> leaseDurations = new HashMap<>();

    StoreMonitor(InMemoryObjectStore objects, LostObjects lostObjects, History history, Environment environment) {
        this.scheduler = environment.scheduler();
        this.clock = environment.clock();
        this.lostObjects = lostObjects;
        this.objects = objects;
        this.history = history;
    }

    void observeRequest(StoreRequest request) {
        switch (request.operation()) {
            case CREATE -> {
                if (parseKey(request.key()) instanceof LogKey copy && !isSeal(copy)) {
                    writtenLogKeys.add(request.key());
                }
                if (storedKeys.add(request.key())) {
                    observeCreation(parseKey(request.key()), request.clientName());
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

    boolean isPermanent(String key) {
        return permanentKeys.contains(parseKey(key));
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

    private void observeCreation(ChunkKey key, String clientName) {
        if (key instanceof EpochKey) {
            permanentKeys.add(key);
            observeClaim(EpochRecord.read(openStore(key), key.epoch()).orElseThrow(), clientName);
            return;
        }
        checkNotWritten(key);
        history.countIf(
                key instanceof PackKey
                        && new ChunkReader(openStore(key), scheduler)
                                        .readFooter(key)
                                        .size()
                                > PackRow.PAGE_EXTENTS,
                RarePath.PACK_WITH_SEVERAL_PAGES);
        history.countIf(
                key instanceof SegmentChunkKey
                        && new ChunkReader(openStore(key), scheduler)
                                        .readFooter(key)
                                        .getFirst()
                                        .encoding()
                                instanceof ZstdEncoding encoding
                        && !encoding.seekPoints().isEmpty(),
                RarePath.COMPRESSED_CHUNK_WITH_SEEK_POINTS);
        boolean seal = isSeal(key);
        if (key instanceof FenceKey fence) {
            fenceCreationNanos.putIfAbsent(fence, clock.nanoTime());
            permanentKeys.add(key);
        } else if (seal) {
            checkFenced(key, clientName);
        } else {
            epochWriters.put(ChunkKey.formatEpochPrefix(key.containerId(), key.epoch()), clientName);
        }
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

    /** Only the owner, which has stopped, may create a seal before its fence and lease. Journal slot 1 may be in another bucket than that. */
    private void checkFenced(ChunkKey seal, String clientName) {
        boolean fenced = switch (seal) {
            case LogKey copy -> permanentKeys.contains(FenceKey.ofLog(copy)) && hasLeaseExpired(copy);
            case JournalKey slot when slot.offset() == JournalState.FIRST_SLOT -> true;
            default -> permanentKeys.contains(FenceKey.ofJournal(seal.containerId(), seal.epoch(), seal.bucket()));
        };
        if (!fenced
                && !clientName.equals(RandomFaults.ABANDONED_SEAL_CLIENT)
                && !epochWriters.containsEntry(
                        ChunkKey.formatEpochPrefix(seal.containerId(), seal.epoch()), clientName)) {
            history.addEvent(new ClaimedWithoutFence(seal.format()));
        }
    }

    private boolean hasLeaseExpired(LogKey seal) {
        Duration lease = leaseDurations.getOrDefault(new EpochKey(seal.containerId(), seal.epoch()), Duration.ZERO);
        history.countIf(lease.isPositive(), RarePath.LOG_SEALED_AFTER_LEASE);
        return clock.nanoTime() - requireNonNull(fenceCreationNanos.get(FenceKey.ofLog(seal))) >= lease.toNanos();
    }

    private void observeDeletion(StoreRequest request) {
        EpochRecord latest = latestRecords.get(parseKey(request.key()).containerId());
        history.countIf(!latest.ownerId().equals(request.clientName()), RarePath.DELETE_BY_FENCED_OWNER);
        for (String key : request.keys()) {
            if (!objects.getObjects().containsKey(key) && storedKeys.remove(key)) {
                collectedKeys.add(key);
                writtenLogKeys.remove(key);
                if (permanentKeys.contains(parseKey(key))) {
                    history.addEvent(new PermanentObjectDeleted(key));
                }
            }
        }
    }

    private void observeClaim(EpochRecord claim, String clientName) {
        JournalState snapshot = claim.snapshot();
        latestRecords.put(snapshot.containerId(), claim);
        // A second claimant of the epoch may choose another lease.
        leaseDurations.merge(claim.getKey(), claim.leaseDuration(), Comparators::min);
        if (snapshot.epoch() == Format.FIRST_EPOCH) {
            return;
        }
        EpochRecord previous = EpochRecord.read(openStore(claim.getKey()), snapshot.epoch() - 1)
                .orElseThrow();
        checkJournal(previous.snapshot(), claim.previousJournalEnd());
        checkLog(previous.snapshot(), claim);
        // Only the previous owner may claim without seals.
        boolean granted = claim.getPermanentSeals().isEmpty() && clientName.equals(previous.ownerId());
        int logSealCount = previous.snapshot().placement().logBuckets().size() == 1 ? 1 : 2;
        if (!granted
                && (Set.copyOf(claim.getPermanentSeals()).size() != 2 + logSealCount
                        || !claim.getPermanentSeals().stream().allMatch(seal -> isAtEnd(seal, claim)))) {
            history.addEvent(new ClaimedWithoutFence(claim.getKey().format()));
        }
        history.countIf(granted, RarePath.EPOCH_GRANTED);
        history.countIf(!granted && logSealCount > 1, RarePath.LOG_SEALED_BY_MAJORITY);
        for (SystemChunkKey seal : claim.getPermanentSeals()) {
            permanentKeys.add(seal);
            if (!lostObjects.wasSealLost(seal) && !isSeal(seal)) {
                history.addEvent(new ClaimedWithoutFence(seal.format()));
            }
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

    /** A journal is collected only after the next claim, so it must still be dense below its end. */
    private void checkJournal(JournalState fenced, long endOffset) {
        permanentKeys.add(fenced.getJournalKey(JournalState.FIRST_SLOT));
        LongStream.range(JournalState.FIRST_SLOT, endOffset)
                .mapToObj(fenced::getJournalKey)
                .filter(slot -> !lostObjects.wasSealLost(slot) && !storedKeys.contains(slot.format()))
                .forEach(slot -> history.addEvent(new ClaimedWithoutFence(slot.format())));
    }

    /** Every slot that a claim inherits from three buckets must survive the loss of any one. */
    private void checkLog(JournalState fenced, EpochRecord claim) {
        if (claim.getPermanentSeals().isEmpty()) {
            JournalKey journalEnd = fenced.getJournalKey(claim.previousJournalEnd());
            grantedEnds.add(journalEnd);
            checkNotWritten(journalEnd);
            fenced.listLogCopies(claim.previousLogEnd()).forEach(copy -> {
                grantedEnds.add(copy);
                checkNotWritten(copy);
            });
        }
        for (LogRange range : claim.snapshot().inheritedLog()) {
            if (range.epoch() == fenced.epoch() && range.buckets().size() > 1) {
                history.countIf(range.buckets().size() > 3, RarePath.LOG_SLOT_COPIED);
                range.streamKeys(fenced.containerId())
                        .filter(slot -> slot.listCopies(range.buckets()).stream()
                                        .filter(copy -> writtenLogKeys.contains(copy.format()))
                                        .count()
                                < 2)
                        .forEach(slot -> history.addEvent(
                                new History.Failed("fewer than two copies of " + slot + " are inherited", null)));
            }
        }
    }

    private static boolean isAtEnd(SystemChunkKey seal, EpochRecord claim) {
        return seal instanceof LogKey
                ? seal.offset() == claim.previousLogEnd()
                : seal.offset() == claim.previousJournalEnd() || seal.offset() == claim.previousJournalEnd() + 1;
    }

    /** No seal stops an owner that has granted the next epoch, so it must have stopped by itself. */
    private void checkNotWritten(ChunkKey key) {
        if (grantedEnds.contains(key) && objects.getObjects().containsKey(key.format()) && !isSeal(key)) {
            history.addEvent(new ClaimedWithoutFence(key.format()));
        }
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
