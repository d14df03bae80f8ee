package io.epochstore.cli.config;

import io.epochstore.core.bucket.BucketConnector;
import io.epochstore.core.bucket.StoreOutages;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Applies a node's safety checks to the added buckets, and looks for new lifecycle rules in all buckets while the node runs.
 * A running node stops only for a finding that loses data. A bucket that gives no answer stops no node, and is checked later.
 * The methods of {@link BucketConnector} are thread-safe; one task at a time calls the others.
 */
public final class BucketSafetyMonitor implements BucketConnector {
    /** How long a starting node waits for the settings of an added bucket, which may be down. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration CHECK_INTERVAL = Duration.ofMinutes(1);

    private final BucketSafetyOption safety;
    private final S3Stores formatBuckets;
    private final BucketRecords records;
    private final Environment environment;
    private final Scheduler scheduler;

    /** By URI, the latest check of an added bucket's server, checksums and creates. */
    private final Map<String, CompletableFuture<Void>> writeChecks = new ConcurrentHashMap<>();

    /** Fails with the first finding of any of {@link #writeChecks}. */
    private final CompletableFuture<Void> writeCheckFailure = new CompletableFuture<>();

    private BucketRecord latest;

    BucketSafetyMonitor(
            BucketSafetyOption safety, S3Stores formatBuckets, ClusterRecord cluster, Environment environment) {
        this.safety = safety;
        this.formatBuckets = formatBuckets;
        this.records = new BucketRecords(formatBuckets.getRetryingStore(), cluster);
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.latest = BucketRecord.createInitial(cluster.bucketNames().size());
    }

    /**
     * Starts to check the server and settings of each added bucket, and returns an action that waits for that and throws if one is
     * unsafe. Only reads, since the store may be a copy. Blocks, but for no added bucket.
     */
    public Runnable startSettingsChecks() {
        latest = StoreOutages.awaitResult(environment, records::readLatest);
        List<CompletableFuture<Void>> checks = listActiveBuckets().stream()
                .map(entry -> scheduler.forkAction(
                        "check-bucket",
                        () -> checkBucket(entry, bucket -> {
                            if (entry.unsafeAccepted()) {
                                safety.verifyReadableRules(bucket);
                            } else if (entry.storeId() == null) {
                                // An entry of format 3 does not record whether the operator has accepted its settings.
                                safety.verifyServers(bucket);
                                safety.verifyLifecycleRules(bucket);
                            } else {
                                safety.verifySettings(bucket, ClusterRecord.KEY);
                            }
                        })))
                .toList();
        CompletableFuture<Boolean> answeredOrTimedOut = scheduler.fork(
                "await-checks",
                () -> scheduler.awaitCompletion(
                        CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new)), START_TIMEOUT));
        return () -> {
            scheduler.awaitCompletion(answeredOrTimedOut);
            checks.stream().filter(CompletableFuture::isDone).forEach(Futures::getCompleted);
        };
    }

    /** Blocks until a bucket is unsafe, and then throws. The node must have verified that the buckets are its own. */
    public void monitorBuckets() {
        while (true) {
            checkAllBuckets();
            if (scheduler.awaitCompletion(writeCheckFailure, CHECK_INTERVAL)) {
                Futures.getCompleted(writeCheckFailure);
            }
        }
    }

    /** Makes one round of {@link #monitorBuckets}. */
    public void checkAllBuckets() {
        ignoreOutage(() -> latest = records.readLatestFrom(latest));
        ignoreOutage(() -> safety.verifyLifecycleRules(formatBuckets));
        for (AddedBucket entry : listActiveBuckets()) {
            checkBucket(entry, entry.unsafeAccepted() ? safety::verifyReadableRules : safety::verifyLifecycleRules);
            if (!hasPassedWriteCheck(entry)) {
                checkBucket(entry, _ -> awaitWriteCheck(entry));
            }
        }
    }

    @Override
    public ObjectStore openBucket(String uri) {
        return formatBuckets.openBucket(uri);
    }

    /** No new epoch uses a retiring bucket, and its retirement needs seals even if it is unsafe. */
    @Override
    public ObjectStore openCheckedBucket(AddedBucket entry) {
        return entry.state() == State.ACTIVE ? new CheckedBucket(entry) : openBucket(entry.uri());
    }

    private boolean hasPassedWriteCheck(AddedBucket entry) {
        CompletableFuture<Void> check = writeChecks.get(entry.uri());
        return check != null && check.state() == Future.State.SUCCESS;
    }

    /** Throws {@link IllegalArgumentException} for a finding. Concurrent callers share one check. */
    private void awaitWriteCheck(AddedBucket entry) {
        scheduler.await(writeChecks.compute(
                entry.uri(),
                (_, previous) -> previous == null || previous.isCompletedExceptionally()
                        ? scheduler.forkAction("check-writes", () -> verifyWrites(entry))
                        : previous));
    }

    private void verifyWrites(AddedBucket entry) {
        if (writeCheckFailure.isDone()) {
            // The node is stopping, and a repeated probe could miss a race that the first one has found.
            Futures.getCompleted(writeCheckFailure);
        }
        S3Stores bucket = formatBuckets.selectBucket(entry.uri());
        try {
            if (!entry.unsafeAccepted()) {
                safety.verifyServers(bucket);
                safety.verifyChecksums(bucket);
            }
            bucket.verifyAtomicCreate();
        } catch (IllegalArgumentException finding) {
            writeCheckFailure.completeExceptionally(finding);
            throw finding;
        }
    }

    /** An unsafe log bucket can be replaced, and its retirement needs running nodes. */
    private List<AddedBucket> listActiveBuckets() {
        return latest.addedBuckets().stream()
                .filter(bucket -> bucket.state() == State.ACTIVE)
                .toList();
    }

    private void checkBucket(AddedBucket entry, Consumer<S3Stores> check) {
        S3Stores bucket;
        try {
            bucket = formatBuckets.selectBucket(entry.uri());
        } catch (IllegalArgumentException _) {
            // The node counts a bucket whose URI it cannot resolve as unreachable, and reports that elsewhere.
            return;
        }
        ignoreOutage(() -> {
            // A bucket that is deleted, emptied or denies all access is in an outage, whatever its settings are.
            if (bucket.getStore().exists(ClusterRecord.KEY)) {
                check.accept(bucket);
            }
        });
    }

    private static void ignoreOutage(Runnable check) {
        try {
            check.run();
        } catch (ObjectStoreException | CorruptObjectException | IncompatibleStoreException failure) {
            LoggerFactory.getLogger(BucketSafetyMonitor.class).debug("A bucket will be checked later", failure);
        }
    }

    /** Delays only creates, so that a bucket that refuses the PUTs of the check can still be read. */
    private final class CheckedBucket extends ForwardingObjectStore {
        private final AddedBucket entry;

        CheckedBucket(AddedBucket entry) {
            super(openBucket(entry.uri()));
            this.entry = entry;
        }

        @Override
        public CreateResult create(String key, ByteBuf content) {
            try {
                awaitWriteCheck(entry);
            } catch (IllegalArgumentException finding) {
                throw new ObjectStoreException(
                        ObjectStoreException.Kind.TRANSIENT,
                        "cannot write in " + entry.uri() + ": " + finding.getMessage(),
                        finding);
            }
            return delegate.create(key, content);
        }

        @Override
        public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler taskScheduler) {
            return hasPassedWriteCheck(entry)
                    ? delegate.createAsync(key, content, taskScheduler)
                    : super.createAsync(key, content, taskScheduler);
        }

        @Override
        public CompletableFuture<Optional<ObjectContent>> readAsync(
                String key, ByteRange range, Scheduler taskScheduler) {
            return delegate.readAsync(key, range, taskScheduler);
        }
    }
}
