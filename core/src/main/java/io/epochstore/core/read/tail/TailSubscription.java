package io.epochstore.core.read.tail;

import io.epochstore.core.api.TailListener;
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
    boolean wasLive;

    /** How much the next catch-up reads at most. */
    long maxCatchUpBytes = Long.MAX_VALUE;

    /** The listener has room for the bytes below this offset, even if it is not ready. */
    long reservedEndOffset;

    /** Orders the subscriptions of one subscriber by their start or their last reservation. */
    long reservationSerial;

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
        this.reservationSerial = subscriber.nextReservationSerial++;
    }

    boolean isBelowLimit() {
        return nextOffset < limitOffset;
    }

    /** Returns how many bytes a catch-up may offer now. */
    long getAcceptedBytes(boolean nearTail) {
        if (!isBelowLimit()) {
            return 0;
        }
        TailListener<K> listener = subscriber.listener;
        boolean ready =
                !nearTail ? listener.isReady() : wasLive ? listener.isReadyForResumedLive() : listener.isReadyForTail();
        return ready ? Long.MAX_VALUE : Math.max(0, reservedEndOffset - nextOffset);
    }

    void reserveListenerBuffer() {
        reservedEndOffset = nextOffset + subscriber.listener.getReservedReplayBytes();
        reservationSerial = subscriber.nextReservationSerial++;
    }

    void pause() {
        if (state == State.LIVE) {
            // Live subscriptions would otherwise take the reservations of the replays.
            reservationSerial = subscriber.nextReservationSerial++;
        }
        state = State.PAUSED;
        if (isBelowLimit()) {
            subscriber.awaitingResume.add(this);
        }
    }
}
