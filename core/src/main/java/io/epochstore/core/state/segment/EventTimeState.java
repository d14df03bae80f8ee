package io.epochstore.core.state.segment;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import java.util.ArrayList;
import java.util.List;

/**
 * What an owner knows of the {@link EventTimeIndex} of a segment. Immutable.
 *
 * <p>A late time deletes the highest entries of the index of ends. A checkpoint must search all levels of the tables for those of a
 * range, but deletes a single key without a read. A segment with late times therefore remembers its highest entries, in memory only.
 *
 * @param endTimes starts with the latest time, and descends. The last element is a bound: the entries above it are the other elements
 * @param expiryOffset that of the state's attribute, which only an import can set
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record EventTimeState(long maxTimeMillis, long[] endTimes, long expiryOffset) {
    /** Also the most deletions of one append, which {@link EventTimeIndex#MAX_ITEM_COUNT} covers. */
    private static final int MAX_END_TIMES = 8;

    /** The state before the first event time. */
    public static final EventTimeState INITIAL = new EventTimeState(-1, new long[] {-1}, Attribute.NEVER_EXPIRES);

    /** Decodes the attribute {@link EventTimeIndex#STATE_KEY}. */
    public static EventTimeState decode(Attribute attribute) {
        AttributeValue value = attribute.value();
        return new EventTimeState(value.getLong(0), new long[] {value.getLong(1)}, attribute.expiryOffset());
    }

    public long getLatestTimeMillis() {
        return endTimes[0];
    }

    /** Returns this state as if it had just been decoded. */
    public EventTimeState withoutEarlierEntries() {
        return new EventTimeState(maxTimeMillis, new long[] {endTimes[0]}, expiryOffset);
    }

    /** Returns the state after an append has stored {@code attribute}. It remembers twice as many entries if that needed a range deletion. */
    public EventTimeState advance(Attribute attribute) {
        long timeMillis = attribute.value().getLong(1);
        long[] times =
                new long[timeMillis < getBound() ? Math.min(2 * endTimes.length, MAX_END_TIMES) : endTimes.length];
        times[0] = timeMillis;
        int source = 0;
        while (source < endTimes.length && endTimes[source] >= timeMillis) {
            source++;
        }
        for (int index = 1; index < times.length; index++, source++) {
            times[index] = source < endTimes.length ? endTimes[source] : Math.min(getBound(), timeMillis - 1);
        }
        return new EventTimeState(attribute.value().getLong(0), times, attribute.expiryOffset());
    }

    /** Returns ranges of {@code namespace} that contain all entries above {@code timeMillis}, and no index up to it. */
    List<AttributeRange> planDeletions(long namespace, long timeMillis) {
        List<AttributeRange> deletions = new ArrayList<>(0);
        for (int index = 0; endTimes[index] > Math.max(timeMillis, getBound()); index++) {
            deletions.add(new AttributeRange(namespace, endTimes[index], endTimes[index]));
        }
        if (timeMillis < getBound()) {
            deletions.add(new AttributeRange(namespace, timeMillis + 1, getBound()));
        }
        return deletions;
    }

    private long getBound() {
        return endTimes[endTimes.length - 1];
    }
}
