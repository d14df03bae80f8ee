package io.epochstore.core.bucket;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.bucket.MonitoredBucket.Latency;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The buckets of a cluster, as one process measures them. Thread-safe, except that {@link #onTick} is confined to one thread.
 */
public final class MonitoredBuckets implements BucketDirectory {
    /** The period of {@link #onTick}. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(200);

    private static final Logger LOG = LoggerFactory.getLogger(MonitoredBuckets.class);

    private static final int RECORD_POLL_TICKS = 15;

    /** An idle process reads from one of its buckets at this interval. */
    private static final int IDLE_PROBE_TICKS = 10;

    /** The number of buckets to which the others are compared, and which are therefore probed while one may become slow. */
    private static final int REFERENCE_COUNT = 5;

    private final ClusterRecord cluster;
    private final BucketConnector connector;
    private final Environment environment;
    private final ObjectStore store;
    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(MAX_BUCKETS);

    private final AddedBucketOwnership ownership;

    private volatile BucketRecord record;
    private volatile RestorePolicy restorePolicy = RestorePolicy.UNCHECKED;

    /** The retiring buckets of {@link #record} that belong to the original of this store. */
    private volatile List<Integer> unrelocatedBuckets = List.of();

    private long tickCount;
    private CompletableFuture<?> recordPoll = CompletableFuture.completedFuture(null);

    /** {@code verifier} is null for a format bucket, which was verified with the cluster record. */
    private record Entry(MonitoredBucket monitor, @Nullable VerifyingBucket verifier) {
        boolean isVerified() {
            return verifier == null || verifier.isVerified();
        }
    }

    /** Creates a directory that knows only {@code formatBuckets}, each of which makes a single attempt for a call. */
    public MonitoredBuckets(
            ClusterRecord cluster,
            List<? extends ObjectStore> formatBuckets,
            BucketConnector connector,
            Environment environment) {
        this.cluster = cluster;
        this.connector = connector;
        this.environment = environment;
        this.record = BucketRecord.createInitial(formatBuckets.size());
        for (int index = 0; index < formatBuckets.size(); index++) {
            entries.set(index, new Entry(new MonitoredBucket(formatBuckets.get(index), environment), null));
        }
        this.store = new BucketRouter(this, this::getBucket, environment.scheduler());
        this.ownership = new AddedBucketOwnership(cluster, addRetries(getBucket(0)), connector, environment);
    }

    /**
     * Reads the latest bucket record, with bounded retries. Blocks, but for no added bucket.
     *
     * @throws IncompatibleStoreException if the format buckets are copies, and an added bucket is that of the original
     */
    @Override
    public void loadRecord() {
        installRecord(Rereader.withBackoff(environment)
                .rereadOnFailure(new BucketRecords(openRetryingStore(), cluster)::readLatest));
    }

    /**
     * Ticks until each added bucket is verified, or {@code timeout} has elapsed, and returns the others. For a process that
     * does not tick otherwise. Writes nothing. Blocks.
     */
    public List<Integer> findUnusableBuckets(Duration timeout) {
        List<Integer> unverified = new ArrayList<>(record.listInUse());
        unverified.removeIf(index -> getEntry(index).isVerified());
        for (long tick = 0; tick < timeout.dividedBy(TICK_INTERVAL) && !unverified.isEmpty(); tick++) {
            runTick(/* probeAll= */ false, /* mayCreate= */ false);
            environment.scheduler().sleep(TICK_INTERVAL);
            unverified.removeIf(index -> getEntry(index).isVerified() && isReachable(index));
        }
        return unverified;
    }

    /** Each of {@code formatBuckets} retries its requests, and blocks through {@code scoped}. */
    public StoreOwnership createStoreOwnership(List<ObjectStore> formatBuckets, Environment scoped) {
        return new StoreOwnership(cluster, formatBuckets, connector, scoped);
    }

    /**
     * Returns whether bucket {@code index} is retired or records this store as its owner, which it does from now on if it
     * had no owner. Blocks.
     *
     * @throws BucketOwnershipException if it records another owner
     */
    public boolean tryProtectBucket(int index) {
        return record.isRetired(index)
                || unrelocatedBuckets.contains(index)
                || record.findAddedBucket(index)
                        .map(ownership::tryProtectBucket)
                        .orElse(true);
    }

    /** Starts the timeout of {@link #findRestores} for the buckets that give no answer, so that it overlaps other work. */
    public void startRestoreTimeouts() {
        ownership.startRestoreTimeouts(record);
    }

    /** Compares each added bucket with its owner record. Blocks. */
    public RestoreFindings findRestores() {
        return ownership.findRestores(record);
    }

    /** Makes bucket {@code index} count as current, if it was restored. Blocks. */
    public void acceptRestoredBucket(int index) {
        record.findAddedBucket(index).ifPresent(ownership::recordRestore);
    }

    /** Applies {@code policy} to each added bucket before its next request. */
    public void setRestorePolicy(RestorePolicy policy) {
        restorePolicy = policy;
    }

    /** Returns the store that consists of all buckets. It makes a single attempt for each call. */
    public ObjectStore getStore() {
        return store;
    }

    /** Like {@link #getStore}, with bounded retries. Each bucket has its own queue, so a stalled one delays no other. */
    public ObjectStore openRetryingStore() {
        return openRetryingStore(StoreSession.DEFAULT_STANDALONE_CONNECTIONS);
    }

    /** Like {@link #openRetryingStore()}, with up to {@code maxConnections} to each bucket. */
    public ObjectStore openRetryingStore(int maxConnections) {
        Map<Integer, ObjectStore> sessions = new ConcurrentHashMap<>();
        return new BucketRouter(
                this,
                index -> sessions.computeIfAbsent(
                        index,
                        _ -> StoreSession.openStandalone(
                                getBucket(index), environment, RetryPolicy.BOUNDED, maxConnections)),
                environment.scheduler());
    }

    @Override
    public BucketRecord getRecord() {
        return record;
    }

    @Override
    public BucketRecord requireRecord(int number, ObjectStore objects) {
        while (record.number() < number) {
            BucketRecord required = Rereader.withBackoff(environment)
                    .rereadOnFailure(() -> new BucketRecords(objects, cluster).requireRecord(number));
            try {
                installRecord(required);
            } catch (ObjectStoreException failure) {
                // The verification has bounded retries, and a takeover waits for any outage.
                if (!failure.isRetryable()) {
                    throw failure;
                }
            }
        }
        return record;
    }

    @Override
    public ObjectStore getBucket(int index) {
        return getEntry(index).monitor();
    }

    @Override
    public Optional<ObjectStore> openRetiredBucket(int index) {
        return record.findAddedBucket(index).flatMap(ownership::openRetiredBucket);
    }

    @Override
    public void expireVerification(int index) {
        requireNonNull(getEntry(index).verifier()).expireVerification();
    }

    /** Omits the log buckets that are down, since the cluster works without one. A later listing finds their orphans. */
    @Override
    public List<Integer> getListedBuckets() {
        BucketRecord current = record;
        return current.listInUse().stream()
                .filter(index -> current.getRole(index) == Role.CHUNK || isReachable(index))
                .toList();
    }

    /** Takes the less loaded of two random buckets, so that processes which see the same loads do not all choose one. */
    @Override
    public int chooseChunkBucket() {
        BucketRecord current = record;
        List<Integer> candidates = current.listActive(Role.CHUNK);
        candidates = preferBuckets(candidates, index -> getEntry(index).isVerified());
        candidates = preferBuckets(preferBuckets(candidates, this::isReachable), this::isHealthy);
        int chosen = candidates.getFirst();
        if (candidates.size() > 1) {
            int first = candidates.get(environment.random().nextInt(candidates.size()));
            int second = candidates.get(environment.random().nextInt(candidates.size()));
            chosen = getEntry(second).monitor().getInFlightCount()
                            < getEntry(first).monitor().getInFlightCount()
                    ? second
                    : first;
        }
        return chosen == 0 && current.formatBucketCount() == 1 ? HASHED : chosen;
    }

    @Override
    public boolean isReachable(int bucket) {
        return record.isRetired(bucket) || getStatus(bucket).isReachable();
    }

    @Override
    public boolean isUnresponsive(int bucket) {
        return getEntry(bucket).monitor().isUnresponsive();
    }

    @Override
    public boolean isHealthy(int bucket) {
        BucketStatus status = getStatus(bucket);
        return status.isReachable() && !status.slow() && getEntry(bucket).isVerified() && !record.isRetired(bucket);
    }

    @Override
    public Optional<Duration> findMedianReadLatency(int bucket) {
        MonitoredBucket monitor = getEntry(bucket).monitor();
        return record.getRole(bucket) == Role.LOG
                ? monitor.findLowerMedianReadLatency()
                : monitor.findMedianReadLatency();
    }

    /**
     * All buckets may be down, so an alternative to an unreachable one must have answered during its stall. Work stays in a slow
     * bucket whose latency has returned to normal.
     */
    @Override
    public boolean hasBetterAlternative(int bucket) {
        BucketStatus status = getStatus(bucket);
        return !isHealthy(bucket)
                && !status.stallExplained()
                && !(status.isReachable()
                        && status.slow()
                        && !getEntry(bucket).monitor().exceedsPeers())
                && record.listActive(Role.CHUNK).stream()
                        .anyMatch(index -> isHealthy(index)
                                && (status.isReachable()
                                        || getStatus(index).ticksSinceReadOrCreate() < status.stalledTicks() / 2));
    }

    /** Returns the status of {@code bucket} at the last tick. */
    public BucketStatus getStatus(int bucket) {
        return getEntry(bucket).monitor().getStatus();
    }

    /**
     * Updates each bucket's status, and starts the probes and the search for a new record that are due.
     *
     * @param probeAll whether the caller needs proof that each bucket answers
     */
    public void onTick(boolean probeAll) {
        runTick(probeAll, /* mayCreate= */ true);
    }

    private void runTick(boolean probeAll, boolean mayCreate) {
        BucketRecord current = record;
        List<Integer> inUse = current.listInUse();
        for (Role role : Role.values()) {
            List<Integer> peers = inUse.stream()
                    .filter(index -> current.getRole(index) == role)
                    .toList();
            Set<Integer> probed = peers.isEmpty() ? Set.of() : updateStatuses(peers);
            for (int index : peers) {
                Entry entry = getEntry(index);
                entry.monitor()
                        .startProbeIfDue(
                                probeAll || probed.contains(index) || !entry.isVerified(),
                                mayCreate,
                                IDLE_PROBE_TICKS * inUse.size());
            }
        }
        if (++tickCount % RECORD_POLL_TICKS == 0 && recordPoll.isDone()) {
            recordPoll = environment.scheduler().forkAction("poll-bucket-record", this::readLaterRecords);
            Futures.addCallback(
                    recordPoll,
                    _ -> {},
                    failure -> LOG.atLevel(failure instanceof ObjectStoreException ? Level.DEBUG : Level.WARN)
                            .log("Cannot use the next bucket record: {}", failure.getMessage()));
        }
    }

    /** Compares each of {@code peers} to the lower quartile of those that answered last, and returns those that must be probed. */
    private Set<Integer> updateStatuses(List<Integer> peers) {
        Map<Integer, Latency> latencyByBucket = new HashMap<>();
        peers.forEach(
                index -> latencyByBucket.put(index, getEntry(index).monitor().sampleLatency()));
        List<Integer> references = peers.stream()
                .sorted(Comparator.comparing(
                                (Integer index) -> getEntry(index).monitor().exceedsPeers())
                        .thenComparingLong(index -> getStatus(index).ticksSinceReadOrCreate()))
                .limit(REFERENCE_COUNT)
                .toList();
        List<Latency> latencies = references.stream()
                .map(index -> requireNonNull(latencyByBucket.get(index)))
                .toList();
        var quartile = new Latency(
                findLowerQuartile(latencies, Latency::readMillis), findLowerQuartile(latencies, Latency::createMillis));
        Set<Integer> probed = new HashSet<>();
        for (int index : peers) {
            Entry entry = getEntry(index);
            BucketStatus previous = entry.monitor().getStatus();
            if (entry.monitor().compareToPeers(quartile, findPeerNanosPerByte(peers, index))) {
                probed.add(index);
                probed.addAll(references);
            }
            BucketStatus status = entry.monitor().getStatus();
            if (status.stalledTicks() == BucketStatus.UNREACHABLE_TICKS) {
                probed.addAll(peers);
            }
            if (!describeStatus(status).equals(describeStatus(previous))) {
                LOG.warn("Bucket {} is {}", index, describeStatus(status));
            }
            // A bucket may return from an outage without its objects.
            if (entry.verifier() != null && !status.isReachable()) {
                entry.verifier().expireVerification();
            }
        }
        return probed;
    }

    /** Returns the median for the uploads to the {@code peers} other than {@code bucket}. */
    private OptionalDouble findPeerNanosPerByte(List<Integer> peers, int bucket) {
        double[] sorted = peers.stream()
                .filter(index -> index != bucket)
                .flatMapToDouble(index -> getEntry(index).monitor().findUploadNanosPerByte().stream())
                .sorted()
                .toArray();
        return sorted.length == 0 ? OptionalDouble.empty() : OptionalDouble.of(sorted[sorted.length / 2]);
    }

    private static String describeStatus(BucketStatus status) {
        if (!status.isReachable()) {
            return "unreachable";
        }
        return status.slow() ? "much slower than the others" : "healthy again";
    }

    private static long findLowerQuartile(List<Latency> latencies, ToLongFunction<Latency> millis) {
        return latencies.stream().mapToLong(millis).sorted().toArray()[(latencies.size() - 1) / 4];
    }

    private static List<Integer> preferBuckets(List<Integer> candidates, Predicate<Integer> isPreferred) {
        List<Integer> preferred = candidates.stream().filter(isPreferred).toList();
        return preferred.isEmpty() ? candidates : preferred;
    }

    private Entry getEntry(int bucket) {
        Entry entry = entries.get(bucket == HASHED ? 0 : bucket);
        return entry != null ? entry : addEntry(bucket);
    }

    private Entry addEntry(int index) {
        var verifier = new VerifyingBucket(
                () -> getListedBuckets().contains(index),
                () -> restorePolicy.getVersion(),
                () -> openAddedBucket(index),
                environment);
        var entry = new Entry(new MonitoredBucket(verifier, environment), verifier);
        return Objects.requireNonNullElse(entries.compareAndExchange(index, null, entry), entry);
    }

    private void readLaterRecords() {
        BucketRecord known = record;
        BucketRecord latest = new BucketRecords(store, cluster).readLatestFrom(known);
        if (latest.number() > known.number()) {
            installRecord(latest);
        }
    }

    private void installRecord(BucketRecord next) {
        List<Integer> unrelocated = ownership.verifyRecord(next);
        synchronized (this) {
            if (next.number() > record.number()) {
                for (int index = 0; index < next.getBucketCount(); index++) {
                    if (next.isRetired(index)) {
                        requireNonNull(getEntry(index).verifier()).retire();
                    }
                }
                BucketRecord previous = record;
                unrelocatedBuckets = unrelocated;
                record = next;
                for (int index = previous.formatBucketCount(); index < previous.getBucketCount(); index++) {
                    if (unrelocated.contains(index) || !findUri(previous, index).equals(findUri(next, index))) {
                        expireVerification(index);
                    }
                }
            }
        }
    }

    private static Optional<String> findUri(BucketRecord buckets, int index) {
        return buckets.findAddedBucket(index).map(AddedBucket::uri);
    }

    /** A wrong identity counts as an outage, since an operator can put the right bucket back. */
    private ObjectStore openAddedBucket(int index) {
        try {
            if (index >= record.getBucketCount()) {
                readLaterRecords();
            }
            AddedBucket expected = record.findAddedBucket(index)
                    .orElseThrow(() -> new IncompatibleStoreException(AddedBucketOwnership.describeUnlisted(index)));
            if (unrelocatedBuckets.contains(index)) {
                throw new IncompatibleStoreException(AddedBucketOwnership.describeUnrelocated(record, index));
            }
            ObjectStore bucket = connector.openCheckedBucket(expected);
            if (!new BucketRecords(store, cluster).readIdentity(bucket).equals(Optional.of(expected.id()))) {
                throw new IncompatibleStoreException(
                        expected.uri() + " lacks the identity that it got when it was added");
            }
            ownership.verifyOwner(expected, bucket);
            restorePolicy.verifyBucket(index, () -> ownership.isRestored(expected, bucket));
            return bucket;
        } catch (IncompatibleStoreException | CorruptObjectException | IllegalArgumentException failure) {
            throw new ObjectStoreException(
                    ObjectStoreException.Kind.TRANSIENT,
                    "cannot use bucket " + index + ": " + failure.getMessage(),
                    failure);
        }
    }

    private ObjectStore addRetries(ObjectStore delegate) {
        return StoreSession.openStandalone(delegate, environment, RetryPolicy.BOUNDED);
    }
}
