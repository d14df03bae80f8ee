package io.epochstore.harness.fault;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.FaultType;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Records the faults of a run, and describes each to a listener as it happens. Thread-safe. */
final class FaultLog {
    /** A fault that is active until this object is closed. */
    interface ActiveFault extends AutoCloseable {
        @Override
        void close();
    }

    private final Queue<FaultEvent> events = new ConcurrentLinkedQueue<>();
    private final Consumer<String> listener;

    FaultLog(Consumer<String> listener) {
        this.listener = listener;
    }

    ActiveFault startFault(FaultType type, String target, List<Integer> containerIds) {
        listener.accept(type + " of " + target + " starts");
        long startMicros = RunClock.readMicros();
        return () -> {
            addEvent(new FaultEvent(type, new Interval(startMicros, RunClock.readMicros()), containerIds));
            listener.accept(type + " of " + target + " ends");
        };
    }

    void addEvent(FaultEvent event) {
        events.add(event);
    }

    List<FaultEvent> getEvents() {
        return List.copyOf(events);
    }
}
