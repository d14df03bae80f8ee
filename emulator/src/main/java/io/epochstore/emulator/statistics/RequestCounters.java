package io.epochstore.emulator.statistics;

import io.epochstore.emulator.control.EmulatorStatistics;
import io.epochstore.emulator.control.Operation;
import io.epochstore.emulator.control.StoreEvent;
import io.epochstore.emulator.control.Traffic;
import io.epochstore.emulator.storage.Usage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Counts traffic by client and operation, and the signs of the emulator's own saturation. Thread-safe. */
public final class RequestCounters {
    /** Clients that appear beyond this many entries are counted as unnamed. */
    private static final int MAX_ENTRY_COUNT = 50_000;

    private final ConcurrentMap<Source, Totals> traffic = new ConcurrentHashMap<>();
    private final LongAdder responseCount = new LongAdder();
    private final LongAdder lateResponseCount = new LongAdder();
    private final ConnectionCounts connections = new ConnectionCounts();
    private final LongAdder storageFullCount = new LongAdder();

    public void recordRequest(String client, Operation operation) {
        getTotals(client, operation).requestCount().increment();
    }

    public void recordPayload(String client, Operation operation, long sizeBytes) {
        getTotals(client, operation).payloadBytes().add(sizeBytes);
    }

    /** Records a response that reached the socket {@code delayNanos} after its modelled time. */
    public void recordResponse(long delayNanos) {
        responseCount.increment();
        if (delayNanos > TimeUnit.MILLISECONDS.toNanos(EmulatorStatistics.LATE_THRESHOLD_MILLIS)) {
            lateResponseCount.increment();
        }
    }

    public void recordStorageFull() {
        storageFullCount.increment();
    }

    public ConnectionCounts getConnections() {
        return connections;
    }

    public EmulatorStatistics createSnapshot(Usage usage, EventLog events) {
        List<Traffic> entries = new ArrayList<>();
        traffic.forEach((source, totals) -> entries.add(new Traffic(
                source.client(),
                source.operation(),
                totals.requestCount().sum(),
                totals.payloadBytes().sum())));
        entries.sort(Comparator.comparing(Traffic::client).thenComparing(Traffic::operation));
        return new EmulatorStatistics(
                System.currentTimeMillis(),
                entries,
                usage.storedObjectCount(),
                usage.storedBytes(),
                usage.virtualObjectCount(),
                events.getTotalCount(StoreEvent.Type.DELETED),
                events.getTotalCount(StoreEvent.Type.VIRTUAL_DELETED),
                responseCount.sum(),
                lateResponseCount.sum(),
                storageFullCount.sum(),
                connections.getPeakCount());
    }

    private Totals getTotals(String client, Operation operation) {
        Source source = new Source(client, operation);
        if (traffic.size() >= MAX_ENTRY_COUNT && !traffic.containsKey(source)) {
            source = new Source("", operation);
        }
        return traffic.computeIfAbsent(source, _ -> new Totals(new LongAdder(), new LongAdder()));
    }

    private record Source(String client, Operation operation) {}

    private record Totals(LongAdder requestCount, LongAdder payloadBytes) {}
}
