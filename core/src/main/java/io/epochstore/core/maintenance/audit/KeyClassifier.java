package io.epochstore.core.maintenance.audit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Classifies listed keys against one journal version with exactly its tables. Thread-safe.
 *
 * <p>The version must be taken <em>after</em> the listing. A chunk's intent is durable before the chunk exists, so only
 * such a version is sure to know every listed chunk that is or will be referenced.
 */
public final class KeyClassifier {
    private static final int MAX_CACHED_EPOCHS = 1024;

    private final ContainerStore store;
    private final JournalState journal;
    private final MetadataView rows;
    private final Scheduler scheduler;
    private final Cache<Long, CompletableFuture<Predicate<SystemChunkKey>>> sealsByEpoch = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_EPOCHS)
            .build();
    private final Cache<Long, CompletableFuture<Boolean>> doubtfulEndsByEpoch = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_EPOCHS)
            .build();
    private volatile @Nullable Boolean hasDamagedExtents;
    private volatile @Nullable List<PinRow> cachedPins;

    public KeyClassifier(ContainerStore store, JournalState journal, MetadataView rows, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.store = store;
        this.journal = journal;
        this.rows = rows;
    }

    /** Returns the status of the object {@code keyText}. Blocks. */
    public KeyStatus classifyKey(String keyText) {
        return ChunkKey.parse(keyText)
                .filter(key -> key.containerId() == store.containerId() && key.epoch() >= Format.FIRST_EPOCH)
                .map(this::classifyKey)
                .orElse(KeyStatus.UNKNOWN);
    }

    /** A mark hides no reference, so that a check can find a chunk that has both. */
    private KeyStatus classifyKey(ChunkKey key) {
        KeyStatus status = classifyIgnoringMarks(key);
        if (status != KeyStatus.UNREFERENCED) {
            return status;
        }
        if (journal.isMarked(key)) {
            return KeyStatus.MARKED;
        }
        if (isPinned(key)) {
            return KeyStatus.PINNED;
        }
        return key instanceof LogKey copy && mayBeSealOfLostRecord(copy) ? KeyStatus.PERMANENT : KeyStatus.UNREFERENCED;
    }

    /**
     * Contenders can end a log of three copies at different slots. A record that its journal slot 1 does not confirm may replace
     * a lost one, and then omits the seals that fence the owner.
     */
    private boolean mayBeSealOfLostRecord(LogKey copy) {
        if (copy.epoch() >= journal.epoch()) {
            return false;
        }
        try {
            boolean doubtful = loadOnce(doubtfulEndsByEpoch, copy.epoch(), this::isLogEndDoubtful);
            return doubtful && !(new LogReader(store).readSlot(copy) instanceof Slot.Written);
        } catch (CorruptObjectException _) {
            return true;
        }
    }

    private boolean isLogEndDoubtful(long fencedEpoch) {
        return EpochRecord.readIfIntact(store, fencedEpoch + 1)
                .filter(successor -> Iterables.size(Iterables.filter(successor.getPermanentSeals(), LogKey.class)) > 1)
                .filter(successor -> JournalRecord.readClaim(
                                store, successor.snapshot().getJournalKey(JournalState.FIRST_SLOT))
                        .filter(claim -> claim.attemptId().equals(successor.attemptId()))
                        .isEmpty())
                .isPresent();
    }

    /** Returns {@link KeyStatus#UNREFERENCED} also for a marked or quarantined {@code key}. Blocks. */
    public KeyStatus classifyIgnoringMarks(ChunkKey key) {
        if (key.epoch() > journal.epoch()) {
            return KeyStatus.NEWER_EPOCH;
        }
        if (journal.intents().contains(key)) {
            return KeyStatus.INTENDED;
        }

        // This owner may be fenced without knowing it, so a slot that it has not written may hold a permanent seal.
        return switch (key) {
            case EpochKey _, FenceKey _ -> KeyStatus.PERMANENT;
            case JournalKey slot -> slot.epoch() == journal.epoch() ? KeyStatus.LIVE : classifyDeadSlot(slot);
            case ProgressKey marker -> classifyReference(marker.epoch() == journal.epoch());
            case LogKey slot ->
                journal.isLiveLog(slot) || isKeptAsDamaged(slot) ? KeyStatus.LIVE : classifyDeadSlot(slot);
            case TableKey table ->
                classifyReference(
                        journal.tables().stream().anyMatch(live -> live.key().equals(table)));
            case PackKey pack -> classifyReference(rows.isReferenced(pack));
            case SegmentChunkKey chunk -> classifyReference(rows.isReferenced(chunk));
        };
    }

    /** Each takeover marks a window of log slots, and few containers have a damaged extent, so one scan replaces their lookups. */
    private boolean isKeptAsDamaged(LogKey slot) {
        Boolean anyDamaged = hasDamagedExtents;
        if (anyDamaged == null) {
            anyDamaged = rows.scanDamagedExtents().findFirst().isPresent();
            hasDamagedExtents = anyDamaged;
        }
        return anyDamaged && rows.isReferenced(slot);
    }

    /** Each takeover can leave dozens of seals for the audit, and there is usually no pin, so one scan replaces their lookups. */
    private boolean isPinned(ChunkKey key) {
        List<PinRow> pins = cachedPins;
        if (pins == null) {
            pins = rows.scanPins().toList();
            cachedPins = pins;
        }
        return pins.stream().anyMatch(pin -> rows.isPinned(pin, key));
    }

    private static KeyStatus classifyReference(boolean referenced) {
        return referenced ? KeyStatus.LIVE : KeyStatus.UNREFERENCED;
    }

    private KeyStatus classifyDeadSlot(SystemChunkKey slot) {
        boolean permanent = slot.epoch() < journal.epoch()
                && loadOnce(sealsByEpoch, slot.epoch(), this::loadSealMatcher).test(slot);
        return permanent ? KeyStatus.PERMANENT : KeyStatus.UNREFERENCED;
    }

    /** Concurrent calls share one load. A cache loader would block while it holds a lock. */
    private <T> T loadOnce(Cache<Long, CompletableFuture<T>> cache, long epoch, LongFunction<T> loader) {
        var load = new CompletableFuture<T>();
        CompletableFuture<T> earlier = cache.asMap().putIfAbsent(epoch, load);
        return scheduler.await(
                earlier == null ? load.completeAsync(() -> loader.apply(epoch), Runnable::run) : earlier);
    }

    /** Without the successor's record any slot may be a permanent seal, until a repair has quarantined those that are. */
    private Predicate<SystemChunkKey> loadSealMatcher(long epoch) {
        if (isSuccessorRepaired(rows, store, epoch)) {
            return _ -> false;
        }
        Optional<EpochRecord> successor = EpochRecord.readIfIntact(store, epoch + 1);
        if (successor.isPresent() && !successor.get().isTerminal()) {
            return successor.get()::isPermanent;
        }
        // No record names the seals with which a repair has ended a history, and a restored store may lack earlier
        // records.
        return Format.isSameHistory(epoch, journal.epoch())
                ? _ -> true
                : slot -> (slot instanceof JournalKey && slot.offset() == JournalState.FIRST_SLOT) || isSeal(slot);
    }

    /** Any content is longer than a seal. */
    private boolean isSeal(SystemChunkKey slot) {
        return store.objects()
                .read(slot.format(), ByteRange.of(0, 1))
                .map(content -> {
                    try (content) {
                        return content.objectSize() == Envelope.encodeSeal(store.clusterId(), slot).length;
                    }
                })
                .orElse(false);
    }

    /** Returns whether a repair has accepted the loss of the record after {@code epoch}. A read would report it as new damage. */
    static boolean isSuccessorRepaired(MetadataView rows, ContainerStore store, long epoch) {
        return rows.isQuarantined(new EpochKey(store.containerId(), epoch + 1));
    }
}
