package io.epochstore.core.tools.repair;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.recovery.EpochRecord;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * The epochs at which a restore has discarded a history. A chunk up to such an epoch may hold bytes of that history, whose
 * segment ids and offsets the later epochs reuse. Thread-safe.
 */
final class RestorePoints {
    private final NavigableSet<Long> skippedEpochs = new ConcurrentSkipListSet<>();

    /** Also contains the epochs whose record is damaged. */
    private final NavigableSet<Long> possiblySkippedEpochs = new ConcurrentSkipListSet<>();

    private final NavigableSet<Long> repairEpochs = new ConcurrentSkipListSet<>();
    private final NavigableSet<Long> epochsWithJournal = new ConcurrentSkipListSet<>();
    private final NavigableMap<Long, EpochRecord> recordsThatKeepJournals = new ConcurrentSkipListMap<>();

    /** The highest superseded epoch whose log may have a chunk. */
    private final AtomicLong lastLoggedEpoch = new AtomicLong();

    /** Reads the epoch records up to {@code latestEpoch}. Blocks. */
    RestorePoints(RepairContext context, long latestEpoch) {
        Set<Long> ownedEpochs = ConcurrentHashMap.newKeySet();
        context.forEachInParallel(
                LongStream.rangeClosed(Format.FIRST_EPOCH, latestEpoch).boxed().toList(), epoch -> {
                    Optional<EpochRecord> stored = EpochRecord.readUnlessDamaged(context.getStore(), epoch);
                    stored.filter(EpochRecord::keepsPreviousJournal)
                            .ifPresent(found -> recordsThatKeepJournals.put(epoch, found));
                    if (stored.filter(found -> found.previousLogEnd() == 0).isEmpty()) {
                        lastLoggedEpoch.accumulateAndGet(epoch - 1, Math::max);
                    }
                    stored.filter(EpochRecord::isCreatedByRepair).ifPresent(_ -> repairEpochs.add(epoch));
                    stored.filter(found -> found.previousJournalEnd() > JournalState.FIRST_SLOT)
                            .ifPresent(found -> {
                                epochsWithJournal.add(epoch - 1);
                                if (found.repairedLogEnd().isEmpty()) {
                                    ownedEpochs.add(epoch - 1);
                                }
                            });
                    Optional<Boolean> skipped = stored.map(EpochRecord::isSkipped);
                    if (skipped.orElse(true)) {
                        possiblySkippedEpochs.add(epoch);
                    }
                    if (skipped.orElse(false)) {
                        skippedEpochs.add(epoch);
                    }
                });
        // A takeover reads no journal of a skipped epoch.
        possiblySkippedEpochs.removeIf(epoch -> ownedEpochs.contains(epoch) && !isSkipped(epoch));
    }

    Collection<EpochRecord> getRecordsThatKeepJournals() {
        return recordsThatKeepJournals.values();
    }

    /** Returns whether a superseded epoch above {@code epoch}, and above the next restore if any, may have committed an operation. */
    boolean hasEndedLogAfterRestore(long epoch) {
        return lastLoggedEpoch.get() > Objects.requireNonNullElse(possiblySkippedEpochs.ceiling(epoch), epoch);
    }

    /** Returns whether a repair created {@code epoch}, and no later one adopted a journal that a discarded history had left there. */
    boolean isUsedOnlyByRepair(long epoch) {
        return repairEpochs.contains(epoch) && !epochsWithJournal.contains(epoch);
    }

    boolean hasSkippedEpoch() {
        return !skippedEpochs.isEmpty();
    }

    boolean isSkipped(long epoch) {
        return skippedEpochs.contains(epoch);
    }

    /**
     * Returns whether the owner of {@code epoch} may have continued another backup than the restored one, and so have stored other
     * bytes at restored offsets. Every restore skips an epoch, so this excludes the first skipped one.
     */
    boolean mayFollowAnotherRestore(long epoch) {
        return isSkipped(epoch) && possiblySkippedEpochs.contains(epoch - 1);
    }

    boolean precedesRestore(ChunkKey key) {
        return skippedEpochs.ceiling(key.epoch()) != null;
    }

    /** Returns whether {@code spare} has the same bytes as the live chunk {@code original}, wherever both have some. */
    boolean canReplace(ChunkKey spare, ChunkKey original) {
        Long restoreEpoch = possiblySkippedEpochs.ceiling(spare.epoch());
        return restoreEpoch == null || restoreEpoch >= original.epoch();
    }

    /** Returns whether a restore is known to follow the creation of {@code earlier}, and to precede that of {@code later}. */
    boolean hasRestoreBetween(ChunkKey earlier, ChunkKey later) {
        Long restoreEpoch = skippedEpochs.ceiling(earlier.epoch());
        return restoreEpoch != null && restoreEpoch < later.epoch();
    }
}
