package io.epochstore.harness.fault;

import io.epochstore.harness.workload.Fault;
import io.epochstore.harness.workload.FaultType;
import io.epochstore.harness.workload.SegmentPlan;
import io.epochstore.harness.workload.Workload;
import java.util.Comparator;
import java.util.List;

/**
 * A kill or pause of the hottest container's owner in a distributed run. The container is a function of the workload, so
 * each host needs to ask only its own node whether it is the target.
 */
public record HottestOwnerFault(FaultType type, int containerId, double startSeconds, double endSeconds) {
    /** Returns the faults of {@code workload} by start time. */
    public static List<HottestOwnerFault> computeSchedule(Workload workload) {
        return workload.faults().stream()
                .filter(fault -> isScheduled(fault) && fault.atSeconds() < workload.durationSeconds())
                .sorted(Comparator.comparingDouble(Fault::atSeconds))
                .map(fault -> new HottestOwnerFault(
                        fault.type(),
                        new SegmentPlan(workload).findHottestContainer(fault.atSeconds()),
                        fault.atSeconds(),
                        Math.min(fault.atSeconds() + fault.durationSeconds(), workload.durationSeconds())))
                .toList();
    }

    static boolean isScheduled(Fault fault) {
        return fault.targetsHottest()
                && fault.countTargets() == 1
                && (fault.type() == FaultType.KILL || fault.type() == FaultType.PAUSE);
    }

    public HostFault toHostFault(int nodeIndex) {
        return new HostFault(type, nodeIndex, startSeconds, endSeconds);
    }
}
