package io.epochstore.runtime.eventloop;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Spreads the movable connections evenly over as few loops as the pool's load needs. Thread-safe. */
final class ConnectionBalancer {
    /** Spans several ticks, since a loop does most of its work directly after one. */
    static final Duration SAMPLE_PERIOD = Duration.ofMillis(250);

    /** A loop is added at once, but removed only after this many samples, so that a pause in the load moves nothing. */
    static final int SAMPLES_BEFORE_SHRINKING = 40;

    private static final double TARGET_UTILIZATION = 0.6;

    /** A checkpoint's uploads occupy a loop for a sample or two, which is no reason to move a connection. */
    private static final int SMOOTHING_SAMPLES = 4;

    private final List<MeteredEventLoop> loops;

    /** One element for each loop. */
    @GuardedBy("this")
    private final List<SequencedSet<MovableConnection>> connections;

    @GuardedBy("this")
    private int activeLoopCount = 1;

    @GuardedBy("this")
    private int lowSampleCount;

    @GuardedBy("this")
    private double smoothedBusyLoops;

    @GuardedBy("this")
    private long sampleStartNanos;

    @GuardedBy("this")
    private long busyNanosAtSampleStart;

    ConnectionBalancer(List<MeteredEventLoop> loops, long nowNanos) {
        this.loops = loops;
        this.sampleStartNanos = nowNanos;
        this.connections = loops.stream()
                .<SequencedSet<MovableConnection>>map(_ -> new LinkedHashSet<>())
                .toList();
    }

    synchronized void addConnection(MovableConnection connection) {
        int loopIndex = 0;
        for (int index = 1; index < activeLoopCount; index++) {
            if (connections.get(index).size() < connections.get(loopIndex).size()) {
                loopIndex = index;
            }
        }
        connections.get(loopIndex).add(connection);
        connection.assignLoop(loops.get(loopIndex));
    }

    synchronized void removeConnection(MovableConnection connection) {
        connections.get(loops.indexOf(connection.getAssignedLoop())).remove(connection);
    }

    /** Adapts the number of loops with connections to the load since the previous sample, if a sample is due. */
    synchronized void sampleLoad(long nowNanos) {
        long elapsedNanos = nowNanos - sampleStartNanos;
        if (elapsedNanos < SAMPLE_PERIOD.toNanos()) {
            return;
        }
        long busyNanos = 0;
        for (MeteredEventLoop loop : loops) {
            busyNanos += loop.getBusyNanos(nowNanos);
        }
        double busyLoops = (double) (busyNanos - busyNanosAtSampleStart) / elapsedNanos;
        smoothedBusyLoops += (busyLoops - smoothedBusyLoops) / SMOOTHING_SAMPLES;
        sampleStartNanos = nowNanos;
        busyNanosAtSampleStart = busyNanos;

        int neededCount = Math.clamp((long) Math.ceil(smoothedBusyLoops / TARGET_UTILIZATION), 1, loops.size());
        lowSampleCount = neededCount < activeLoopCount ? lowSampleCount + 1 : 0;
        if (neededCount > activeLoopCount) {
            spreadConnections(neededCount);
        } else if (lowSampleCount == SAMPLES_BEFORE_SHRINKING) {
            lowSampleCount = 0;
            spreadConnections(activeLoopCount - 1);
        }
    }

    @GuardedBy("this")
    private void spreadConnections(int loopCount) {
        activeLoopCount = loopCount;
        int share =
                Math.ceilDiv(connections.stream().mapToInt(SequencedSet::size).sum(), loopCount);
        for (int index = 0; index < loops.size(); index++) {
            while (connections.get(index).size() > (index < loopCount ? share : 0)) {
                addConnection(connections.get(index).removeLast());
            }
        }
    }
}
