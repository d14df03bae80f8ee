package io.epochstore.harness.fault;

import io.epochstore.harness.store.Emulators;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.Fault;
import io.epochstore.localcluster.LocalCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs the fault schedule of one workload. Each fault is a task of its own, so faults can overlap. */
public final class FaultDriver implements AutoCloseable {

    private final FaultContext context;
    private final ContainerMoves moves;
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
        TargetSelector targets = new TargetSelector(context);
        log = new FaultLog(listener);
        tasks = new TaskGroup(violations::addFailure);
        moves = new ContainerMoves(context, targets, log);
        if (cluster.isPresent()) {
            processFaults = new ProcessFaults(context, cluster.get(), targets, log, tasks)::injectFault;
        } else {
            RemoteFaults remoteFaults = new RemoteFaults(context, log);
            processFaults = remoteFaults::recordOperatorFault;
            tasks.startTask("host faults", remoteFaults::recordHostFaults);
            tasks.startTask("faults of the hottest owner", remoteFaults::recordHottestOwnerFaults);
        }
        for (Fault fault : context.workload().faults()) {
            tasks.startTask(fault.type().toString(), () -> runFault(fault));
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
                    tasks.startTask("move", () -> moves.moveContainer(fault));
                }
            }
            case STORE_ERRORS, STORE_SLOWDOWN, STORE_LOST_RESPONSES -> injectStoreFault(fault, listAllContainers());
            // Deletions and reads must yield to appends, so no container is excluded from the steady-state figures.
            case STORE_THROTTLE, STORE_REQUEST_LIMIT -> injectStoreFault(fault, List.of());
            case BUCKET_SLOWDOWN, BUCKET_OUTAGE -> injectBucketFault(fault, listAllContainers());
            case LOG_BUCKET_OUTAGE -> injectBucketFault(fault, List.of());
            // The rules stay through settling and the read-back.
            case LOG_BUCKET_LOSS -> {
                try (var _ = log.startFault(fault.type(), describeBuckets(fault), List.of())) {
                    var _ = installBucketRules(fault);
                    RunClock.sleepUntil(context.window().endMicros());
                }
            }
            case WRITER_RECONNECT -> recordReconnection(fault);
            // The load generator closes the subscriptions.
            case READER_RESTART -> {
                try (var _ = log.startFault(fault.type(), "subscriptions", List.of())) {
                    context.sleepForDuration(fault);
                }
            }
            // The load generator truncates. Collection must not disturb appends, so no container is excluded.
            case MASS_TRUNCATE ->
                log.startFault(fault.type(), "segments", List.of()).close();
            default -> processFaults.run(fault);
        }
    }

    private void injectStoreFault(Fault fault, List<Integer> containerIds) throws InterruptedException {
        try (var _ = log.startFault(fault.type(), "all nodes", containerIds);
                var _ = context.emulators()
                        .installRules(StoreFaultRules.createRules(
                                fault, context.workload().buckets()))) {
            context.sleepForDuration(fault);
        }
    }

    private void injectBucketFault(Fault fault, List<Integer> containerIds) throws InterruptedException {
        try (var _ = log.startFault(fault.type(), describeBuckets(fault), containerIds);
                var _ = installBucketRules(fault)) {
            context.sleepForDuration(fault);
        }
    }

    private Emulators.InstalledRules installBucketRules(Fault fault) {
        return context.emulators()
                .installRules(
                        StoreFaultRules.createRules(fault, context.workload().buckets()), selectBuckets(fault));
    }

    private String describeBuckets(Fault fault) {
        return "buckets " + selectBuckets(fault);
    }

    /** Successive faults of a workload act on successive buckets. */
    private List<Integer> selectBuckets(Fault fault) {
        List<Integer> buckets =
                new ArrayList<>(context.emulators().listBuckets(fault.type().affectsLogBuckets()));
        Collections.rotate(
                buckets,
                Long.hashCode(context.workload().seed())
                        - context.workload().faults().indexOf(fault));
        return buckets.subList(0, Math.min(buckets.size(), fault.countTargets()));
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

    private List<Integer> listAllContainers() {
        return IntStream.range(0, context.workload().containers()).boxed().toList();
    }
}
