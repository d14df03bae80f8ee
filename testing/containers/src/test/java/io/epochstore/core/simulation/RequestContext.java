package io.epochstore.core.simulation;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.Answered;
import io.epochstore.core.simulation.History.DamageReported;
import io.epochstore.core.simulation.History.Observed;
import io.epochstore.core.simulation.History.Span;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One client request, as it runs in a task of the serving node. It records responses even after its client has timed out. */
final class RequestContext {
    /** These say nothing about the container's state, so a fenced owner may return them. */
    private static final Set<ErrorCode> STATELESS_CODES = EnumSet.of(
            ErrorCode.NOT_OWNER,
            ErrorCode.OUTCOME_UNKNOWN,
            ErrorCode.OVERLOADED,
            ErrorCode.DATA_CORRUPTED,
            ErrorCode.UNAVAILABLE,
            ErrorCode.INTERNAL);

    private final String name;
    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final History history;
    private final Instance instance;
    private long startTick;
    private long startMillis;
    private long latestEpoch;
    private boolean damagedAtStart;

    RequestContext(RunContext run, String name, Instance instance) {
        this.name = name;
        this.simulation = run.simulation();
        this.cluster = run.cluster();
        this.history = run.history();
        this.instance = instance;
    }

    Container getContainer() {
        return instance.container();
    }

    Scheduler getScheduler() {
        return instance.node().process().getEnvironment().scheduler();
    }

    /** Calls the container and blocks for its response. */
    <T> T callContainer(Function<Container, CompletableFuture<T>> operation) {
        startTick = history.advanceTick();
        startMillis = simulation.getTimeMillis();
        damagedAtStart = getContainer().getStatus().state() == ContainerStatus.State.DAMAGED;
        latestEpoch = cluster.getLatestEpoch(instance.containerId());
        try {
            T result = getScheduler().await(operation.apply(getContainer()));
            history.addEvent(new Answered(name, finishSpan()));
            if (result instanceof List<?> items) {
                for (Object item : items) {
                    if (item instanceof Outcome.Failure<?> failure) {
                        recordIfDamage(failure.code(), failure.message());
                    }
                }
            }
            return result;
        } catch (ContainerException failure) {
            history.countIf(failure.getCode() == ErrorCode.OUTCOME_UNKNOWN, RarePath.OUTCOME_UNKNOWN);
            history.countIf(failure.getCode() == ErrorCode.OVERLOADED, RarePath.OVERLOADED);
            history.countIf(failure.getCode() == ErrorCode.SEGMENT_HELD, RarePath.REMOVAL_REFUSED_BY_HOLD);
            if (!STATELESS_CODES.contains(failure.getCode())) {
                history.addEvent(new Answered(name, finishSpan()));
            }
            throw failure;
        }
    }

    /** Like {@link #callContainer}, and records a response that {@code segmentId} does not exist. */
    <T> T callSegment(long segmentId, Function<Container, CompletableFuture<T>> operation) {
        try {
            return callContainer(operation);
        } catch (ContainerException failure) {
            if (failure.getCode() == ErrorCode.SEGMENT_NOT_FOUND) {
                history.addEvent(new Absent(segmentId, finishSpan()));
            }
            throw failure;
        }
    }

    /** Records an error of the latest call if it reports a damaged object. */
    void recordIfDamage(ErrorCode code, String message) {
        if (DamageIsContained.reportsDamage(message)) {
            ContainerStatus status = getContainer().getStatus();
            boolean serving = !damagedAtStart && status.epoch() > 0 && status.state() != ContainerStatus.State.DAMAGED;
            history.addEvent(new DamageReported(
                    name, instance.node().process().getName(), serving, startTick, startMillis, code, message));
        }
    }

    SegmentInfo readSegmentInfo(long segmentId) {
        return recordInfo(callSegment(segmentId, container -> container.getSegmentInfo(segmentId)));
    }

    /** Records {@code info} as a result of the latest call, and returns it. */
    SegmentInfo recordInfo(SegmentInfo info) {
        history.addEvent(new Observed(info, finishSpan()));
        return info;
    }

    /** Returns the span from the start of the latest call until now. */
    Span finishSpan() {
        return new Span(
                startTick,
                history.advanceTick(),
                startMillis,
                simulation.getTimeMillis(),
                latestEpoch,
                getContainer().getStatus().epoch());
    }
}
