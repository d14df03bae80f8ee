package io.epochstore.core.maintenance.gc;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.CancellableStore;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.recovery.SupersededEpoch;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;

/**
 * Reads each marked slot at or above the sealed end of an earlier epoch before its deletion. It is normally absent or a fenced
 * owner's, but it may be a {@link LossProof}, and then is the only trace of that loss. Thread-safe; methods block.
 */
final class SlotInspector {
    /** A read is retried for as long as its bucket is down, which must not stop the collection in the other buckets. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_CONCURRENT_READS = 16;
    private static final int MAX_CACHED_EPOCHS = 1024;

    private final MaintenanceContext context;
    private final Cache<Long, List<SystemChunkKey>> endsByEpoch = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_EPOCHS)
            .build();

    /**
     * The keys of one batch, by what the collector does with them.
     *
     * @param absentKeys these get no DELETE, which could follow a late PUT or a wrong 404; the audit finds what remains
     * @param retainedKeys the written slots of each log or journal that has a proof, with that proof
     * @param unreadKeys these stay marked
     */
    record Result(
            List<String> deletableKeys,
            Set<String> absentKeys,
            Map<ChunkKey, LossProof> retainedKeys,
            List<ChunkKey> unreadKeys) {}

    private record InspectedSlot(SystemChunkKey end, Slot<?> content) {}

    SlotInspector(MaintenanceContext context) {
        this.context = context;
    }

    Result inspectKeys(List<ChunkKey> keys, JournalState journal) {
        List<SystemChunkKey> slots = keys.stream()
                .filter(key -> key.epoch() < journal.epoch())
                .flatMap(key -> LossProof.asSlot(key).stream())
                .toList();
        Map<Long, List<SystemChunkKey>> ends =
                readWithTimeout(slots.stream().map(ChunkKey::epoch).distinct().toList(), this::readEnds);
        Set<ChunkKey> unreadKeys = new HashSet<>();
        Map<ChunkKey, InspectedSlot> inspected = readSlotsAboveEnds(slots, ends, unreadKeys);
        Map<SystemChunkKey, LossProof> proofsByEnd = new HashMap<>();
        inspected.forEach((key, slot) -> LossProof.find(slot.end(), (SystemChunkKey) key, slot.content())
                .ifPresent(proof -> proofsByEnd.put(slot.end(), proof)));

        var result = new Result(new ArrayList<>(), new HashSet<>(), new LinkedHashMap<>(), new ArrayList<>());
        for (ChunkKey key : keys) {
            InspectedSlot slot = inspected.get(key);
            LossProof proof = slot == null ? null : proofsByEnd.get(slot.end());
            if (unreadKeys.contains(key)) {
                result.unreadKeys().add(key);
            } else if (slot != null && slot.content() instanceof Slot.Absent) {
                result.absentKeys().add(key.format());
            } else if (slot != null && slot.content() instanceof Slot.Written && proof != null && !isRepaired(proof)) {
                result.retainedKeys().put(key, proof);
            } else {
                result.deletableKeys().add(key.format());
            }
        }
        return result;
    }

    private boolean isRepaired(LossProof proof) {
        return context.host().readDurable(version -> version.metadata().isQuarantined(proof.lostSlot()));
    }

    /** Adds to {@code unreadKeys} the slots whose content, or whose epoch's end, the store did not return. */
    private Map<ChunkKey, InspectedSlot> readSlotsAboveEnds(
            List<SystemChunkKey> slots, Map<Long, List<SystemChunkKey>> ends, Set<ChunkKey> unreadKeys) {
        Map<SystemChunkKey, SystemChunkKey> endsBySlot = new LinkedHashMap<>();
        for (SystemChunkKey slot : slots) {
            ends.getOrDefault(slot.epoch(), List.of()).stream()
                    .filter(end -> end.kind() == slot.kind() && end.offset() <= slot.offset())
                    .forEach(end -> endsBySlot.put(slot, end));
            if (!ends.containsKey(slot.epoch()) || endsBySlot.containsKey(slot)) {
                unreadKeys.add(slot);
            }
        }
        Map<SystemChunkKey, InspectedSlot> inspected = readWithTimeout(
                List.copyOf(endsBySlot.keySet()),
                (store, slot) ->
                        Optional.of(new InspectedSlot(requireNonNull(endsBySlot.get(slot)), readContent(store, slot))));
        unreadKeys.removeAll(inspected.keySet());
        return Collections.unmodifiableMap(inspected);
    }

    private Optional<List<SystemChunkKey>> readEnds(ContainerStore store, long epoch) {
        if (!Format.isSameHistory(
                epoch, context.host().getDurableVersion().journal().epoch())) {
            // The start of a history has accounted for all earlier slots.
            return Optional.of(List.of());
        }
        List<SystemChunkKey> ends = endsByEpoch.getIfPresent(epoch);
        if (ends == null && store.buckets().isReachable(store.locateEpochRecord(epoch + 1))) {
            // Without an intact record the end is unknown, so no slot can prove a loss.
            ends = SupersededEpoch.read(store, epoch)
                    .map(SupersededEpoch::listSealedEnds)
                    .orElse(List.of());
            endsByEpoch.put(epoch, ends);
        }
        return Optional.ofNullable(ends);
    }

    /** Keeps only the committed offset. A corrupt slot proves nothing, like a seal. */
    private static Slot<?> readContent(ContainerStore store, SystemChunkKey slot) {
        try {
            return store.rereadOnFailure(() -> LossProof.readSlot(store, slot)).map(_ -> true);
        } catch (CorruptObjectException failure) {
            if (failure.isRefused()) {
                throw failure;
            }
            return new Slot.Sealed<>(0);
        }
    }

    /** Returns, in the order of {@code inputs}, the results of the reads that the store answers within the timeout. */
    private <K, V> Map<K, V> readWithTimeout(List<K> inputs, BiFunction<ContainerStore, K, Optional<V>> read) {
        if (inputs.isEmpty()) {
            return Map.of();
        }
        Scheduler scheduler = context.getScheduler();
        ContainerStore owned = context.store();
        var requests = new CancellableStore(owned, scheduler);
        // The owner's rereader would report garbage as a damaged object.
        var store = new ContainerStore(
                requests,
                owned.buckets(),
                owned.clusterId(),
                owned.containerId(),
                Rereader.withBackoff(context.environment()));
        Map<K, V> results = new ConcurrentHashMap<>();
        CompletableFuture<?> reads = scheduler.forkAction(
                "inspect-slots",
                () -> Parallel.forEach(scheduler, "inspect-slot", MAX_CONCURRENT_READS, inputs, input -> {
                    try {
                        read.apply(store, input).ifPresent(value -> results.put(input, value));
                    } catch (CorruptObjectException refusal) {
                        // The caller reports an input without a result.
                    }
                }));
        try {
            if (scheduler.awaitCompletion(reads, READ_TIMEOUT)) {
                scheduler.await(reads);
            }
        } finally {
            requests.cancelRequests();
        }
        return Maps.toMap(Iterables.filter(inputs, results::containsKey), input -> requireNonNull(results.get(input)));
    }
}
