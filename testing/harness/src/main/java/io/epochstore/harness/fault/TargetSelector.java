package io.epochstore.harness.fault;

import io.epochstore.harness.admin.ClusterMonitor;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Fault;
import io.epochstore.harness.workload.Seeds;
import io.epochstore.harness.workload.SegmentPlan;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Chooses the nodes and containers that faults act on. Thread-safe.
 *
 * <p>A chosen target stays reserved until it is released, so overlapping faults never undo each other. A method that
 * finds no target waits for one, and returns empty if the window ends first.
 */
final class TargetSelector {
    record Move(int containerId, String targetNodeId) {}

    private static final long RETRY_MILLIS = 50;

    private final FaultContext context;
    private final ClusterMonitor monitor;
    private final SegmentPlan plan;
    private final RandomGenerator random;
    private final Set<String> reservedNodeIds = new HashSet<>();
    private final Set<Integer> movingContainerIds = new HashSet<>();

    TargetSelector(FaultContext context) {
        this.context = context;
        this.monitor = context.monitor();
        this.plan = new SegmentPlan(context.workload());
        this.random = Seeds.createRandom(context.workload().seed(), "fault targets");
    }

    /** Reserves an eligible node, preferring one that owns a container. */
    synchronized Optional<String> reserveNode(Fault fault, Predicate<String> eligible) throws InterruptedException {
        Optional<String> nodeId = awaitTarget(() -> {
            List<String> candidates = findAvailableNodes(eligible);
            List<String> owners = candidates.stream()
                    .filter(id -> !monitor.getContainerIds(id).isEmpty())
                    .toList();
            double[] shares = computeContainerShares();
            return selectTarget(
                    fault,
                    owners.isEmpty() ? candidates : owners,
                    id -> monitor.getContainerIds(id).stream()
                            .mapToDouble(containerId -> shares[containerId])
                            .sum());
        });
        nodeId.ifPresent(reservedNodeIds::add);
        return nodeId;
    }

    synchronized boolean tryReserveNode(String nodeId) {
        return reservedNodeIds.add(nodeId);
    }

    synchronized void releaseNode(String nodeId) {
        reservedNodeIds.remove(nodeId);
    }

    synchronized boolean isReserved(String nodeId) {
        return reservedNodeIds.contains(nodeId);
    }

    /** Reserves a container of a healthy node, and chooses another healthy node for it. */
    synchronized Optional<Move> reserveMove(Fault fault) throws InterruptedException {
        Optional<Move> move = awaitTarget(() -> {
            List<Integer> candidates = findAvailableNodes(_ -> true).stream()
                    .flatMap(nodeId -> monitor.getContainerIds(nodeId).stream())
                    .filter(containerId -> !movingContainerIds.contains(containerId))
                    .sorted()
                    .toList();
            return selectContainer(fault, candidates)
                    .flatMap(containerId -> drawTarget(findAvailableNodes(
                                    id -> !monitor.getContainerIds(id).contains(containerId)))
                            .map(nodeId -> new Move(containerId, nodeId)));
        });
        move.map(Move::containerId).ifPresent(movingContainerIds::add);
        return move;
    }

    synchronized void releaseMove(Move move) {
        movingContainerIds.remove(move.containerId());
    }

    synchronized Optional<Integer> selectContainer(Fault fault, List<Integer> candidates) {
        double[] shares = computeContainerShares();
        return selectTarget(fault, candidates, containerId -> shares[containerId]);
    }

    private synchronized <T> Optional<T> awaitTarget(Supplier<Optional<T>> selection) throws InterruptedException {
        while (!context.isWindowOver()) {
            Optional<T> target = selection.get();
            if (target.isPresent()) {
                return target;
            }
            wait(RETRY_MILLIS);
        }
        return Optional.empty();
    }

    private List<String> findAvailableNodes(Predicate<String> eligible) {
        return monitor.getNodeIds().stream()
                .filter(id -> !reservedNodeIds.contains(id) && eligible.test(id))
                .toList();
    }

    private <T> Optional<T> selectTarget(Fault fault, List<T> candidates, ToDoubleFunction<T> share) {
        return fault.targetsHottest()
                ? candidates.stream().max(Comparator.comparingDouble(share))
                : drawTarget(candidates);
    }

    private <T> Optional<T> drawTarget(List<T> candidates) {
        return candidates.isEmpty() ? Optional.empty() : Optional.of(candidates.get(random.nextInt(candidates.size())));
    }

    private double[] computeContainerShares() {
        return plan.computeContainerShares(
                RunClock.toSeconds(RunClock.readMicros() - context.window().startMicros()));
    }
}
