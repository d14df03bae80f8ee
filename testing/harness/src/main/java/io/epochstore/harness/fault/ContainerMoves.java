package io.epochstore.harness.fault;

import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Fault;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Requests planned handoffs, and repeats those that a concurrent fault disturbed. Thread-safe. */
final class ContainerMoves {
    /** Counts only the attempts whose target no concurrent fault affected. */
    private static final int MAX_MOVE_ATTEMPTS = 3;

    private static final Duration MOVE_RETRY_DELAY = Duration.ofMillis(100);
    private final FaultContext context;
    private final TargetSelector targets;
    private final FaultLog log;

    ContainerMoves(FaultContext context, TargetSelector targets, FaultLog log) {
        this.context = context;
        this.targets = targets;
        this.log = log;
    }

    void moveContainer(Fault fault) throws InterruptedException, ExecutionException {
        int failureCount = 0;
        while (true) {
            TargetSelector.Move move = targets.reserveMove(fault).orElse(null);
            if (move == null) {
                return;
            }
            long startMicros = RunClock.readMicros();
            try {
                if (tryMoveContainer(fault, move)) {
                    return;
                }
            } catch (ExecutionException e) {
                if (!wasFaultedSince(move.targetNodeId(), startMicros) && ++failureCount == MAX_MOVE_ATTEMPTS) {
                    throw e;
                }
            } finally {
                targets.releaseMove(move);
            }
            Thread.sleep(MOVE_RETRY_DELAY);
        }
    }

    /** A fault can affect its reserved node before it is logged, as when it holds the node's writes before a kill. */
    private boolean wasFaultedSince(String nodeId, long startMicros) {
        return targets.isReserved(nodeId) || log.findLastFaultMicros(nodeId) >= startMicros;
    }

    /** Returns false, and requests no move, if the target is excluded as slow or awaits admission. */
    private boolean tryMoveContainer(Fault fault, TargetSelector.Move move)
            throws InterruptedException, ExecutionException {
        String nodeId = move.targetNodeId();
        GetClusterStatusResponse topology = context.admin().getTopology().get();
        boolean slow = topology.getNodesList().stream()
                .anyMatch(node ->
                        node.getNodeId().equals(nodeId) && node.getExclusion().equals("slow"));
        if (slow
                || NodeAdmission.isPending(
                        topology,
                        nodeId,
                        RunClock.readMicros() - log.findLastFaultMicros(nodeId),
                        RunClock.readMicros() - log.findLastClusterFaultMicros())) {
            return false;
        }
        String description = "container " + move.containerId() + " to " + nodeId;
        try (var _ = log.startFault(fault.type(), description, List.of(move.containerId()))) {
            context.admin().moveContainer(move.containerId(), nodeId).get();
            context.monitor().pollNode(nodeId);
            return true;
        }
    }
}
