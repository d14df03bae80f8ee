package io.epochstore.core.read.prefix;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.state.segment.LiveChunk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's subscription to a prefix in one epoch. Confined to the epoch's executor.
 *
 * <p>It compares the consumer's position with a snapshot once, and from then on follows the headers of the commits. Each batch
 * has discoveries, then bytes, then events. A consumer that requests none costs an update of its cursors for each commit.
 *
 * <p>A node can have over 100,000 of these, so each part exists only while it has work. The rest must fit
 * {@link io.epochstore.core.api.PrefixSession#MIN_STATE_BYTES}.
 */
public final class PrefixSubscription {
    private final PrefixRegistry registry;
    private final PrefixListener listener;
    private final String tenant;
    private @Nullable Load load;
    private @Nullable PrefixState state;
    private @Nullable CommitQueue commits;
    private @Nullable BacklogReader backlog;

    /** The limit of the requested batch, or 0. */
    private int maxPayloadBytes;

    private boolean isMarkSent;
    private boolean isBacklogFirst;
    private boolean isDeliveryScheduled;
    private boolean closed;

    /** What a {@link PrefixScan} needs of the subscription. */
    record Load(
            PrefixStart start,
            NameScope scope,
            Lineage lineage,
            PrefixListener listener,
            CompletableFuture<Void> ended) {}

    PrefixSubscription(PrefixRegistry registry, PrefixListener listener, String tenant) {
        this.registry = registry;
        this.listener = listener;
        this.tenant = tenant;
    }

    /** Starts the subscription. The result completes when the load has ended in any way. */
    public CompletableFuture<?> start(PrefixStart start, NameScope scope, Lineage lineage) {
        var ended = new CompletableFuture<Void>();
        load = new Load(start, scope, lineage, listener, ended);
        registry.queueLoad(this);
        return ended;
    }

    /** See {@link io.epochstore.core.api.PrefixSession#requestBatch}. */
    public void requestBatch(int newMaxPayloadBytes) {
        maxPayloadBytes = newMaxPayloadBytes;
        deliverBatch();
    }

    /** Ends the subscription without an event. Idempotent. */
    public void close() {
        closed = true;
        registry.removeSubscription(this);
        closeBacklog();
        state = null;
        commits = null;
    }

    String getTenant() {
        return tenant;
    }

    Load getLoad() {
        return requireNonNull(load);
    }

    void endLoad() {
        CompletableFuture<Void> ended = getLoad().ended();
        load = null;
        ended.complete(null);
    }

    void fail(ContainerException failure) {
        if (!closed) {
            close();
            listener.onFailure(failure);
        }
    }

    /** {@code loaded} includes the commits of {@code log}, but not {@code laterCommits}. */
    void startDelivery(PrefixState loaded, List<Commit> log, List<Commit> laterCommits) {
        if (closed) {
            return;
        }
        for (int index = 0; index < loaded.cursors.getCount(); index++) {
            loaded.cursors.updatePending(index);
        }
        state = loaded;
        List<LiveChunk> includedChunks = log.stream()
                .filter(commit -> commit.chunk().hasContent() && loaded.isAffectedBy(commit))
                .map(Commit::chunk)
                .toList();
        commits = includedChunks.isEmpty() ? null : new CommitQueue(includedChunks);
        laterCommits.forEach(this::onCommitted);
        deliverBatch();
    }

    void onCommitted(Commit commit) {
        if (state == null || (commits == null && !state.isAffectedBy(commit))) {
            return;
        }
        if (commits == null) {
            commits = new CommitQueue(List.of());
        }
        commits.addChunk(commit.chunk());
        commits.skipEvicted(state);
        scheduleDelivery();
    }

    void deliverBatch() {
        PrefixState current = state;
        if (current == null) {
            return;
        }
        try {
            if (maxPayloadBytes > 0) {
                sendBatch(current);
            }
            commits = commits == null || commits.isEmpty() ? null : commits;
            if (backlog != null && backlog.isIdle()) {
                closeBacklog();
            }
            current.cursors.compact();
            current.updateCharge();
        } catch (RuntimeException failure) {
            // A delivery changes only this subscription, so a defect in it need not stop the epoch.
            fail(registry.context.translateFailure(failure));
        }
    }

    /** Lets the commits and reads that are already queued on the executor share a batch. */
    private void scheduleDelivery() {
        if (!isDeliveryScheduled) {
            isDeliveryScheduled = true;
            registry.context.executor().execute(() -> {
                isDeliveryScheduled = false;
                deliverBatch();
            });
        }
    }

    private void sendBatch(PrefixState current) {
        try (var batch = new BatchBuilder(listener, maxPayloadBytes)) {
            fillBatch(current, batch);
            long discoveryMark = current.hasDiscoveries() ? 0 : current.discoveryMark;
            if (!batch.isEmpty() || (discoveryMark != 0 && !isMarkSent)) {
                maxPayloadBytes = 0;
                isMarkSent |= discoveryMark != 0;
                registry.readers.recordDelivery(batch.getPayloadBytes());
                listener.onBatch(batch.build(discoveryMark));
            } else if (batch.isRefused()) {
                registry.scheduleRetry(this);
            }
        }
    }

    private void fillBatch(PrefixState current, BatchBuilder batch) {
        if (!current.tryAddDiscoveries(batch)) {
            return;
        }
        if (current.hasAbsences()) {
            current.addAbsences(batch);
            return;
        }
        // The two sources take turns at going first, so that neither starves the other.
        isBacklogFirst = !isBacklogFirst;
        if (backlog != null && isBacklogFirst) {
            backlog.deliverLoaded(batch);
        }
        if (commits != null) {
            commits.deliverCommits(current, batch);
        }
        if (backlog != null && !isBacklogFirst) {
            backlog.deliverLoaded(batch);
        }
        if (!current.hasDiscoveries() && (commits == null || !commits.hasIncludedChunks())) {
            advanceBacklog(current, batch);
        }
    }

    private void advanceBacklog(PrefixState current, BatchBuilder batch) {
        if (backlog == null) {
            if (current.cursors.findPending() < 0) {
                return;
            }
            if (!registry.readers.getBacklogPermits().tryAcquire(tenant, 1, MemoryBudget.Urgency.BULK)) {
                registry.scheduleRetry(this);
                return;
            }
            backlog = new BacklogReader(registry, tenant, current, this::scheduleDelivery);
        }
        backlog.advanceSegments(batch);
    }

    private void closeBacklog() {
        if (backlog != null) {
            backlog.close();
            backlog = null;
            registry.readers.getBacklogPermits().release(tenant, 1);
        }
    }
}
