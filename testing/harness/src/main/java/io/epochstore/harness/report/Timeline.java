package io.epochstore.harness.report;

import static io.epochstore.harness.workload.Workload.BYTES_PER_MB;
import static java.util.stream.Collectors.joining;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Throughput and latency in equal intervals of the load. Not thread-safe. */
public final class Timeline {
    /**
     * One interval of one shard.
     *
     * @param acknowledgedBytes the size of the appends that were acknowledged in the interval
     * @param latencyHistogram the encoded latencies, in microseconds, of the appends that were scheduled in it
     */
    public record Bucket(long acknowledgedBytes, String latencyHistogram) {}

    private static final int MAX_BUCKET_COUNT = 600;

    /** The longest period of checkpoints, whose work is not spread evenly over a shorter one. */
    private static final int RATE_PERIOD_SECONDS = 15;

    private final Interval window;
    private final int bucketSeconds;
    private final long[] acknowledgedBytes;
    private final List<Histogram> latencies;

    Timeline(Interval window) {
        this.window = window;
        bucketSeconds = (int) Math.ceil(window.toSeconds() / MAX_BUCKET_COUNT);
        acknowledgedBytes = new long[(int) (window.toSeconds() / bucketSeconds)];
        latencies = Stream.generate(Histograms::createHistogram)
                .limit(acknowledgedBytes.length)
                .toList();
    }

    /** Returns the lines of a CSV file with the merged timeline of {@code shards}, and the faults in each interval. */
    public static List<String> formatCsv(ClusterResult cluster, List<ShardResult> shards) {
        Timeline timeline = mergeShards(cluster, shards);
        List<String> lines = new ArrayList<>(List.of("seconds,ackedMBps,ackP50Ms,ackP99Ms,ackMaxMs,takeovers,faults"));
        for (int index = 0; index < timeline.latencies.size(); index++) {
            lines.add(timeline.formatRow(index, cluster));
        }
        return lines;
    }

    /** Summarizes the acknowledged MB/s of the consecutive periods in which the workload offers its highest rate. */
    static DoubleSummaryStatistics summarizePeakLoadRates(ClusterResult cluster, List<ShardResult> shards) {
        Timeline timeline = mergeShards(cluster, shards);
        int periodBuckets = Math.ceilDiv(RATE_PERIOD_SECONDS, timeline.bucketSeconds);
        double peakRate = cluster.workload().computePeakBytesPerSecond();
        var rates = new DoubleSummaryStatistics();
        int bucketCount = 0;
        long periodBytes = 0;
        for (int index = 0; index < timeline.acknowledgedBytes.length; index++) {
            if (cluster.workload().computeBytesPerSecond((double) index * timeline.bucketSeconds) < peakRate) {
                continue;
            }
            periodBytes += timeline.acknowledgedBytes[index];
            if (++bucketCount % periodBuckets == 0) {
                rates.accept(periodBytes / BYTES_PER_MB / periodBuckets / timeline.bucketSeconds);
                periodBytes = 0;
            }
        }
        return rates;
    }

    private static Timeline mergeShards(ClusterResult cluster, List<ShardResult> shards) {
        Timeline timeline = new Timeline(cluster.window());
        shards.forEach(shard -> timeline.addBuckets(shard.statistics().timeline()));
        return timeline;
    }

    /** Adds an append that was not scheduled before the window. */
    void addAppend(long scheduledMicros, long acknowledgedMicros, long sizeBytes) {
        long latencyMicros = Math.max(0, acknowledgedMicros - scheduledMicros);
        int scheduledIndex = computeIndex(scheduledMicros);
        if (scheduledIndex < latencies.size()) {
            latencies.get(scheduledIndex).recordValue(latencyMicros);
        }
        int acknowledgedIndex = computeIndex(scheduledMicros + latencyMicros);
        if (acknowledgedIndex < acknowledgedBytes.length) {
            acknowledgedBytes[acknowledgedIndex] += sizeBytes;
        }
    }

    List<Bucket> toBuckets() {
        return IntStream.range(0, latencies.size())
                .mapToObj(
                        index -> new Bucket(acknowledgedBytes[index], Histograms.encodeHistogram(latencies.get(index))))
                .toList();
    }

    private void addBuckets(List<Bucket> buckets) {
        for (int index = 0; index < buckets.size(); index++) {
            acknowledgedBytes[index] += buckets.get(index).acknowledgedBytes();
            latencies
                    .get(index)
                    .add(Histograms.decodeHistogram(buckets.get(index).latencyHistogram()));
        }
    }

    private int computeIndex(long timeMicros) {
        return (int) (RunClock.toSeconds(timeMicros - window.startMicros()) / bucketSeconds);
    }

    private String formatRow(int index, ClusterResult cluster) {
        int startSeconds = index * bucketSeconds;
        Interval interval = Interval.ofSeconds(window.resolveTime(startSeconds), bucketSeconds);
        Histogram histogram = latencies.get(index);
        String percentiles = DoubleStream.of(50, 99, 100)
                .mapToObj(percentile -> histogram.getTotalCount() == 0
                        ? ""
                        : Long.toString(Math.round(histogram.getValueAtPercentile(percentile) / 1000.0)))
                .collect(joining(","));
        long takeoverCount = cluster.takeovers().stream()
                .filter(takeover -> computeIndex(takeover.servingMicros()) == index)
                .count();
        String faults = cluster.faults().stream()
                .filter(fault -> fault.active().startMicros() < interval.endMicros()
                        && fault.active().endMicros() > interval.startMicros())
                .map(fault -> fault.type().toString())
                .distinct()
                .collect(joining(" "));
        double rateMBps = acknowledgedBytes[index] / BYTES_PER_MB / bucketSeconds;
        return String.format(
                Locale.ROOT, "%d,%.1f,%s,%d,%s", startSeconds, rateMBps, percentiles, takeoverCount, faults);
    }
}
