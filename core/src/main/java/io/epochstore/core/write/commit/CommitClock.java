package io.epochstore.core.write.commit;

import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.state.segment.CommitTimeBound;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Assigns commit times, which never decrease. Confined to the epoch's executor.
 *
 * <p>A commit time is the later of the node's clock and the store's, so one wrong clock cannot make it early. A clock that
 * is over {@code maxSkew} ahead of the other is not followed, since an error of years would stop age retention for years.
 * The other may be the wrong one, however, so times are then assigned only within a durable, open suspect interval.
 *
 * <p>A commit can be delayed, and after a suspension of the machine both clocks can be behind until the next response. {@link
 * CommitTimeBound} covers both cases.
 */
public final class CommitClock {
    private enum IntervalState {
        CLOSED,
        OPENING,
        OPEN
    }

    private final BucketDirectory buckets;
    private final Clock clock;
    private final long maxSkewMillis;
    /** The assigned times of the uncommitted chunks, oldest first. */
    private final Queue<Long> uncommittedTimesMillis = new ArrayDeque<>();

    private IntervalState intervalState = IntervalState.CLOSED;
    private long lastTimeMillis;

    public CommitClock(BucketDirectory buckets, Clock clock, Duration maxSkew) {
        this.buckets = buckets;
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
        uncommittedTimesMillis.add(lastTimeMillis);
        return OptionalLong.of(lastTimeMillis);
    }

    /** Takes note that the oldest uncommitted chunk has just committed, and returns the time. */
    long recordCommit() {
        uncommittedTimesMillis.remove();
        return CommitTimeBound.readLatestTimeMillis(buckets, clock);
    }

    /** After a suspension, only a bucket that has responded again has a current estimate, which is the latest. */
    private long readStoreTimeMillis() {
        LongSummaryStatistics timesMillis = buckets.estimateTimesMillis();
        return timesMillis.getCount() > 0 ? timesMillis.getMax() : clock.currentTimeMillis();
    }

    /**
     * Returns the start of a new suspect interval, or empty if one has begun. It covers all chunks that have yet to commit, and
     * the late commits of {@code liveLog}, which a successor would date by a chunk of this interval.
     */
    public OptionalLong tryBeginSuspectInterval(List<LiveChunk> liveLog) {
        if (intervalState != IntervalState.CLOSED) {
            return OptionalLong.empty();
        }
        intervalState = IntervalState.OPENING;
        advanceTo(Math.max(lastTimeMillis + 1, Math.min(clock.currentTimeMillis(), readStoreTimeMillis())));
        return OptionalLong.of(liveLog.stream()
                .filter(chunk ->
                        chunk.getEffectiveCommitTimeMillis() > chunk.getHeader().commitTimeMillis())
                .mapToLong(chunk -> chunk.getHeader().commitTimeMillis())
                .reduce(Objects.requireNonNullElse(uncommittedTimesMillis.peek(), lastTimeMillis), Math::min));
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
