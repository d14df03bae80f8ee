package io.epochstore.server.placement;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * One live member in the input of {@link Placement}.
 *
 * @param weight its capacity relative to a healthy member's, at most 1; positive unless it is draining
 * @param formatVersion the stored format that it writes, and the newest that it reads
 * @param maxContainerCount see {@link ContainerLimits}
 */
public record MemberPlacement(
        Availability availability, Uptime uptime, double weight, int formatVersion, int maxContainerCount) {
    public MemberPlacement {
        checkArgument(
                weight <= 1 && (weight > 0 || availability == Availability.DRAINING),
                "weight %s is not in (0, 1]",
                weight);
    }
}
