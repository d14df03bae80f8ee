package io.epochstore.core.write.commit;

import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Assigns commit times, which never decrease. Confined to the epoch's executor.
 *
 * <p>A commit time is the later of the node's clock and the store's, so one wrong clock cannot make it early. A clock that
 * is over {@code maxSkew} ahead of the other is not followed, since an error of years would stop age retention for years.
 * The other may be the wrong one, however, so times are then assigned only within a durable, open suspect interval.
 *
 * <p>After a suspension of the machine, the node's clock and its estimate of the store's can both be behind. {@link
 * LiveChunk#getEffectiveCommitTimeMillis} detects that.
 */
public final class CommitClock {
    private enum IntervalState {
        CLOSED,
        OPENING,
        OPEN
    }

    private final ObjectStore store;
    private final Clock clock;
    private final long maxSkewMillis;
    private IntervalState intervalState = IntervalState.CLOSED;
    private long lastTimeMillis;

    public CommitClock(ObjectStore store, Clock clock, Duration maxSkew) {
        this.store = store;
        this.clock = clock;
        this.maxSkewMillis = maxSkew.toMillis();
    }

    /** Takes note of an earlier epoch's commit time. */
    void advanceTo(long timeMillis) {
        lastTimeMillis = Math.max(lastTimeMillis, timeMillis);
    }

    /** Returns the time of the next log chunk, or empty if a suspect interval must be opened first. */
    OptionalLong tryAssignTimeMillis() {
        long nodeMillis = clock.currentTimeMillis();
        long storeMillis = readStoreTimeMillis();
        if (Math.abs(nodeMillis - storeMillis) <= maxSkewMillis) {
            advanceTo(Math.max(nodeMillis, storeMillis));
        } else if (intervalState == IntervalState.OPEN) {
            advanceTo(Math.min(nodeMillis, storeMillis));
        } else {
            return OptionalLong.empty();
        }
        return OptionalLong.of(lastTimeMillis);
    }

    long readStoreTimeMillis() {
        return store.estimateTimeMillis().orElseGet(clock::currentTimeMillis);
    }

    /** Returns the start of a new suspect interval, which is above all assigned times, or empty if one has begun. */
    public OptionalLong tryBeginSuspectInterval() {
        if (intervalState != IntervalState.CLOSED) {
            return OptionalLong.empty();
        }
        intervalState = IntervalState.OPENING;
        advanceTo(Math.max(lastTimeMillis + 1, Math.min(clock.currentTimeMillis(), readStoreTimeMillis())));
        return OptionalLong.of(lastTimeMillis);
    }

    /** Takes note that the interval of {@link #tryBeginSuspectInterval} is durable. */
    public void confirmSuspectInterval() {
        intervalState = IntervalState.OPEN;
    }

    /** Returns the end of the open suspect interval, or empty while the clocks disagree or an opening is in progress. */
    public OptionalLong tryEndSuspectInterval() {
        long nodeMillis = clock.currentTimeMillis();
        long storeMillis = readStoreTimeMillis();
        if (intervalState == IntervalState.OPENING || Math.abs(nodeMillis - storeMillis) > maxSkewMillis) {
            return OptionalLong.empty();
        }
        intervalState = IntervalState.CLOSED;
        return OptionalLong.of(Math.max(nodeMillis, storeMillis));
    }
}
