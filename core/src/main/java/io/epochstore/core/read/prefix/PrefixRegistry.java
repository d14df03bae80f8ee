package io.epochstore.core.read.prefix;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The prefix subscriptions of one epoch. Confined to the epoch's executor. */
public final class PrefixRegistry {
    /** A scan of cached rows does not yield, so many at once would delay every other virtual thread of the node. */
    private static final int MAX_CONCURRENT_SCANS = 4;

    final MemoryBudget scanPermits = MemoryBudget.createStandalone(MAX_CONCURRENT_SCANS);
    final EpochContext context;
    final CommittedState state;
    final OwnershipConfirmer confirmer;
    final SegmentReaders readers;
    private final Set<PrefixSubscription> subscriptions = new LinkedHashSet<>();

    public PrefixRegistry(
            EpochContext context, CommittedState state, OwnershipConfirmer confirmer, SegmentReaders readers) {
        this.context = context;
        this.state = state;
        this.confirmer = confirmer;
        this.readers = readers;
    }

    /** Returns a subscription, which the caller starts. */
    public PrefixSubscription createSubscription(PrefixListener listener, String tenant) {
        var subscription = new PrefixSubscription(this, listener, tenant);
        subscriptions.add(subscription);
        return subscription;
    }

    /** Must be called for every commit of the epoch, in the task that adds it to the snapshot. */
    public void onCommitted(LiveChunk chunk) {
        List.copyOf(subscriptions).forEach(subscription -> subscription.onCommitted(chunk));
    }

    /** Ends every subscription with {@code failure}. */
    public void close(ContainerException failure) {
        List.copyOf(subscriptions).forEach(subscription -> subscription.fail(failure));
    }

    void removeSubscription(PrefixSubscription subscription) {
        subscriptions.remove(subscription);
    }
}
