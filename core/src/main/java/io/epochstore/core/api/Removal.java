package io.epochstore.core.api;

import com.google.common.math.LongMath;

/**
 * A range of a segment whose removal can still be undone.
 *
 * @param timeMillis the commit time of the removal, at which its grace period began
 */
public record Removal(Cause cause, long startOffset, long endOffset, long timeMillis, long graceMillis) {
    /** What removed the bytes. */
    public enum Cause {
        TRUNCATION,
        DELETION,
        /** The first truncation after a retention limit was shortened. */
        RETENTION
    }

    /** Returns the earliest time at which the grace period ends. */
    public long getEndTimeMillis() {
        return LongMath.saturatedAdd(timeMillis, graceMillis);
    }
}
