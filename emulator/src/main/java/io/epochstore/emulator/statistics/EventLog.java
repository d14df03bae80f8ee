package io.epochstore.emulator.statistics;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.emulator.control.EventPage;
import io.epochstore.emulator.control.StoreEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The most recent events in a ring buffer, and the total number of each type. Thread-safe. */
public final class EventLog {
    private static final int MAX_PAGE_SIZE = 20_000;

    private final StoreEvent[] ring;
    private final Map<StoreEvent.Type, Long> totalCounts = new HashMap<>();
    private long nextSequence;

    public EventLog(int capacity) {
        ring = new StoreEvent[capacity];
    }

    public synchronized void recordEvent(
            StoreEvent.Type type, String client, String bucket, String key, long sizeBytes) {
        ring[(int) (nextSequence++ % ring.length)] =
                new StoreEvent(System.currentTimeMillis(), type, client, bucket, key, sizeBytes);
        totalCounts.merge(type, 1L, Long::sum);
    }

    public synchronized EventPage getEvents(long fromSequence) {
        checkArgument(
                fromSequence >= 0 && fromSequence <= nextSequence,
                "fromSequence %s is not in [0, %s]",
                fromSequence,
                nextSequence);
        long start = Math.max(fromSequence, nextSequence - ring.length);
        long end = Math.min(nextSequence, start + MAX_PAGE_SIZE);
        List<StoreEvent> events = LongStream.range(start, end)
                .mapToObj(sequence -> ring[(int) (sequence % ring.length)])
                .toList();
        return new EventPage(events, end, start - fromSequence);
    }

    synchronized long getTotalCount(StoreEvent.Type type) {
        return totalCounts.getOrDefault(type, 0L);
    }
}
