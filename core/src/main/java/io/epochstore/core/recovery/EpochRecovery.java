package io.epochstore.core.recovery;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.EpochEnd;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalProgress;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.recovery.SlotSealer.SealedEnd;
import io.epochstore.core.witness.Revocation;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads, and on request seals, the journal and log of one epoch. One task uses it at a time. All methods block until
 * their subtasks have ended, and may be repeated after a failure.
 */
final class EpochRecovery {
    /** The final state of an epoch, and where its journal and log end. */
    record SealedEpoch(RecoveredState state, EpochEnd end) {}

    private final ContainerStore store;
    private final Scheduler scheduler;
    private final EpochRecord epochRecord;
    private final SlotScanner<JournalRecord> journal;
    private final SlotScanner<StoredLogHeader> log;
    private final LogSequence logSequence;
    private final LogHeaderLoader headerLoader;
    private final Map<LogKey, SlotRead<StoredLogHeader>> inheritedSlots = new HashMap<>();
    private boolean sealsObserved;

    EpochRecovery(
            ContainerStore store, Environment environment, TakeoverBudget.Account account, EpochRecord epochRecord) {
        this.store = store;
        this.scheduler = environment.scheduler();
        this.epochRecord = epochRecord;

        journal = new SlotScanner<>(
                new SlotSequence.Journal(store, scheduler, epochRecord.snapshot()),
                JournalState.FIRST_SLOT,
                account::hasQueuedTakeovers);
        headerLoader = new LogHeaderLoader(store, scheduler, account);
        logSequence = new LogSequence(headerLoader, epochRecord, environment.clock());
        log = new SlotScanner<>(logSequence, 0, account::hasQueuedTakeovers);
    }

    long getEpoch() {
        return epochRecord.snapshot().epoch();
    }

    EpochRecord getEpochRecord() {
        return epochRecord;
    }

    /** Returns whether {@code hint} is a committed position of this epoch's claim, and if so requires its slots from now on. */
    boolean tryRequirePosition(TakeoverHint hint) {
        if (hint.epoch() != getEpoch() || !epochRecord.attemptId().equals(hint.attemptId())) {
            return false;
        }
        journal.requireEndAtLeast(hint.getRequiredJournalEnd());
        log.requireEndAtLeast(hint.logOffset());
        return true;
    }

    /**
     * Returns a state that includes every operation acknowledged before the call, provided that the epoch is still the
     * latest afterwards. Returns empty if a checkpoint passed the log scan; the caller may then try again.
     */
    Optional<RecoveredState> tryReadCommitted(TakeoverHint hint) {
        if (epochRecord.isSkipped()) {
            return Optional.of(loadFirstState(List.of()));
        }
        verifyLogNotRetired(hint);
        JournalState earlierState = scanJournal(hint);
        runBoth(() -> scanLog(earlierState, () -> log.scan(restrictHint(hint).logOffset())), this::readJournalProgress);
        long firstUnwritten = log.findFirstUnwritten();
        // Without seals, a slot is part of the log only if no contender can end the log below it.
        long endOffset = logSequence
                .findFirstUnstored(logSequence.selectMinoritySlots(
                        log.getReadContents().headMap(firstUnwritten).values(), log.getCommittedOffset()))
                .map(LogKey::offset)
                .orElse(firstUnwritten);
        // Any chunk that was collected during the log scan is below the log start of a version read after it.
        JournalState state = scanJournal(hint);
        return log.advanceStart(state.logStart()) || endOffset < state.logStart()
                ? Optional.empty()
                : Optional.of(buildState(state, endOffset));
    }

    /**
     * Reads the journal and then the log below {@code position}, in one round each, and returns whether every slot was
     * there. {@code onJournal} receives the journal version before the log is read.
     */
    boolean tryReadBelow(TakeoverHint position, Consumer<JournalState> onJournal) {
        if (epochRecord.isSkipped() || !journal.scanBelow(position.journalOffset())) {
            return false;
        }
        JournalState state = replayJournal();
        onJournal.accept(state);
        log.advanceStart(state.logStart());
        return checkBoth(() -> log.scanBelow(position.logOffset()), () -> readInheritedLog(state));
    }

    /** Reads what followed the prefetch in one round. If the seals are where {@code hint} says, {@link #seal} does not search. */
    void scanToSeals(TakeoverHint hint) {
        TakeoverHint position = restrictHint(hint);
        sealsObserved = !epochRecord.isSkipped()
                && checkBoth(
                        () -> journal.scanToSeal(position.journalOffset()), () -> log.scanToSeal(position.logOffset()));
    }

    /** Fences the owner, runs {@code revokeEpoch}, and seals the journal and the log, in that order. */
    SealedEpoch seal(TakeoverHint hint, Supplier<Revocation> revokeEpoch) {
        verifyLogNotRetired(hint);
        CompletableFuture<?> logScan = CompletableFuture.allOf();
        if (sealsObserved) {
            var _ = revokeEpoch.get();
        } else {
            scanJournalAndReportedLogEnd(hint);
            createFences();
            var _ = revokeEpoch.get();
            JournalState unsealedState = replayJournal();
            // The end is searched after the wait for the leases, so an earlier search would only repeat its probes.
            boolean skipsProbes = epochRecord.leaseDuration().isPositive()
                    && restrictHint(hint).isCommitted()
                    && !journal.isEndSealed();
            Runnable scanOwnLog = skipsProbes
                    ? () -> {
                        var _ = log.scanBelow(log.getCommittedOffset());
                    }
                    : () -> log.scanTail(restrictHint(hint).logOffset());
            // The log scan overlaps the journal seal. It only caches content, so its log start may be stale.
            logScan = scheduler.forkAction("log-scan", () -> scanLog(unsealedState, scanOwnLog));
        }
        // If this attempt fails, the next one must read again.
        sealsObserved = false;
        var sealer = new SlotSealer(scheduler);
        SealedEnd journalSeal;
        try {
            journalSeal = sealer.seal(journal);
        } finally {
            scheduler.awaitCompletion(logScan);
        }
        scheduler.await(logScan);

        // The owner can now mark nothing more, so no slot from this version's log start can be collected.
        JournalState state = replayJournal();
        if (log.advanceStart(state.logStart()) || log.advanceProvenOffset(state.committedLogOffset())) {
            scanLog(state, hint);
        }
        // A log seal comes from an owner that has stopped, or from a contender that has waited for its leases.
        if (!log.isEndSealed() && logSequence.stopCommits(state, () -> hasLogEnd(revokeEpoch.get(), state))) {
            log.scanTail(log.getTailOffset());
        }
        SealedEnd logSeal = sealer.seal(log);
        RecoveredState recovered = buildState(state, logSeal.offset());
        List<LogHeader> minoritySlots = logSequence.selectMinoritySlots(
                log.getCommittedContents().values(), log.getCommittedOffsetWithoutJournal());
        List<LogKey> extraCopies;
        try {
            extraCopies = logSequence.copyToChunkBucket(minoritySlots);
        } catch (CorruptObjectException unreadable) {
            // If the only copy has become unreachable, the other two buckets must decide its slot again.
            minoritySlots.forEach(header -> log.forgetContent(header.key().offset()));
            throw unreadable;
        }
        List<SystemChunkKey> seals = Stream.concat(journalSeal.seals().stream(), logSeal.seals().stream())
                .toList();
        return new SealedEpoch(
                recovered,
                new EpochEnd(logSeal.offset(), journalSeal.limitOffset(), logSeal.limitOffset(), seals, extraCopies));
    }

    /**
     * Returns whether {@code revocation} bounds the slots that a write set of two has committed. It must follow the
     * journal's seal, so that no later session of the witness permits that set again. A witness that lacks more than the
     * last journal record has lost data.
     */
    private boolean hasLogEnd(Revocation revocation, JournalState sealedVersion) {
        TakeoverHint position = revocation.position();
        return revocation.isRecorded()
                && position.epoch() == getEpoch()
                && epochRecord.attemptId().equals(position.attemptId())
                && position.journalOffset() >= sealedVersion.offset();
    }

    /** See {@link Fences#waitForStoreClock}. */
    void waitForStoreClock() {
        logSequence.waitForStoreClock();
    }

    /** Returns the journal slot after the last record that has been read. */
    JournalKey getNextJournalKey() {
        return epochRecord.snapshot().getJournalKey(journal.getTailOffset());
    }

    /** Returns the first slot of this epoch's log whose header has not been read. */
    long findFirstUnreadLogOffset() {
        return log.findFirstUnwritten();
    }

    /** Returns every log header that has been read. */
    List<StoredLogHeader> listReadHeaders() {
        return Stream.concat(
                        inheritedSlots.keySet().stream()
                                .filter(this::hasInheritedHeader)
                                .map(this::requireInheritedHeader),
                        log.getReadContents().values().stream())
                .toList();
    }

    /** Returns the state with which the epoch begins. Reads only the inherited headers that {@code knownHeaders} lacks. */
    RecoveredState loadFirstState(Iterable<StoredLogHeader> knownHeaders) {
        JournalState state = epochRecord.snapshot();
        for (StoredLogHeader stored : knownHeaders) {
            if (state.isLiveLog(stored.header().key())) {
                inheritedSlots.put(
                        state.listLogCopies(stored.header().key()).getFirst(),
                        new SlotRead.Verified<>(new Slot.Written<>(stored, 0)));
            }
        }
        readInheritedLog(state);
        return state.inheritedLog().isEmpty()
                ? new RecoveredState(
                        state, List.of(), new LogKey(store.containerId(), getEpoch() - 1, epochRecord.previousLogEnd()))
                : buildState(state, 0);
    }

    /** Fails for a bucket that is behind before any seal takes a slot that a complete copy would fill. */
    private void scanJournalAndReportedLogEnd(TakeoverHint hint) {
        runBoth(() -> journal.scan(restrictHint(hint).journalOffset()), log::readReportedEnd);
        log.advanceStart(replayJournal().logStart());
        // The owner may also have collected that slot since the journal was read, which a full read distinguishes.
        if (!log.reachesReportedEnd()) {
            var _ = tryReadCommitted(hint);
        }
    }

    /**
     * The journal's fence is first, so that an owner keeps appending while the journal's bucket accepts no PUT. Each end is
     * read after its fence, so that no seal is sent to a committed slot, which a defective store could replace.
     */
    private void createFences() {
        runBoth(
                () -> new Fences().ensureCreated(store, epochRecord.snapshot().getJournalFence()),
                this::readJournalProgress);
        runBoth(logSequence::createFence, journal::scanNewSlots);
    }

    /** Must follow a scan of the journal, and precede another, since the owner may still write. */
    private void readJournalProgress() {
        journal.advanceProvenOffset(
                JournalProgress.findRequiredEnd(store, scheduler, epochRecord.snapshot(), journal.getTailOffset()));
    }

    /** A retired bucket reports every slot as absent, which says nothing about the end of the journal or log. */
    private void verifyLogNotRetired(TakeoverHint hint) {
        if (epochRecord.snapshot().placement().isJournalRetired(store.buckets())) {
            throw CorruptObjectException.forMissingObject(
                    epochRecord.snapshot().getJournalKey(JournalState.FIRST_SLOT + 1),
                    "its bucket was retired as lost");
        }
        if (EpochPlacement.isLogRetired(epochRecord.snapshot().placement().logBuckets(), store.buckets())) {
            JournalState state = scanJournal(hint);
            throw CorruptObjectException.forMissingObject(
                    state.listLogCopies(state.logStart()).getFirst(), "its bucket was retired as lost");
        }
    }

    /** Offsets from another epoch would only misdirect the search. */
    private TakeoverHint restrictHint(TakeoverHint hint) {
        return hint.epoch() == getEpoch() ? hint : TakeoverHint.NONE;
    }

    /** Returns the last journal version that has been written. */
    JournalState scanJournal(TakeoverHint hint) {
        journal.scan(restrictHint(hint).journalOffset());
        return replayJournal();
    }

    private JournalState replayJournal() {
        JournalState state = epochRecord.snapshot();
        for (Map.Entry<Long, JournalRecord> slot :
                journal.getCommittedContents().entrySet()) {
            JournalKey key = state.getJournalKey(slot.getKey());
            verifyClaimant(key, slot.getValue());
            try {
                state = switch (slot.getValue()) {
                    case JournalRecord.Snapshot snapshot -> snapshot.state();
                    case JournalRecord.Delta delta -> state.applyEdits(delta.edits(), delta.timeMillis());
                };
            } catch (IllegalArgumentException exception) {
                throw new CorruptObjectException(key, "the delta does not apply: " + exception.getMessage());
            }
            checkState(state.offset() == key.offset(), "replay of %s produced version %s", key, state.offset());
        }
        return state;
    }

    /** A record that a second claimant created after a loss may name buckets in which seals would fence nobody. */
    private void verifyClaimant(JournalKey key, JournalRecord content) {
        boolean otherClaimant = switch (content) {
            case JournalRecord.Snapshot snapshot ->
                !snapshot.state().placement().equals(epochRecord.snapshot().placement());
            case JournalRecord.Delta delta ->
                delta.findClaim()
                        .filter(claim -> !claim.attemptId().equals(epochRecord.attemptId()))
                        .isPresent();
        };
        if (otherClaimant) {
            throw new CorruptObjectException(
                    epochRecord.getKey(), "it replaces a lost record, whose claimant wrote " + key);
        }
    }

    /** Scans before a seal, which reads the rest of a long log. */
    private void scanLog(JournalState state, TakeoverHint hint) {
        scanLog(state, () -> log.scanTail(restrictHint(hint).logOffset()));
    }

    private void scanLog(JournalState state, Runnable scanOwnLog) {
        log.advanceStart(state.logStart());
        log.advanceProvenOffset(state.committedLogOffset());
        runBoth(scanOwnLog, () -> readInheritedLog(state));
    }

    /** Returns whether all chunks were there. The owner may have collected some since the version {@code state}. */
    private boolean readInheritedLog(JournalState state) {
        List<LogKey> keys = streamInheritedKeys(state)
                .filter(key -> !hasInheritedHeader(key))
                .toList();
        List<SlotRead<StoredLogHeader>> reads = headerLoader.readSlots(
                keys,
                key -> headerLoader
                        .getQuorum()
                        .readCommittedSlot(state.listLogCopies(key), inheritedSlots.containsKey(key))
                        .slot());
        for (int index = 0; index < keys.size(); index++) {
            inheritedSlots.put(keys.get(index), reads.get(index));
        }
        return keys.stream().allMatch(this::hasInheritedHeader);
    }

    private boolean hasInheritedHeader(LogKey key) {
        return inheritedSlots.get(key) instanceof SlotRead.Verified<StoredLogHeader>(Slot.Written<StoredLogHeader> _);
    }

    private void runBoth(Runnable first, Runnable second) {
        Parallel.forEach(scheduler, "slot-scan", 2, List.of(first, second), Runnable::run);
    }

    private boolean checkBoth(BooleanSupplier first, BooleanSupplier second) {
        return !Parallel.map(scheduler, "slot-scan", 2, List.of(first, second), BooleanSupplier::getAsBoolean)
                .contains(false);
    }

    private RecoveredState buildState(JournalState state, long endOffset) {
        Stream<StoredLogHeader> inherited = streamInheritedKeys(state).map(this::requireInheritedHeader);
        return new RecoveredState(
                state,
                Stream.concat(
                                inherited,
                                log.getCommittedContents().values().stream()
                                        .takeWhile(
                                                stored -> stored.header().key().offset() < endOffset))
                        .toList());
    }

    private StoredLogHeader requireInheritedHeader(LogKey key) {
        SlotRead<StoredLogHeader> read = inheritedSlots.get(key);
        if (read != null && read.getOrThrow() instanceof Slot.Written<StoredLogHeader> written) {
            return written.content();
        }
        List<LogKey> copies = epochRecord.snapshot().listLogCopies(key);
        throw CorruptObjectException.forMissingCopies(
                headerLoader.getQuorum().selectMissingCopy(copies),
                copies,
                "the journal of epoch " + getEpoch() + " lists it as live");
    }

    private static Stream<LogKey> streamInheritedKeys(JournalState state) {
        return state.inheritedLog().stream().flatMap(range -> range.streamKeys(state.containerId()));
    }
}
