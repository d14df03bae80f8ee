package io.epochstore.core.container;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BackoffRereader;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.recovery.TakeoverBudget;
import io.epochstore.core.state.epoch.DamageRegistry;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.TaskScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The tasks and store access of one epoch, from its prefetch to its end, and the takeover that claims it. Confined to
 * the container's executor.
 */
final class EpochScope {
    /** Bounds the warm-up, so that its cost does not depend on the number of segments or writers. */
    private static final int WARM_UP_ROW_COUNT = 4096;

    private final String nodeId;
    private final TaskScope tasks;
    private final Environment environment;
    private final BucketSessions sessions;
    private final DamageRegistry damage;
    private final ContainerStore store;
    private final TableStore tableStore;
    private final TakeoverBudget.Account takeoverAccount;
    private final Takeover takeover;
    private CompletableFuture<?> latestTakeoverStep = CompletableFuture.completedFuture(null);

    record Claim(RecoveredState state, ContainerStatus.TakeoverCost cost) {}

    EpochScope(NodeResources node, int containerId, long loadBytesPerSecond) {
        nodeId = node.nodeId();
        tasks = new TaskScope(RequestTag.propagateThrough(node.environment().scheduler()));
        environment = node.environment().withScheduler(tasks);
        sessions = new BucketSessions(node.schedulers(), RetryPolicy.UNLIMITED);
        damage = new DamageRegistry(containerId, environment.clock());
        var objects = new BucketRouter(node.buckets(), sessions::getSession, tasks);
        store = new ContainerStore(
                new OwnerObjectStore(objects),
                node.buckets(),
                node.clusterId(),
                containerId,
                new BackoffRereader(environment, damage::containsObject, damage::addFailure));
        var takeoverStore = new ContainerStore(
                objects, node.buckets(), node.clusterId(), containerId, Rereader.withBackoff(environment));
        tableStore =
                new TableStore(store, tasks, node.blockCache(), node.config().table());
        takeoverAccount = node.takeoverBudget().openAccount(loadBytesPerSecond);
        takeover = new Takeover(takeoverStore, environment, takeoverAccount);
    }

    Environment getEnvironment() {
        return environment;
    }

    ContainerStore getStore() {
        return store;
    }

    /** Returns the attempt id of the successful {@link #claim}. */
    UUID getAttemptId() {
        return takeover.getAttemptId();
    }

    DamageRegistry getDamage() {
        return damage;
    }

    BucketSessions getSessions() {
        return sessions;
    }

    TableStore getTableStore() {
        return tableStore;
    }

    MetadataView openTables(JournalState journal) {
        return new MetadataView(store.containerId(), tableStore.openView(journal.tables()));
    }

    CompletableFuture<Void> prefetch(TakeoverHint hint) {
        return forkTakeoverStep("prefetch", () -> {
                    List<CompletableFuture<Void>> warmUps = new ArrayList<>();
                    takeover.prefetch(hint, journal -> warmUps.add(warmUpTables(openTables(journal))));
                    return warmUps.toArray(CompletableFuture<?>[]::new);
                })
                .thenCompose(CompletableFuture::allOf);
    }

    CompletableFuture<Claim> claim(TakeoverHint hint) {
        long startNanos = environment.clock().nanoTime();

        return forkTakeoverStep("takeover", () -> {
            RecoveredState state = takeover.claim(nodeId, hint);
            return new Claim(
                    state,
                    new ContainerStatus.TakeoverCost(
                            Duration.ofNanos(environment.clock().nanoTime() - startNanos),
                            takeover.getSealDuration(),
                            takeover.getClaimDuration(),
                            sessions.getAttemptCount(),
                            sessions.getListAttemptCount()));
        });
    }

    /** Seals the preceding epoch, which this container instance owned until {@code position}. */
    CompletableFuture<Void> sealPreviousEpoch(TakeoverHint position) {
        return tasks.forkAction("seal-epoch", () -> Takeover.sealOwnEpoch(store, tasks, position));
    }

    /**
     * Loads the table blocks that the first appends will need into the block cache. Never fails: a live owner may have
     * collected a chunk, and a request that needs a damaged block reports the error itself.
     */
    CompletableFuture<Void> warmUpTables(MetadataView tables) {
        return CompletableFuture.allOf(
                        tasks.fork("warm-up", () -> tables.getCounter(Counter.NEXT_SERIAL)),
                        tasks.fork(
                                "warm-up",
                                () -> tables.scanSegments(0)
                                        .limit(WARM_UP_ROW_COUNT)
                                        .count()),
                        tasks.fork(
                                "warm-up",
                                () -> tables.scanAllWriters(new WriterKey(0, new UUID(0, 0)))
                                        .limit(WARM_UP_ROW_COUNT)
                                        .count()))
                .exceptionally(_ -> null);
    }

    /** Returns to the takeover budget the inherited log headers that {@code journal} has checkpointed. */
    void releaseCheckpointedHeaders(JournalState journal) {
        takeoverAccount.releaseHeadersExcept(journal::isLiveLog);
    }

    void cancel() {
        sessions.close();
        tasks.cancel();
        takeoverAccount.close();
    }

    /** Runs {@code step} after the previous one, because a {@link Takeover} serves one task at a time. */
    private <T> CompletableFuture<T> forkTakeoverStep(String name, Supplier<T> step) {
        CompletableFuture<?> previous = latestTakeoverStep;
        CompletableFuture<T> result = tasks.fork(name, () -> {
            tasks.awaitCompletion(previous);
            return RequestClass.TAKEOVER.call(step);
        });
        // The result itself would keep the inherited log headers on the heap for the whole epoch.
        latestTakeoverStep = result.thenRun(() -> {});
        return result;
    }
}
