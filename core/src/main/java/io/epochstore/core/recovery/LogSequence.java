package io.epochstore.core.recovery;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A log: pipelined, replayed from the log start that the journal gives, and stored in one or three buckets. Thread-safe. */
final class LogSequence implements SlotSequence<StoredLogHeader> {
    private static final Logger LOG = LoggerFactory.getLogger(LogSequence.class);

    private final LogHeaderLoader loader;
    private final ContainerStore store;
    private final JournalState firstVersion;
    private final boolean hasLeases;
    private final Fences fences;

    /** The copies in which each slot's content or seal was seen. */
    private final Map<Long, List<LogKey>> observedCopies = new ConcurrentHashMap<>();

    private final Set<Long> offsetsReadAsCommitted = ConcurrentHashMap.newKeySet();

    /** The buckets in which seals end the log: all, or the two of the sealed journal's write set. */
    private volatile List<Integer> sealBuckets;

    /** Whether the witness would expose the loss of a slot that a write set of two has committed. */
    private volatile boolean isEndWitnessed;

    /** The members of a write set of two, if only one of them can confirm the end of the log. */
    private volatile List<Integer> unconfirmedMembers = List.of();

    LogSequence(LogHeaderLoader loader, EpochRecord epochRecord, Clock clock) {
        this.loader = loader;
        this.store = loader.store();
        firstVersion = epochRecord.snapshot();
        hasLeases = epochRecord.leaseDuration().isPositive();
        fences = new Fences(epochRecord.leaseDuration(), clock);
        sealBuckets = firstVersion.placement().logBuckets();
    }

    @Override
    public LogKey getKey(long offset) {
        return loader.getQuorum().selectMissingCopy(firstVersion.listLogCopies(offset));
    }

    @Override
    public List<SlotRead<StoredLogHeader>> readSlots(List<Long> offsets, long committedOffset) {
        return loader.readSlots(offsets, offset -> {
            List<LogKey> copies = firstVersion.listLogCopies(offset);
            return recordCopies(
                    offset,
                    offset < committedOffset
                            ? loader.getQuorum().readCommittedSlot(copies, !offsetsReadAsCommitted.add(offset))
                            : loader.getQuorum().readSlot(copies));
        });
    }

    @Override
    public SlotRead<StoredLogHeader> sealSlot(long offset, boolean followsContent) {
        List<LogKey> copies = firstVersion.listLogCopies(offset);
        // If this contender stops before its claim, an end seal lets the next one detect the loss of the last slot.
        // With three copies, another contender may rightly end the log below a slot that this one has read.
        byte[] seal = followsContent && copies.size() == 1
                ? Envelope.encodeEndSeal(store.clusterId(), copies.getFirst())
                : Envelope.encodeSeal(store.clusterId(), copies.getFirst());
        return SlotRead.readFrom(store, () -> recordCopies(offset, sealCopies(copies, seal)));
    }

    private LogQuorum.Observation sealCopies(List<LogKey> copies, byte[] seal) {
        List<LogKey> members = copies.getFirst().listCopies(sealBuckets);
        if (members.size() < copies.size()) {
            Optional<LogQuorum.Observation> observation =
                    loader.getQuorum().trySealSlotInMembers(members, seal, fences, isEndWitnessed);
            if (observation.isPresent()) {
                return observation.get();
            }
            omitMember();
        }
        // A member that was emptied since its last verification has reported its committed slots as absent.
        unconfirmedMembers.forEach(store.buckets()::expireVerification);
        return loader.getQuorum().sealSlot(copies, seal, fences);
    }

    @Override
    public List<LogKey> listSeals(long offset) {
        return requireNonNull(observedCopies.get(offset));
    }

    void waitForStoreClock() {
        fences.waitForStoreClock();
    }

    /** Blocks until a majority of the log's buckets have its fence. */
    void createFence() {
        loader.getQuorum().createFence(firstVersion.listLogCopies(0), fences);
    }

    /**
     * Blocks until the owner can commit no further slot. Must follow the journal's seal, and precede the log's.
     *
     * <p>Either member of an earlier version's write set of two may have lost the last slots, so this needs both. Any majority
     * suffices if one is down and the witness would expose that loss, or if an operator is replacing it.
     *
     * @param checkWitness returns whether the witness has the last slot that a write set of two has committed
     * @return whether it may have committed one since {@link #createFence}, so that the caller must read the end again
     */
    boolean stopCommits(JournalState sealedVersion, BooleanSupplier checkWitness) {
        sealBuckets = sealedVersion.listWriteSet();
        if (!sealedVersion.reducedWriteSet().isEmpty()) {
            isEndWitnessed = checkWitness.getAsBoolean();
            warnOfUnreachableMembers();
            loader.account().runWithoutAdmission(loader.scheduler(), () -> {
                if (!sealBuckets.stream().allMatch(this::isActive)
                        || !loader.getQuorum().tryCreateFenceInMembers(listFencedCopies(), fences, isEndWitnessed)) {
                    omitMember();
                }
                loader.scheduler().sleep(computeLeaseWait());
            });
            return true;
        }
        Duration leaseWait = hasLeases ? computeLeaseWait() : Duration.ZERO;
        if (leaseWait.isPositive()) {
            loader.account()
                    .runWithoutAdmission(
                            loader.scheduler(), () -> loader.scheduler().sleep(leaseWait));
        }
        return hasLeases;
    }

    /** Returns when the leases of a majority of {@link #sealBuckets} end. Blocks until those have their fences. */
    private Duration computeLeaseWait() {
        List<LogKey> members = listFencedCopies();
        int majority = LogQuorum.computeMajority(members.size());
        if (listRemainingLeases(members).size() < majority) {
            createFence();
        }
        return listRemainingLeases(members).get(majority - 1);
    }

    private List<LogKey> listFencedCopies() {
        return firstVersion.listLogCopies(0).getFirst().listCopies(sealBuckets);
    }

    private boolean isActive(int bucket) {
        return store.buckets().getRecord().getState(bucket) == BucketRecord.State.ACTIVE;
    }

    /** The outage of one log bucket otherwise stops nothing, so its own warning does not explain this wait. */
    private void warnOfUnreachableMembers() {
        for (int bucket : sealBuckets) {
            if (!isEndWitnessed && isActive(bucket) && !store.buckets().isReachable(bucket)) {
                LOG.warn(
                        "The takeover of container {} waits for the unreachable log bucket {}: the last commits were"
                                + " confirmed only by buckets {}, and ZooKeeper cannot confirm the end of the log."
                                + " If that bucket is lost, run 'epochstore bucket replace {} URI'",
                        store.containerId(),
                        bucket,
                        sealBuckets,
                        bucket);
            }
        }
    }

    private synchronized void omitMember() {
        List<Integer> allBuckets = firstVersion.placement().logBuckets();
        if (!isEndWitnessed && !sealBuckets.equals(allBuckets)) {
            unconfirmedMembers = sealBuckets;
        }
        sealBuckets = allBuckets;
    }

    private List<Duration> listRemainingLeases(List<LogKey> copies) {
        return copies.stream()
                .flatMap(copy -> fences.findRemainingLease(FenceKey.ofLog(copy)).stream())
                .sorted()
                .toList();
    }

    /** Returns those of {@code headers} that were seen in a minority of the buckets, and are not known to be committed. */
    List<LogHeader> selectMinoritySlots(Collection<StoredLogHeader> headers, long committedOffset) {
        int majority =
                LogQuorum.computeMajority(firstVersion.placement().logBuckets().size());
        return headers.stream()
                .map(StoredLogHeader::header)
                .filter(header -> header.key().offset() >= committedOffset
                        && requireNonNull(observedCopies.get(header.key().offset()))
                                        .size()
                                < majority)
                .toList();
    }

    /** Returns the first of {@code minoritySlots} that a majority of the buckets lack. Blocks. */
    Optional<LogKey> findFirstUnstored(List<LogHeader> minoritySlots) {
        return minoritySlots.stream()
                .map(LogHeader::key)
                .filter(key -> !loader.getQuorum().isStored(firstVersion.listLogCopies(key)))
                .findFirst();
    }

    /** Copies {@code minoritySlots} to a chunk bucket, so that each survives the loss of a log bucket. Blocks. */
    List<LogKey> copyToChunkBucket(List<LogHeader> minoritySlots) {
        if (minoritySlots.isEmpty()) {
            return List.of();
        }
        int bucket = store.buckets().chooseChunkBucket();
        return loader
                .mapWithinBudget(minoritySlots, LogHeader::sizeBytes, header -> {
                    LogKey target = header.key().inBucket(bucket);
                    List<LogKey> copies = firstVersion.listLogCopies(header.key());
                    try {
                        loader.getQuorum().copyChunk(header, copies, target);
                        return Optional.of(target);
                    } catch (CorruptObjectException unreadable) {
                        // A slot that the journal proves was read in one bucket only. With two copies, its owner
                        // contains the damage.
                        LogQuorum.Observation observation = loader.getQuorum().readSlot(copies);
                        if (observation.slot() instanceof Slot.Written
                                && observation.copies().size() > 1) {
                            return Optional.<LogKey>empty();
                        }
                        throw unreadable;
                    }
                })
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    @Override
    public int getWindow() {
        return Format.LOG_WINDOW;
    }

    @Override
    public int getSealCount() {
        return 1;
    }

    @Override
    public int getProbeDistance() {
        return Format.LOG_WINDOW;
    }

    @Override
    public int getMaxLength() {
        return Format.MAX_LIVE_LOG_CHUNKS;
    }

    @Override
    public long getReplayStart(long highestWritten) {
        return 0;
    }

    private Slot<StoredLogHeader> recordCopies(long offset, LogQuorum.Observation observation) {
        observedCopies.put(offset, observation.copies());
        return observation.slot();
    }
}
