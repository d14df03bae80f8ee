package io.epochstore.core.segment;

import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.read.SegmentReader;
import org.jspecify.annotations.Nullable;

/** The position of one subscriber in one segment. Mutable state of {@link TailRegistry}. */
final class TailSubscription {
    enum State {
        /** Waits for a catch-up step, or runs one. */
        CATCHING_UP,
        /** Is behind, and waits for its listener to become ready. */
        PAUSED,
        /** Has received every committed byte; commits are pushed to it. */
        LIVE,
        ENDED
    }

    final TailSubscriber subscriber;
    final long id;
    final long segmentId;
    long nextOffset;
    State state = State.CATCHING_UP;

    @Nullable
    CatchUp catchUp;

    /**
     * A read up to the length of {@code target}.
     *
     * @param commitCount a number of this epoch's commits that {@code target} includes
     */
    record CatchUp(SegmentInfo target, long commitCount, SegmentReader reader) {}

    TailSubscription(TailSubscriber subscriber, long id, long segmentId, long nextOffset) {
        this.subscriber = subscriber;
        this.id = id;
        this.segmentId = segmentId;
        this.nextOffset = nextOffset;
    }

    void closeCatchUp() {
        if (catchUp != null) {
            catchUp.reader().close();
            catchUp = null;
        }
    }
}
