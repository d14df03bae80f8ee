package io.epochstore.core.takeover;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.journal.JournalRecord;
import io.epochstore.core.journal.JournalState;
import io.epochstore.core.journal.SealPosition;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.JournalKey;
import io.epochstore.core.layout.LogKey;
import io.epochstore.core.layout.Slot;
import io.epochstore.core.log.LogReader;
import io.epochstore.core.log.StoredLogHeader;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads, and on request seals, the journal and log of one epoch. One task uses it at a time; all methods block. */
final class EpochRecovery {
    /** The final state of an epoch, and where its journal and log end. */
    record SealedEpoch(RecoveredState state, SealPosition journalSeal, SealPosition logSeal) {}

    private final ContainerStore store;
    private final Scheduler scheduler;
    private final EpochRecord epochRecord;
    private final SlotScanner<JournalRecord> journal;
    private final SlotScanner<StoredLogHeader> log;
    /** Concurrent, because the task that fills it outlives a log scan that fails. Never iterated. */
    private final Map<LogKey, StoredLogHeader> inheritedHeaders = new ConcurrentHashMap<>();

    EpochRecovery(ContainerStore store, Scheduler scheduler, EpochRecord epochRecord) {
        this.store = store;
        this.scheduler = scheduler;
        this.epochRecord = epochRecord;
        long epoch = epochRecord.snapshot().epoch();
        journal = new SlotScanner<>(new SlotSequence.Journal(store, epoch), scheduler, JournalState.FIRST_SLOT);
        log = new SlotScanner<>(new SlotSequence.Log(store, epoch), scheduler, 0);
    }

    long getEpoch() {
        return epochRecord.snapshot().epoch();
    }

    EpochRecord getEpochRecord() {
        return epochRecord;
    }

    /** Returns whether {@code hint} is evidence of this epoch's claim, and if so requires its slots from now on. */
    boolean tryApplyEvidence(TakeoverHint hint) {
        if (hint.epoch() != getEpoch() || !epochRecord.attemptId().equals(hint.attemptId())) {
            return false;
        }
        // Nothing depends on the last journal record, so its loss need not stop the container.
        journal.requireEndAtLeast(hint.journalOffset() - 1);
        log.requireEndAtLeast(hint.logOffset());
        return true;
    }

    /**
     * Returns a state that includes every operation acknowledged before the call, provided that the epoch is still the
     * latest afterwards. Returns empty if a checkpoint passed the log scan; the caller may then try again.
     */
    Optional<RecoveredState> tryReadCommitted(TakeoverHint hint) {
        scanLog(scanJournal(hint), hint);
        // Any chunk that was collected during the log scan is below the log start of a version read after it.
        JournalState state = scanJournal(hint);
        return log.advanceStart(state.logStart()) ? Optional.empty() : Optional.of(buildState(state));
    }

    /**
     * Reads the journal and then the log below {@code position}, in one round each, and returns whether every slot was
     * there. {@code onJournal} receives the journal version before the log is read.
     */
    boolean tryReadBelow(TakeoverHint position, Consumer<JournalState> onJournal) {
        if (!journal.scanBelow(position.journalOffset())) {
            return false;
        }
        JournalState state = replayJournal();
        onJournal.accept(state);
        CompletableFuture<?> inherited = scheduler.forkAction("inherited-log-scan", () -> readInheritedLog(state));
        log.advanceStart(state.logStart());
        boolean complete = log.scanBelow(position.logOffset());
        scheduler.await(inherited);
        return complete && streamInheritedKeys(state).allMatch(inheritedHeaders::containsKey);
    }

    /** Reads what followed the prefetch in one round, and returns whether both seals are where {@code hint} says. */
    boolean scanToSeals(TakeoverHint hint) {
        TakeoverHint position = restrictHint(hint);
        CompletableFuture<Boolean> logSealed = scheduler.fork("log-scan", () -> log.scanToSeal(position.logOffset()));
        boolean journalSealed = journal.scanToSeal(position.journalOffset());
        return scheduler.await(logSealed) && journalSealed;
    }

    /**
     * Seals the journal, then the log.
     *
     * @param sealsObserved the result of {@link #scanToSeals}, which makes a search unnecessary
     */
    SealedEpoch seal(TakeoverHint hint, boolean sealsObserved) {
        CompletableFuture<?> logScan = CompletableFuture.allOf();
        if (!sealsObserved) {
            JournalState unsealedState = scanJournalAndReportedLogEnd(hint);
            // The log scan overlaps the journal seal. It only caches content, so its log start may be stale.
            logScan = scheduler.forkAction("log-scan", () -> scanLog(unsealedState, hint));
        }
        var sealer = new SlotSealer(store, scheduler);
        SealPosition journalSeal = sealer.seal(journal);
        scheduler.await(logScan);

        // The owner can now mark nothing more, so no slot from this version's log start can be collected.
        JournalState state = replayJournal();
        if (log.advanceStart(state.logStart())) {
            scanLog(state, hint);
        }
        SealPosition logSeal = sealer.seal(log);
        return new SealedEpoch(buildState(state), journalSeal, logSeal);
    }

    /** Fails for a bucket that is behind before any seal takes a slot that a complete copy would fill. */
    private JournalState scanJournalAndReportedLogEnd(TakeoverHint hint) {
        CompletableFuture<?> logEnd = scheduler.forkAction("log-end-read", log::readReportedEnd);
        JournalState state = scanJournal(hint);
        scheduler.await(logEnd);
        log.advanceStart(state.logStart());
        // The owner may also have collected that slot since the journal was read, which a full read distinguishes.
        return log.reachesReportedEnd()
                ? state
                : tryReadCommitted(hint).map(RecoveredState::journal).orElse(state);
    }

    /** Offsets from another epoch would only misdirect the search. */
    private TakeoverHint restrictHint(TakeoverHint hint) {
        return hint.epoch() == getEpoch() ? hint : TakeoverHint.NONE;
    }

    private JournalState scanJournal(TakeoverHint hint) {
        journal.scan(restrictHint(hint).journalOffset());
        return replayJournal();
    }

    private JournalState replayJournal() {
        JournalState state = epochRecord.snapshot();
        for (Map.Entry<Long, JournalRecord> slot :
                journal.getCommittedContents().entrySet()) {
            var key = new JournalKey(store.containerId(), getEpoch(), slot.getKey());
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

    private void scanLog(JournalState state, TakeoverHint hint) {
        CompletableFuture<?> inherited = scheduler.forkAction("inherited-log-scan", () -> readInheritedLog(state));
        log.advanceStart(state.logStart());
        log.scan(restrictHint(hint).logOffset());
        scheduler.await(inherited);
    }

    private void readInheritedLog(JournalState state) {
        List<LogKey> keys = streamInheritedKeys(state)
                .filter(key -> !inheritedHeaders.containsKey(key))
                .toList();
        for (Slot<StoredLogHeader> slot :
                Parallel.map(scheduler, "slot-read", Probes.MAX_CONCURRENCY, keys, new LogReader(store)::readSlot)) {
            // The owner may have collected a chunk since this version; buildState requires only those still live.
            if (slot instanceof Slot.Written<StoredLogHeader> written) {
                inheritedHeaders.put(written.content().header().key(), written.content());
            }
        }
    }

    private RecoveredState buildState(JournalState state) {
        Stream<StoredLogHeader> inherited = streamInheritedKeys(state).map(this::requireInheritedHeader);
        return new RecoveredState(
                state,
                Stream.concat(inherited, log.getCommittedContents().values().stream())
                        .toList());
    }

    private StoredLogHeader requireInheritedHeader(LogKey key) {
        StoredLogHeader header = inheritedHeaders.get(key);
        if (header == null) {
            throw CorruptObjectException.forMissingObject(
                    key, "the journal of epoch " + getEpoch() + " lists it as live");
        }
        return header;
    }

    private static Stream<LogKey> streamInheritedKeys(JournalState state) {
        return state.inheritedLog().stream().flatMap(range -> range.streamKeys(state.containerId()));
    }
}
