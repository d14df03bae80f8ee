package io.epochstore.core.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.epochstore.core.api.CommitReceipt;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.FenceLease;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.recovery.EpochRecovery.SealedEpoch;
import io.epochstore.core.witness.ContainerWitness;
import io.epochstore.core.witness.Revocation;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One contender's takeover of a container. One task uses it at a time; all methods block.
 *
 * <ol>
 *   <li>Find the latest epoch.
 *   <li>Fence it in the store, and revoke it in the witness.
 *   <li>Seal its journal, so that its owner can mark nothing more for deletion.
 *   <li>Seal its log, so that its owner can acknowledge nothing more.
 *   <li>Create the next epoch's record. This is the commit.
 * </ol>
 *
 * <p>A contender that stops before the last step leaves only seals. {@code docs/takeover.md} has the safety argument and
 * the bound on round trips.
 */
public final class Takeover {
    private static final int MAX_READ_ONLY_ATTEMPTS = 32;
    private static final Duration UNREACHABLE_COPY_DELAY = Duration.ofMillis(500);
    private static final int MAX_UNREACHABLE_COPY_POLL_COUNT = 32;
    static final List<Duration> END_REREAD_DELAYS =
            LongStream.of(0, 50, 100, 200, 400).mapToObj(Duration::ofMillis).toList();

    private final ContainerStore store;
    private final Environment environment;
    private final Scheduler scheduler;
    private final TakeoverBudget.Account account;
    private final ContainerWitness witness;
    private final AttemptIds attemptIds;
    private final EpochSearch epochs;
    private final Consumer<RecoveredState> verifyJournalEnd;
    private @Nullable EpochRecovery prefetched;
    private @Nullable UUID offeredAttemptId;
    private @Nullable UUID confirmedAttemptId;
    private Duration leaseDuration = Duration.ZERO;
    private volatile boolean waitsForWitness;
    private Consumer<JournalState> checkState = _ -> {};
    private Consumer<TakeoverHint> checkPosition = _ -> {};
    private volatile @Nullable EpochRecovery latestRecovery;
    private volatile TakeoverHint latestPosition = TakeoverHint.NONE;
    private Optional<CommitReceipt> predecessorEnd = Optional.empty();
    private Duration sealDuration = Duration.ZERO;
    private Duration claimDuration = Duration.ZERO;

    /** Creates a takeover that no budget limits, for a tool. */
    public Takeover(ContainerStore store, Environment environment) {
        this(store, environment, new TakeoverBudget(Long.MAX_VALUE).openAccount(0));
    }

    /** Creates a takeover that waits for {@code account}. The headers that it returns stay charged to that account. */
    public Takeover(ContainerStore store, Environment environment, TakeoverBudget.Account account) {
        this(
                store,
                environment,
                account,
                ContainerWitness.NONE,
                AttemptIds.createRandom(environment.random()),
                _ -> {});
    }

    /**
     * Creates the takeover of a node.
     *
     * @param verifyJournalEnd gets the state of an epoch that {@linkplain EpochRecord#mayDependOnLastJournalRecord may depend
     *     on its last record} before any seal, and throws {@link CorruptObjectException} if that record is lost
     */
    public Takeover(
            ContainerStore store,
            Environment environment,
            TakeoverBudget.Account account,
            ContainerWitness witness,
            AttemptIds attemptIds,
            Consumer<RecoveredState> verifyJournalEnd) {
        this.witness = witness;
        this.attemptIds = attemptIds;
        this.verifyJournalEnd = verifyJournalEnd;
        this.account = account;
        this.store = store;
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.epochs = new EpochSearch(store, scheduler);
    }

    /** Makes {@link #claim} pass the last version of the sealed epoch to {@code check}, whose exception prevents the claim. */
    public void setStateCheck(Consumer<JournalState> check) {
        checkState = check;
    }

    /** Makes {@link #claim} pass its hint, merged with the witness's record, to {@code check} before any request to the store. */
    public void setPositionCheck(Consumer<TakeoverHint> check) {
        checkPosition = check;
    }

    /**
     * Returns the keys of which one changes when the damage of {@code failedKey}, which has stopped {@link #claim}, ends: its
     * copies, and the next journal slot and epoch, which can make it unneeded.
     */
    public List<String> listKeysToRecheck(String failedKey) {
        ChunkKey key = ChunkKey.parse(failedKey).orElse(null);
        EpochRecovery recovery = latestRecovery;
        List<ChunkKey> keys = new ArrayList<>();
        if (key != null) {
            keys.addAll(store.listSuccessorProbes(key.epoch()));
        }
        if (recovery != null) {
            JournalState firstVersion = recovery.getEpochRecord().snapshot();
            keys.add(recovery.getNextJournalKey());
            keys.addAll(store.listSuccessorProbes(recovery.getEpoch()));
            if (key instanceof LogKey copy && firstVersion.isLiveLog(copy)) {
                keys.addAll(firstVersion.listLogCopies(copy));
            }
        }
        return Stream.concat(Stream.of(failedKey), keys.stream().map(ChunkKey::format))
                .distinct()
                .toList();
    }

    /** Returns an offer that states what {@link #prefetch} has read. Its attempt id replaces that of any earlier offer. */
    public HandoffOffer createOffer(String ownerId) {
        offeredAttemptId = generateAttemptId();
        return prefetched == null
                ? new HandoffOffer(ownerId, offeredAttemptId, 0, 0)
                : new HandoffOffer(
                        ownerId, offeredAttemptId, prefetched.getEpoch(), prefetched.findFirstUnreadLogOffset());
    }

    /**
     * Takes the epoch that its predecessor's owner has created, usually without a request. If {@code grant} answers no open
     * offer of this takeover, another instance may serve that epoch, so this is like {@link #claim}.
     */
    public RecoveredState acceptGrant(String ownerId, HandoffGrant grant) {
        UUID attemptId = offeredAttemptId;
        offeredAttemptId = null;
        if (attemptId == null || !attemptId.equals(grant.position().attemptId())) {
            return claim(ownerId, grant.position());
        }
        return account.runAdmitted(scheduler, () -> {
            Handoff.GrantContent content = Handoff.decodeGrant(store, grant);
            content.headers()
                    .forEach(stored -> account.retainHeader(
                            stored.header().key(), stored.header().estimateHeapBytes()));
            List<StoredLogHeader> readHeaders = prefetched == null ? List.of() : prefetched.listReadHeaders();
            recordPredecessorEnd(Optional.ofNullable(prefetched), content.epochRecord());
            prefetched = null;
            var recovery = new EpochRecovery(store, environment, account, content.epochRecord());
            RecoveredState state = runUnlessSuperseded(
                    recovery, () -> recovery.loadFirstState(Iterables.concat(content.headers(), readHeaders)));
            account.releaseHeadersExcept(state.journal()::isLiveLog);
            recordClaim(content.epochRecord());
            return state;
        });
    }

    /**
     * Fences the latest epoch and claims the next. All of the result's live log is inherited.
     *
     * @throws FencedException if another contender claimed that epoch
     * @throws CorruptObjectException if a needed object is damaged or lost
     * @throws BucketBehindException if the store contradicts {@code hint} or the witness; nothing is sealed then
     * @throws IncompatibleStoreException if the latest epoch has an unsupported format version; nothing is sealed then
     */
    public RecoveredState claim(String ownerId, TakeoverHint hint) {
        TakeoverHint position = hint.merge(callWitness(() -> witness.readPosition(scheduler)));
        latestPosition = position;
        checkPosition.accept(position);
        PreparedClaim claim = account.runAdmitted(scheduler, () -> prepareClaim(ownerId, position));
        // This holds no more memory than the new owner will, so the next takeover may start.
        createRecord(claim.epochRecord().withLeaseDuration(chooseLeaseDuration()));
        return claim.state();
    }

    /** Returns empty if the container has never had an owner. */
    private Optional<EpochRecovery> findEpochToSeal(TakeoverHint hint) {
        EpochRecovery recovery = prefetched;
        prefetched = null;
        if (recovery != null && Math.max(hint.epoch(), hint.listedEpoch()) <= recovery.getEpoch()) {
            verifyPosition(recovery, hint);
            CompletableFuture<Boolean> latest = scheduler.fork(
                    "epoch-confirm", () -> store.rereadOnFailure(() -> epochs.isLatest(recovery.getEpoch())));
            recovery.scanToSeals(hint);
            if (scheduler.await(latest)) {
                return Optional.of(recovery);
            }
        }
        return openLatestEpoch(hint);
    }

    /**
     * Caches what a following {@link #claim} will read, while the owner still serves. Writes nothing.
     *
     * <p>If {@code position} is one that the owner has committed, this takes three rounds and probes nothing, since the
     * claim verifies the end. If a slot is missing, it recovers read-only, so that a loss is reported before the handoff.
     * Another call for the same epoch reads only what is new.
     *
     * @param onJournal receives a recent journal version as soon as one is known, and must not block
     */
    public void prefetch(TakeoverHint position, Consumer<JournalState> onJournal) {
        Optional<RecoveredState> recovered = account.runAdmitted(
                scheduler, () -> tryPrefetchBelow(position, onJournal) ? Optional.empty() : readCommitted(position));
        recovered.ifPresent(state -> onJournal.accept(state.journal()));
    }

    private boolean tryPrefetchBelow(TakeoverHint position, Consumer<JournalState> onJournal) {
        if (prefetched == null || prefetched.getEpoch() != position.epoch()) {
            prefetched = store.rereadOnFailure(() -> epochs.readHinted(position))
                    .map(epochRecord -> new EpochRecovery(store, environment, account, epochRecord))
                    .orElse(null);
        }
        if (prefetched != null) {
            verifyPosition(prefetched, position);
        }
        return prefetched != null && prefetched.tryReadBelow(position, onJournal);
    }

    /**
     * Returns a committed state that includes every operation acknowledged before the call, or empty if the container has
     * never had an owner. Writes nothing, so a live owner may later collect the chunks that the result references.
     *
     * <p>A following {@link #claim} reads only what was written since.
     *
     * @throws FencedException if every attempt was invalidated by a takeover or a checkpoint
     * @throws CorruptObjectException if a needed object is damaged or lost
     */
    public Optional<RecoveredState> recoverReadOnly(TakeoverHint hint) {
        return account.runAdmitted(scheduler, () -> readCommitted(hint));
    }

    /**
     * Like {@link #recoverReadOnly}, and reads again for most of a second. Without seals, only 404s show where the
     * epochs, the journal and the log end, and a single one may be wrong.
     */
    public Optional<RecoveredState> recoverReadOnlyWithRereads(TakeoverHint hint) {
        Optional<RecoveredState> state = recoverReadOnly(hint);
        for (Duration delay : END_REREAD_DELAYS) {
            scheduler.sleep(delay);
            if (state.map(this::hasObjectAtEnd).orElseGet(() -> store.isSuperseded(0))) {
                state = recoverReadOnly(hint);
            }
        }
        return state;
    }

    private boolean hasObjectAtEnd(RecoveredState state) {
        JournalState journal = state.journal();
        long logEnd = journal.logStart()
                + state.getLogHeaders().stream()
                        .filter(header -> header.key().epoch() == journal.epoch())
                        .count();
        return epochs.probeKeys(List.of(
                                new EpochKey(store.containerId(), journal.epoch() + 1),
                                journal.getJournalKey(journal.offset() + 1)))
                        .contains(true)
                || !(SlotRead.readFrom(
                                store,
                                () -> new LogQuorum(store, scheduler)
                                        .readSlot(journal.listLogCopies(logEnd))
                                        .slot())
                        instanceof SlotRead.Verified<StoredLogHeader>(Slot.Absent<StoredLogHeader> _));
    }

    private Optional<RecoveredState> readCommitted(TakeoverHint hint) {
        EpochRecovery recovery = prefetched;
        if (recovery == null || hint.epoch() > recovery.getEpoch()) {
            recovery = openLatestEpoch(hint).orElse(null);
        } else {
            verifyPosition(recovery, hint);
        }
        for (int attempt = 1; recovery != null; attempt++) {
            Optional<RecoveredState> state = tryReadCommitted(recovery, hint);
            boolean superseded = store.isSuperseded(recovery.getEpoch());
            if (state.isPresent() && !superseded) {
                prefetched = recovery;
                account.releaseHeadersExcept(state.get().journal()::isLiveLog);
                return state;
            }
            if (attempt == MAX_READ_ONLY_ATTEMPTS) {
                throw new FencedException(
                        new EpochKey(store.containerId(), recovery.getEpoch()),
                        "the container changed during each of " + attempt + " read-only recoveries");
            }
            if (superseded) {
                recovery = openLatestEpoch(new TakeoverHint(recovery.getEpoch() + 1, 0, 0))
                        .orElseThrow();
                verifyPosition(recovery, hint);
            }
        }
        return Optional.empty();
    }

    /**
     * Returns whether a step still waits for the budget or the witness, and {@code keyText}, which stopped an earlier one, is readable again.
     * Takes no charge, and may run beside that step.
     */
    public boolean waitsWithoutDamage(String keyText) {
        return (account.isQueued() || waitsForWitness)
                && switch (ChunkKey.parse(keyText).orElse(null)) {
                    case EpochKey key -> EpochRecord.read(store, key.epoch()).isPresent();
                    case JournalKey key ->
                        !(JournalRecord.readSlot(store, key) instanceof Slot.Absent) || store.isSuperseded(key.epoch());
                    case LogKey key ->
                        !(new LogReader(store).readSlot(key) instanceof Slot.Absent) || store.isSuperseded(key.epoch());
                    case null, default -> false;
                };
    }

    /** Returns the time in which the latest {@link #claim} scanned and sealed the previous epoch. */
    public Duration getSealDuration() {
        return sealDuration;
    }

    /** Returns the time in which the latest {@link #claim} created its epoch record. */
    public Duration getClaimDuration() {
        return claimDuration;
    }

    /** Returns the record of the latest epoch, if any. Reads no log, and writes nothing. */
    public Optional<EpochRecord> findLatestRecord() {
        return store.rereadOnFailure(() -> epochs.findLatest(TakeoverHint.NONE));
    }

    /**
     * Excludes an earlier owner of the claimed epoch, whose record and journal slot 1 the store has lost. Must precede all
     * writes of this claimant except those two. Reads only their bucket, so that a claim waits for no other.
     *
     * @throws FencedException if the epoch of {@code firstVersion} already has a later slot or a successor
     */
    public void verifyEpochUnused(JournalState firstVersion) {
        throwIfAnyExists(listKeysOfUsedEpoch(firstVersion));
    }

    /** Like {@link #verifyEpochUnused}, in one round for each key, so that no collection between the reads can hide an owner. */
    public void verifyEpochUnusedInOrder(JournalState firstVersion) {
        listKeysOfUsedEpoch(firstVersion).forEach(key -> throwIfAnyExists(List.of(key)));
    }

    /** Each key is collected only after a later one exists. */
    private List<ChunkKey> listKeysOfUsedEpoch(JournalState firstVersion) {
        long epoch = firstVersion.epoch();
        int recordBucket = store.buckets().locate(new EpochKey(store.containerId(), epoch).format());
        return Stream.<ChunkKey>of(
                        firstVersion.listLogCopies(0).getFirst(),
                        firstVersion.getJournalKey(JournalState.FIRST_SLOT + 1),
                        new EpochKey(store.containerId(), epoch + 1))
                .filter(key -> store.buckets().locate(key.format()) == recordBucket)
                .toList();
    }

    private void throwIfAnyExists(List<ChunkKey> keys) {
        int firstPresent = store.rereadOnFailure(() -> epochs.probeKeys(keys)).indexOf(true);
        if (firstPresent >= 0) {
            throw new FencedException(keys.get(firstPresent), "another process has used or ended the claimed epoch");
        }
    }

    /** Returns the claim and the log's end of the epoch before the claimed one, if this takeover has read its record. */
    public Optional<CommitReceipt> getPredecessorEnd() {
        return predecessorEnd;
    }

    private void recordPredecessorEnd(Optional<EpochRecovery> previous, EpochRecord claim) {
        predecessorEnd = previous.filter(
                        recovery -> recovery.getEpoch() + 1 == claim.getKey().epoch())
                .map(recovery -> new CommitReceipt(
                        recovery.getEpoch(),
                        CommitReceipt.toClaimId(recovery.getEpochRecord().attemptId()),
                        claim.previousLogEnd()));
    }

    /** Returns the position with which {@link #claim} has last compared the store. */
    public TakeoverHint getLatestPosition() {
        return latestPosition;
    }

    /** Returns the attempt id of the latest successful {@link #claim}. */
    public UUID getAttemptId() {
        return requireNonNull(confirmedAttemptId, "no epoch has been claimed");
    }

    /** Returns the duration of the fence leases in the claimed epoch. */
    public Duration getLeaseDuration() {
        return leaseDuration;
    }

    /** Returns that duration for a new epoch. It is 0 without a witness, since a takeover would wait for leases that nobody uses. */
    public Duration chooseLeaseDuration() {
        return witness.equals(ContainerWitness.NONE) ? Duration.ZERO : FenceLease.chooseDuration(store.buckets());
    }

    private Optional<EpochRecovery> openLatestEpoch(TakeoverHint hint) {
        Optional<EpochRecovery> latest = store.rereadOnFailure(() -> epochs.findLatest(hint))
                .map(epochRecord -> new EpochRecovery(store, environment, account, epochRecord));
        if (latest.isPresent() && !latest.get().tryRequirePosition(hint)) {
            verifySupersededPosition(latest.get(), hint);
        }
        return latest;
    }

    /** Checks {@code hint} for a {@code recovery} that was opened with an earlier one. */
    private void verifyPosition(EpochRecovery recovery, TakeoverHint hint) {
        if (hint.isCommitted() && !recovery.tryRequirePosition(hint)) {
            var _ = store.rereadOnFailure(() -> epochs.readHinted(hint));
            verifySupersededPosition(recovery, hint);
        }
    }

    private void verifySupersededPosition(EpochRecovery latest, TakeoverHint hint) {
        if (hint.isCommitted() && hint.epoch() < latest.getEpoch()) {
            if (!Format.isSameHistory(hint.epoch(), latest.getEpoch())
                    && HistoryBoundary.isAccountedFor(store, hint, latest.getEpoch())) {
                return;
            }
            Optional<SupersededEpoch> hinted = hint.epoch() + 1 == latest.getEpoch()
                    ? Optional.of(new SupersededEpoch(store, latest.getEpochRecord()))
                    : SupersededEpoch.read(store, hint.epoch());
            hinted.ifPresent(epoch -> epoch.verifyEnds(hint, latest.getEpoch()));
        }
    }

    private SealedEpoch sealEpoch(EpochRecovery recovery, TakeoverHint hint) {
        EpochRecord latest = recovery.getEpochRecord();
        if (latest.isSkipped()) {
            throw CorruptObjectException.forReservation(
                    latest.getKey(),
                    "an earlier version has not finished a restore; run 'epochstore cluster accept-restore'");
        }
        long startNanos = environment.clock().nanoTime();
        SealedEpoch sealedEpoch = runUnlessSuperseded(recovery, () -> {
            if (latest.mayDependOnLastJournalRecord()) {
                recovery.tryReadCommitted(hint).ifPresent(verifyJournalEnd);
            }
            return recovery.seal(hint, () -> revokeEpoch(recovery));
        });
        checkState.accept(sealedEpoch.state().journal());
        sealDuration = Duration.ofNanos(environment.clock().nanoTime() - startNanos);
        return sealedEpoch;
    }

    /** The owner may have acknowledged slots since the takeover first read the witness. */
    private Revocation revokeEpoch(EpochRecovery recovery) {
        Revocation revocation = callWitness(() -> attemptIds.isOwnClaim(recovery.getEpochRecord())
                ? witness.revokeOwnClaim(recovery.getEpoch(), scheduler)
                : witness.revokeEpoch(recovery.getEpoch(), scheduler));
        if (!revocation.isRecorded() && !attemptIds.isOwnClaim(recovery.getEpochRecord())) {
            recovery.waitForStoreClock();
        }
        latestPosition = latestPosition.merge(revocation.position());
        verifyPosition(recovery, revocation.position());
        return revocation;
    }

    private <T> T callWitness(Supplier<T> request) {
        waitsForWitness = true;
        try {
            return request.get();
        } finally {
            waitsForWitness = false;
        }
    }

    private <T> T runUnlessSuperseded(EpochRecovery recovery, Supplier<T> step) {
        return store.rereadOnFailure(() -> {
            for (int pollCount = 1; ; pollCount = Math.min(2 * pollCount, MAX_UNREACHABLE_COPY_POLL_COUNT)) {
                try {
                    return step.get();
                } catch (CorruptObjectException exception) {
                    if (mayBeCollected(recovery, exception)) {
                        throw new FencedException(
                                new EpochKey(store.containerId(), recovery.getEpoch() + 1),
                                "another contender claimed the epoch and collected " + exception.getKey());
                    }
                    if (!isUnansweredCopy(exception)) {
                        throw exception;
                    }
                    awaitUnansweredCopy(exception, pollCount);
                }
            }
        });
    }

    /** Returns when its bucket answers, or else after {@code pollCount} delays, since each attempt scans the log again. */
    private void awaitUnansweredCopy(CorruptObjectException exception, int pollCount) {
        account.runWithoutAdmission(scheduler, () -> {
            for (int index = 0; index < pollCount && isUnansweredCopy(exception); index++) {
                scheduler.sleep(UNREACHABLE_COPY_DELAY);
            }
        });
    }

    /** A log chunk that the other buckets lack is unavailable, and not lost, while its last bucket is down. */
    private boolean isUnansweredCopy(CorruptObjectException exception) {
        return exception.isMissing()
                && ChunkKey.parse(exception.getKey()).orElse(null) instanceof LogKey copy
                && !store.buckets().isReachable(copy.bucket());
    }

    private Optional<RecoveredState> tryReadCommitted(EpochRecovery recovery, TakeoverHint hint) {
        return store.rereadOnFailure(() -> {
            try {
                return recovery.tryReadCommitted(hint);
            } catch (CorruptObjectException exception) {
                if (!mayBeCollected(recovery, exception)) {
                    throw exception;
                }
                return Optional.empty();
            }
        });
    }

    /** A later epoch collects its predecessor's objects, so an absence proves a loss only in the latest epoch. */
    private boolean mayBeCollected(EpochRecovery recovery, CorruptObjectException exception) {
        return exception.isMissing() && store.isSuperseded(recovery.getEpoch());
    }

    private record PreparedClaim(EpochRecord epochRecord, RecoveredState state) {}

    private PreparedClaim prepareClaim(String ownerId, TakeoverHint hint) {
        Optional<EpochRecovery> latest = findEpochToSeal(hint);
        if (latest.isEmpty()) {
            EpochRecord first = buildFirstRecord(ownerId);
            return new PreparedClaim(first, new RecoveredState(first.snapshot(), List.of()));
        }
        latestRecovery = latest.get();
        SealedEpoch previous = sealEpoch(latest.get(), hint);
        RecoveredState last = previous.state();
        EpochRecord successor = EpochRecord.buildSuccessor(
                store,
                scheduler,
                ownerId,
                generateAttemptId(),
                last.journal(),
                previous.end(),
                store.getTimeMillis(environment.clock()));
        recordPredecessorEnd(latest, successor);
        // The takeover stays referenced for the whole epoch, and the recovery holds its headers.
        latestRecovery = null;
        account.releaseHeadersExcept(successor.snapshot()::isLiveLog);
        return new PreparedClaim(successor, new RecoveredState(successor.snapshot(), last.liveLog(), last.logStart()));
    }

    private EpochRecord buildFirstRecord(String ownerId) {
        JournalState snapshot = JournalState.createInitial(store.containerId())
                .withPlacement(EpochPlacement.HASHED.chooseNext(store, scheduler, Format.FIRST_EPOCH));
        return new EpochRecord(ownerId, generateAttemptId(), 0, 0, snapshot, List.of());
    }

    private void createRecord(EpochRecord epochRecord) {
        long startNanos = environment.clock().nanoTime();
        epochRecord.create(store);
        recordClaim(epochRecord);
        claimDuration = Duration.ofNanos(environment.clock().nanoTime() - startNanos);
    }

    private void recordClaim(EpochRecord claim) {
        confirmedAttemptId = claim.attemptId();
        leaseDuration = claim.leaseDuration();
    }

    private UUID generateAttemptId() {
        return attemptIds.generateId(environment.random());
    }
}
