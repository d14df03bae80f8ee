package io.epochstore.core.state.segment;

import com.google.common.math.LongMath;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import java.util.ArrayList;
import java.util.List;

/**
 * The upper bound on the time at which a log chunk committed, for retention and for lookups by time.
 *
 * <p>A chunk records the time of its assembly, and commits once its copies and all earlier slots are confirmed. That is at
 * most {@link #MAX_ERROR_MILLIS} after the recorded time, or after the end of a suspect interval that contains it.
 */
public final class CommitTimeBound {
    /** A chunk that is not known to have committed this soon after its recorded time needs a suspect interval. */
    static final long MAX_DELAY_MILLIS = 2000;

    public static final long MAX_ERROR_MILLIS = MAX_DELAY_MILLIS + ObjectStore.TIME_RESOLUTION_MILLIS;

    private CommitTimeBound() {}

    /** Returns a lower bound on the recorded time of every chunk that may have committed at or after {@code timeMillis}. */
    public static long findMinRecordedTimeMillis(MetadataView tables, long timeMillis) {
        return tables.findMinCommitTimeMillis(LongMath.saturatedSubtract(timeMillis, MAX_ERROR_MILLIS));
    }

    /** Returns {@code timeMillis} for a container that lacks the suspect intervals of {@code tables}: within one, it becomes its end. */
    public static long findPortableTimeMillis(MetadataView tables, long timeMillis) {
        return tables.scanSuspectEnds(timeMillis)
                .takeWhile(endMillis -> tables.findMinCommitTimeMillis(endMillis) <= timeMillis)
                .reduce(timeMillis, Math::max);
    }

    /** Returns the latest of {@code nodeClock} and the buckets' clocks, which bounds every commit that has happened. */
    public static long readLatestTimeMillis(BucketDirectory buckets, Clock nodeClock) {
        return Math.max(buckets.estimateTimesMillis().getMax(), nodeClock.currentTimeMillis());
    }

    /**
     * Dates each chunk of {@code log} by the first later chunk that proves its commit, or else by {@code takeoverMillis}. Its
     * own creation time bounds nothing: the commit may have waited for another copy, an earlier slot or a response.
     */
    public static List<LiveChunk> dateInheritedLog(List<StoredLogHeader> log, long takeoverMillis) {
        List<LiveChunk> chunks = new ArrayList<>();
        for (StoredLogHeader later : log) {
            long laterMillis = Math.max(later.header().commitTimeMillis(), later.creationTimeMillis());
            while (provesCommit(later.header(), log.get(chunks.size()).header())) {
                chunks.add(new LiveChunk(log.get(chunks.size()), laterMillis));
            }
        }
        log.subList(chunks.size(), log.size()).forEach(stored -> chunks.add(new LiveChunk(stored, takeoverMillis)));
        return chunks;
    }

    private static boolean provesCommit(LogHeader later, LogHeader earlier) {
        return later.key().epoch() > earlier.key().epoch()
                || later.committedOffset() > earlier.key().offset();
    }
}
