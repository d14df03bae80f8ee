package io.epochstore.core.read.prefix;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's subscription to a prefix in one epoch. Confined to the epoch's executor.
 *
 * <p>It compares the consumer's position with a snapshot once, and from then on follows the headers of the commits. Each batch
 * has discoveries, then bytes, then events. A consumer that requests none costs an update of its cursors for each commit.
 */
public final class PrefixSubscription {
    private static final Duration CHARGE_RETRY_DELAY = Duration.ofMillis(20);

    /** A load that outlasts this many commits starts again, since it keeps their headers beyond their checkpoints. */
    private static final int MAX_LOADING_CHUNKS = 1024;

    private final PrefixRegistry registry;
    private final EpochContext context;
    private final PrefixListener listener;
    private final String tenant;
    private final CommitQueue commits = new CommitQueue();
    private final OneShotTimer chargeTimer;
    private CompletableFuture<Void> scanPermit = new CompletableFuture<>();
    private @Nullable Loaded loaded;

    /** The limit of the requested batch, or 0. */
    private int maxPayloadBytes;

    private boolean isMarkSent;
    private boolean isBacklogFirst;
    private boolean isDeliveryScheduled;
    private boolean closed;

    private record Loaded(PrefixState state, BacklogReader backlog) {}

    PrefixSubscription(PrefixRegistry registry, PrefixListener listener, String tenant) {
        this.registry = registry;
        this.listener = listener;
        this.tenant = tenant;
        context = registry.context;
        chargeTimer = new OneShotTimer(context.executor(), this::deliverBatch);
    }

    /** Starts the subscription. The result completes when the load has ended in any way. */
    public CompletableFuture<?> start(PrefixStart start, NameScope scope, Lineage lineage) {
        var tag = new RequestTag(RequestClass.QUERY, tenant);
        scanPermit = registry.scanPermits.acquire(tenant, 1);
        CompletableFuture<PrefixState> load = scanPermit.thenCompose(_ ->
                context.getScheduler().fork("prefix-load", () -> tag.call(() -> loadState(start, scope, lineage))));
        Futures.addCallback(
                load,
                state -> context.executor().execute(() -> finishLoad(state)),
                cause -> context.executor().execute(() -> fail(context.translateFailure(cause))));
        return load;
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
        chargeTimer.cancel();
        scanPermit.cancel(false);
        if (loaded != null) {
            loaded.backlog().close();
            loaded = null;
        }
    }

    void fail(ContainerException failure) {
        if (!closed) {
            close();
            listener.onFailure(failure);
        }
    }

    void onCommitted(LiveChunk chunk) {
        if (!scanPermit.isDone()) {
            // The scan takes its snapshot later.
            return;
        }
        commits.addChunk(chunk);
        if (loaded != null) {
            commits.skipEvicted(loaded.state());
            scheduleDelivery();
        } else if (commits.getChunkCount() > MAX_LOADING_CHUNKS) {
            fail(new ContainerException(
                    ErrorCode.UNAVAILABLE,
                    "the scan of the segments has taken more than " + MAX_LOADING_CHUNKS + " commits"));
        }
    }

    /** A fenced owner would report segments as absent, so every result waits for a confirmation. Blocks. */
    private PrefixState loadState(PrefixStart start, NameScope scope, Lineage lineage) {
        CompletableFuture<Void> confirmation = registry.confirmer.confirmRead();
        PrefixState state;
        try {
            state = scanSegments(start, scope, lineage);
        } catch (ContainerException rejection) {
            context.getScheduler().await(confirmation);
            throw rejection;
        }
        context.getScheduler().await(confirmation);
        return state;
    }

    /** Releases the permit. Blocks. */
    private PrefixState scanSegments(PrefixStart start, NameScope scope, Lineage lineage) {
        try {
            PrefixLoader.checkStart(start, scope, context.store().containerId());
            return context.readLatest(
                    this::awaitSnapshot,
                    snapshot -> new PrefixLoader(snapshot, start, scope, lineage, listener).loadState());
        } finally {
            registry.scanPermits.release(tenant, 1);
        }
    }

    /** Takes the snapshot on the executor, so that the queue continues it exactly. Blocks. */
    private Snapshot awaitSnapshot() {
        return context.getScheduler()
                .await(CompletableFuture.supplyAsync(
                        () -> {
                            Snapshot snapshot = registry.state.getSnapshot();
                            commits.restart(snapshot.log());
                            return snapshot;
                        },
                        context.executor()));
    }

    private void finishLoad(PrefixState state) {
        if (closed) {
            return;
        }
        for (int index = 0; index < state.cursors.getCount(); index++) {
            state.cursors.updatePending(index);
        }
        loaded = new Loaded(state, new BacklogReader(context, registry.readers, tenant, state, this::scheduleDelivery));
        deliverBatch();
    }

    /** Lets the commits and reads that are already queued on the executor share a batch. */
    private void scheduleDelivery() {
        if (!isDeliveryScheduled) {
            isDeliveryScheduled = true;
            context.executor().execute(() -> {
                isDeliveryScheduled = false;
                deliverBatch();
            });
        }
    }

    private void deliverBatch() {
        Loaded current = loaded;
        if (current == null) {
            return;
        }
        try {
            if (maxPayloadBytes > 0) {
                sendBatch(current.state(), current.backlog());
            }
            current.state().cursors.compact();
            current.state().updateCharge();
        } catch (RuntimeException failure) {
            // A delivery changes only this subscription, so a defect in it need not stop the epoch.
            fail(context.translateFailure(failure));
        }
    }

    private void sendBatch(PrefixState state, BacklogReader backlog) {
        try (var batch = new BatchBuilder(listener, maxPayloadBytes)) {
            fillBatch(state, backlog, batch);
            long discoveryMark = state.hasDiscoveries() ? 0 : state.discoveryMark;
            if (!batch.isEmpty() || (discoveryMark != 0 && !isMarkSent)) {
                maxPayloadBytes = 0;
                isMarkSent |= discoveryMark != 0;
                registry.readers.recordDelivery(batch.getPayloadBytes());
                listener.onBatch(batch.build(discoveryMark));
            } else if (batch.isRefused()) {
                chargeTimer.startIfIdle(CHARGE_RETRY_DELAY);
            }
        }
    }

    private void fillBatch(PrefixState state, BacklogReader backlog, BatchBuilder batch) {
        if (!state.tryAddDiscoveries(batch)) {
            return;
        }
        if (!state.absences.isEmpty()) {
            state.addAbsences(batch);
            return;
        }
        // The two sources take turns at going first, so that neither starves the other.
        isBacklogFirst = !isBacklogFirst;
        if (isBacklogFirst) {
            backlog.deliverLoaded(batch);
        }
        commits.deliverCommits(state, batch);
        if (!isBacklogFirst) {
            backlog.deliverLoaded(batch);
        }
        if (!state.hasDiscoveries() && !commits.hasIncludedChunks()) {
            backlog.advanceSegments(batch);
        }
    }
}
