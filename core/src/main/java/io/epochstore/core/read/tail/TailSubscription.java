package io.epochstore.core.read.tail;

import org.jspecify.annotations.Nullable;

/** The position of one subscriber in one segment. Confined to the epoch's executor. */
final class TailSubscription<K> {
    enum State {
        /** Waits for a catch-up, or runs one. */
        CATCHING_UP,
        /** Is behind, and waits for its listener to become ready or for a higher limit. */
        PAUSED,
        /** Has received every committed byte; commits are pushed to it. */
        LIVE,
        ENDED
    }

    final TailSubscriber<K> subscriber;
    final K key;
    final long segmentId;

    /** Distinguishes the subscriptions of one segment. */
    final long serial;

    long nextOffset;
    long limitOffset = Long.MAX_VALUE;
    State state = State.CATCHING_UP;

    @Nullable
    CatchUp catchUp;

    // The list of the segment's subscriptions. It is intrusive, so that a commit dereferences no collection for a
    // segment.
    @Nullable
    TailSubscription<?> previous;

    @Nullable
    TailSubscription<?> next;

    TailSubscription(TailSubscriber<K> subscriber, K key, long segmentId, long serial, long nextOffset) {
        this.subscriber = subscriber;
        this.key = key;
        this.segmentId = segmentId;
        this.serial = serial;
        this.nextOffset = nextOffset;
    }

    boolean isBelowLimit() {
        return nextOffset < limitOffset;
    }

    boolean acceptsData(boolean nearTail) {
        return isBelowLimit() && (nearTail ? subscriber.listener.isReadyForTail() : subscriber.listener.isReady());
    }

    void pause() {
        state = State.PAUSED;
        if (isBelowLimit()) {
            subscriber.awaitingResume.add(this);
        }
    }
}
