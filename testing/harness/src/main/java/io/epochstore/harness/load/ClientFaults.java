package io.epochstore.harness.load;

import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Fault;
import io.epochstore.harness.workload.FaultType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Injects the faults that act through the client: mass truncation, writer reconnection and reader restarts. */
final class ClientFaults {
    private record SegmentAndWriter(LoadSegment segment, LoadWriter writer) {}

    private final LoadContext context;
    private final SegmentSet segments;
    private final TailReaders tailReaders;
    private final TaskGroup tasks;
    private final Interval window;

    ClientFaults(LoadContext context, SegmentSet segments, TailReaders tailReaders, TaskGroup tasks, Interval window) {
        this.context = context;
        this.segments = segments;
        this.tailReaders = tailReaders;
        this.tasks = tasks;
        this.window = window;
    }

    void startTasks() {
        for (Fault fault : context.workload().findFaults(FaultType.MASS_TRUNCATE)) {
            tasks.startTask(fault.type().toString(), () -> truncateSegments(fault));
        }
        for (Fault fault : context.workload().findFaults(FaultType.WRITER_RECONNECT)) {
            tasks.startTask(fault.type().toString(), () -> reconnectWriters(fault));
        }
        for (Fault fault : context.workload().findFaults(FaultType.READER_RESTART)) {
            tasks.startTask(fault.type().toString(), () -> restartReaders(fault));
        }
    }

    private void restartReaders(Fault fault) throws InterruptedException {
        RunClock.sleepUntil(window.resolveTime(fault.atSeconds()));
        tailReaders.restartSubscriptions(
                Math.min(window.endMicros(), window.resolveTime(fault.atSeconds() + fault.durationSeconds())));
    }

    private void truncateSegments(Fault fault) throws InterruptedException {
        RunClock.sleepUntil(window.resolveTime(fault.atSeconds()));
        List<LoadSegment> candidates =
                segments.streamSegments().filter(segment -> !segment.isExempt()).toList();
        for (LoadSegment segment : selectTargets(fault, candidates)) {
            tasks.startTask("truncation", () -> segment.runUnlessDeleted(segment::truncateToLength));
        }
    }

    private void reconnectWriters(Fault fault) throws InterruptedException {
        RunClock.sleepUntil(window.resolveTime(fault.atSeconds()));
        List<SegmentAndWriter> candidates = segments.streamSegments()
                .flatMap(segment -> segment.getWriters().stream().map(writer -> new SegmentAndWriter(segment, writer)))
                .toList();
        for (SegmentAndWriter target : selectTargets(fault, candidates)) {
            tasks.startTask(
                    "reconnection", () -> target.segment().runUnlessDeleted(() -> reconnectWriter(fault, target)));
        }
    }

    private void reconnectWriter(Fault fault, SegmentAndWriter target) throws InterruptedException, ExecutionException {
        if (!target.writer().disconnect()) {
            return;
        }
        long disconnectMicros = window.resolveTime(fault.atSeconds());
        long reconnectMicros = window.resolveTime(fault.atSeconds() + fault.durationSeconds());
        double timeScale = fault.multiplier() == 0 ? 0 : 1 / fault.multiplier();
        RunClock.sleepUntil(Math.min(reconnectMicros, window.endMicros()));
        target.writer()
                .reconnect(
                        target.segment().getClient(target.writer()),
                        scheduledMicros -> Math.min(
                                window.endMicros(),
                                reconnectMicros + (long) ((scheduledMicros - disconnectMicros) * timeScale)));
    }

    private <T> List<T> selectTargets(Fault fault, List<T> candidates) {
        List<T> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, context.createRandom(fault.toString()));
        return shuffled.subList(0, (int) Math.ceil(fault.fraction() * shuffled.size()));
    }
}
