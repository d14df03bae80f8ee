package io.epochstore.server.host;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.protocol.v1.DamageReport;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.TakeoverReport;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.CommitSummary;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.HandOffResponse;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.EpochPositions;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.metrics.NodeMetrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The containers of one node. Thread-safe. */
public final class ContainerHost implements AutoCloseable {
    private static final int MAX_TAKEOVER_REPORTS = 4096;
    private static final Duration OWNERSHIP_CHECK_INTERVAL = Duration.ofSeconds(5);

    /** A takeover waits for several writes of ZooKeeper. If those are slow, another node would only repeat them. */
    private static final int SLOW_ZOOKEEPER_TIMEOUT_FACTOR = 3;

    private final HostContext context;
    private final int containerCount;

    /** By container id. A supervisor is created when this node first has a role or a request for its container. */
    private final Map<Integer, ContainerSupervisor> supervisors = new ConcurrentHashMap<>();

    /** The supervisors that have a role, an instance or something to report, by container id. Only these are visited periodically. */
    private final Map<Integer, HostedEntry> hosted = new ConcurrentSkipListMap<>();

    /** By container id, the latest position at which an instance has terminated or will terminate. */
    private final Map<Integer, CompletableFuture<EpochPosition>> finalPositions = new ConcurrentSkipListMap<>();

    private final Scheduler scheduler;
    private final NodeMetrics metrics;
    private final ContainerFactory containerFactory;
    private final Queue<TakeoverReport> takeovers =
            Queues.synchronizedQueue(EvictingQueue.create(MAX_TAKEOVER_REPORTS));
    private final List<Runnable> stateListeners = new CopyOnWriteArrayList<>();

    // Confined to the thread that calls onTick.
    private Duration uncheckedDuration = Duration.ZERO;
    private CompletableFuture<?> ownershipCheck = CompletableFuture.allOf();

    private final HandoffPoller handoffPoller;
    private final CpuMeter cpuMeter;
    private final DiscardedRoutes discardedRoutes = new DiscardedRoutes();

    /** Confined to the cluster agent's thread. */
    private final CommitMeter commitMeter;

    /** Confined to the coordinator's thread. */
    private Assignment appliedAssignment;

    private volatile long stalledCount;

    /** Guarded by this. */
    private boolean stopped;

    /** @param progress confined to the cluster agent's thread */
    private record HostedEntry(ContainerSupervisor supervisor, ProgressMeter progress) {}

    /** A container that serves, with its recent ingest rate. */
    public record ServingContainer(ContainerStatus status, long appendBytesPerSecond) {}

    /** Creates a host that follows the views of the coordinator in {@code context}. */
    public ContainerHost(HostContext context) {
        this.scheduler = context.scheduler();
        this.metrics = context.metrics();
        this.containerFactory = context.factory();
        this.context = context;
        this.cpuMeter = new CpuMeter(context.clock());
        this.handoffPoller =
                new HandoffPoller(scheduler.getTickInput(), scheduler.newSerialExecutor(), this::expediteCommit);
        this.commitMeter = new CommitMeter(context.clock().nanoTime());
        this.containerCount = context.coordinator().getView().assignment().getContainersCount();
        this.appliedAssignment = context.coordinator().getView().assignment();
        context.coordinator().addListener(view -> applyAssignment(view, context.routingTable()));
    }

    /** Runs {@code listener}, which must not block, whenever a container starts or stops serving or stalling. */
    public void addStateListener(Runnable listener) {
        stateListeners.add(listener);
    }

    public CpuMeter getCpuMeter() {
        return cpuMeter;
    }

    /** See {@link ContainerFactory#getCommitCycle}. */
    public Duration getCommitCycle() {
        return containerFactory.getCommitCycle();
    }

    public NodeMetrics getMetrics() {
        return metrics;
    }

    /** Returns the number of containers whose latest prefetch or takeover failed. */
    public long countFailedContainers() {
        return streamHosted().filter(ContainerSupervisor::hasOpenFailure).count();
    }

    /** Returns the number of containers that have waited for {@link PeerHealth#STALL_TIMEOUT} to open or to commit. */
    public long countStalledContainers() {
        return stalledCount;
    }

    /** Measures progress. Each call counts as {@code interval}, so that a pause of the process is no stall. */
    public void onTick(Duration interval, Duration schedulingDelay) {
        containerFactory.recordWallClock();
        cpuMeter.sampleCpuTime();
        checkOwnershipIfStale(interval);
        Duration openingInterval =
                context.coordinator().isSlow() ? interval.dividedBy(SLOW_ZOOKEEPER_TIMEOUT_FACTOR) : interval;
        boolean anyOpened = false;
        List<CommitMeter.Sample> samples = new ArrayList<>();
        for (HostedEntry entry : hosted.values()) {
            ContainerSupervisor supervisor = entry.supervisor();
            Optional<ContainerStatus> status = supervisor
                    .getInstance()
                    .flatMap(ContainerInstance::getServingStatus)
                    .filter(serving -> !serving.isDamaged());
            if (status.isPresent()) {
                anyOpened |= entry.progress()
                        .recordServing(status.get().hint(), status.get().commitPending(), interval);
                supervisor
                        .getInstance()
                        .flatMap(instance -> instance.sampleCommits(
                                status.get(), entry.progress().getWaitMillis()))
                        .ifPresent(samples::add);
            } else {
                entry.progress().recordNotServing(supervisor.mustServe(), openingInterval);
            }
        }
        commitMeter.recordTick(samples, schedulingDelay, context.clock().nanoTime());
        if (anyOpened) {
            hosted.values().forEach(entry -> entry.progress().recordOtherTakeover());
        }
        removeIdleSupervisors();
        long count = hosted.values().stream()
                .filter(entry -> entry.progress().getWaitMillis() >= PeerHealth.STALL_TIMEOUT.toMillis())
                .count();
        if (count != stalledCount) {
            stalledCount = count;
            stateListeners.forEach(Runnable::run);
        }
    }

    /** Without ZooKeeper, only a query shows an idle owner that it is fenced. The instance then terminates. */
    private void checkOwnershipIfStale(Duration interval) {
        uncheckedDuration = context.coordinator().isStale() ? uncheckedDuration.plus(interval) : Duration.ZERO;
        if (uncheckedDuration.compareTo(OWNERSHIP_CHECK_INTERVAL) >= 0 && ownershipCheck.isDone()) {
            uncheckedDuration = Duration.ZERO;
            ownershipCheck = CompletableFuture.allOf(hosted.values().stream()
                    .flatMap(entry -> entry.supervisor().getInstance().stream())
                    .filter(instance -> instance.getServingStatus().isPresent())
                    .map(instance -> instance.getContainer().listSegments("", "", 1))
                    .toArray(CompletableFuture<?>[]::new));
        }
    }

    /** Confined to the thread that calls {@link #onTick}. */
    public CommitSummary summarizeCommits() {
        return commitMeter.summarizeTicks();
    }

    public int getContainerCount() {
        return containerCount;
    }

    /** Throws {@link RequestException} unless the cluster has a container with {@code containerId}. */
    public void validateContainerId(int containerId) {
        if (containerId < 0 || containerId >= containerCount) {
            throw new RequestException(
                    ErrorReason.INVALID_ARGUMENT,
                    "container id " + containerId + " is outside the range 0 to " + (containerCount - 1));
        }
    }

    /** Returns the instance that accepts the requests of {@code containerId}, or throws {@link RequestException}. */
    public Container getContainer(int containerId) {
        validateContainerId(containerId);
        return getSupervisor(containerId).getContainer();
    }

    /** Returns how far a container has committed, with epoch 0 if it does not serve here. */
    public EpochPosition getPosition(int containerId) {
        validateContainerId(containerId);
        return getSupervisor(containerId)
                .getInstance()
                .flatMap(instance -> instance.getServingStatus().map(status -> instance.toPosition(status.hint())))
                .orElse(EpochPosition.getDefaultInstance());
    }

    /** Creates a container's next epoch for {@code target}, and redirects its clients there. */
    public CompletableFuture<HandOffResponse> handOff(int containerId, Member target, EpochPosition offer) {
        return getSupervisor(containerId).handOff(target, offer);
    }

    /** Samples the load of each container, and returns the entries of a heartbeat. */
    public List<HostedContainer> sampleContainers() {
        Stream<HostedContainer> reports =
                hosted.entrySet().stream().flatMap(entry -> sampleContainer(entry.getKey(), entry.getValue()).stream());
        return Stream.concat(reports, discardedRoutes.listReports().stream()).toList();
    }

    public List<ServingContainer> getServingContainers() {
        return streamHosted()
                .flatMap(supervisor -> supervisor.getInstance().stream())
                .flatMap(instance -> instance
                        .getServingStatus()
                        .map(status -> new ServingContainer(status, instance.sampleAppendRate(status)))
                        .stream())
                .toList();
    }

    /** Returns a report for each container that has found damage. */
    public List<DamageReport> getDamageReports() {
        return streamHosted()
                .flatMap(supervisor -> supervisor.getInstance().map(ContainerInstance::getContainer).stream())
                .filter(container -> !container.getDamage().objects().isEmpty())
                .flatMap(container -> DamageReports.createReport(container.getStatus()).stream())
                .toList();
    }

    /** Returns the most recent takeovers, oldest first. */
    public List<TakeoverReport> getTakeovers() {
        return List.copyOf(takeovers);
    }

    /** Opens no further container, and seals those that serve. */
    public CompletableFuture<Void> sealContainers() {
        stopOpening();
        return CompletableFuture.allOf(
                streamHosted().map(ContainerSupervisor::sealInstance).toArray(CompletableFuture<?>[]::new));
    }

    /**
     * Closes every container, and returns, by container id, the end of the latest epoch that this node has owned. However
     * that epoch has ended, this node has acknowledged nothing after that position. Blocks, but for no store request.
     */
    public Map<Integer, EpochPosition> closeAndGetFinalPositions() {
        stopOpening();
        hosted.keySet().forEach(this::trackFinalPosition);
        close();
        Map<Integer, EpochPosition> positions = new TreeMap<>();
        finalPositions.forEach((containerId, future) -> {
            EpochPosition position = scheduler.await(future);
            if (position.getEpoch() > 0) {
                positions.put(containerId, position.toBuilder().setSealed(true).build());
            }
        });
        return positions;
    }

    private void trackFinalPosition(int containerId) {
        getSupervisor(containerId).getInstance().ifPresent(instance -> {
            var _ = finalPositions.merge(
                    containerId,
                    instance.getFinalPosition(),
                    (earlier, later) -> earlier.thenCombine(later, BinaryOperator.maxBy(EpochPositions.ORDER)));
        });
    }

    /** Closes every container without a store request. */
    @Override
    public void close() {
        stopOpening();
        streamHosted().forEach(ContainerSupervisor::closeInstance);
    }

    private synchronized void stopOpening() {
        stopped = true;
        hosted.keySet().forEach(containerId -> handoffPoller.setMoving(containerId, false));
        streamHosted().forEach(ContainerSupervisor::stopOpening);
    }

    private ContainerSupervisor getSupervisor(int containerId) {
        return supervisors.computeIfAbsent(
                containerId, _ -> new ContainerSupervisor(containerId, context, new SupervisorListener()));
    }

    private void expediteCommit(int containerId) {
        getSupervisor(containerId)
                .getInstance()
                .ifPresent(instance -> instance.getContainer().expediteCommit());
    }

    private Stream<ContainerSupervisor> streamHosted() {
        return hosted.values().stream().map(HostedEntry::supervisor);
    }

    private synchronized void removeIdleSupervisors() {
        hosted.values().removeIf(entry -> entry.supervisor().isIdle());
    }

    /** Only this call starts a supervisor, so one that is not hosted stays idle. */
    private synchronized void applyEntry(int containerId, ContainerEntry entry) {
        boolean concerned = supervisors.containsKey(containerId)
                || Role.of(entry, context.self()).mayOpen();
        if (concerned) {
            handoffPoller.setMoving(
                    containerId,
                    entry.getTarget() != NO_MEMBER && Role.of(entry, context.self()) != Role.NONE && !stopped);
        }
        if (stopped ? hosted.containsKey(containerId) : concerned) {
            hosted.computeIfAbsent(containerId, _ -> new HostedEntry(getSupervisor(containerId), new ProgressMeter()))
                    .supervisor()
                    .applyAssignment();
        }
    }

    private void applyAssignment(ClusterView view, RoutingTable routingTable) {
        Assignment assignment = view.assignment();
        int[] changedIds = ClusterView.findChangedContainers(appliedAssignment, assignment);
        if (assignment.getRestoreCount() != appliedAssignment.getRestoreCount()) {
            routingTable.clearRoutes();
            changedIds = IntStream.range(0, containerCount).toArray();
        }
        discardedRoutes.applyChange(appliedAssignment, assignment, changedIds);
        // Routes come first, so that the requests of a closed instance are redirected to its successor.
        routingTable.mergeAssignment(view, changedIds);
        IntStream.of(changedIds).forEach(containerId -> applyEntry(containerId, assignment.getContainers(containerId)));
        if (assignment.getRetentionPaused() != appliedAssignment.getRetentionPaused()) {
            hosted.keySet().forEach(containerId -> applyEntry(containerId, assignment.getContainers(containerId)));
        }
        appliedAssignment = assignment;
    }

    private static Optional<HostedContainer> sampleContainer(int containerId, HostedEntry entry) {
        ContainerSupervisor supervisor = entry.supervisor();
        long waitMillis = entry.progress().getWaitMillis();
        boolean failed = supervisor.hasOpenFailure();
        Optional<HostedContainer.Builder> report =
                failed ? Optional.empty() : supervisor.getInstance().flatMap(ContainerHost::sampleInstance);
        if (report.isEmpty() && (failed || waitMillis > 0)) {
            report = Optional.of(HostedContainer.newBuilder()
                    .setState(failed ? HostedContainer.State.FAILED : HostedContainer.State.OPENING));
        }
        return report.or(() -> supervisor
                        .getUnrecordedClaim()
                        .map(claim -> HostedContainer.newBuilder()
                                .setState(HostedContainer.State.STOPPED)
                                .setPosition(claim)))
                .map(builder -> builder.setContainerId(containerId)
                        .setWaitMillis(waitMillis)
                        .build());
    }

    private static Optional<HostedContainer.Builder> sampleInstance(ContainerInstance instance) {
        return instance.getServingStatus()
                .map(status -> HostedContainer.newBuilder()
                        .setState(HostedContainer.State.SERVING)
                        .setPosition(instance.toPosition(status.hint()))
                        .setLoadBytesPerSecond(instance.sampleLoad(status))
                        .setAppendCount(status.load().appendCount()));
    }

    private final class SupervisorListener implements ContainerSupervisor.Listener {
        @Override
        public void onTakeover(TakeoverReport report) {
            trackFinalPosition(report.getContainerId());
            takeovers.add(report);
        }

        @Override
        public void onStateChange() {
            // Each heartbeat lists all containers, so the periodic ones report a long series of takeovers.
            if (containerFactory.getTakeoverUsage().queuedCount() == 0) {
                stateListeners.forEach(Runnable::run);
            }
        }
    }
}
