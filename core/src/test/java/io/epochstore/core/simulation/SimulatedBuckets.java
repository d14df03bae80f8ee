package io.epochstore.core.simulation;

import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of a run, and their faults. A key names its bucket, so one simulated store holds them all. Log buckets fail in
 * turn, chunk buckets become slow, and the nodes' opinion of both is late or wrong.
 */
public final class SimulatedBuckets {
    /** Set {@code simulation.logBuckets} to 0, 1 or 3 for runs that all have that many. */
    private static final int FIXED_LOG_BUCKET_COUNT = Integer.getInteger("simulation.logBuckets", -1);

    private static final int NO_BUCKET = Integer.MIN_VALUE;
    private static final int STEPS_PER_CHANGE = 20;
    private static final Duration DETECTION_DELAY = Duration.ofMillis(600);

    private final Simulation simulation;
    private final RandomChoices choices;
    private final BucketRecord finalRecord;
    private BucketRecord currentRecord;
    private int failedBucket = NO_BUCKET;
    private int unreachableBucket = NO_BUCKET;
    private int slowBucket = NO_BUCKET;

    public SimulatedBuckets(Simulation simulation, int formatBucketCount, int logBucketCount) {
        this.simulation = simulation;
        this.choices = new RandomChoices(simulation.newRandom());
        var logBucket = new BucketRecord.AddedBucket(
                SimulatedCluster.CLUSTER_ID,
                BucketRecord.Role.LOG,
                BucketRecord.State.ACTIVE,
                "log",
                new BucketRecord.Origin("bucket", List.of()));
        currentRecord = BucketRecord.createInitial(formatBucketCount);
        finalRecord = logBucketCount == 0
                ? currentRecord
                : new BucketRecord(1, formatBucketCount, Collections.nCopies(logBucketCount, logBucket));
        currentRecord = finalRecord;
    }

    /** Returns a random layout, whose log buckets are sometimes added during the run. */
    static SimulatedBuckets drawLayout(Simulation simulation, RandomChoices choices) {
        int formatBucketCount = choices.drawElement(List.of(1, 3));
        var buckets = new SimulatedBuckets(
                simulation,
                formatBucketCount,
                FIXED_LOG_BUCKET_COUNT < 0 ? choices.drawElement(List.of(0, 0, 0, 1, 3, 3)) : FIXED_LOG_BUCKET_COUNT);
        if (choices.drawOneIn(4)) {
            buckets.currentRecord = BucketRecord.createInitial(formatBucketCount);
        }
        return buckets;
    }

    /** Returns the directory of a node that reaches every bucket through {@code objects}. */
    public BucketDirectory openDirectory(ObjectStore objects) {
        return new BucketDirectory() {
            @Override
            public BucketRecord getRecord() {
                return currentRecord;
            }

            @Override
            public BucketRecord requireRecord(int number, ObjectStore unused) {
                return currentRecord;
            }

            @Override
            public ObjectStore getBucket(int index) {
                return new ForwardingObjectStore(objects) {
                    @Override
                    public ListPage list(String prefix, @Nullable String cursor) {
                        ListPage page = delegate.list(prefix, cursor);
                        return new ListPage(
                                page.objects().stream()
                                        .filter(entry -> locate(entry.key()) == index)
                                        .toList(),
                                page.nextCursor());
                    }
                };
            }

            @Override
            public List<Integer> getListedBuckets() {
                return currentRecord.listInUse().stream()
                        .filter(this::isReachable)
                        .toList();
            }

            @Override
            public int chooseChunkBucket() {
                return getFormatBucketCount() == 1
                        ? HASHED
                        : choices.drawElement(currentRecord.listActive(BucketRecord.Role.CHUNK).stream()
                                .filter(this::isHealthy)
                                .toList());
            }

            @Override
            public boolean isReachable(int bucket) {
                return bucket != unreachableBucket;
            }

            @Override
            public boolean isHealthy(int bucket) {
                return isReachable(bucket) && bucket != slowBucket;
            }
        };
    }

    /** A node divides its connections between this many buckets. */
    int getMaxBucketCount() {
        return finalRecord.getBucketCount();
    }

    Optional<StoreFault> chooseFault(StoreRequest request) {
        return BucketLayout.parseBucket(request.key()) == failedBucket
                ? Optional.of(new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT))
                : Optional.empty();
    }

    void runStep() {
        if (choices.drawOneIn(4 * STEPS_PER_CHANGE)) {
            currentRecord = finalRecord;
        }
        if (currentRecord.formatBucketCount() > 1 && choices.drawOneIn(STEPS_PER_CHANGE)) {
            slowBucket = choices.random().nextInt(currentRecord.getBucketCount());
        }
        List<Integer> logBuckets = currentRecord.listActive(BucketRecord.Role.LOG);
        if (logBuckets.size() > 1 && choices.drawOneIn(STEPS_PER_CHANGE)) {
            failBucket(choices.drawOneIn(4) ? NO_BUCKET : choices.drawElement(logBuckets));
        }
    }

    /** Ends the outage of a log bucket. Until then, the cluster must work as if that bucket were lost. */
    void restoreBucket() {
        failBucket(NO_BUCKET);
        unreachableBucket = NO_BUCKET;
    }

    private void failBucket(int bucket) {
        failedBucket = bucket;
        simulation.schedule(DETECTION_DELAY, () -> unreachableBucket = failedBucket);
    }
}
