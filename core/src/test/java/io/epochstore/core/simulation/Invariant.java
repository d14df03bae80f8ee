package io.epochstore.core.simulation;

import com.google.errorprone.annotations.FormatMethod;
import java.util.List;

/** One guarantee of the container, checked against the history of a run. */
interface Invariant {
    static List<Invariant> listInvariants() {
        return List.of(
                new AcknowledgedAppendsAreDurable(),
                new ReadsAreContiguous(),
                new TimeLookupsSkipNothing(),
                new FencedEpochsHaveNoEffect(),
                new ExactlyGarbageIsDeleted(),
                new TakeoverIsBounded(),
                new ContainerRecoversFromFaults(),
                new SegmentsAreCreatedOnce(),
                new WritersAreRemembered(),
                new MemoryIsReleased());
    }

    /** Throws an {@link AssertionError} if {@code history} violates this invariant. */
    void checkHistory(History history);

    @FormatMethod
    default void require(boolean condition, String template, Object... arguments) {
        if (!condition) {
            throw new AssertionError(getClass().getSimpleName() + ": " + template.formatted(arguments));
        }
    }
}
