package io.epochstore.emulator.control;

import java.util.List;

/**
 * A snapshot of the emulator's gauges, and of counters that grow from its start. Subtract two snapshots to measure an
 * interval.
 *
 * @param timeMillis wall-clock time of the snapshot
 * @param traffic counters by client and operation
 * @param storedObjectCount uploaded objects that exist now
 * @param storedBytes total size of those objects
 * @param virtualObjectCount virtual objects that exist now
 * @param deletedObjectCount uploaded objects deleted so far
 * @param deletedVirtualObjectCount virtual objects deleted so far
 * @param responseCount requests that were executed and reached their response time
 * @param lateResponseCount those of them that the emulator's own work delayed by more than {@link #LATE_THRESHOLD_MILLIS}
 * @param storageFullCount PUTs refused for lack of memory or disk space
 * @param peakClientConnections the most connections that one named client has had, each counted from its first request
 */
public record EmulatorStatistics(
        long timeMillis,
        List<Traffic> traffic,
        long storedObjectCount,
        long storedBytes,
        long virtualObjectCount,
        long deletedObjectCount,
        long deletedVirtualObjectCount,
        long responseCount,
        long lateResponseCount,
        long storageFullCount,
        long peakClientConnections) {

    /** A response is late if it is sent this long after the time that the latency profile chose. */
    public static final long LATE_THRESHOLD_MILLIS = 25;

    private static final double MAX_LATE_FRACTION = 0.01;

    public EmulatorStatistics {
        traffic = List.copyOf(traffic);
    }

    /** Returns the number of {@code operation} requests of all clients. */
    public long getRequestCount(Operation operation) {
        return traffic.stream()
                .filter(entry -> entry.operation() == operation)
                .mapToLong(Traffic::requestCount)
                .sum();
    }

    /** Returns the object bytes that {@code operation} requests of all clients transferred. */
    public long getPayloadBytes(Operation operation) {
        return traffic.stream()
                .filter(entry -> entry.operation() == operation)
                .mapToLong(Traffic::payloadBytes)
                .sum();
    }

    /**
     * Returns whether the emulator limited its clients since {@code earlier}: it ran out of space, or more than 1% of
     * its responses were late, which is enough to distort a 99th percentile.
     */
    public boolean wasSaturatedSince(EmulatorStatistics earlier) {
        return storageFullCount > earlier.storageFullCount
                || lateResponseCount - earlier.lateResponseCount
                        > MAX_LATE_FRACTION * (responseCount - earlier.responseCount);
    }
}
