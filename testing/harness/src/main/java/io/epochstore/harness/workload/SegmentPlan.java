package io.epochstore.harness.workload;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Strings;
import com.google.common.primitives.Doubles;
import io.epochstore.protocol.Routing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The name, role and popularity of each segment index of a workload. Immutable, and equal in every shard.
 *
 * <p>A role belongs to a popularity rank. A hot-set shift therefore permutes segments only among the ranks of their
 * own role, which keeps each role's share of the traffic constant.
 */
public final class SegmentPlan {
    /**
     * How a segment is used.
     *
     * @param tailed a subscription follows it
     * @param longRetention it has no retention limit
     * @param exempt it has no retention limit, and is never truncated or deleted
     */
    public record Role(boolean tailed, boolean longRetention, boolean exempt) {}

    /** The prefix of every segment name that a workload uses. */
    public static final String NAME_PREFIX = "truck-";

    // Different phases keep equal fractions from selecting the same ranks.
    private static final double TAIL_PHASE = 0.5;
    private static final double LONG_RETENTION_PHASE = 0.25;

    private final Workload workload;
    private final List<String> names;
    private final Role[] roles;
    private final double[] weightsByRank;
    private final List<Integer> initialIndexByRank;
    private final Collection<List<Integer>> ranksByRole;

    public SegmentPlan(Workload workload) {
        this.workload = workload;
        int count = workload.segments();
        names = IntStream.range(0, count)
                .mapToObj(index ->
                        getPrefix(index % workload.prefixGroups()) + Strings.padStart(Integer.toString(index), 6, '0'))
                .toList();
        BitSet exempt = selectExemptSegments(workload, names);
        initialIndexByRank = IntStream.range(0, count)
                .boxed()
                .sorted(Comparator.comparing(exempt::get))
                .toList();
        weightsByRank = IntStream.range(0, count)
                .mapToDouble(rank -> Math.pow(rank + 1, -workload.zipfExponent()))
                .toArray();
        roles = new Role[count];
        for (int rank = 0; rank < count; rank++) {
            int index = initialIndexByRank.get(rank);
            roles[index] = new Role(
                    isRankSelected(rank, workload.tailReadFraction(), TAIL_PHASE),
                    isRankSelected(rank, workload.longRetentionFraction(), LONG_RETENTION_PHASE),
                    exempt.get(index));
        }
        ranksByRole = IntStream.range(0, count)
                .boxed()
                .collect(groupingBy(rank -> roles[initialIndexByRank.get(rank)], LinkedHashMap::new, toList()))
                .values();
    }

    /** Returns the names of the initial segments, by index. */
    public List<String> getNames() {
        return names;
    }

    /** Returns the prefixes of exactly the segments of {@code shard}, whose count must divide {@code prefixGroups}. */
    public List<String> listPrefixes(Shard shard) {
        return IntStream.range(0, workload.prefixGroups())
                .filter(shard::contains)
                .mapToObj(this::getPrefix)
                .toList();
    }

    public Role getRole(int index) {
        return roles[index];
    }

    /** Returns the age limit of the segment at {@code index}, or 0 if it has none. */
    public long getRetentionMillis(int index) {
        return roles[index].longRetention() || roles[index].exempt()
                ? 0
                : (long) Math.ceil(workload.retentionSeconds() * 1000);
    }

    /** Returns how many hot-set shifts have occurred at {@code seconds} after the end of warmup. */
    public long countShifts(double seconds) {
        return workload.hotSetShiftSeconds() == 0 ? 0 : (long) (Math.max(0, seconds) / workload.hotSetShiftSeconds());
    }

    /** Returns each segment's share of the appends after {@code shiftCount} shifts. The shares sum to 1. */
    public double[] computeShares(long shiftCount) {
        RandomGenerator random = Seeds.createRandom(workload.seed(), "shift " + shiftCount);
        double totalWeight = Arrays.stream(weightsByRank).sum();
        double[] shares = new double[roles.length];
        for (List<Integer> ranks : ranksByRole) {
            List<Integer> newRanks = new ArrayList<>(ranks);
            if (shiftCount > 0) {
                Collections.shuffle(newRanks, random);
            }
            for (int position = 0; position < ranks.size(); position++) {
                shares[initialIndexByRank.get(ranks.get(position))] =
                        weightsByRank[newRanks.get(position)] / totalWeight;
            }
        }
        return shares;
    }

    /** Returns each segment's largest share of the appends at any time of the run. */
    public double[] computePeakShares() {
        double[] peakShares = computeShares(0);
        for (long shiftCount = 1; shiftCount <= countShifts(Math.nextDown(workload.durationSeconds())); shiftCount++) {
            double[] shares = computeShares(shiftCount);
            Arrays.setAll(peakShares, index -> Math.max(peakShares[index], shares[index]));
        }
        return peakShares;
    }

    /** Returns each container's share of the appends at {@code seconds} after the end of warmup. */
    public double[] computeContainerShares(double seconds) {
        double[] segmentShares = computeShares(countShifts(seconds));
        double[] shares = new double[workload.containers()];
        for (int index = 0; index < segmentShares.length; index++) {
            shares[Routing.getContainerOfName(names.get(index), shares.length)] += segmentShares[index];
        }
        return shares;
    }

    /** Returns the container with the largest share of the appends at {@code seconds} after the end of warmup. */
    public int findHottestContainer(double seconds) {
        double[] shares = computeContainerShares(seconds);
        return Doubles.indexOf(shares, Doubles.max(shares));
    }

    /** Returns a name for a replacement of the segment at {@code index} that hashes to the same container. */
    public String createReplacementName(int index, long replacementNumber) {
        int container = Routing.getContainerOfName(names.get(index), workload.containers());
        return IntStream.iterate(0, suffix -> suffix + 1)
                .mapToObj(suffix -> names.get(index) + "." + replacementNumber + "." + suffix)
                .filter(name -> Routing.getContainerOfName(name, workload.containers()) == container)
                .findFirst()
                .orElseThrow();
    }

    private String getPrefix(int group) {
        return workload.prefixGroups() == 1 ? NAME_PREFIX : NAME_PREFIX + group + "/";
    }

    private static boolean isRankSelected(int rank, double fraction, double phase) {
        return Math.floor((rank + 1) * fraction + phase) > Math.floor(rank * fraction + phase);
    }

    private static BitSet selectExemptSegments(Workload workload, List<String> names) {
        BitSet exempt = new BitSet();
        IntStream.range(0, names.size())
                .boxed()
                .collect(groupingBy(index -> Routing.getContainerOfName(names.get(index), workload.containers())))
                .values()
                .forEach(indexes -> indexes.reversed().stream()
                        .limit((long) Math.ceil(indexes.size() * workload.retentionExemptFraction()))
                        .forEach(exempt::set));
        return exempt;
    }
}
