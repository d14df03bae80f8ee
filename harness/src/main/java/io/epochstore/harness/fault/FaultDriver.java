package io.epochstore.harness.fault;

import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Operation;
import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.cluster.LocalCluster;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs the fault schedule of one workload. Each fault is a task of its own, so faults can overlap. */
public final class FaultDriver implements AutoCloseable {
    private static final List<Integer> ERROR_STATUSES = List.of(500, 503, 409);
    /** Counts only the attempts whose target no concurrent fault affected. */
    private static final int MAX_MOVE_ATTEMPTS = 3;

    private static final Duration MOVE_RETRY_DELAY = Duration.ofMillis(100);
    /** An unplanned takeover this soon after an externally injected node failure is attributed to it. */
    private static final double ATTRIBUTION_SECONDS = 15;

    private final FaultContext context;
    private final TargetSelector targets;
    private final FaultLog log;
    private final TaskGroup tasks;
    private final Tasks.Action<Fault> processFaults;

    /**
     * Starts the schedule.
     *
     * @param cluster empty if the processes run on other machines, whose hosts or operator inject their faults on time
     * @param listener receives a description of each fault when it starts and when it ends
     */
    public FaultDriver(
            FaultContext context, Optional<LocalCluster> cluster, Consumer<String> listener, Violations violations) {
        this.context = context;
        targets = new TargetSelector(context);
        log = new FaultLog(listener);
        tasks = new TaskGroup(violations::addFailure);
        processFaults = cluster.isPresent()
                ? new ProcessFaults(context, cluster.get(), targets, log, tasks)::injectFault
                : this::observeExternalFault;
        context.workload()
                .faults()
                .forEach(fault -> tasks.startTask(fault.type().toString(), () -> runFault(fault)));
        if (cluster.isEmpty()) {
            tasks.startTask("host faults", this::recordHostFaults);
        }
    }

    /** Blocks until every fault is undone, and returns the faults that were injected. */
    public List<FaultEvent> awaitCompletion() throws InterruptedException {
        tasks.awaitCompletion();
        return log.getEvents();
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void runFault(Fault fault) throws InterruptedException, ExecutionException {
        if (!context.awaitStep(fault, 0)) {
            return;
        }
        switch (fault.type()) {
            case MOVE -> {
                for (int index = 0; index < fault.countTargets() && context.awaitStep(fault, index); index++) {
                    tasks.startTask("move", () -> moveContainer(fault));
                }
            }
            case STORE_ERRORS -> injectStoreFault(fault, createErrorRules(fault.fraction()));
            case STORE_SLOWDOWN ->
                injectStoreFault(
                        fault,
                        List.of(FaultRule.of(new FaultAction.SlowDown(fault.multiplier()))
                                .withFraction(fault.fraction() == 0 ? 1 : fault.fraction())));
            case STORE_LOST_RESPONSES ->
                injectStoreFault(
                        fault,
                        List.of(FaultRule.of(new FaultAction.LoseResponse()).withFraction(fault.fraction())));
            case STORE_THROTTLE -> throttleWrites(fault);
            case WRITER_RECONNECT -> recordReconnection(fault);
            // The load generator truncates. Collection must not disturb appends, so no container is excused.
            case MASS_TRUNCATE ->
                log.startFault(fault.type(), "segments", List.of()).close();
            default -> processFaults.run(fault);
        }
    }

    private void moveContainer(Fault fault) throws InterruptedException, ExecutionException {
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
                if (!targets.wasFaultedSince(move.targetNodeId(), startMicros) && ++failureCount == MAX_MOVE_ATTEMPTS) {
                    throw e;
                }
            } finally {
                targets.releaseMove(move);
            }
            Thread.sleep(MOVE_RETRY_DELAY);
        }
    }

    /** Returns false, and requests no move, if the target awaits admission. */
    private boolean tryMoveContainer(Fault fault, TargetSelector.Move move)
            throws InterruptedException, ExecutionException {
        String nodeId = move.targetNodeId();
        if (NodeAdmission.isPending(
                context.admin().getTopology().get(),
                nodeId,
                targets.getMicrosSinceFault(nodeId),
                log.getMicrosSinceClusterFault())) {
            return false;
        }
        String description = "container " + move.containerId() + " to " + nodeId;
        try (var _ = log.startFault(fault.type(), description, List.of(move.containerId()))) {
            context.admin().moveContainer(move.containerId(), nodeId).get();
            context.monitor().pollNode(nodeId);
            return true;
        }
    }

    private void injectStoreFault(Fault fault, List<FaultRule> rules) throws InterruptedException {
        try (var _ = log.startFault(fault.type(), "all nodes", listAllContainers());
                var _ = context.emulators().installRules(rules)) {
            context.sleepForDuration(fault);
        }
    }

    /** Names no container: deletions must yield to appends, so the fault stays in the steady-state figures. */
    private void throttleWrites(Fault fault) throws InterruptedException {
        FaultRule rule =
                FaultRule.of(new FaultAction.Throttle(fault.count())).withOperations(Operation.PUT, Operation.DELETE);
        try (var _ = log.startFault(fault.type(), "all nodes", List.of());
                var _ = context.emulators().installRules(List.of(rule))) {
            context.sleepForDuration(fault);
        }
    }

    /** A rule sees only the requests that earlier rules passed, so its fraction is conditional on that. */
    private static List<FaultRule> createErrorRules(double fraction) {
        double share = fraction / ERROR_STATUSES.size();
        List<FaultRule> rules = new ArrayList<>();
        for (int status : ERROR_STATUSES) {
            rules.add(FaultRule.of(new FaultAction.Fail(status))
                    .withFraction(Math.min(1, share / (1 - share * rules.size()))));
        }
        return rules;
    }

    /** The load generator injects this fault. It lasts until the writers' backlog has drained. */
    private void recordReconnection(Fault fault) throws InterruptedException {
        double drainFactor = fault.multiplier() == 0 ? 0 : 1 / Math.max(fault.multiplier() - 1, Double.MIN_NORMAL);
        double endSeconds = fault.atSeconds() + fault.durationSeconds() * (1 + drainFactor);
        try (var _ = log.startFault(fault.type(), "writers", listAllContainers())) {
            RunClock.sleepUntil(context.window()
                    .resolveTime(Math.min(endSeconds, context.window().toSeconds())));
        }
    }

    /** Records the containers that each node owns when its host injects a fault. */
    private void recordHostFaults() throws InterruptedException {
        for (HostFault fault : HostFault.computeSchedule(context.workload())) {
            Interval active = new Interval(
                    context.window().resolveTime(fault.startSeconds()),
                    context.window().resolveTime(fault.endSeconds()));
            RunClock.sleepUntil(active.startMicros());
            String nodeId = HostFault.formatNodeId(fault.nodeIndex());
            log.addEvent(new FaultEvent(fault.type(), active, context.monitor().getContainerIds(nodeId)));
        }
    }

    private void observeExternalFault(Fault fault) throws InterruptedException {
        if (HostFault.isScheduled(fault)) {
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
                new FaultEvent(fault.type(), Interval.ofSeconds(startMicros, fault.durationSeconds()), containerIds));
    }

    private List<Integer> listAllContainers() {
        return IntStream.range(0, context.workload().containers()).boxed().toList();
    }
}
