package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of a run, their faults, and an operator who changes them. A key names its bucket, so one simulated store holds
 * the objects of all containers. Log buckets fail in turn, and any bucket may be slow or down for a while.
 */
public final class SimulatedBuckets {
    public static final UUID CLUSTER_ID = new UUID(1, 2);

    /** Set {@code simulation.logBuckets} to 0, 1 or 3 for runs that all have that many. */
    private static final int FIXED_LOG_BUCKET_COUNT = Integer.getInteger("simulation.logBuckets", -1);

    private static final int NO_BUCKET = Integer.MIN_VALUE;
    private static final int STEPS_PER_FAULT = 20;
    private static final int STEPS_PER_CHANGE = 100;
    private static final StoreFault FAILURE = new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT);
    private static final TemporaryFault NO_FAULT = new TemporaryFault(NO_BUCKET, FAILURE, 0);

    private final Simulation simulation;
    private final RandomChoices choices;
    private final ClusterRecord cluster;
    private final Environment operator;
    private final BucketEditor editor;

    /** What the operator, who meets no faults, sees of the containers. */
    private final ObjectStore noObjects = new InMemoryObjectStore(() -> 0);

    /** The objects of each bucket that belong to no container. */
    private final Map<Integer, InMemoryObjectStore> clusterObjects = new HashMap<>();

    private BucketRecord latestRecord;
    private int maxBucketCount;
    private int plannedLogBucketCount;
    private int lostBucket = NO_BUCKET;
    private final Map<Integer, Duration> clockSkews = new HashMap<>();
    private int lossyBucket = NO_BUCKET;
    private Set<Integer> bucketsWithDeniedListings = Set.of();
    private ObjectStoreException.Kind listingFailureKind = ObjectStoreException.Kind.REJECTED;
    private final Map<String, byte[]> lostClusterObjects = new HashMap<>();
    private TemporaryFault temporaryFault = NO_FAULT;

    /** What the operator knows of the containers when it retires a log bucket. */
    public interface Retirements {
        boolean isNeeded(int bucket, BucketRecord latestRecord);

        void onRetired(int bucket);
    }

    private record TemporaryFault(int bucket, StoreFault fault, long endMillis) {}

    public SimulatedBuckets(Simulation simulation, Environment operator, int formatBucketCount, int logBucketCount) {
        this.simulation = simulation;
        choices = new RandomChoices(simulation.newRandom());
        cluster = new ClusterRecord(CLUSTER_ID, 1, Collections.nCopies(formatBucketCount, "bucket"));
        for (int index = 0; index < formatBucketCount; index++) {
            getClusterObjects(index).create(ClusterRecord.KEY, Unpooled.wrappedBuffer(new byte[1]));
        }
        this.operator = operator;

        editor = new BucketEditor(
                cluster, openFormatBuckets(noObjects, operator), createConnector(noObjects, operator), operator);
        latestRecord = editor.readRecord();
        addBuckets(Role.LOG, logBucketCount, List.of());
    }

    /** Returns a random layout, whose log buckets are sometimes added during the run. */
    public static SimulatedBuckets drawLayout(Simulation simulation, Environment operator, RandomChoices choices) {
        int formatBucketCount = choices.drawElement(List.of(1, 3));
        int logBucketCount =
                FIXED_LOG_BUCKET_COUNT < 0 ? choices.drawElement(List.of(0, 0, 0, 1, 3, 3)) : FIXED_LOG_BUCKET_COUNT;
        int initialCount = choices.drawOneIn(4) ? 0 : logBucketCount;
        var buckets = new SimulatedBuckets(simulation, operator, formatBucketCount, initialCount);
        buckets.plannedLogBucketCount = logBucketCount - initialCount;
        // A cluster of one bucket stays so in half of the runs.
        buckets.maxBucketCount = formatBucketCount
                + logBucketCount
                + (logBucketCount > 0 ? 2 : choices.random().nextInt(2));
        return buckets;
    }

    /** Returns the directory of a node that reaches the objects of all containers through {@code objects}. */
    public MonitoredBuckets openDirectory(ObjectStore objects, Environment node) {
        var directory =
                new MonitoredBuckets(cluster, openFormatBuckets(objects, node), createConnector(objects, node), node);
        // After a failure, the node starts with an old record and finds the later ones at a tick.
        var _ = node.scheduler().forkAction("load-record", directory::loadRecord);
        tickRepeatedly(directory, node.scheduler().newSerialExecutor());
        return directory;
    }

    public Environment getOperator() {
        return operator;
    }

    /** A node divides its connections between this many buckets. */
    public int getMaxBucketCount() {
        return maxBucketCount;
    }

    public boolean hasTemporaryFault() {
        return simulation.getTimeMillis() < temporaryFault.endMillis();
    }

    public Optional<StoreFault> chooseFault(StoreRequest request) {
        return request.operation() == StoreRequest.Operation.LIST ? Optional.empty() : findFault(locate(request.key()));
    }

    public void runStep(Retirements retirements) {
        List<Integer> logBuckets = latestRecord.listActive(Role.LOG);
        if (logBuckets.size() > 1 && choices.drawOneIn(STEPS_PER_FAULT)) {
            lostBucket = choices.drawOneIn(4) ? NO_BUCKET : choices.drawElement(logBuckets);
        }
        if (latestRecord.getBucketCount() > 1
                && simulation.getTimeMillis() >= temporaryFault.endMillis()
                && choices.drawOneIn(STEPS_PER_FAULT)) {
            temporaryFault = new TemporaryFault(
                    choices.drawElement(latestRecord.listInUse()),
                    choices.drawOneIn(3) ? FAILURE : new StoreFault.Delay(choices.drawDuration(200, 1000)),
                    simulation.getTimeMillis() + choices.drawMagnitude(2000, 12_000));
        }
        boolean hasRoom = latestRecord.getBucketCount() + plannedLogBucketCount < maxBucketCount;
        if (plannedLogBucketCount > 0 && choices.drawOneIn(STEPS_PER_CHANGE)) {
            addBuckets(Role.LOG, plannedLogBucketCount, List.of());
            plannedLogBucketCount = 0;
        } else if (hasRoom && !logBuckets.isEmpty() && choices.drawOneIn(2 * STEPS_PER_CHANGE)) {
            addBuckets(
                    Role.LOG,
                    1,
                    List.of(logBuckets.contains(lostBucket) ? lostBucket : choices.drawElement(logBuckets)));
        } else if (hasRoom && choices.drawOneIn(5 * STEPS_PER_CHANGE)) {
            addChunkBucket();
        }
        for (int index : latestRecord.listInUse()) {
            if (latestRecord.getState(index) == State.RETIRING
                    && choices.drawOneIn(3)
                    && !retirements.isNeeded(index, latestRecord)) {
                latestRecord = editor.completeRetirement(index);
                retirements.onRetired(index);
            }
        }
    }

    /** Fails the probes and listings of {@code bucket}, and the requests for which {@link #chooseFault} is asked. */
    public void loseBucket(int bucket) {
        lostBucket = bucket;
    }

    public List<Integer> listLogBuckets() {
        return latestRecord.listActive(Role.LOG);
    }

    /** Declares that the log bucket {@code bucket} loses objects, so that the outage of any other must end. */
    public void setLossyBucket(int bucket) {
        lossyBucket = bucket;
    }

    /** Makes the bucket of {@link #setLossyBucket} lose its identity until {@link #restoreBucket}. */
    public void loseIdentity() {
        Map<String, byte[]> objects = getClusterObjects(lossyBucket).getObjects();
        lostClusterObjects.putAll(objects);
        objects.clear();
    }

    /** Ends the faults that stop containers. */
    public void endTemporaryFault() {
        if (lossyBucket != NO_BUCKET && lostBucket != lossyBucket) {
            lostBucket = NO_BUCKET;
        }
        temporaryFault = NO_FAULT;
    }

    /** Ends the outage of a log bucket. Until then, the cluster must work as if that bucket were lost. */
    public void restoreBucket() {
        getClusterObjects(lossyBucket).getObjects().putAll(lostClusterObjects);
        lostBucket = NO_BUCKET;
    }

    public void setDeniedListings(Set<Integer> buckets) {
        setFailingListings(buckets, ObjectStoreException.Kind.REJECTED);
    }

    public void setFailingListings(Set<Integer> buckets, ObjectStoreException.Kind failureKind) {
        bucketsWithDeniedListings = buckets;
        listingFailureKind = failureKind;
    }

    /** Makes {@code bucket} report a time that is {@code skew} ahead, whatever the skew of the store's clock. */
    public void setClockSkew(int bucket, Duration skew) {
        clockSkews.put(bucket, skew);
    }

    /** Returns the stored pause of retention, as the operator sees it. */
    public RetentionPauseRecords openPauseRecords() {
        return new RetentionPauseRecords(
                BucketRouter.of(openFormatBuckets(noObjects, operator), operator.scheduler()), cluster.clusterId());
    }

    /** Replaces the log bucket {@code index}, which then is retiring. */
    public void beginReplacement(int index) {
        addBuckets(Role.LOG, 1, List.of(index));
    }

    /** Replaces the lost log bucket, and retires it without waiting for the containers. */
    public void replaceLostBucket() {
        replaceLostBuckets(List.of(lostBucket));
    }

    /** Replaces the log buckets {@code indexes}, and retires them without waiting for the containers. */
    public void replaceLostBuckets(List<Integer> indexes) {
        addBuckets(Role.LOG, indexes.size(), indexes);
        indexes.forEach(index -> latestRecord = editor.completeRetirement(index));
    }

    /** Makes the chunk bucket {@code index} lose its identity, and retires it. */
    public void retireLostChunkBucket(int index) {
        getClusterObjects(index).getObjects().clear();
        editor.retireLostChunkBuckets(List.of(index));
        latestRecord = editor.readRecord();
    }

    public void addLogBuckets(int count) {
        addBuckets(Role.LOG, count, List.of());
    }

    public void addChunkBucket() {
        addBuckets(Role.CHUNK, 1, List.of());
    }

    /** A bucket's URI is its index. */
    private void addBuckets(Role role, int count, List<Integer> retiringIndexes) {
        int firstIndex = latestRecord.getBucketCount();
        latestRecord = editor.changeBuckets(
                role,
                IntStream.range(firstIndex, firstIndex + count)
                        .mapToObj(Integer::toString)
                        .toList(),
                retiringIndexes);
    }

    /** Returns whether {@code key} is in a bucket that the operator may have emptied. */
    public boolean isRetired(String key) {
        return latestRecord.isRetired(locate(key));
    }

    private static void tickRepeatedly(MonitoredBuckets directory, SerialExecutor executor) {
        var _ = executor.schedule(MonitoredBuckets.TICK_INTERVAL, () -> {
            directory.onTick(false);
            tickRepeatedly(directory, executor);
        });
    }

    private Optional<StoreFault> findFault(int bucket) {
        if (bucket == lostBucket) {
            return Optional.of(FAILURE);
        }
        return bucket == temporaryFault.bucket() && simulation.getTimeMillis() < temporaryFault.endMillis()
                ? Optional.of(temporaryFault.fault())
                : Optional.empty();
    }

    private int locate(String key) {
        return BucketLayout.of(cluster.bucketNames().size()).locate(key);
    }

    private InMemoryObjectStore getClusterObjects(int index) {
        return clusterObjects.computeIfAbsent(index, _ -> new InMemoryObjectStore(() -> 0));
    }

    private List<BucketView> openFormatBuckets(ObjectStore objects, Environment environment) {
        return IntStream.range(0, cluster.bucketNames().size())
                .mapToObj(index -> new BucketView(objects, index, environment))
                .toList();
    }

    private BucketConnector createConnector(ObjectStore objects, Environment environment) {
        return uri -> new BucketView(objects, Integer.parseInt(uri), environment);
    }

    /** One bucket. The simulated store applies the faults to the requests whose keys tell their bucket. */
    private final class BucketView extends ForwardingObjectStore {
        private final int index;
        private final Scheduler scheduler;
        private final Clock clock;

        /** The value of {@link #readSuspendedNanos} at the start of the latest request that this bucket answered. */
        private long confirmedSuspendedNanos;

        BucketView(ObjectStore objects, int index, Environment environment) {
            super(objects);
            this.index = index;
            scheduler = environment.scheduler();
            clock = environment.clock();
            confirmedSuspendedNanos = readSuspendedNanos();
        }

        @Override
        public CreateResult create(String key, ByteBuf content) {
            return sendRequest(() -> selectStore(key).create(key, content));
        }

        @Override
        public Optional<ObjectContent> read(String key, ByteRange range) {
            return sendRequest(() -> selectStore(key).read(key, range));
        }

        @Override
        public ListPage list(String prefix, @Nullable String cursor) {
            applyFault();
            if (bucketsWithDeniedListings.contains(index)) {
                throw new ObjectStoreException(listingFailureKind, "injected denial of a listing");
            }
            ListPage page = delegate.list(prefix, cursor);
            return new ListPage(
                    page.objects().stream()
                            .filter(entry -> locate(entry.key()) == index)
                            .toList(),
                    page.nextCursor());
        }

        @Override
        public String getName() {
            return Integer.toString(index);
        }

        /** After a suspension, only a response of this bucket corrects its estimate. */
        @Override
        public OptionalLong estimateTimeMillis() {
            long lagMillis = TimeUnit.NANOSECONDS.toMillis(readSuspendedNanos() - confirmedSuspendedNanos);
            return lagMillis > 0 || clockSkews.containsKey(index)
                    ? OptionalLong.of(simulation.getTimeMillis()
                            + clockSkews.getOrDefault(index, Duration.ZERO).toMillis()
                            - lagMillis)
                    : super.estimateTimeMillis();
        }

        private long readSuspendedNanos() {
            return simulation.getElapsedTime().toNanos() - clock.nanoTime();
        }

        private <T> T sendRequest(Supplier<T> request) {
            long suspendedNanos = readSuspendedNanos();
            T response = request.get();
            confirmedSuspendedNanos = Math.max(confirmedSuspendedNanos, suspendedNanos);
            return response;
        }

        private ObjectStore selectStore(String key) {
            if (!key.startsWith(ClusterRecord.KEY)
                    && !key.startsWith("buckets/")
                    && !key.startsWith(RetentionPauseRecords.KEY_PREFIX)
                    && !key.startsWith("owner/")
                    && !ProbeObjects.isProbeKey(key)) {
                return delegate;
            }
            applyFault();
            return getClusterObjects(index);
        }

        private void applyFault() {
            StoreFault fault =
                    delegate.equals(noObjects) ? null : findFault(index).orElse(null);
            if (fault instanceof StoreFault.Delay(Duration delay)) {
                scheduler.sleep(delay);
            } else if (fault != null) {
                scheduler.sleep(Duration.ofMillis(10));
                throw new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, "bucket " + index + " is down");
            }
        }
    }
}
