package io.epochstore.harness.fault;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.FaultType;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Records the faults of a run, and describes each to a listener as it happens. Thread-safe. */
final class FaultLog {
    /** A fault that is active until this object is closed. */
    interface ActiveFault extends AutoCloseable {
        @Override
        void close();
    }

    /** A fault with the description of its target. While the fault is active, its interval has no end. */
    private record Entry(String target, FaultEvent event) {}

    /** These are client requests, which impair no node, ZooKeeper or store. */
    private static final Set<FaultType> REQUEST_TYPES =
            Set.of(FaultType.MOVE, FaultType.MASS_TRUNCATE, FaultType.READER_RESTART, FaultType.WRITER_RECONNECT);

    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final Consumer<String> listener;

    FaultLog(Consumer<String> listener) {
        this.listener = listener;
    }

    ActiveFault startFault(FaultType type, String target, List<Integer> containerIds) {
        listener.accept(type + " of " + target + " starts");
        long startMicros = RunClock.readMicros();
        Entry active = new Entry(target, new FaultEvent(type, new Interval(startMicros, Long.MAX_VALUE), containerIds));
        entries.add(active);
        return () -> {
            addEvent(target, new FaultEvent(type, new Interval(startMicros, RunClock.readMicros()), containerIds));
            entries.remove(active);
            listener.accept(type + " of " + target + " ends");
        };
    }

    void addEvent(String target, FaultEvent event) {
        entries.add(new Entry(target, event));
    }

    /** Returns the latest time at which {@code nodeId} had a fault, or 0 if it has had none. */
    long findLastFaultMicros(String nodeId) {
        return findLastActiveMicros(entry -> entry.target().equals(nodeId));
    }

    /** Like {@link #findLastFaultMicros}, for the faults of any node, ZooKeeper or the store. */
    long findLastClusterFaultMicros() {
        return findLastActiveMicros(
                entry -> !REQUEST_TYPES.contains(entry.event().type()));
    }

    /** Returns all faults. None may be active. */
    List<FaultEvent> getEvents() {
        return entries.stream().map(Entry::event).toList();
    }

    private long findLastActiveMicros(Predicate<Entry> filter) {
        long endMicros = entries.stream()
                .filter(filter)
                .mapToLong(entry -> entry.event().active().endMicros())
                .max()
                .orElse(0);
        return Math.min(endMicros, RunClock.readMicros());
    }
}
