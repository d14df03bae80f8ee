package io.epochstore.core.recovery;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds a container's latest epoch without listing. Epoch records are permanent, and dense within a history. All methods block. */
final class EpochSearch {
    /** A stale hint is usually only a few epochs behind, so this many successors are probed individually. */
    private static final int ADJACENT_PROBES = 7;

    private static final int EXPONENTIAL_PROBES = 14;
    private static final Duration REACHABILITY_CHECK_INTERVAL = Duration.ofMillis(500);

    private final ContainerStore store;
    private final Scheduler scheduler;

    EpochSearch(ContainerStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /**
     * Returns an epoch that was the latest at some time during the call, or empty if there was none. A correct {@code
     * hint} takes one round.
     *
     * @throws BucketBehindException if the store lacks the claim of the committed position {@code hint}, or of which a listing found a key
     */
    Optional<EpochRecord> findLatest(TakeoverHint hint) {
        Optional<EpochRecord> latest = searchFromHint(hint);
        long epoch = latest.map(found -> found.snapshot().epoch()).orElse(0L);
        if (epoch < hint.listedEpoch()) {
            throw new BucketBehindException(
                    getKey(epoch + 1), "a stored key proves the claim of epoch " + hint.listedEpoch());
        }
        return latest;
    }

    /** Returns an epoch whose record exists, usually the latest, or 0. Reads no content, so damage does not fail it. */
    long findRecentEpoch() {
        return searchLatestHistory(0).epoch();
    }

    /**
     * Where the epochs end.
     *
     * @param freeEpoch the epoch whose record a takeover or an unfinished history would create next
     * @param lastEpoch the last epoch that has a state, or 0
     * @param renewsAllIds whether an unfinished history must renew all segment ids
     */
    record ChainEnd(long freeEpoch, long lastEpoch, boolean renewsAllIds) {}

    /** Finds the end by the existence of keys, so an epoch whose record is damaged or lost counts. */
    ChainEnd findChainEnd() {
        SearchResult found = searchLatestHistory(0);
        while (true) {
            long epoch = found.epoch();
            Optional<EpochRecord> stored = EpochRecord.readIfIntact(store, epoch);
            if (stored.filter(EpochRecord::isTerminal).isPresent()) {
                found = followTerminalRecord(stored.get());
            } else if (probeKeys(listSuccessorKeys(epoch)).contains(true)) {
                found = new SearchResult(searchAbove(epoch + 1), found.start());
            } else if (found.isAtStart()
                    && !store.objects().exists(getKey(epoch).format())) {
                HistoryRecords.Start unfinished = found.start().orElseThrow();
                return new ChainEnd(epoch, unfinished.endedEpoch(), unfinished.renewsAllIds());
            } else {
                return new ChainEnd(epoch + 1, epoch, /* renewsAllIds= */ false);
            }
        }
    }

    /** The highest {@code epoch} that has a record, or else the first epoch of {@code start}, from which the search continued. */
    private record SearchResult(long epoch, Optional<HistoryRecords.Start> start) {
        boolean isAtStart() {
            return start.filter(found -> found.firstEpoch() == epoch).isPresent();
        }
    }

    /** Searches from {@code knownEpoch}, or from the start of a later history. In the root history this takes no extra round. */
    private SearchResult searchLatestHistory(long knownEpoch) {
        CompletableFuture<Optional<HistoryRecords.Start>> latestStart = scheduler.fork("history-probe", () -> {
            var histories = new HistoryRecords(store);
            return Parallel.map(
                                    scheduler,
                                    "history-probe",
                                    Probes.MAX_CONCURRENCY,
                                    histories.listFirstKeys(),
                                    store.objects()::exists)
                            .contains(true)
                    ? histories.findLatest()
                    : Optional.empty();
        });
        long epoch = searchAbove(knownEpoch);
        Optional<HistoryRecords.Start> start = scheduler.await(latestStart).filter(found -> found.firstEpoch() > epoch);
        return new SearchResult(
                start.map(found -> searchAbove(found.firstEpoch())).orElse(epoch), start);
    }

    private SearchResult followTerminalRecord(EpochRecord terminal) {
        HistoryRecords.Start start = terminal.historyLink().toStart();
        return new SearchResult(searchAbove(start.firstEpoch()), Optional.of(start));
    }

    private Optional<EpochRecord> searchFromHint(TakeoverHint hint) {
        long knownEpoch = 0;
        if (isPlausible(hint.epoch())) {
            Candidate hinted = readCandidate(hint.epoch(), () -> readHinted(hint));
            if (hinted.epochRecord().isPresent()) {
                if (hinted.latest()) {
                    return hinted.epochRecord();
                }
                knownEpoch = hint.epoch();
            }
        }
        SearchResult result = searchLatestHistory(knownEpoch);
        while (true) {
            long epoch = result.epoch();
            Candidate found = readCandidate(epoch, () -> EpochRecord.read(store, epoch));
            if (found.epochRecord().filter(EpochRecord::isTerminal).isPresent()) {
                result = followTerminalRecord(found.epochRecord().get());
            } else if (!found.latest()) {
                // The next record is new, was hidden by a wrong 404, or is lost below a later one.
                result = new SearchResult(searchAbove(epoch + 1), result.start());
            } else if (found.epochRecord().isPresent() || epoch < Format.FIRST_EPOCH) {
                return found.epochRecord();
            } else if (result.isAtStart()) {
                throw CorruptObjectException.forReservation(
                        getKey(epoch),
                        "an import or a repair has not committed it; unless one still runs, run 'epochstore repair'");
            } else {
                throw CorruptObjectException.forMissingObject(getKey(epoch), "an earlier read found it present");
            }
        }
    }

    /**
     * Returns whether no epoch follows {@code epoch}.
     *
     * @throws CorruptObjectException if the next epoch has left objects but its record is lost. Claiming that epoch
     *     again would reuse its keys and drop its data
     */
    boolean isLatest(long epoch) {
        EpochKey nextRecord = getKey(epoch + 1);
        List<ChunkKey> successorKeys = listSuccessorKeys(epoch);
        int firstPresent = Parallel.map(
                        scheduler,
                        "epoch-probe",
                        Probes.MAX_CONCURRENCY,
                        successorKeys,
                        key -> probeSuccessorKey(epoch, key))
                .indexOf(true);
        if (firstPresent >= 0
                && !(successorKeys.get(firstPresent) instanceof EpochKey)
                && !store.objects().exists(nextRecord.format())) {
            throw CorruptObjectException.forMissingObject(
                    nextRecord, successorKeys.get(firstPresent) + " was written after it");
        }
        return firstPresent < 0;
    }

    private List<ChunkKey> listSuccessorKeys(long epoch) {
        var firstSlot = new JournalKey(store.containerId(), epoch + 1, JournalState.FIRST_SLOT);
        // The last two keys are those of an epoch in format 1 or 2, whose log can precede its journal.
        return Stream.<ChunkKey>of(
                        getKey(epoch + 1),
                        getKey(epoch + 2),
                        firstSlot.inBucket(store.locateEpochRecord(epoch + 1)),
                        firstSlot,
                        new LogKey(store.containerId(), epoch + 1, 0))
                .distinct()
                .toList();
    }

    /**
     * Returns the record of the hinted epoch, unless it is absent or terminal, without checking that it is the latest.
     *
     * @throws BucketBehindException if the store lacks the claim of the committed position {@code hint}
     */
    Optional<EpochRecord> readHinted(TakeoverHint hint) {
        if (!isPlausible(hint.epoch())) {
            return Optional.empty();
        }
        Optional<EpochRecord> stored;
        try {
            stored = EpochRecord.read(store, hint.epoch());
            if (stored.isEmpty() && hint.isCommitted()) {
                throw new BucketBehindException(getKey(hint.epoch()), describeClaim(hint));
            }
        } catch (CorruptObjectException damage) {
            if (!store.isSuperseded(hint.epoch())) {
                throw damage;
            }
            // Recovery needs only the latest record, but one wrong 404 must not void the committed position.
            stored = damage instanceof BucketBehindException
                    ? EpochRecord.readUnlessDamaged(store, hint.epoch())
                    : Optional.empty();
        }
        stored = stored.filter(found -> !found.isTerminal());
        if (hint.isCommitted()
                && stored.isPresent()
                && !stored.orElseThrow().attemptId().equals(hint.attemptId())) {
            throw new BucketBehindException(
                    getKey(hint.epoch()),
                    describeClaim(hint) + ", but the store holds "
                            + stored.orElseThrow().getClaim());
        }
        return stored;
    }

    /**
     * From format 3 on, the bucket of the next record decides alone, unless it has lost both that record and its journal
     * slot 1. A key in another bucket therefore counts as absent while that bucket is unreachable.
     */
    private boolean probeSuccessorKey(long epoch, ChunkKey key) {
        int bucket = store.buckets().locate(key.format());
        if (bucket == store.buckets().locate(getKey(epoch + 1).format())) {
            return store.objects().exists(key.format());
        }
        CompletableFuture<Optional<ObjectContent>> request =
                store.objects().readAsync(key.format(), ByteRange.of(0, 1), scheduler);
        CompletableFuture<Boolean> present = request.thenApply(content -> {
            content.ifPresent(ObjectContent::close);
            return content.isPresent();
        });
        do {
            scheduler.awaitCompletion(present, REACHABILITY_CHECK_INTERVAL);
        } while (!present.isDone() && store.buckets().isReachable(bucket));
        boolean abandoned = !present.isDone()
                && EpochRecord.read(store, epoch)
                        .filter(found -> found.permanentSlots().includesFirstJournalSlot())
                        .isPresent()
                && request.cancel(false);
        return !abandoned && scheduler.await(present);
    }

    private static String describeClaim(TakeoverHint hint) {
        return "an owner reported its claim with attempt id " + hint.attemptId();
    }

    private static boolean isPlausible(long hintEpoch) {
        return hintEpoch >= Format.FIRST_EPOCH && hintEpoch <= Long.MAX_VALUE / 2;
    }

    private record Candidate(Optional<EpochRecord> epochRecord, boolean latest) {}

    private Candidate readCandidate(long epoch, Supplier<Optional<EpochRecord>> readRecord) {
        CompletableFuture<Boolean> latest = scheduler.fork("epoch-confirm", () -> isLatest(epoch));
        return new Candidate(readRecord.get(), scheduler.await(latest));
    }

    private long searchAbove(long knownEpoch) {
        long highestPresent = knownEpoch;
        NavigableSet<Long> absent = new TreeSet<>();
        while (!absent.contains(highestPresent + 1)) {
            Long upperBound = absent.higher(highestPresent);
            LongStream epochs = upperBound == null
                    ? LongStream.concat(
                            LongStream.rangeClosed(highestPresent + 1, highestPresent + ADJACENT_PROBES),
                            Probes.chooseExponential(highestPresent, ADJACENT_PROBES + 1, EXPONENTIAL_PROBES))
                    : Probes.chooseBetween(highestPresent, upperBound, 1);
            List<EpochKey> keys = epochs.mapToObj(this::getKey).toList();
            List<Boolean> present = probeKeys(keys);
            for (int index = 0; index < keys.size(); index++) {
                if (present.get(index)) {
                    highestPresent = keys.get(index).epoch();
                } else {
                    absent.add(keys.get(index).epoch());
                }
            }
        }
        return highestPresent;
    }

    /** Returns whether each of {@code keys} exists. Takes one round. */
    List<Boolean> probeKeys(List<? extends ChunkKey> keys) {
        return Parallel.map(
                scheduler,
                "epoch-probe",
                Probes.MAX_CONCURRENCY,
                keys,
                key -> store.objects().exists(key.format()));
    }

    private EpochKey getKey(long epoch) {
        return new EpochKey(store.containerId(), epoch);
    }
}
