package io.epochstore.core.read.prefix;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The prefix subscriptions of one epoch. Confined to the epoch's executor. */
public final class PrefixRegistry {
    /** A scan of cached rows does not yield, so many at once would delay every other virtual thread of the node. */
    private static final int MAX_CONCURRENT_SCANS = 4;

    /** The most subscriptions of one tenant in a scan. */
    private static final int MAX_TENANT_LOADS = 256;

    /** Bounds the heap while publications stall. Further prefixes wait in {@link #deferredWatches}. */
    private static final int MAX_PENDING_WATCHES = 1024;

    /** Bounds {@link #orphanedWatches}, which no subscription is charged for, to about 2 MB. */
    private static final int MAX_ORPHANED_CHARS = 1 << 20;

    private static final int ORPHAN_OVERHEAD_CHARS = 48;

    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    /** Ends a round of retries, so that its cost does not grow with the number of subscriptions. */
    private static final int MAX_REFUSALS_PER_RETRY = 32;

    final EpochContext context;
    final CommittedState state;
    final OwnershipConfirmer confirmer;
    final SegmentReaders readers;
    final SuspectObjects suspects;
    private final Set<PrefixSubscription> subscriptions = new LinkedHashSet<>();
    private final Set<PrefixSubscription> unloaded = new LinkedHashSet<>();
    private final List<PrefixScan> scans = new ArrayList<>();

    /** The subscriptions that were refused the memory for a batch, or the permit for a backlog. */
    private final SequencedSet<PrefixSubscription> refused = new LinkedHashSet<>();

    private final OneShotTimer retryTimer;
    private final Function<Consumer<MetadataBatch>, CompletableFuture<?>> changeTables;

    /** The prefixes whose watches are not yet durable. */
    private final Set<String> pendingWatches = new HashSet<>();

    /** The prefixes, which their subscriptions already hold, that wait for room in {@link #pendingWatches}. */
    private final SequencedMap<PrefixSubscription, String> deferredWatches = new LinkedHashMap<>();

    /** The deferred prefixes whose subscriptions have ended. Their consumers may resume, so they still need watches. */
    private final SequencedSet<String> orphanedWatches = new LinkedHashSet<>();

    private int orphanedCharCount;

    /** {@code changeTables} publishes a change at once, and returns a future that completes when that is durable. */
    public PrefixRegistry(
            EpochContext context,
            CommittedState state,
            OwnershipConfirmer confirmer,
            SegmentReaders readers,
            Function<Consumer<MetadataBatch>, CompletableFuture<?>> changeTables) {
        this.changeTables = changeTables;
        this.context = context;
        this.state = state;
        this.confirmer = confirmer;
        this.readers = readers;
        suspects = new SuspectObjects(context.environment().clock());
        retryTimer = new OneShotTimer(context.executor(), this::retryRefused);
    }

    /** Returns a subscription, which the caller starts. */
    public PrefixSubscription createSubscription(PrefixListener listener, String tenant) {
        var subscription = new PrefixSubscription(this, listener, tenant);
        subscriptions.add(subscription);
        return subscription;
    }

    /** Must be called for every commit of the epoch, in the task that adds it to the snapshot. */
    public void onCommitted(LiveChunk chunk) {
        if (!subscriptions.isEmpty()) {
            var commit = new Commit(chunk);
            scans.forEach(scan -> scan.onCommitted(commit));
            List.copyOf(subscriptions).forEach(subscription -> subscription.onCommitted(commit));
        }
    }

    /** Ends every subscription with {@code failure}. */
    public void close(ContainerException failure) {
        List.copyOf(subscriptions).forEach(subscription -> subscription.fail(failure));
    }

    void queueLoad(PrefixSubscription subscription) {
        unloaded.add(subscription);
        startScans();
    }

    void endScan(PrefixScan scan) {
        scans.remove(scan);
        startScans();
    }

    /** No subscription waits for its watch: without one, a collection can only cause an error that concerns another prefix. */
    void addWatch(PrefixSubscription subscription, String prefix) {
        deferredWatches.put(subscription, prefix);
        publishDeferredWatches();
    }

    private void publishDeferredWatches() {
        while (pendingWatches.size() < MAX_PENDING_WATCHES
                && !(orphanedWatches.isEmpty() && deferredWatches.isEmpty())) {
            String prefix = takeDeferredPrefix();
            if (pendingWatches.add(prefix)) {
                context.executeAfter(
                        changeTables.apply(rows -> rows.getPrefixWatches().addWatch(prefix)), _ -> {
                            pendingWatches.remove(prefix);
                            publishDeferredWatches();
                        });
            }
        }
    }

    private String takeDeferredPrefix() {
        if (orphanedWatches.isEmpty()) {
            return deferredWatches.pollFirstEntry().getValue();
        }
        String prefix = orphanedWatches.removeFirst();
        orphanedCharCount -= prefix.length() + ORPHAN_OVERHEAD_CHARS;
        return prefix;
    }

    void scheduleRetry(PrefixSubscription subscription) {
        refused.add(subscription);
        retryTimer.startIfIdle(RETRY_DELAY);
    }

    void removeSubscription(PrefixSubscription subscription) {
        subscriptions.remove(subscription);
        refused.remove(subscription);
        String prefix = deferredWatches.remove(subscription);
        if (prefix != null && orphanedCharCount < MAX_ORPHANED_CHARS && orphanedWatches.add(prefix)) {
            orphanedCharCount += prefix.length() + ORPHAN_OVERHEAD_CHARS;
        }
        if (unloaded.remove(subscription)) {
            subscription.endLoad();
        }
    }

    private void startScans() {
        while (scans.size() < MAX_CONCURRENT_SCANS && !unloaded.isEmpty()) {
            var scan = new PrefixScan(this, takeUnloaded());
            scans.add(scan);
            scan.start();
        }
    }

    /** Returns the first subscription of each tenant, then the second of each, and so on. */
    private List<PrefixSubscription> takeUnloaded() {
        Map<String, Integer> countsByTenant = new HashMap<>();
        List<List<PrefixSubscription>> rounds = new ArrayList<>();
        for (PrefixSubscription subscription : unloaded) {
            int round = countsByTenant.merge(subscription.getTenant(), 1, Integer::sum) - 1;
            if (round < MAX_TENANT_LOADS) {
                if (round == rounds.size()) {
                    rounds.add(new ArrayList<>());
                }
                rounds.get(round).add(subscription);
            }
        }
        List<PrefixSubscription> taken = rounds.stream().flatMap(List::stream).toList();
        taken.forEach(unloaded::remove);
        return taken;
    }

    /** A subscription that is refused again returns to the end of the queue. */
    private void retryRefused() {
        for (int refusalCount = 0, count = refused.size();
                count > 0 && refusalCount < MAX_REFUSALS_PER_RETRY && !refused.isEmpty();
                count--) {
            PrefixSubscription subscription = refused.removeFirst();
            subscription.deliverBatch();
            refusalCount += refused.contains(subscription) ? 1 : 0;
        }
        if (!refused.isEmpty()) {
            retryTimer.startIfIdle(RETRY_DELAY);
        }
    }
}
