package io.epochstore.core.history;

import java.util.Set;

/**
 * The inherited segments that get a new public id in a new history. A segment needs one if its offsets may be used again.
 *
 * @param storedIds ignored if {@code includesAll}
 */
public record IdRenewal(boolean includesAll, Set<Long> storedIds) {
    public static final IdRenewal ALL = new IdRenewal(/* includesAll= */ true, Set.of());
    public static final IdRenewal NONE = of(Set.of());

    public static IdRenewal of(Set<Long> storedIds) {
        return new IdRenewal(/* includesAll= */ false, Set.copyOf(storedIds));
    }

    boolean includes(long storedId) {
        return includesAll || storedIds.contains(storedId);
    }
}
