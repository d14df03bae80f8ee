package io.epochstore.server.health;

import com.google.common.base.CaseFormat;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.MemberEntryOrBuilder;

/**
 * The controller's verdict on a live member, which the assignment stores.
 *
 * @param weightPercent the member's share of the load, relative to a healthy member's; positive unless it is excluded
 */
public record MemberHealth(int weightPercent, Exclusion exclusion) {
    public static final int FULL_PERCENT = 100;

    /** Every change of a weight is a write of the assignment, so weights are multiples of this. */
    static final int STEP_PERCENT = 10;

    public static final MemberHealth HEALTHY = new MemberHealth(FULL_PERCENT, Exclusion.NOT_EXCLUDED);

    /** The health with which a member returns from an exclusion or a failure. */
    public static final MemberHealth RETURNED = new MemberHealth(30, Exclusion.NOT_EXCLUDED);

    public static MemberHealth readFrom(MemberEntryOrBuilder entry) {
        return new MemberHealth(FULL_PERCENT - entry.getWeightReductionPercent(), entry.getExclusion());
    }

    public MemberEntry.Builder writeTo(MemberEntry.Builder entry) {
        return entry.setWeightReductionPercent(FULL_PERCENT - weightPercent).setExclusion(exclusion);
    }

    public boolean isExcluded() {
        return exclusion != Exclusion.NOT_EXCLUDED;
    }

    /** Returns the cause of the exclusion as the operator API spells it, or an empty string. */
    public String describeExclusion() {
        return isExcluded() ? CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, exclusion.name()) : "";
    }

    /** Returns this health with at most {@code maxWeight}, a fraction that is rounded to a positive step. */
    MemberHealth limitWeight(double maxWeight) {
        int stepCount = (int) Math.max(1, Math.round(maxWeight * FULL_PERCENT / STEP_PERCENT));
        return withWeightPercent(Math.min(weightPercent, stepCount * STEP_PERCENT));
    }

    MemberHealth withWeightPercent(int percent) {
        return new MemberHealth(percent, exclusion);
    }
}
