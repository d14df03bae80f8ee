package io.epochstore.server.health;

import io.epochstore.protocol.v1.peer.Exclusion;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Computes the next health of every live member. A weight falls to its score at once, and rises by one step at a time. */
public final class HealthPolicy {
    /** The time between the steps by which weights rise. */
    public static final Duration RECOVERY_INTERVAL = Duration.ofSeconds(3);

    /** A member with a lower score is excluded. */
    static final int MIN_SCORE_PERCENT = 50;

    private final List<Input> members;
    private final Map<Long, MemberHealth> healths = new LinkedHashMap<>();
    private final boolean recoveryDue;

    /** How many further members may be excluded for slow probes or stalls. */
    private int remainingExclusionCount;

    /** What placement may do with a member, apart from its health. */
    public enum Status {
        ACCEPTING,
        /** It is no destination now, for a reason other than its exclusion. */
        UNAVAILABLE,
        /** It has no current probe results, so its health stays as it is. */
        UNKNOWN,
        /** It is empty and in the backoff of a failover. Its health stays as it is, and it counts towards the limit on exclusions. */
        RETURNING,
        DRAINING
    }

    /**
     * What the controller knows of one live member.
     *
     * @param scorePercent see {@link ProbeComparison#computeScorePercent}; 0 means that a probe fails
     * @param fault what a source other than the probes has confirmed, or {@code NOT_EXCLUDED}
     * @param formatVersion only a member of this or a newer stored format can replace it
     */
    public record Input(
            long member, MemberHealth health, int scorePercent, Exclusion fault, Status status, int formatVersion) {}

    private HealthPolicy(List<Input> members, int failedCount, boolean recoveryDue) {
        this.members = members;
        this.recoveryDue = recoveryDue;
        this.remainingExclusionCount = getMaxUnavailableCount(members.size() + failedCount)
                - failedCount
                - (int) members.stream()
                        .filter(input -> input.status() == Status.RETURNING)
                        .count();
        members.forEach(input -> healths.put(input.member(), input.health()));
    }

    /** Returns how many of {@code memberCount} members the others can replace: a third, as in the loss of one of three zones. */
    public static int getMaxUnavailableCount(int memberCount) {
        return Math.max(1, memberCount / 3);
    }

    /**
     * Returns the next health of each of {@code members}.
     *
     * @param failedCount the nodes that have failed and not returned, which count towards the limit on exclusions
     * @param recoveryDue whether {@link #RECOVERY_INTERVAL} has elapsed
     */
    public static Map<Long, MemberHealth> planHealth(List<Input> members, int failedCount, boolean recoveryDue) {
        var policy = new HealthPolicy(members, failedCount, recoveryDue);
        int newestIncludedFormat = members.stream()
                .filter(input -> !input.health().isExcluded() && input.status() != Status.DRAINING)
                .mapToInt(Input::formatVersion)
                .max()
                .orElse(-1);
        // A member that has recovered yields its exclusion to a faulty one, but two faulty members must not take turns.
        members.stream()
                .sorted(Comparator.comparing((Input input) ->
                                !isExclusionMandatory(input) && input.health().exclusion() != Exclusion.STALLED)
                        .thenComparing(input -> !isFaulty(input))
                        .thenComparing(input -> !input.health().isExcluded())
                        .thenComparingInt(Input::scorePercent))
                .forEach(input -> policy.healths.put(
                        input.member(),
                        input.formatVersion() <= newestIncludedFormat
                                        || !input.health().isExcluded()
                                ? policy.planMember(input)
                                : MemberHealth.RETURNED));
        return policy.healths;
    }

    private MemberHealth planMember(Input input) {
        MemberHealth next = input.health().isExcluded() ? planExcludedMember(input) : planIncludedMember(input);
        if (next.isExcluded()) {
            remainingExclusionCount--;
        }
        return next;
    }

    private MemberHealth planIncludedMember(Input input) {
        if (input.status() == Status.UNKNOWN || input.status() == Status.RETURNING) {
            return input.health();
        }
        if (isFaulty(input) && (remainingExclusionCount > 0 || isExclusionMandatory(input)) && hasReplacement(input)) {
            return new MemberHealth(0, input.fault() == Exclusion.NOT_EXCLUDED ? Exclusion.SLOW : input.fault());
        }
        int maxWeightPercent = Math.max(MemberHealth.RETURNED.weightPercent(), input.scorePercent());
        return input.health().withWeightPercent(Math.min(raiseWeight(input), maxWeightPercent));
    }

    /** The weight of an excluded member counts its healthy intervals. It returns once that weight and its status permit. */
    private MemberHealth planExcludedMember(Input input) {
        if (input.status() == Status.UNKNOWN) {
            return input.health();
        }
        if (remainingExclusionCount <= 0
                && input.health().exclusion() == Exclusion.SLOW
                && !isExclusionMandatory(input)) {
            return MemberHealth.RETURNED;
        }
        int weightPercent = isFaulty(input) ? 0 : Math.min(raiseWeight(input), MemberHealth.RETURNED.weightPercent());
        return weightPercent == MemberHealth.RETURNED.weightPercent() && input.status() == Status.ACCEPTING
                ? MemberHealth.RETURNED
                : input.health().withWeightPercent(weightPercent);
    }

    private int raiseWeight(Input input) {
        int weightPercent = input.health().weightPercent();
        return recoveryDue && !isFaulty(input) ? weightPercent + MemberHealth.STEP_PERCENT : weightPercent;
    }

    private boolean hasReplacement(Input input) {
        return members.stream()
                .anyMatch(other -> other.member() != input.member()
                        && other.status() == Status.ACCEPTING
                        && other.formatVersion() >= input.formatVersion()
                        && !healths.getOrDefault(other.member(), other.health()).isExcluded());
    }

    private static boolean isFaulty(Input input) {
        return input.scorePercent() < MIN_SCORE_PERCENT || input.fault() != Exclusion.NOT_EXCLUDED;
    }

    /**
     * The limit on exclusions preserves capacity, and such a member has none. At most half are outliers from the median. A member with
     * stalls loses each stalled container in any case.
     */
    private static boolean isExclusionMandatory(Input input) {
        return input.scorePercent() == 0
                || (input.fault() != Exclusion.NOT_EXCLUDED && input.fault() != Exclusion.STALLED);
    }
}
