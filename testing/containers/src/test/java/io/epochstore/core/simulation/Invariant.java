package io.epochstore.core.simulation;

import io.epochstore.simulator.NamedInvariant;
import java.util.List;

/** One guarantee of the container, checked against the history of a run. */
interface Invariant extends NamedInvariant<History> {
    static List<Invariant> listInvariants() {
        return List.of(
                new AcknowledgedAppendsAreDurable(),
                new ReadsAreContiguous(),
                new PrefixesSkipNothing(),
                new TimeLookupsSkipNothing(),
                new PausedRetentionRemovesNothing(),
                new HeldSegmentsLoseNothing(),
                new RemovalsStayRecoverable(),
                new ErasureLeavesNothing(),
                new FencedEpochsHaveNoEffect(),
                new ExactlyGarbageIsDeleted(),
                new TakeoverIsBounded(),
                new ContainerRecoversFromFaults(),
                new DamageIsContained(),
                new SegmentsAreCreatedOnce(),
                new WritersAreRemembered(),
                new AttributesFollowAppends(),
                new MemoryIsReleased());
    }
}
