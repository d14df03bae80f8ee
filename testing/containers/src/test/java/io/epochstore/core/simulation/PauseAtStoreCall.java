package io.epochstore.core.simulation;

import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Runs a handoff and a takeover under load, and pauses the sender of one store call. The containers then move twice and
 * collect their garbage. Only after that does the call execute and its sender resume.
 */
final class PauseAtStoreCall implements FaultSchedule {
    private static final Duration STEP_DURATION = Duration.ofSeconds(3);

    private final long pausedCallIndex;
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();
    private long callCount;

    PauseAtStoreCall(long pausedCallIndex) {
        this.pausedCallIndex = pausedCallIndex;
    }

    /** Returns the number of calls at which the run could have paused. */
    long getCallCount() {
        return callCount;
    }

    @Override
    public void injectFaults(RunContext run) {
        var mover = new ContainerMover(run);
        Consumer<Instance> takeOver = source -> mover.startTakeover(source, Duration.ZERO);
        run.store()
                .setFaultInjector(
                        request -> callCount++ == pausedCallIndex ? pauseSender(run, request) : new StoreFault.None());
        run.scheduler().sleep(STEP_DURATION);
        moveContainers(run, mover::startHandoff);
        moveContainers(run, takeOver);
        run.store().setFaultInjector(_ -> new StoreFault.None());
        moveContainers(run, takeOver);
        moveContainers(run, takeOver);
        resumed.complete(null);
        run.scheduler().sleep(STEP_DURATION);
    }

    private StoreFault pauseSender(RunContext run, StoreRequest request) {
        SimulatedProcess sender =
                run.cluster().findNode(request.clientName()).orElseThrow().process();
        sender.pause();
        Futures.addListener(resumed, sender::resume);
        return new StoreFault.Hold(resumed);
    }

    private static void moveContainers(RunContext run, Consumer<Instance> move) {
        run.cluster()
                .getContainerIds()
                .forEach(containerId -> move.accept(run.cluster().getAssignedInstance(containerId)));
        run.scheduler().sleep(STEP_DURATION);
    }
}
