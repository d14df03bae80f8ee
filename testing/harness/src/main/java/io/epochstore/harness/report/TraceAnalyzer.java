package io.epochstore.harness.report;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import io.epochstore.harness.trace.AcknowledgedAppend;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.ReadSample;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.trace.TailTrace;
import io.epochstore.harness.workload.FaultType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Computes a shard's statistics after the run. Which requests a fault affected is known only then, and the load
 * generator has no work per append besides recording it.
 */
public final class TraceAnalyzer {
    private static final double STALL_MARGIN_SECONDS = 5;
    private static final double STEADY_MARGIN_SECONDS = 10;
    /** The window starts with no append in flight, so its last appends get one normal latency to finish. */
    private static final double TIMELY_MARGIN_SECONDS = 0.5;

    private final Interval window;
    private final List<Disruption> disruptions;
    private final ImmutableListMultimap<Integer, Integer> disruptionIndexesByContainer;
    private final Map<Metric, Histogram> histograms = new EnumMap<>(Metric.class);
    private final long[] stallMicros;
    private final Timeline timeline;
    private long acknowledgedAppends;
    private long acknowledgedBytes;
    private long timelyBytes;
    private long catchUpBytes;
    private long catchUpMicros;

    private TraceAnalyzer(ClusterResult cluster) {
        window = cluster.window();
        timeline = new Timeline(window);
        disruptions = Disruption.findDisruptions(cluster.faults(), cluster.takeovers());
        disruptionIndexesByContainer = Multimaps.index(
                IntStream.range(0, disruptions.size()).iterator(),
                index -> disruptions.get(index).containerId());
        stallMicros = new long[disruptions.size()];
    }

    public static TraceStatistics analyzeTrace(ShardTrace trace, ClusterResult cluster) {
        return new TraceAnalyzer(cluster).computeStatistics(trace, findReaderRestarts(trace, cluster));
    }

    /** Returns the intervals from the start of each restart until the subscriptions had caught up. */
    private static List<Interval> findReaderRestarts(ShardTrace trace, ClusterResult cluster) {
        return cluster.faults().stream()
                .filter(fault -> fault.type() == FaultType.READER_RESTART)
                .map(fault -> new Interval(
                        fault.active().startMicros(),
                        fault.active().endMicros() + trace.summary().readerCatchUpMicros()))
                .toList();
    }

    private TraceStatistics computeStatistics(ShardTrace trace, List<Interval> readerRestarts) {
        for (SegmentTrace segment : trace.segments()) {
            int containerId = segment.getSegment().computeContainerId();
            segment.getAppends().forEach(entry -> addAppend(containerId, entry));
        }
        for (TailTrace tail : trace.tails()) {
            int containerId = tail.getSegmentTrace().getSegment().computeContainerId();
            tail.forEachDelivery((append, timeMicros) -> {
                if (readerRestarts.stream()
                        .noneMatch(restart -> restart.overlaps(append.scheduledMicros(), timeMicros))) {
                    addIfSteady(Metric.TAIL_DELIVERY, containerId, append.scheduledMicros(), timeMicros);
                }
            });
        }
        for (ReadSample read : trace.randomReads()) {
            addIfSteady(Metric.RANDOM_READ, read.containerId(), read.startMicros(), read.endMicros());
        }
        for (ReadSample lookup : trace.timeLookups()) {
            addIfSteady(Metric.TIME_LOOKUP, lookup.containerId(), lookup.startMicros(), lookup.endMicros());
        }
        for (ReadSample read : trace.catchUpReads()) {
            if (isSteady(read.containerId(), read.startMicros(), read.endMicros())) {
                catchUpBytes += read.sizeBytes();
                catchUpMicros += read.endMicros() - read.startMicros();
            }
        }
        return new TraceStatistics(
                acknowledgedAppends,
                acknowledgedBytes,
                timelyBytes,
                Map.copyOf(Maps.transformValues(histograms, Histograms::encodeHistogram)),
                Longs.asList(stallMicros),
                catchUpBytes,
                catchUpMicros,
                timeline.toBuckets());
    }

    private void addAppend(int containerId, AcknowledgedAppend entry) {
        long startMicros = entry.append().scheduledMicros();
        long endMicros = entry.acknowledgedMicros();
        if (startMicros < window.startMicros()) {
            return;
        }
        acknowledgedAppends++;
        acknowledgedBytes += entry.append().length();
        if (window.extendBy(TIMELY_MARGIN_SECONDS).contains(endMicros)) {
            timelyBytes += entry.append().length();
        }
        timeline.addAppend(startMicros, endMicros, entry.append().length());
        addLatency(Metric.ACK, endMicros - startMicros);
        addIfSteady(Metric.STEADY_ACK, containerId, startMicros, endMicros);
        addStalls(disruptionIndexesByContainer.get(containerId), startMicros, endMicros);
    }

    /** A move that a node failure overlaps, and any append that one delayed, count only under that failure. */
    private void addStalls(List<Integer> disruptionIndexes, long startMicros, long endMicros) {
        for (int index : disruptionIndexes) {
            Disruption disruption = disruptions.get(index);
            if (disruption.interval().extendBy(STALL_MARGIN_SECONDS).overlaps(startMicros, endMicros)
                    && !(disruption.category() == FaultType.Category.PLANNED
                            && (overlapsFailure(disruptionIndexes, startMicros, endMicros)
                                    || overlapsFailure(
                                            disruptionIndexes,
                                            disruption.interval().startMicros(),
                                            disruption.interval().endMicros())))) {
                stallMicros[index] =
                        Math.max(stallMicros[index], disruption.computeStallMicros(startMicros, endMicros));
            }
        }
    }

    private boolean overlapsFailure(List<Integer> disruptionIndexes, long startMicros, long endMicros) {
        return disruptionIndexes.stream()
                .map(disruptions::get)
                .anyMatch(each ->
                        each.category().isNodeFailure() && each.interval().overlaps(startMicros, endMicros));
    }

    private void addIfSteady(Metric metric, int containerId, long startMicros, long endMicros) {
        if (isSteady(containerId, startMicros, endMicros)) {
            addLatency(metric, endMicros - startMicros);
        }
    }

    private void addLatency(Metric metric, long latencyMicros) {
        histograms.computeIfAbsent(metric, _ -> Histograms.createHistogram()).recordValue(Math.max(0, latencyMicros));
    }

    private boolean isSteady(int containerId, long startMicros, long endMicros) {
        for (int index : disruptionIndexesByContainer.get(containerId)) {
            if (disruptions
                    .get(index)
                    .interval()
                    .extendBy(STEADY_MARGIN_SECONDS)
                    .overlaps(startMicros, endMicros)) {
                return false;
            }
        }
        return window.contains(startMicros);
    }
}
