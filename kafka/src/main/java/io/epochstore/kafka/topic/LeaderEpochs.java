package io.epochstore.kafka.topic;

import java.time.Instant;

/**
 * The values of Kafka's leader epoch, by which a consumer detects that its offset refers to records that a restore or a repair has replaced.
 * Later epochs are times, since a restore resets every counter.
 */
public final class LeaderEpochs {
    /** The client has stated no epoch. */
    public static final int NONE = -1;

    public static final int INITIAL = 0;

    /** Above any number of changes of a topic's settings, with which an epoch shares its field. */
    static final int MIN_LATER_EPOCH = 1 << 24;

    private static final int MAX_EPOCH = Integer.MAX_VALUE - MIN_LATER_EPOCH;
    private static final long BASE_MILLIS =
            Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

    private LeaderEpochs() {}

    /** Returns an epoch above {@code previousEpoch} that starts at {@code timeMillis}. */
    public static int computeNextEpoch(int previousEpoch, long timeMillis) {
        return Math.max(previousEpoch + 1, Math.clamp((timeMillis - BASE_MILLIS) / 1000, MIN_LATER_EPOCH, MAX_EPOCH));
    }
}
