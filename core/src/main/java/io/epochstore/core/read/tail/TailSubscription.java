package io.epochstore.core.read.tail;

import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.read.range.SegmentReader;
import io.epochstore.core.state.epoch.OneShotTimer;
import org.jspecify.annotations.Nullable;

/** The position of one subscriber in one segment. Confined to the epoch's executor. */
final class TailSubscription {
    enum State {
        /** Waits for a catch-up step, or runs one. */
        CATCHING_UP,
        /** Is behind, and waits for its listener to become ready or for a higher limit. */
        PAUSED,
        /** Has received every committed byte; commits are pushed to it. */
        LIVE,
        ENDED
    }

    final TailSubscriber subscriber;
    final long id;
    final long segmentId;
    long nextOffset;
    long limitOffset = Long.MAX_VALUE;
    State state = State.CATCHING_UP;

    @Nullable
    CatchUp catchUp;

    /**
     * A read up to the length of {@code target}.
     *
     * @param commitCount a number of this epoch's commits that {@code target} includes
     * @param pauseTimer closes the read during a long pause, which frees its read-ahead for other readers
     */
    record CatchUp(SegmentInfo target, long commitCount, SegmentReader reader, OneShotTimer pauseTimer) {}

    TailSubscription(TailSubscriber subscriber, long id, long segmentId, long nextOffset) {
        this.subscriber = subscriber;
        this.id = id;
        this.segmentId = segmentId;
        this.nextOffset = nextOffset;
    }

    boolean acceptsData() {
        return nextOffset < limitOffset && subscriber.isReady();
    }

    void closeCatchUp() {
        if (catchUp != null) {
            catchUp.pauseTimer().cancel();
            catchUp.reader().close();
            catchUp = null;
        }
    }
}
