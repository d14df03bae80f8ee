package io.epochstore.harness.fault;

import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Fault;
import java.util.List;

/** Records the process faults of a distributed run, which its hosts or its operator inject. Thread-safe. */
final class RemoteFaults {
    /** An unplanned takeover this soon after an externally injected node failure is attributed to it. */
    private static final double ATTRIBUTION_SECONDS = 15;

    private final FaultContext context;
    private final FaultLog log;

    RemoteFaults(FaultContext context, FaultLog log) {
        this.context = context;
        this.log = log;
    }

    /** Records the containers that each node owns when its host injects a fault. */
    void recordHostFaults() throws InterruptedException {
        for (HostFault fault : HostFault.computeSchedule(context.workload())) {
            Interval active = new Interval(
                    context.window().resolveTime(fault.startSeconds()),
                    context.window().resolveTime(fault.endSeconds()));
            RunClock.sleepUntil(active.startMicros());
            String nodeId = HostFault.formatNodeId(fault.nodeIndex());
            log.addEvent(
                    nodeId,
                    new FaultEvent(fault.type(), active, context.monitor().getContainerIds(nodeId)));
        }
    }

    /** Records the containers of the hottest container's owner when its host injects a fault. */
    void recordHottestOwnerFaults() throws InterruptedException {
        for (HottestOwnerFault fault : HottestOwnerFault.computeSchedule(context.workload())) {
            Interval active = new Interval(
                    context.window().resolveTime(fault.startSeconds()),
                    context.window().resolveTime(fault.endSeconds()));
            RunClock.sleepUntil(active.startMicros());
            for (String nodeId : context.monitor().getNodeIds()) {
                List<Integer> containerIds = context.monitor().getContainerIds(nodeId);
                if (containerIds.contains(fault.containerId())) {
                    log.addEvent(nodeId, new FaultEvent(fault.type(), active, containerIds));
                }
            }
        }
    }

    /** Records {@code fault} with the takeovers that follow it, unless the hosts inject it. */
    void recordOperatorFault(Fault fault) throws InterruptedException {
        if (HostFault.isScheduled(fault) || HottestOwnerFault.isScheduled(fault)) {
            return;
        }
        long startMicros = context.window().resolveTime(fault.atSeconds());
        Interval attributed =
                Interval.ofSeconds(startMicros, fault.type().getCategory().isNodeFailure() ? ATTRIBUTION_SECONDS : 0);
        RunClock.sleepUntil(attributed.endMicros());
        List<Integer> containerIds = context.monitor().getTakeovers().stream()
                .filter(takeover -> !takeover.planned() && attributed.contains(takeover.servingMicros()))
                .map(Takeover::containerId)
                .distinct()
                .toList();
        log.addEvent(
                "unknown",
                new FaultEvent(fault.type(), Interval.ofSeconds(startMicros, fault.durationSeconds()), containerIds));
    }
}
