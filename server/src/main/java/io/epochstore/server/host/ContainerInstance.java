package io.epochstore.server.host;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.runtime.Clock;
import io.epochstore.server.assignment.EpochPositions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One container instance on this node, with its measured load. Thread-safe. */
final class ContainerInstance {
    /** The fixed cost of an append, as the payload size that costs about the same. */
    private static final int APPEND_OVERHEAD_BYTES = 1024;

    /** An appended byte crosses the network about this many times as often as a byte that is read. */
    private static final int READ_COST_DIVISOR = 4;

    private final Container container;
    private final long restoreCount;
    private final RateMeter loadMeter;
    private final RateMeter appendMeter;
    private ContainerStatus.Load sampledLoad = new ContainerStatus.Load(0, 0, 0, 0);
    private long tickCount;

    /** Starts from the previous owner's load, so that a container does not appear idle after a move. */
    ContainerInstance(Container container, long restoreCount, long initialLoadBytesPerSecond, Clock clock) {
        this.container = container;
        this.restoreCount = restoreCount;
        this.loadMeter = new RateMeter(initialLoadBytesPerSecond, clock);
        this.appendMeter = new RateMeter(0, clock);
    }

    Container getContainer() {
        return container;
    }

    /** Returns the cluster's restore count at the creation of this instance. */
    long getRestoreCount() {
        return restoreCount;
    }

    EpochPosition toPosition(TakeoverHint hint) {
        return EpochPositions.toPosition(hint, restoreCount);
    }

    /** Completes at the termination, with epoch 0 if this instance has owned none. */
    CompletableFuture<EpochPosition> getFinalPosition() {
        return container
                .getTermination()
                .thenApply(_ -> toPosition(container.getStatus().hint()));
    }

    /** Returns the container's status if it serves. */
    Optional<ContainerStatus> getServingStatus() {
        return container.getState() == ContainerStatus.State.SERVING
                ? Optional.of(container.getStatus()).filter(status -> status.state() == ContainerStatus.State.SERVING)
                : Optional.empty();
    }

    long sampleLoad(ContainerStatus status) {
        sampleAppendRate(status);
        return loadMeter.sampleRate(computeLoadBytes(status.load()));
    }

    /** Returns what the container has done since the previous tick, if it has committed or waits for {@code waitMillis}. Confined to one thread. */
    Optional<CommitMeter.Sample> sampleCommits(ContainerStatus status, long waitMillis) {
        ContainerStatus.Load previous = sampledLoad;
        sampledLoad = status.load();
        tickCount++;
        boolean committed = sampledLoad.appendCount() > previous.appendCount();
        return committed || status.commitPending()
                ? Optional.of(new CommitMeter.Sample(
                        Math.max(sampledLoad.latestCommitMillis(), waitMillis),
                        computeLoadBytes(sampledLoad) - computeLoadBytes(previous),
                        committed,
                        tickCount))
                : Optional.empty();
    }

    private static long computeLoadBytes(ContainerStatus.Load load) {
        return load.appendedBytes() + APPEND_OVERHEAD_BYTES * load.appendCount() + load.readBytes() / READ_COST_DIVISOR;
    }

    long sampleAppendRate(ContainerStatus status) {
        return appendMeter.sampleRate(status.load().appendedBytes());
    }
}
