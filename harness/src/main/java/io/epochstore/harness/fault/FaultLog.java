package io.epochstore.harness.fault;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.FaultType;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Records the faults of a run, and describes each to a listener as it happens. Thread-safe. */
final class FaultLog {
    /** A fault that is active until this object is closed. */
    interface ActiveFault extends AutoCloseable {
        @Override
        void close();
    }

    /** These are client requests, which impair no node, ZooKeeper or store. */
    private static final Set<FaultType> REQUEST_TYPES =
            Set.of(FaultType.MOVE, FaultType.MASS_TRUNCATE, FaultType.WRITER_RECONNECT);

    private final Queue<FaultType> activeTypes = new ConcurrentLinkedQueue<>();
    private final Queue<FaultEvent> events = new ConcurrentLinkedQueue<>();
    private final Consumer<String> listener;

    FaultLog(Consumer<String> listener) {
        this.listener = listener;
    }

    ActiveFault startFault(FaultType type, String target, List<Integer> containerIds) {
        listener.accept(type + " of " + target + " starts");
        long startMicros = RunClock.readMicros();
        activeTypes.add(type);
        return () -> {
            addEvent(new FaultEvent(type, new Interval(startMicros, RunClock.readMicros()), containerIds));
            activeTypes.remove(type);
            listener.accept(type + " of " + target + " ends");
        };
    }

    void addEvent(FaultEvent event) {
        events.add(event);
    }

    /** Returns the time since the last fault of a node, ZooKeeper or the store ended, or 0 while one is active. */
    long getMicrosSinceClusterFault() {
        if (!REQUEST_TYPES.containsAll(activeTypes)) {
            return 0;
        }
        return events.stream()
                .filter(event -> !REQUEST_TYPES.contains(event.type()))
                .mapToLong(event -> RunClock.readMicros() - event.active().endMicros())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    List<FaultEvent> getEvents() {
        return List.copyOf(events);
    }
}
