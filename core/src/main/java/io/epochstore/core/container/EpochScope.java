package io.epochstore.core.container;

import io.epochstore.core.api.Damage;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BackoffRereader;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.recovery.TakeoverBudget;
import io.epochstore.core.state.epoch.DamageRegistry;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.IntentCheck;
import io.epochstore.core.witness.ContainerWitness;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.TaskScope;
import java.time.Duration;
import java.util.Optional;

/**
 * The tasks and store access of one epoch, from its prefetch to its end, and the takeover that claims it. Confined to
 * the container's executor.
 */
final class EpochScope {

    private final TaskScope tasks;
    private final Environment environment;
    private final BucketSessions sessions;
    private final DamageRegistry damage;
    private final AbsenceTracker objects;
    private final ContainerStore store;
    private final TableStore tableStore;
    private final TakeoverBudget.Account takeoverAccount;
    private final TakeoverObjectStore takeoverObjects;
    private final ContainerWitness witness;
    private final Takeover takeover;

    EpochScope(NodeResources node, int containerId, long loadBytesPerSecond, ContainerWitness witness) {
        this.witness = witness;
        tasks = new TaskScope(RequestTag.propagateThrough(node.environment().scheduler()));
        environment = node.environment().withScheduler(tasks);
        sessions = new BucketSessions(node.schedulers(), RetryPolicy.UNLIMITED, node.takeoverBudget());
        damage = new DamageRegistry(containerId, environment.clock());
        objects = new AbsenceTracker(new BucketRouter(node.buckets(), sessions::getSession, tasks));
        store = new ContainerStore(
                new OwnerObjectStore(
                        objects, key -> sessions.getSession(node.buckets().locate(key))),
                node.buckets(),
                node.clusterId(),
                containerId,
                new BackoffRereader(environment, damage::containsObject, damage::addFailure));
        takeoverAccount = node.takeoverBudget().openAccount(loadBytesPerSecond);
        takeoverObjects = new TakeoverObjectStore(objects, node.buckets(), environment.clock());
        var takeoverStore = new ContainerStore(
                takeoverObjects, node.buckets(), node.clusterId(), containerId, Rereader.withBackoff(environment));
        tableStore =
                new TableStore(store, tasks, node.blockCache(), node.config().table());
        takeover = new Takeover(
                takeoverStore, environment, takeoverAccount, witness, node.attemptIds(), this::verifyJournalEnd);
    }

    Environment getEnvironment() {
        return environment;
    }

    ContainerStore getStore() {
        return store;
    }

    AbsenceTracker getAbsenceTracker() {
        return objects;
    }

    TakeoverBudget.Account getTakeoverAccount() {
        return takeoverAccount;
    }

    ContainerWitness getWitness() {
        return witness;
    }

    Takeover getTakeover() {
        return takeover;
    }

    private void verifyJournalEnd(RecoveredState state) {
        new IntentCheck(store, environment.scheduler(), state.journal())
                .findLoss(ContainerInspector.Version.of(state, tableStore))
                .ifPresent(loss -> {
                    throw loss;
                });
    }

    /** Returns an unreachable bucket for which the takeover waits. */
    Optional<Integer> findBlockingBucket() {
        return takeoverObjects.findBlockingBucket();
    }

    void recordTakeoverWait(Duration interval) {
        takeoverObjects.recordWait(interval);
    }

    Damage findUnreadableObject() {
        return takeoverObjects.findUnreadableObject();
    }

    long getRequestCount() {
        return sessions.getAttemptCount();
    }

    long getListRequestCount() {
        return sessions.getListAttemptCount();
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

    /** Returns to the takeover budget the inherited log headers that {@code journal} has checkpointed. */
    void releaseCheckpointedHeaders(JournalState journal) {
        takeoverAccount.releaseHeadersExcept(journal::isLiveLog);
    }

    /** See {@link TakeoverBudget.Account#tryDeferCheckpoint}. */
    boolean tryDeferCheckpoint() {
        return takeoverAccount.tryDeferCheckpoint();
    }

    void cancel() {
        tasks.cancelAfter(sessions::close);
        takeoverAccount.close();
    }
}
