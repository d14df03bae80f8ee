package io.epochstore.server.health;

import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Compares the probe results of members with the cluster's medians. Immutable.
 *
 * <p>A member's sustained latency is compared with the median of the peak latencies. A fault that most members share raises
 * that median first and lowers it last, so it makes no member an outlier. A shortage of CPU time pauses the members at
 * different times, so their scheduling delays of the last 30 s count as peaks too.
 */
public final class ProbeComparison {
    /** A lower latency is healthy whatever the median is. */
    static final Duration TRANSFER_TOLERANCE = Duration.ofMillis(500);

    private static final Duration SCHEDULING_TOLERANCE = Duration.ofMillis(200);
    static final int OUTLIER_FACTOR = 2;

    /** Added to both terms of a load ratio, because low rates delay no transfer. */
    private static final double BASE_LOAD_BYTES_PER_SECOND = 10e6;

    private final Map<ProbeResult.Kind, Long> medianBaselinesMillis = new EnumMap<>(ProbeResult.Kind.class);
    private final Set<ProbeResult.Kind> sharedFaults = EnumSet.noneOf(ProbeResult.Kind.class);
    private final double meanLoadBytesPerSecond;

    public ProbeComparison(List<PeerHealth> members) {
        members.stream()
                .flatMap(member -> member.heartbeat().getProbesList().stream())
                .collect(Collectors.groupingBy(ProbeResult::getKind))
                .forEach((kind, results) -> {
                    long peakMillis = computeMedian(results, ProbeResult::getPeakMillis);
                    medianBaselinesMillis.put(
                            kind,
                            computeMedian(
                                    results, result -> Math.max(result.getPeakMillis(), result.getBaselineMillis())));
                    if (results.size() > 1 && peakMillis > OUTLIER_FACTOR * getToleranceMillis(kind)) {
                        sharedFaults.add(kind);
                    }
                });
        this.meanLoadBytesPerSecond = members.stream()
                .filter(PeerHealth::isAlive)
                .mapToLong(PeerHealth::getLoadBytesPerSecond)
                .average()
                .orElse(0);
    }

    /**
     * Returns the weight that the worst probe of {@code member} supports, or 0 if it has no heartbeat.
     *
     * @param queueLimitMillis a transfer may take this long in any case, since it waits behind a backlog
     */
    public int computeScorePercent(PeerHealth member, double queueLimitMillis) {
        // Transfers share the event loops and the network. While those are overloaded everywhere, any member may be the
        // slowest.
        boolean overloaded = !sharedFaults.isEmpty();
        double score = member.heartbeat().getProbesList().stream()
                .filter(result -> !overloaded || result.getKind() == ProbeResult.Kind.SCHEDULING)
                .mapToDouble(result -> Math.max(
                                computeLimitMillis(result.getKind(), member),
                                result.getKind() == ProbeResult.Kind.SCHEDULING ? 0 : queueLimitMillis)
                        / (double) Math.max(1, result.getSustainedMillis()))
                .reduce(member.isAlive() ? 1 : 0, Math::min);
        int stepCount = (int) (score * MemberHealth.FULL_PERCENT / MemberHealth.STEP_PERCENT);
        // Transfers also fail on a member that its load saturates. That load would saturate the next member too, so
        // only one that completes nothing has no capacity.
        boolean completesAppends = member.heartbeat().getMaxAppendLatencyMillis() > 0 && !member.isStalled();
        return Math.max(completesAppends ? 1 : 0, stepCount) * MemberHealth.STEP_PERCENT;
    }

    /** Returns whether {@code member} has just paused for so long that further pauses would exclude it. */
    public boolean hasPausedOnce(PeerHealth member) {
        double maxMillis = computeLimitMillis(ProbeResult.Kind.SCHEDULING, member)
                * MemberHealth.FULL_PERCENT
                / HealthPolicy.MIN_SCORE_PERCENT;
        return member.heartbeat().getProbesList().stream()
                .anyMatch(result -> result.getKind() == ProbeResult.Kind.SCHEDULING
                        && (double) result.getPeakMillis() > maxMillis
                        && (double) result.getSustainedMillis() <= maxMillis);
    }

    static boolean exceedsTolerance(ProbeResult result) {
        return result.getSustainedMillis() > getToleranceMillis(result.getKind());
    }

    /** Returns whether the probes of {@code kind} are slow on most members, and on more than one. */
    public boolean isFaultShared(ProbeResult.Kind kind) {
        return sharedFaults.contains(kind);
    }

    /** A member above the mean load may transfer more slowly, since that load would delay any other member too. */
    private double computeLimitMillis(ProbeResult.Kind kind, PeerHealth member) {
        double loadRatio = kind == ProbeResult.Kind.SCHEDULING
                ? 1
                : ((double) member.getLoadBytesPerSecond() + BASE_LOAD_BYTES_PER_SECOND)
                        / (meanLoadBytesPerSecond + BASE_LOAD_BYTES_PER_SECOND);
        return Math.max(1, loadRatio)
                * (double) Math.max(
                        getToleranceMillis(kind), OUTLIER_FACTOR * medianBaselinesMillis.getOrDefault(kind, 0L));
    }

    /** Returns the lower median, so that one of two members can be an outlier. */
    private static long computeMedian(List<ProbeResult> results, ToLongFunction<ProbeResult> field) {
        long[] sorted = results.stream().mapToLong(field).sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    private static long getToleranceMillis(ProbeResult.Kind kind) {
        return (kind == ProbeResult.Kind.SCHEDULING ? SCHEDULING_TOLERANCE : TRANSFER_TOLERANCE).toMillis();
    }
}
