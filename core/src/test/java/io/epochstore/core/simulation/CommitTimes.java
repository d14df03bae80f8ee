package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.StoreClockBehind;
import java.util.List;

/** Lower bounds on the commit times that the containers may have recorded. */
record CommitTimes(List<StoreClockBehind> intervals) {
    CommitTimes(History history) {
        this(history.getEvents(StoreClockBehind.class));
    }

    /** An epoch that starts while the store's clock is behind cannot tell which clock is wrong, and follows the store's. */
    long getMinCommitMillis(Acknowledged append) {
        boolean backdated = intervals.stream()
                .anyMatch(interval -> interval.containerId() == SimulatedCluster.getContainerId(append.segmentId())
                        && append.span().servingEpoch() > interval.unaffectedEpoch()
                        && append.span().endMillis() >= interval.startMillis()
                        && append.payload().createMillis() <= interval.endMillis());
        return backdated ? 0 : append.payload().createMillis();
    }
}
