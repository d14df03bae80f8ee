package io.epochstore.harness.fault;

import io.epochstore.harness.workload.Fault;
import io.epochstore.harness.workload.FaultType;
import io.epochstore.harness.workload.Seeds;
import io.epochstore.harness.workload.Workload;
import io.epochstore.harness.workload.WorkloadException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A fault of one node in a distributed run. The schedule is a function of the workload alone, so the hosts that inject
 * the faults and the controller that records them agree on it without communicating.
 *
 * @param endSeconds when the fault is undone; for a rolling restart, when the next node's restart begins
 */
public record HostFault(FaultType type, int nodeIndex, double startSeconds, double endSeconds) {
    private static final Set<FaultType> TYPES = EnumSet.of(FaultType.KILL, FaultType.PAUSE, FaultType.ROLLING_RESTART);

    private record Step(FaultType type, double startSeconds, double endSeconds) {}

    /** Returns the id of the node that host {@code nodeIndex} runs. */
    public static String formatNodeId(int nodeIndex) {
        return "node-" + nodeIndex;
    }

    /** Returns the faults of all hosts by start time. Each selects the least recently selected node that has no fault. */
    public static List<HostFault> computeSchedule(Workload workload) {
        List<Integer> candidates =
                new ArrayList<>(IntStream.range(0, workload.nodes()).boxed().toList());
        Collections.shuffle(candidates, Seeds.createRandom(workload.seed(), "host faults"));
        double[] reservedUntilSeconds = new double[workload.nodes()];
        List<HostFault> schedule = new ArrayList<>();
        for (Step step : listSteps(workload)) {
            Integer nodeIndex = candidates.stream()
                    .filter(index -> reservedUntilSeconds[index] <= step.startSeconds())
                    .findFirst()
                    .orElseThrow(() -> new WorkloadException("all %d nodes have another fault when %s starts at %s s"
                            .formatted(workload.nodes(), step.type(), step.startSeconds())));
            candidates.remove(/* element */ nodeIndex);
            candidates.add(nodeIndex);
            reservedUntilSeconds[nodeIndex] = step.endSeconds();
            schedule.add(new HostFault(
                    step.type(),
                    nodeIndex,
                    step.startSeconds(),
                    Math.min(step.endSeconds(), workload.durationSeconds())));
        }
        return schedule;
    }

    /** Returns whether {@code fault} is part of the schedule, which cannot know the hottest node. */
    static boolean isScheduled(Fault fault) {
        return TYPES.contains(fault.type()) && !fault.targetsHottest();
    }

    private static List<Step> listSteps(Workload workload) {
        return workload.faults().stream()
                .filter(HostFault::isScheduled)
                .flatMap(HostFault::streamSteps)
                .filter(step -> step.startSeconds() < workload.durationSeconds())
                .sorted(Comparator.comparingDouble(Step::startSeconds))
                .toList();
    }

    private static Stream<Step> streamSteps(Fault fault) {
        int slotCount = fault.type() == FaultType.ROLLING_RESTART ? fault.countTargets() : 1;
        return IntStream.range(0, fault.countTargets())
                .map(index -> index % slotCount)
                .mapToObj(slot -> new Step(
                        fault.type(),
                        fault.atSeconds() + fault.durationSeconds() * slot / slotCount,
                        fault.atSeconds() + fault.durationSeconds() * (slot + 1) / slotCount));
    }
}
