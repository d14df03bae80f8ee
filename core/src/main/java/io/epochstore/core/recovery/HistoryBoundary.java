package io.epochstore.core.recovery;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.FenceLease;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Ends a container's history, and claims the first epoch of the next. One task uses it; all methods block.
 *
 * <ol>
 *   <li>Fence the latest epoch. No seal is written, so that the slot of a lost object stays free.
 *   <li>Create a terminal record in the next epoch's key. No takeover can follow it. It names the new first epoch, which is
 *       random, so that two restores of one copy share no later key.
 *   <li>Repeat that number in a history record.
 *   <li>Create the first epoch's record. This is the commit; a later attempt prevents it with a terminal record in that key.
 * </ol>
 */
public final class HistoryBoundary {
    private final ContainerStore store;
    private final Environment environment;
    private final String author;
    private final HistoryRecords.Start start;
    private Duration storeClockWait = Duration.ZERO;

    private HistoryBoundary(ContainerStore store, Environment environment, String author, HistoryRecords.Start start) {
        this.store = store;
        this.environment = environment;
        this.author = author;
        this.start = start;
    }

    /**
     * Runs all steps but the last. Needs no intact object of the container.
     *
     * @param highestKnownEpoch the highest epoch of which the caller has seen a key or a claim, or 0
     * @param importId 0, unless the container is a copy that may lack operations which its original has acknowledged
     */
    public static HistoryBoundary endHistory(
            ContainerStore store, Environment environment, String author, long highestKnownEpoch, long importId) {
        var epochs = new EpochSearch(store, environment.scheduler());
        while (true) {
            EpochSearch.ChainEnd end = epochs.findChainEnd();
            long firstEpoch = Math.max(end.freeEpoch(), highestKnownEpoch + 1)
                    + environment.random().nextLong(Format.MIN_HISTORY_EPOCH_GAP, 2 * Format.MIN_HISTORY_EPOCH_GAP);
            var boundary = new HistoryBoundary(
                    store,
                    environment,
                    author,
                    new HistoryRecords.Start(
                            firstEpoch, end.lastEpoch(), importId != 0 || end.renewsAllIds(), importId));
            boundary.fenceEpoch(end.lastEpoch());
            if (boundary.tryCreateTerminalRecord(end.freeEpoch())) {
                // The store lacks the records up to this epoch, but its owner may still run, or its objects return.
                if (highestKnownEpoch >= end.freeEpoch()) {
                    boundary.fenceEpoch(highestKnownEpoch);
                    var _ = boundary.tryCreateTerminalRecord(highestKnownEpoch + 1);
                }
                new HistoryRecords(store).append(boundary.start);
                return boundary;
            }
        }
    }

    /**
     * Where the epochs of a container end.
     *
     * @param lastEpoch the last epoch that has a state, or 0
     * @param isUnfinished whether an attempt has ended its history, and none has committed the next
     * @param isImport whether that attempt imports a copy
     */
    public record End(long lastEpoch, boolean isUnfinished, boolean isImport) {}

    /** Returns what {@link #endHistory} would find. Needs no intact object of the container, and writes nothing. */
    public static End findEnd(ContainerStore store, Environment environment) {
        EpochSearch.ChainEnd end = new EpochSearch(store, environment.scheduler()).findChainEnd();
        return new End(end.lastEpoch(), end.freeEpoch() != end.lastEpoch() + 1, end.renewsAllIds());
    }

    /** Returns whether a later history has renewed or suspended all segments, so that no loss in {@code epoch} can reuse an offset. */
    public static boolean isVoided(ContainerStore store, long epoch) {
        return readFirstRecords(store).stream()
                .anyMatch(
                        first -> first.getKey().epoch() > epoch && first.getAccountedLogEnd() == EpochRecord.ALL_SLOTS);
    }

    /** Returns whether {@code slot} is the first one of an ended history that the next history does not account for. */
    public static boolean isAccountedLogEnd(ContainerStore store, LogKey slot) {
        return readFirstRecords(store).stream()
                .filter(first -> first.getKey().epoch() > slot.epoch())
                .limit(1)
                .anyMatch(next -> slot.epoch() >= next.historyLink().parentEpoch()
                        && slot.offset()
                                == (slot.epoch() == next.historyLink().parentEpoch() ? next.getAccountedLogEnd() : 0));
    }

    /** Returns the intact first epoch records of the histories that have been started, in ascending order of epoch. */
    public static List<EpochRecord> readFirstRecords(ContainerStore store) {
        return new HistoryRecords(store)
                .readAll().stream()
                        .map(HistoryRecords.Start::firstEpoch)
                        .distinct()
                        .sorted()
                        .flatMap(epoch -> EpochRecord.readIfIntact(store, epoch).stream())
                        .filter(first -> !first.isTerminal())
                        .toList();
    }

    /**
     * Returns whether the histories up to {@code latestEpoch} account for {@code committed}, which is from an earlier history.
     * Returns false if the record after the position's epoch decides.
     *
     * @throws BucketBehindException if they would reuse offsets of the position's log under the same segment ids
     */
    static boolean isAccountedFor(ContainerStore store, TakeoverHint committed, long latestEpoch) {
        List<EpochRecord> later = readLaterFirstRecords(store, committed, latestEpoch);
        if (later.isEmpty() || later.stream().anyMatch(HistoryBoundary::acceptsAnyLoss)) {
            return true;
        }
        EpochRecord next = later.getFirst();
        long parentEpoch = next.historyLink().parentEpoch();
        if (committed.epoch() < parentEpoch) {
            return false;
        }
        long logEnd = committed.epoch() == parentEpoch ? next.getAccountedLogEnd() : 0;
        // An epoch without a commit of its own still shows that the epochs before it had ended.
        if (logEnd < committed.logOffset() || committed.epoch() > parentEpoch) {
            int bucket = EpochRecord.readIfIntact(store, committed.epoch())
                    .map(found -> found.snapshot().placement().logBuckets().getFirst())
                    .orElse(ChunkKey.HASHED);
            throw new BucketBehindException(
                    new LogKey(store.containerId(), committed.epoch(), logEnd, bucket),
                    "the owner of epoch %d reported that all slots below %d were committed, but %s continues epoch %d below slot %d"
                            .formatted(
                                    committed.epoch(),
                                    committed.logOffset(),
                                    next.getKey(),
                                    parentEpoch,
                                    next.getAccountedLogEnd()));
        }
        return true;
    }

    /**
     * Returns whether a restore, or a repair that gave up the end of the log, may lie between {@code committed} and {@code
     * latestEpoch}. Such a container is safe to serve, but is not a complete copy of the one that reported the position.
     */
    public static boolean mayHaveDiscarded(ContainerStore store, TakeoverHint committed, long latestEpoch) {
        if (Format.isSameHistory(committed.epoch(), latestEpoch)) {
            return false;
        }
        List<EpochRecord> later = readLaterFirstRecords(store, committed, latestEpoch);
        return later.isEmpty() || later.stream().anyMatch(HistoryBoundary::acceptsAnyLoss);
    }

    private static List<EpochRecord> readLaterFirstRecords(
            ContainerStore store, TakeoverHint committed, long latestEpoch) {
        return readFirstRecords(store).stream()
                .filter(first -> first.getKey().epoch() > committed.epoch()
                        && first.getKey().epoch() <= latestEpoch)
                .toList();
    }

    private static boolean acceptsAnyLoss(EpochRecord first) {
        return first.getAccountedLogEnd() == EpochRecord.ALL_SLOTS;
    }

    public long getFirstEpoch() {
        return start.firstEpoch();
    }

    /** Returns {@link Fences#STORE_CLOCK_WAIT} if the ended epoch had leases, and otherwise zero. */
    public Duration getStoreClockWait() {
        return storeClockWait;
    }

    /** Returns whether this or an unfinished earlier attempt imports a copy. */
    public boolean isImport() {
        return start.renewsAllIds();
    }

    /** Returns the last epoch that has a state, or 0 if the container has never had an owner. */
    public long getEndedEpoch() {
        return start.endedEpoch();
    }

    /**
     * Returns the final state of the ended epoch, which includes every acknowledged operation, or empty if there is no such epoch.
     *
     * @throws CorruptObjectException if a needed object is damaged or lost
     */
    public Optional<RecoveredState> recoverEndedEpoch() {
        return recoverEpoch(store, environment, getEndedEpoch());
    }

    /** Returns what {@link #recoverEndedEpoch} would return if no owner runs. Writes nothing. */
    public static Optional<RecoveredState> recoverLastState(ContainerStore store, Environment environment) {
        return recoverEpoch(
                store,
                environment,
                new EpochSearch(store, environment.scheduler()).findChainEnd().lastEpoch());
    }

    /** Returns whether the container is a copy whose history has ended, and the next has not been committed. */
    public static boolean hasUnfinishedImport(ContainerStore store, Environment environment) {
        return new EpochSearch(store, environment.scheduler()).findChainEnd().renewsAllIds();
    }

    private static Optional<RecoveredState> recoverEpoch(ContainerStore store, Environment environment, long epoch) {
        if (epoch < Format.FIRST_EPOCH) {
            return Optional.empty();
        }
        var key = new EpochKey(store.containerId(), epoch);
        EpochRecord ended = store.rereadOnFailure(() -> EpochRecord.read(store, key.epoch())
                .filter(found -> !found.isTerminal())
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "its epoch has left other objects")));
        TakeoverBudget.Account account = new TakeoverBudget(Long.MAX_VALUE).openAccount(0);
        var recovery = new EpochRecovery(store, environment, account, ended);
        return account.runAdmitted(environment.scheduler(), () -> {
            // Without seals, only 404s show the ends, and a single one may be wrong.
            Optional<RecoveredState> state = Optional.empty();
            for (Duration delay : Takeover.END_REREAD_DELAYS) {
                environment.scheduler().sleep(delay);
                state = store.rereadOnFailure(() -> recovery.tryReadCommitted(TakeoverHint.NONE));
            }
            return Optional.of(state.orElseThrow(() -> new FencedException(key, "its owner still checkpoints")));
        });
    }

    /**
     * Commits the new history.
     *
     * @param snapshot the first version of {@link #getFirstEpoch}
     * @param accountedLogEnd see {@link EpochRecord#repairedLogEnd}; it refers to the log of the parent epoch
     * @throws FencedException if a later attempt has replaced this one
     */
    public void claimFirstEpoch(JournalState snapshot, HistoryLink link, long accountedLogEnd) {
        new EpochRecord(author, generateAttemptId(), 0, 0, snapshot, List.of())
                .withRepairedLogEnd(accountedLogEnd)
                .withHistoryLink(link)
                .create(store);
    }

    /** Returns once the owner of {@code epoch} can commit nothing more. */
    private void fenceEpoch(long epoch) {
        if (epoch < Format.FIRST_EPOCH) {
            return;
        }
        Optional<EpochRecord> claim = EpochRecord.readIfIntact(store, epoch).filter(found -> !found.isTerminal());
        createFences(epoch, claim.map(found -> found.snapshot().placement()));
        Duration leaseDuration = claim.map(EpochRecord::leaseDuration).orElse(FenceLease.MAX_DURATION);
        if (leaseDuration.isPositive()) {
            // No revocation stops the owner.
            storeClockWait = Fences.STORE_CLOCK_WAIT;
            environment.scheduler().sleep(Fences.computeLeaseWait(leaseDuration).plus(storeClockWait));
        }
    }

    private void createFences(long epoch, Optional<EpochPlacement> placement) {
        var fences = new Fences();
        BucketRecord buckets = store.buckets().getRecord();
        var firstSlot = new LogKey(store.containerId(), epoch, 0);
        if (placement.isPresent()) {
            if (!placement.get().isJournalRetired(store.buckets())) {
                fences.ensureCreated(
                        store,
                        FenceKey.ofJournal(
                                store.containerId(), epoch, placement.get().journalBucket()));
            }
            if (!EpochPlacement.isLogRetired(placement.get().logBuckets(), store.buckets())) {
                new LogQuorum(store, environment.scheduler())
                        .createFenceInAllBuckets(
                                firstSlot.listCopies(placement.get().logBuckets()), fences);
                return;
            }
        }
        // Only one of three log buckets may stay without a fence, since an owner commits in two.
        boolean isLogReplicated = buckets.listActive(BucketRecord.Role.LOG).size() > 1;
        Stream.concat(
                        Stream.of(ChunkKey.HASHED),
                        buckets.listInUse().stream().filter(_ -> buckets.getBucketCount() > 1))
                .filter(bucket -> !isLogReplicated
                        || buckets.getRole(bucket) != BucketRecord.Role.LOG
                        || store.buckets().isReachable(bucket))
                .forEach(bucket -> {
                    fences.ensureCreated(store, FenceKey.ofJournal(store.containerId(), epoch, bucket));
                    fences.ensureCreated(store, FenceKey.ofLog(firstSlot.inBucket(bucket)));
                });
    }

    /** Returns false if {@code epoch} has another record. */
    private boolean tryCreateTerminalRecord(long epoch) {
        var emptyState = new JournalState(store.containerId(), epoch, 0, List.of(), List.of(), 0, List.of(), List.of());
        try {
            new EpochRecord(author, generateAttemptId(), 0, 0, emptyState, List.of())
                    .withHistoryLink(HistoryLink.ofTerminalRecord(start))
                    .create(store);
        } catch (FencedException _) {
            return false;
        }
        // As in any other epoch, journal slot 1 exposes the loss of the record, and stops a second claimant.
        var firstSlot =
                new JournalKey(store.containerId(), epoch, JournalState.FIRST_SLOT, store.locateEpochRecord(epoch));
        var _ = store.createObject(firstSlot, Envelope.encodeSeal(store.clusterId(), firstSlot));
        return true;
    }

    private UUID generateAttemptId() {
        return new UUID(environment.random().nextLong(), environment.random().nextLong());
    }
}
