package io.epochstore.harness.report;

import static io.epochstore.harness.trace.RunClock.toMicros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.harness.admin.GarbageSummary;
import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.fault.FaultEvent;
import io.epochstore.harness.trace.AcknowledgedAppend;
import io.epochstore.harness.trace.Append;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.LoadSummary;
import io.epochstore.harness.trace.PreloadedBytes;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.trace.TracedSegment;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.FaultType;
import io.epochstore.harness.workload.Shard;
import io.epochstore.harness.workload.Workloads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a window of 100 s, container 0 crashes at 20 s and serves again at 22 s; container 1 is falsely suspected. */
class ReportMergerTest {
    private static final Interval WINDOW = Interval.ofSeconds(0, 100);

    private final Violations violations = new Violations();
    private final List<Takeover> takeovers = new ArrayList<>(List.of(createTakeover(0, 22), createTakeover(1, 60)));
    private final List<FaultEvent> faults =
            new ArrayList<>(List.of(new FaultEvent(FaultType.KILL, Interval.ofSeconds(toMicros(20), 30), List.of(0))));
    private final ClusterResult cluster = new ClusterResult(
            Workloads.createWorkload("'faults': [{'type': 'kill'}]"),
            WINDOW,
            /* warmupSettled= */ true,
            toMicros(110),
            faults,
            takeovers,
            List.of(2L, 2L),
            new GarbageSummary(null, 0, 0, 0),
            null,
            new ClusterResult.Cost(2.0, null, null, 0.5, 600L, null, null),
            new Violations().toSummary());

    @Test
    void separatesStallsFromSteadyLatency() {
        Report report = mergeShards(List.of(
                createShard(0, 0, Map.of(19.9, 2.5, 28.0, 3.0, 33.0, 0.2)),
                createShard(1, 0, Map.of(21.0, 0.1, 59.5, 0.9))));

        assertFigure(report, "crashStallMaxMs", 2400);
        assertFigure(report, "steadyAckP99Ms", 900);
        assertFigure(report, "ackMaxMs", 3000);
        assertFigure(report, "takeoverP99Ms", 500);
        assertFigure(report, "unexplainedTakeovers", 1);
        assertFigure(report, "mbPerCpuSecond", 2.5);
        assertFigure(report, "sustainedMBps", 0.045);
        assertFigure(report, "zookeeperCpuSeconds", 0.5);
        assertFigure(report, "zookeeperWritesPerSecond", 600 / 110.0);
        assertThat(report.fields())
                .containsEntry("valid", true)
                .containsEntry("silentStallMaxMs", null)
                .containsEntry("putsPerGB", null);
    }

    @Test
    void appendThatACrashDelaysIsNoStallOfAnEarlierMove() {
        takeovers.addFirst(new Takeover(0, 1, "node-2", toMicros(17), toMicros(17.3), 9, 0, true));

        Report report =
                mergeShards(List.of(createShard(0, 0, Map.of(17.0, 0.4, 19.9, 2.5)), createShard(1, 0, Map.of())));

        assertFigure(report, "plannedStallP99Ms", 400);
        assertFigure(report, "crashStallMaxMs", 2400);
    }

    @Test
    void moveThatACrashOverlapsHasNoPlannedStall() {
        takeovers.add(new Takeover(0, 3, "node-2", toMicros(21.9), toMicros(22.4), 9, 0, true));
        Report report = mergeShards(List.of(createShard(0, 0, Map.of(22.1, 0.7)), createShard(1, 0, Map.of())));

        assertThat(report.fields()).containsEntry("plannedStallP99Ms", null);
        assertFigure(report, "crashStallMaxMs", 700);
    }

    @Test
    void bucketSlowdownLeavesOutOnlyItsFirstTenSeconds() {
        faults.add(new FaultEvent(FaultType.BUCKET_SLOWDOWN, Interval.ofSeconds(toMicros(70), 25), List.of(0, 1)));

        Report report =
                mergeShards(List.of(createShard(0, 0, Map.of(77.0, 2.0, 81.0, 0.6)), createShard(1, 0, Map.of())));

        assertFigure(report, "steadyAckP99Ms", 600);
    }

    @Test
    void backlogAtTheEndLowersTheAcknowledgedRate() {
        Report report =
                mergeShards(List.of(createShard(0, 0, Map.of(99.9, 0.2)), createShard(1, 0, Map.of(99.0, 2.0))));

        assertFigure(report, "offeredMBps", 0.02);
        assertFigure(report, "ackedMBps", 0.01);
    }

    @Test
    void sumsViolationsAndFlagsALateGenerator() {
        violations.add(ViolationKind.LEAKED_OBJECT, "example");
        Report report = mergeShards(List.of(createShard(0, 0, Map.of()), createShard(1, 60_000, Map.of())));

        assertThat(report.fields())
                .containsEntry("valid", false)
                .containsEntry("violations", 2L)
                .containsEntry("leakedObjects", 2L);
    }

    @Test
    void refusesAMissingOrRepeatedShard() {
        ShardResult shard = createShard(0, 0, Map.of());

        assertThatThrownBy(() -> mergeShards(List.of(shard))).hasMessageContaining("each shard once");
        assertThatThrownBy(() -> mergeShards(List.of(shard, shard))).hasMessageContaining("each shard once");
    }

    @Test
    void hostsContributeUsageUntilSettlingEndsAndTheirViolations() {
        List<ShardResult> shards = List.of(createShard(0, 0, Map.of()), createShard(1, 0, Map.of()));
        violations.add(ViolationKind.UNEXPECTED_EXIT, "example");
        List<HostResult> hosts = createHosts(0, 109, 110, 200);

        Report report = ReportMerger.mergeResults(cluster, shards, hosts);

        assertFigure(report, "nodeCpuSeconds", 55.0 * hosts.size());
        assertFigure(report, "peakNodeRssMB", 110);
        assertThat(report.violationCount()).isEqualTo(hosts.size());
    }

    @Test
    void refusesAMissingHostOrOneThatStoppedEarly() {
        List<HostResult> hosts = createHosts(0, 109);

        assertThatThrownBy(() -> HostResult.computeCost(cluster, hosts.subList(1, hosts.size())))
                .hasMessageContaining("hosts once");
        assertThatThrownBy(() -> HostResult.computeCost(cluster, hosts))
                .hasMessageContaining("before the cluster had settled");
    }

    @Test
    void timelineGroupsLatencyBySendTimeAndBytesByAcknowledgementTime() {
        List<ShardResult> shards =
                List.of(createShard(0, 0, Map.of(19.9, 0.2)), createShard(1, 0, Map.of(19.0, 0.1, 99.9, 0.2)));

        assertThat(Timeline.formatCsv(cluster, shards))
                .hasSize(101)
                .contains(
                        "19,1.0,100,200,200,0,",
                        "20,1.0,,,,0,kill",
                        "22,0.0,,,,1,kill",
                        "50,0.0,,,,0,",
                        "99,0.0,200,200,200,0,");
    }

    @Test
    void resultsSurviveSerialization(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("result.json");
        for (Object result : List.of(cluster, createHosts(0).getFirst(), createShard(0, 0, Map.of(21.0, 1.0)))) {
            JsonFiles.writeValue(file, result);

            assertThat((Object) JsonFiles.readValue(file, result.getClass())).isEqualTo(result);
        }
    }

    private Report mergeShards(List<ShardResult> shards) {
        return ReportMerger.mergeResults(cluster, shards, List.of());
    }

    /** Returns the shard of one container, with an append of 1 MB for each map entry. */
    private ShardResult createShard(int containerId, long sendLagMicros, Map<Double, Double> latencyBySendSeconds) {
        SegmentTrace segment =
                new SegmentTrace(new TracedSegment("segment", containerId, 1, 0, 0), PreloadedBytes.NONE, violations);
        latencyBySendSeconds.forEach(
                (sendSeconds, latencySeconds) -> segment.recordAcknowledgement(new AcknowledgedAppend(
                        new Append(1, 1, 1_000_000, toMicros(sendSeconds)),
                        segment.getVerifiableLength(),
                        toMicros(sendSeconds + latencySeconds))));
        LoadSummary summary = new LoadSummary(
                new Shard(containerId, 2), WINDOW, segment.getVerifiableLength(), sendLagMicros, 1, 0, 0, 0);
        ShardTrace trace =
                new ShardTrace(summary, List.of(segment), List.of(), List.of(), List.of(), List.of(), violations);
        return new ShardResult(
                summary, TraceAnalyzer.analyzeTrace(trace, cluster), 0, 0, StoredChunks.NONE, violations.toSummary());
    }

    /** Returns hosts whose nodes use half a core, and whose RSS grows by 1 MB a second. */
    private List<HostResult> createHosts(int... sampleSeconds) {
        List<HostResult.UsageSample> samples = IntStream.of(sampleSeconds)
                .mapToObj(seconds ->
                        new HostResult.UsageSample(toMicros(seconds), 3000 + seconds * 500L, seconds * 1_000_000L))
                .toList();
        return IntStream.range(0, cluster.workload().nodes())
                .mapToObj(index -> new HostResult(index, WINDOW, samples, violations.toSummary()))
                .toList();
    }

    private static Takeover createTakeover(int containerId, double servingSeconds) {
        return new Takeover(
                containerId, 2, "node-1", toMicros(servingSeconds - 0.5), toMicros(servingSeconds), 9, 0, false);
    }

    private static void assertFigure(Report report, String name, double expected) {
        assertThat(report.findNumber(name).orElseThrow()).as(name).isCloseTo(expected, withinPercentage(0.2));
    }
}
