package io.epochstore.core.simulation;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.simulation.History.Failed;
import io.epochstore.core.simulation.History.RequestUnanswered;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends requests to the assigned instance, and sometimes, like a client with a stale route, to a zombie or a contender. */
final class RequestRouter {
    private static final Set<ErrorCode> UNEXPECTED_CODES = EnumSet.of(
            ErrorCode.INVALID_ARGUMENT,
            ErrorCode.APPEND_TOO_LARGE,
            ErrorCode.CHECKSUM_MISMATCH,
            ErrorCode.OFFSET_OUT_OF_RANGE,
            ErrorCode.WRITER_NOT_FOUND,
            ErrorCode.DATA_CORRUPTED);

    private record PendingRequest(long tick, String name, SimulatedProcess process) {}

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final History history;
    private final RandomChoices choices;
    private final Set<PendingRequest> pending = new LinkedHashSet<>();

    RequestRouter(Simulation simulation, SimulatedCluster cluster, History history, RandomChoices choices) {
        this.simulation = simulation;
        this.cluster = cluster;
        this.history = history;
        this.choices = choices;
    }

    /** Runs {@code handler} on a node. The result is empty if the container refuses, and never completes if the node is killed. */
    <T> CompletableFuture<Optional<T>> sendRequest(String name, Function<RequestContext, T> handler) {
        List<Instance> live = cluster.getLiveInstances();
        Instance assigned = cluster.getAssignedInstance();
        Instance instance =
                live.isEmpty() || (assigned.isAlive() && !choices.drawOneIn(3)) ? assigned : choices.drawElement(live);
        var context = new RequestContext(simulation, cluster, history, instance);
        var request =
                new PendingRequest(history.advanceTick(), name, instance.node().process());
        pending.add(request);
        return context.getScheduler().fork(name, () -> {
            try {
                return Optional.of(handler.apply(context));
            } catch (RuntimeException failure) {
                recordIfUnexpected(name, failure);
                return Optional.empty();
            } finally {
                pending.remove(request);
            }
        });
    }

    /** Like {@link #sendRequest}, for a handler without a result. */
    CompletableFuture<Optional<Boolean>> sendAction(String name, Consumer<RequestContext> handler) {
        return sendRequest(name, context -> {
            handler.accept(context);
            return true;
        });
    }

    /** Returns the result of a request, or empty if it was refused or {@code timeout} elapses. */
    static <T> Optional<T> awaitResponse(
            Scheduler scheduler, CompletableFuture<Optional<T>> response, Duration timeout) {
        return scheduler.awaitCompletion(response, timeout) ? Futures.getCompleted(response) : Optional.empty();
    }

    void recordIfUnexpected(String name, RuntimeException failure) {
        if (!(failure instanceof ContainerException refusal) || UNEXPECTED_CODES.contains(refusal.getCode())) {
            history.addEvent(new Failed(name + " at " + simulation.getElapsedTime(), failure));
        }
    }

    void recordUnansweredRequests() {
        pending.stream()
                .filter(request -> !request.process().isKilled())
                .forEach(request -> history.addEvent(new RequestUnanswered(
                        request.name() + " on " + request.process().getName())));
    }
}
