package io.epochstore.server.identity;

import io.epochstore.core.bucket.BucketOwnershipException;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.bucket.RestoreFindings;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.ImportRecords;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.StoreIdentity;
import io.epochstore.protocol.v1.peer.VerifyJoinRequest;
import io.epochstore.protocol.v1.peer.VerifyJoinResponse;
import io.epochstore.runtime.Backoff;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.TaskScope;
import io.epochstore.server.assignment.ClusterOperations;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.CoordinationException;
import io.epochstore.server.assignment.Coordinator;
import io.epochstore.server.controller.ClusterAgent;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node out of its cluster until it has passed the {@link JoinCheck} and its ensemble has the store, and reports
 * a failure if either stops being true. Until then the node sends no heartbeat, so it cannot become an owner or the
 * controller. Thread-safe.
 */
public final class IdentityGuard implements MeterBinder, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IdentityGuard.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration PROBE_CLEANUP_INTERVAL = Duration.ofHours(6);

    private final TaskScope tasks;
    private final IdentityContext context;
    private final GenerationCheck generationCheck;
    private final CopyCheck copyCheck;
    private final RestoredBucketCheck restoredBucketCheck;
    private final JoinCheck joinCheck;
    private final EnsembleArbiter arbiter;
    private final AddedBucketArbiters addedBucketArbiters;
    private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();

    /** By index, why an added bucket is not used. */
    private final Map<Integer, String> bucketConflicts = new ConcurrentSkipListMap<>();

    private volatile Optional<String> conflict = Optional.empty();

    private volatile Runnable verifiedJoinListener = () -> {};

    /** Whether this node waits for another ensemble to release the store. */
    private volatile boolean isStoreRefused;

    /** Each of the format {@code buckets} makes a single attempt for a call. */
    public IdentityGuard(
            Member self,
            UUID clusterId,
            List<ObjectStore> buckets,
            MonitoredBuckets directory,
            Coordinator coordinator,
            JoinTransport transport,
            Environment environment) {
        this.tasks = new TaskScope(environment.scheduler());
        Environment scoped = environment.withScheduler(tasks);
        List<ObjectStore> retryingBuckets = buckets.stream()
                .<ObjectStore>map(bucket -> StoreSession.openStandalone(bucket, scoped, RetryPolicy.BOUNDED))
                .toList();
        this.context = new IdentityContext(
                self,
                clusterId,
                retryingBuckets,
                directory,
                directory.createStoreOwnership(retryingBuckets, scoped),
                coordinator,
                scoped);
        this.generationCheck = new GenerationCheck(context);
        this.copyCheck = new CopyCheck(context, generationCheck);
        this.restoredBucketCheck = new RestoredBucketCheck(context);
        this.joinCheck = new JoinCheck(context, transport, copyCheck);
        this.arbiter = new EnsembleArbiter(context, context.createStripedStore());
        this.addedBucketArbiters = new AddedBucketArbiters(context);
    }

    /** Reads the bucket record, and reverts a relocation that has taken this store for a snapshot. Blocks. */
    public void loadBucketRecord() {
        try {
            context.directory().loadRecord();
            if (context.directory().getRecord().addedBuckets().isEmpty()) {
                return;
            }
        } catch (IncompatibleStoreException _) {
            // An unfinished relocation causes this too. The second read throws it again unless that has been reverted.
        }
        context.ownership().revertFalseRelocation();
        context.directory().loadRecord();
    }

    /**
     * Connects the coordinator, and runs {@code onVerified} on a task once this node may register.
     *
     * @param sendClientHeartbeat runs periodically until then, since an operator's client abandons a silent node
     */
    public void start(Runnable sendClientHeartbeat, Runnable onVerified) {
        context.coordinator().setRegistrationsWatched(true);
        context.coordinator().connect();
        var verified = new AtomicBoolean();
        startTask("identity-tick", () -> {
            while (!verified.get()) {
                context.coordinator().onTick();
                sendClientHeartbeat.run();
                tasks.sleep(ClusterAgent.TICK_INTERVAL);
            }
        });
        startTask("identity-join", () -> {
            awaitVerification();
            // A bootstrap node must first read a restored bucket, to verify that it is complete.
            context.directory().setRestorePolicy(restoredBucketCheck);
            verified.set(true);
            onVerified.run();
            startPeriodicTask("identity-bootstrap-node", EnsembleArbiter.POLL_INTERVAL, this::followBootstrapNode);
            startPeriodicTask("identity-ensemble", EnsembleArbiter.POLL_INTERVAL, this::retainStore);
            startPeriodicTask("identity-generation", EnsembleArbiter.POLL_INTERVAL, generationCheck::advanceGeneration);
            context.directory()
                    .getRecord()
                    .listInUse()
                    .forEach(index -> startTask("identity-bucket", () -> protectBucket(index)));
            tasks.sleep(ProbeObjects.MAX_AGE);
            startPeriodicTask("probe-cleanup", PROBE_CLEANUP_INTERVAL, this::deleteExpiredProbes);
        });
    }

    /** Completes with the reason for which this node must stop. */
    public CompletableFuture<RuntimeException> getFailure() {
        return failure;
    }

    /** Returns why this node cannot join, or which other cluster requests its store. */
    public Optional<String> getConflict() {
        return conflict;
    }

    /** Answers the request of a joining node. */
    public CompletableFuture<VerifyJoinResponse> verifyJoin(VerifyJoinRequest request) {
        return tasks.fork("verify-join", () -> {
            VerifyJoinResponse.Result result = joinCheck.verifyJoin(request);
            if (result == VerifyJoinResponse.Result.PRESENT) {
                verifiedJoinListener.run();
            }
            return VerifyJoinResponse.newBuilder().setResult(result).build();
        });
    }

    /** Runs {@code listener}, which must not block, each time that this node has verified a joining node. */
    public void setVerifiedJoinListener(Runnable listener) {
        verifiedJoinListener = listener;
    }

    /** Accepts the present content of this node's store as a copy, from which each container starts a history. Blocks. */
    public void acceptRestore(long expectedVersion) {
        var operations = new ClusterOperations(context.coordinator());
        context.directory().loadRecord();
        RestoreFindings findings = context.directory().findRestores();
        ClusterView view = context.readFreshView();
        ClusterOperations.checkRestoreVersion(view.assignment(), expectedVersion);
        if (isStoreRefused) {
            throw new IdentityConflictException(conflict.orElse("another cluster uses the store"));
        }
        StoreIdentity attributes = copyCheck.establishAttributes(view);
        // A container that has lost its committed position finds this record, and is imported before it opens.
        new ImportRecords(context.createStripedStore(), context.clusterId())
                .append(context.environment().random().nextLong(1, Long.MAX_VALUE));
        generationCheck.acceptGeneration(findings.unreachable());
        operations.acceptRestore(attributes, findings.unreachable(), expectedVersion);
        var _ = context.ownership().recordAcceptance(context.directory().getRecord());
        findings.restored().forEach(context.directory()::acceptRestoredBucket);
        operations.awaitReopening();
        LOG.warn("An operator has accepted the store {} as a restore", context.getBucketNames());
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder("epochstore.store.conflict", () -> conflict.isPresent() ? 1 : 0)
                .description("1 if another cluster uses or requests the store, or the store is an unverified copy")
                .register(registry);
    }

    @Override
    public void close() {
        tasks.cancel();
    }

    private void awaitVerification() {
        var backoff = new Backoff(
                MIN_RETRY_DELAY, MAX_RETRY_DELAY, context.environment().random());
        for (boolean isRepeated = false; !tryVerify(isRepeated); isRepeated = true) {
            tasks.sleep(conflict.isPresent() ? EnsembleArbiter.POLL_INTERVAL : backoff.nextDelay());
        }
        setConflict(Optional.empty());
    }

    private boolean tryVerify(boolean isRepeated) {
        try {
            if (isRepeated) {
                // An operator may have relocated a bucket meanwhile.
                context.directory().loadRecord();
            }
            if (!joinCheck.tryJoin()) {
                return false;
            }
            if (!tryAcquireStore()) {
                // The first controller then knows which nodes to expect, and need not wait for further ones.
                context.coordinator().enableRegistration();
                return false;
            }
            UUID storeId =
                    context.ownership().recordAcceptance(context.directory().getRecord());
            ClusterView view = context.readFreshView();
            return joinCheck.hasJoined(view) && copyCheck.tryRecordStore(view, storeId);
        } catch (IdentityConflictException | BucketOwnershipException exception) {
            setConflict(Optional.ofNullable(exception.getMessage()));
        } catch (ObjectStoreException | CorruptObjectException exception) {
            LOG.warn("The verification of the store will be repeated: {}", exception.getMessage());
            tasks.sleep(EnsembleArbiter.POLL_INTERVAL);
        } catch (CoordinationException exception) {
            LOG.debug("The verification of the store waits for ZooKeeper", exception);
        }
        return false;
    }

    private boolean tryAcquireStore() {
        try {
            boolean acquired = arbiter.tryAcquireStore(addedBucketArbiters::acquireBuckets);
            if (acquired) {
                isStoreRefused = false;
            }
            return acquired;
        } catch (IdentityConflictException refusal) {
            isStoreRefused = true;
            throw refusal;
        }
    }

    /** A node that started while this one had no session and gave no answer has become the bootstrap node. */
    private void followBootstrapNode() {
        if (!joinCheck.hasJoined(context.coordinator().getView())) {
            var _ = joinCheck.tryJoin();
        }
    }

    private void retainStore() {
        addedBucketArbiters.startRefusals();
        setConflict(arbiter.retainStore()
                .or(() -> bucketConflicts.values().stream().findFirst())
                .or(restoredBucketCheck::findConflict));
    }

    /** Returns once bucket {@code index} records this store as its owner. One that was added in format 3 has no record. */
    private void protectBucket(int index) {
        while (true) {
            try {
                if (context.directory().tryProtectBucket(index)) {
                    bucketConflicts.remove(index);
                    return;
                }
            } catch (BucketOwnershipException exception) {
                bucketConflicts.put(index, String.valueOf(exception.getMessage()));
            } catch (ObjectStoreException
                    | CorruptObjectException
                    | IncompatibleStoreException
                    | IllegalArgumentException exception) {
                LOG.debug("The owner of bucket {} will be read again", index, exception);
            }
            tasks.sleep(EnsembleArbiter.POLL_INTERVAL);
        }
    }

    private void deleteExpiredProbes() {
        for (int index : context.directory().getRecord().listInUse()) {
            ObjectStore bucket = StoreSession.openStandalone(
                    context.directory().getBucket(index), context.environment(), RetryPolicy.BOUNDED);
            new ProbeObjects(bucket, context.environment()).deleteExpiredObjects();
        }
    }

    private void setConflict(Optional<String> latest) {
        if (!latest.equals(conflict)) {
            conflict = latest;
            latest.ifPresentOrElse(
                    description -> LOG.error("Store conflict: {}", description),
                    () -> LOG.info("The store conflict has ended"));
        }
    }

    private void startPeriodicTask(String name, Duration interval, Runnable action) {
        startTask(name, () -> {
            while (!tasks.isCancelled()) {
                try {
                    action.run();
                } catch (ObjectStoreException | CorruptObjectException | CoordinationException exception) {
                    LOG.debug("Task {} will be repeated", name, exception);
                }
                tasks.sleep(interval);
            }
        });
    }

    private void startTask(String name, Runnable action) {
        tasks.start(name, () -> {
            try {
                action.run();
            } catch (RuntimeException exception) {
                if (!tasks.isCancelled()) {
                    LOG.error("This node stops: {}", exception.getMessage());
                    failure.complete(exception);
                }
            }
        });
    }
}
