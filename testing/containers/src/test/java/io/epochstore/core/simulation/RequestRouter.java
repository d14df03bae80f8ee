package io.epochstore.core.simulation;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.simulation.History.Failed;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.EnumSet;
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
            ErrorCode.INTERNAL,
            ErrorCode.UNAVAILABLE,
            ErrorCode.DATA_CORRUPTED);

    private final RunContext run;

    RequestRouter(RunContext run) {
        this.run = run;
    }

    /** Runs {@code handler} on a node. The result is empty if the container refuses, and never completes if the node is killed. */
    <T> CompletableFuture<Optional<T>> sendRequest(int containerId, String name, Function<RequestContext, T> handler) {
        List<Instance> live = run.cluster().getLiveInstances().stream()
                .filter(instance -> instance.containerId() == containerId)
                .toList();
        Instance assigned = run.cluster().getAssignedInstance(containerId);
        boolean usesAssigned =
                live.isEmpty() || (assigned.isAlive() && !run.choices().drawOneIn(3));
        return sendToInstance(usesAssigned ? assigned : run.choices().drawElement(live), name, handler);
    }

    /** Like {@link #sendRequest}, without routing. */
    <T> CompletableFuture<Optional<T>> sendToInstance(
            Instance instance, String name, Function<RequestContext, T> handler) {
        var context = new RequestContext(run, name, instance);
        return run.cluster().trackRequest(name, instance, context.getScheduler().fork(name, () -> {
            try {
                return Optional.of(handler.apply(context));
            } catch (RuntimeException failure) {
                if (failure instanceof ContainerException error) {
                    context.recordIfDamage(error.getCode(), error.getMessage());
                }
                recordIfUnexpected(name, failure);
                return Optional.empty();
            }
        }));
    }

    /** Like {@link #sendRequest}, for a handler without a result. */
    CompletableFuture<Optional<Boolean>> sendAction(int containerId, String name, Consumer<RequestContext> handler) {
        return sendRequest(containerId, name, context -> {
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
        if (failure instanceof ContainerException error && DamageIsContained.reportsDamage(error.getMessage())) {
            return;
        }
        if (!(failure instanceof ContainerException refusal) || UNEXPECTED_CODES.contains(refusal.getCode())) {
            run.history().addEvent(new Failed(name + " at " + run.simulation().getElapsedTime(), failure));
        }
    }
}
