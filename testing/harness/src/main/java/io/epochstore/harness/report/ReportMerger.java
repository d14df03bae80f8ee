package io.epochstore.harness.report;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstore.harness.workload.Workload.BYTES_PER_MB;

import com.google.common.base.Strings;
import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.store.EmulatorLoad;
import io.epochstore.harness.store.StoreTraffic;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.Fault;
import io.epochstore.harness.workload.FaultType.Category;
import io.epochstore.harness.workload.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Merges the cluster's result and the result of every shard into a report. */
public final class ReportMerger {
    /** A generator that sends 1% of its appends later than this distorts the 99th percentile latency. */
    private static final long MAX_SEND_LAG_MICROS = 50_000;

    private static final double BYTES_PER_GB = 1e9;
    private static final int DESCRIBED_STALL_COUNT = 5;

    private record Stall(Disruption disruption, long micros) {}

    private final ClusterResult cluster;
    private final List<ShardResult> shards;
    private final List<HostResult> hosts;
    private final List<Disruption> disruptions;
    private final long acknowledgedBytes;
    private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

    private ReportMerger(ClusterResult cluster, List<ShardResult> shards, List<HostResult> hosts) {
        this.cluster = cluster;
        this.shards = shards;
        this.hosts = hosts;
        disruptions = Disruption.findDisruptions(cluster.faults(), cluster.takeovers());
        acknowledgedBytes = sumShards(shard -> shard.statistics().acknowledgedBytes());
    }

    /**
     * Returns the report.
     *
     * @param shards each shard of the run, exactly once
     * @param hosts each host of a distributed run exactly once, or none
     */
    public static Report mergeResults(ClusterResult cluster, List<ShardResult> shards, List<HostResult> hosts) {
        List<Shard> given = shards.stream()
                .map(shard -> shard.load().shard())
                .sorted(Comparator.comparingInt(Shard::index))
                .toList();
        List<Shard> expected = IntStream.range(0, given.size())
                .mapToObj(index -> new Shard(index, given.size()))
                .toList();
        checkArgument(!given.isEmpty() && given.equals(expected), "expected each shard once, but got %s", given);
        for (ShardResult shard : shards) {
            checkArgument(
                    shard.load().window().equals(cluster.window()),
                    "%s belongs to another run",
                    shard.load().shard());
        }
        return new ReportMerger(cluster, shards, hosts).createReport();
    }

    private Report createReport() {
        Violations merged = new Violations();
        merged.addAll(cluster.violations());
        shards.forEach(shard -> merged.addAll(shard.violations()));
        hosts.forEach(host -> merged.addAll(host.violations()));
        Violations.Summary violations = merged.toSummary();
        List<String> invalidReasons = findInvalidReasons();

        fields.put("name", cluster.workload().name());
        fields.put("seed", cluster.workload().seed());
        fields.put("valid", invalidReasons.isEmpty());
        fields.put("invalidReason", invalidReasons.isEmpty() ? null : String.join("; ", invalidReasons));
        fields.put("violations", violations.countAll());
        fields.put(
                "violationExamples", violations.examples().isEmpty() ? null : String.join("\n", violations.examples()));
        fields.put("leakedObjects", violations.counts().getOrDefault(ViolationKind.LEAKED_OBJECT, 0L));
        fields.put("missingObjects", violations.counts().getOrDefault(ViolationKind.MISSING_OBJECT, 0L));
        addVerification();
        addThroughput();
        addLatencies();
        addTakeovers();
        addStoreFigures();
        return new Report(
                Collections.unmodifiableMap(fields), violations.countAll(), violations.examples(), invalidReasons);
    }

    private List<String> findInvalidReasons() {
        List<String> reasons = new ArrayList<>();
        if (findSendLagMicros() > MAX_SEND_LAG_MICROS) {
            reasons.add("the generator sent 1% of its appends at least " + findSendLagMicros() / 1000 + " ms late");
        }
        if (!cluster.warmupSettled()) {
            reasons.add("the warmup had not settled when the load began");
        }
        EmulatorLoad emulatorLoad = cluster.emulatorLoad();
        if (emulatorLoad != null && emulatorLoad.saturated()) {
            reasons.add("the emulator could not follow its latency profile, or ran out of space");
        }
        cluster.workload().faults().stream()
                .map(Fault::type)
                .distinct()
                .filter(type -> cluster.faults().stream().noneMatch(event -> event.type() == type))
                .forEach(type -> reasons.add("no " + type + " fault found a target before the load ended"));
        return reasons;
    }

    private void addVerification() {
        fields.put("verifiedBytes", sumShards(ShardResult::verifiedBytes));
        fields.put("readBackBytes", sumShards(ShardResult::readBackBytes));
        double readBackBytes = (double) sumShards(ShardResult::readBackBytes);
        StoredChunks stored = sumStoredChunks();
        fields.put("storedBytes", stored.sizeBytes());
        fields.put("coldStoredBytes", stored.coldBytes());
        putRatio("compressionRatio", readBackBytes, (double) stored.sizeBytes());
        putRatio("storageDollarsPerTBMonth", stored.monthlyDollars(), readBackBytes / BYTES_PER_GB / 1000);
        fields.put("expiredUnreadBytes", sumShards(shard -> shard.load().expiredUnreadBytes()));
        fields.put("injectedFaults", cluster.faults().size());
    }

    private void addThroughput() {
        double seconds = cluster.window().toSeconds();
        long appendCount = sumShards(shard -> shard.statistics().acknowledgedAppends());
        ClusterResult.Cost cost = hosts.isEmpty() ? cluster.cost() : HostResult.computeCost(cluster, hosts);
        Long peakRssBytes = cost.peakNodeRssBytes();
        fields.put("ackedBytes", acknowledgedBytes);
        fields.put("ackedAppends", appendCount);
        putRatio("offeredMBps", sumShards(shard -> shard.load().offeredBytes()) / BYTES_PER_MB, seconds);
        putRatio("ackedMBps", sumShards(shard -> shard.statistics().timelyBytes()) / BYTES_PER_MB, seconds);
        DoubleSummaryStatistics peakLoadRates = Timeline.summarizePeakLoadRates(cluster, shards);
        putNumber("peakLoadMinMBps", peakLoadRates.getMin());
        putNumber("peakLoadMaxMBps", peakLoadRates.getMax());
        double secondsUntilSettled =
                RunClock.toSeconds(cluster.settledMicros() - cluster.window().startMicros());
        putRatio("sustainedMBps", acknowledgedBytes / BYTES_PER_MB, secondsUntilSettled);
        putRatio("mbPerCpuSecond", acknowledgedBytes / BYTES_PER_MB, cost.nodeCpuSeconds());
        putRatio("appendsPerCpuSecond", (double) appendCount, cost.nodeCpuSeconds());
        putNumber("peakNodeRssMB", peakRssBytes == null ? null : peakRssBytes / BYTES_PER_MB);
        putNumber("nodeCpuSeconds", cost.nodeCpuSeconds());
        putNumber(
                "settleSeconds",
                RunClock.toSeconds(cluster.settledMicros() - cluster.window().endMicros()));
        putNumber("zookeeperCpuSeconds", cost.zooKeeperCpuSeconds());
        Long writeCount = cost.zooKeeperWriteCount();
        putNumber("zookeeperWritesPerSecond", writeCount == null ? null : writeCount / secondsUntilSettled);
        putNumber("emulatorCpuSeconds", cost.emulatorCpuSeconds());
        EmulatorLoad emulatorLoad = cluster.emulatorLoad();
        putNumber("emulatorLatePercent", emulatorLoad == null ? null : emulatorLoad.latePercent());
        putNumber(
                "generatorCpuSeconds",
                shards.stream().mapToDouble(shard -> shard.load().cpuSeconds()).sum());
        putNumber("sendLagP99Ms", findSendLagMicros() / 1000.0);
    }

    private void addLatencies() {
        long removalMicros = findShardMaximum(shard -> shard.load().maxRemovalMicros());
        putNumber("removalAckMaxMs", removalMicros == 0 ? null : removalMicros / 1000.0);
        Histogram acknowledgements = mergeHistograms(Metric.ACK);
        putPercentile("ackP50Ms", acknowledgements, 50);
        putPercentile("ackP99Ms", acknowledgements, 99);
        putPercentile("ackP999Ms", acknowledgements, 99.9);
        putPercentile("ackMaxMs", acknowledgements, 100);
        putPercentile("steadyAckP99Ms", mergeHistograms(Metric.STEADY_ACK), 99);
        putPercentile("tailDeliveryP99Ms", mergeHistograms(Metric.TAIL_DELIVERY), 99);
        long catchUpMicros = findShardMaximum(shard -> shard.load().readerCatchUpMicros());
        putNumber("readerCatchUpSeconds", catchUpMicros == 0 ? null : RunClock.toSeconds(catchUpMicros));
        putPercentile("randomReadP99Ms", mergeHistograms(Metric.RANDOM_READ), 99);
        putPercentile("timeLookupP99Ms", mergeHistograms(Metric.TIME_LOOKUP), 99);
        putRatio(
                "catchUpMBpsPerReader",
                sumShards(shard -> shard.statistics().catchUpBytes()) / BYTES_PER_MB,
                RunClock.toSeconds(sumShards(shard -> shard.statistics().catchUpMicros())));
    }

    private void addTakeovers() {
        List<Takeover> takeovers = cluster.takeovers();
        fields.put("takeovers", takeovers.size());
        fields.put(
                "unexplainedTakeovers",
                Disruption.findUnexplained(takeovers, disruptions).size());
        putPercentile("plannedStallP50Ms", collectStalls(Category.PLANNED), 50);
        putPercentile("plannedStallP99Ms", collectStalls(Category.PLANNED), 99);
        fields.put("longestPlannedStalls", describeLongestStalls(Category.PLANNED));
        putPercentile("crashStallMaxMs", collectStalls(Category.CRASH), 100);
        putPercentile("silentStallMaxMs", collectStalls(Category.SILENT), 100);
        putPercentile(
                "takeoverP99Ms",
                collectValues(takeovers.stream().mapToLong(each -> each.servingMicros() - each.assignedMicros())),
                99);
        fields.put(
                "takeoverMaxRequests",
                takeovers.stream()
                        .map(Takeover::requestCount)
                        .max(Long::compare)
                        .orElse(null));
        fields.put(
                "takeoverListRequests",
                takeovers.stream()
                        .map(Takeover::listRequestCount)
                        .reduce(Long::sum)
                        .orElse(null));
    }

    private void addStoreFigures() {
        double gigabytes = acknowledgedBytes / BYTES_PER_GB;
        putTraffic("putsPerGB", StoreTraffic::putCount, gigabytes);
        putTraffic("getsPerGB", StoreTraffic::getCount, gigabytes);
        putTraffic("deletesPerGB", StoreTraffic::deleteCount, gigabytes);
        putTraffic("writeAmplification", StoreTraffic::writtenBytes, (double) acknowledgedBytes);
        putTraffic("readAmplification", StoreTraffic::readBytes, (double) acknowledgedBytes);
        putTraffic("requestDollarsPerTB", this::computeRequestDollars, gigabytes / 1000);
        putTraffic("peakStoreConnections", StoreTraffic::peakNodeConnections, 1);
        putNumber("collectedChunksPerSecond", cluster.garbage().collectedChunksPerSecond());
        fields.put("peakGarbageBytes", cluster.garbage().peakBytes());
        fields.put("peakCompactionBacklogBytes", cluster.garbage().peakOverdueBytes());
        putNumber("maxGarbageAgeSeconds", cluster.garbage().maxAgeMillis() / 1000.0);
    }

    private StoredChunks sumStoredChunks() {
        return shards.stream().map(ShardResult::storedChunks).reduce(StoredChunks.NONE, StoredChunks::add);
    }

    private double computeRequestDollars(StoreTraffic traffic) {
        RequestPrices prices = RequestPrices.forProfile(cluster.workload().storeProfile());
        RequestPrices logPrices = RequestPrices.forProfile(cluster.workload().logStoreProfile());
        StoreTraffic logTraffic = cluster.cost().logBucketTraffic();
        return prices.computeDollars(traffic)
                + sumStoredChunks().putSurchargeDollars()
                + (logTraffic == null ? 0 : logPrices.computeDollars(logTraffic) - prices.computeDollars(logTraffic));
    }

    private Histogram collectStalls(Category category) {
        return collectValues(streamStalls(category).mapToLong(Stall::micros));
    }

    private @Nullable String describeLongestStalls(Category category) {
        return Strings.emptyToNull(streamStalls(category)
                .sorted(Comparator.comparingLong(Stall::micros).reversed())
                .limit(DESCRIBED_STALL_COUNT)
                .map(stall -> "%d ms: %s"
                        .formatted(stall.micros() / 1000, stall.disruption().describe(cluster.window())))
                .collect(Collectors.joining("; ")));
    }

    private Stream<Stall> streamStalls(Category category) {
        return IntStream.range(0, disruptions.size())
                .filter(index -> disruptions.get(index).category() == category)
                .mapToObj(index -> new Stall(
                        disruptions.get(index),
                        findShardMaximum(
                                shard -> shard.statistics().stallMicros().get(index))))
                .filter(stall -> stall.micros() > 0);
    }

    private static Histogram collectValues(LongStream values) {
        return values.collect(Histograms::createHistogram, Histogram::recordValue, Histogram::add);
    }

    private Histogram mergeHistograms(Metric metric) {
        return shards.stream()
                .flatMap(shard ->
                        Stream.ofNullable(shard.statistics().histograms().get(metric)))
                .map(Histograms::decodeHistogram)
                .collect(Histograms::createHistogram, Histogram::add, Histogram::add);
    }

    private long findSendLagMicros() {
        return findShardMaximum(shard -> shard.load().sendLagP99Micros());
    }

    private long findShardMaximum(ToLongFunction<ShardResult> figure) {
        return shards.stream().mapToLong(figure).max().orElseThrow();
    }

    private long sumShards(ToLongFunction<ShardResult> figure) {
        return shards.stream().mapToLong(figure).sum();
    }

    private void putTraffic(String name, ToDoubleFunction<StoreTraffic> figure, double divisor) {
        StoreTraffic traffic = cluster.cost().traffic();
        putNumber(name, traffic == null ? null : figure.applyAsDouble(traffic) / divisor);
    }

    private void putPercentile(String name, Histogram micros, double percentile) {
        putNumber(name, micros.getTotalCount() == 0 ? null : micros.getValueAtPercentile(percentile) / 1000.0);
    }

    private void putRatio(String name, double dividend, @Nullable Double divisor) {
        putNumber(name, divisor == null ? null : dividend / divisor);
    }

    /** Rounds to three decimals. A division by zero means that nothing was measured. */
    private void putNumber(String name, @Nullable Double value) {
        fields.put(name, value == null || !Double.isFinite(value) ? null : Math.round(value * 1000) / 1000.0);
    }
}
