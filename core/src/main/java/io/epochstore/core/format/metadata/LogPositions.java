package io.epochstore.core.format.metadata;

/** Numbers that order the log slots of one history. Each has the low 37 bits of its epoch. */
public final class LogPositions {
    /** The limits on journal records and on the live log keep the log offsets of an epoch far below this. */
    private static final long POSITIONS_PER_EPOCH = 1L << 26;

    /** A greater distance is that to a position of another history, which is random. */
    private static final long MAX_DISTANCE = 1024 * POSITIONS_PER_EPOCH;

    private LogPositions() {}

    public static long computePosition(long epoch, long logOffset) {
        return (epoch * POSITIONS_PER_EPOCH + logOffset) & Long.MAX_VALUE;
    }

    /** Returns whether {@code position} is in the same history as {@code earlierPosition}, and follows it. */
    public static boolean isAfter(long position, long earlierPosition) {
        return position > earlierPosition && position - earlierPosition <= MAX_DISTANCE;
    }
}
