package io.epochstore.server.host;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.FencedException;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.TakeoverReport;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.HandOffRequest;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.ClusterView;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node's instance of one container follow its {@link Role}. Thread-safe.
 *
 * <p>While the node has a role, one task repeats: create an instance, take over, serve until the instance terminates,
 * wait until another attempt is permitted. An instance queues requests from its creation, so clients that are
 * redirected during a handoff wait here.
 */
final class ContainerSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ContainerSupervisor.class);
    private static final Duration MIN_BACKOFF = Duration.ofMillis(100);
    private static final Duration MAX_BACKOFF = Duration.ofSeconds(5);
    private static final Duration FRESH_READ_TIMEOUT = Duration.ofSeconds(1);

    /** How long a contender that has sealed an epoch gets to claim the next one, if ZooKeeper cannot arbitrate. */
    private static final Duration CONTENDER_TIMEOUT = Duration.ofSeconds(2);

    private final int containerId;
    private final HostContext context;
    private final Scheduler scheduler;
    private final Listener listener;
    private volatile @Nullable Tenure tenure;
    private volatile @Nullable RequestException openFailure;

    // Guarded by this.
    private boolean running;
    private boolean stopped;
    private boolean retentionPaused;
    private Role appliedRole = Role.NONE;
    private CompletableFuture<Boolean> roleChange = new CompletableFuture<>();

    /** Receives the supervisor's events on its task. */
    interface Listener {
        void onTakeover(TakeoverReport report);

        void onStateChange();
    }

    ContainerSupervisor(int containerId, HostContext context, Listener listener) {
        this.containerId = containerId;
        this.context = context;
        this.scheduler = context.scheduler();
        this.listener = listener;
    }

    /** Returns the instance that serves or queues requests, or throws {@link RequestException}. */
    Container getContainer() {
        RequestException failure = openFailure;
        Tenure current = tenure;
        if (failure == null && current != null) {
            return current.getContainer();
        }
        String subject =
                "container " + containerId + " on node " + context.self().getNodeId();
        if (getRole() != Role.OWNER) {
            throw new RequestException(ErrorReason.NOT_OWNER, "there is no " + subject);
        }
        throw failure != null
                ? failure
                : new RequestException(ErrorReason.CONTAINER_UNAVAILABLE, subject + " is not open yet");
    }

    Optional<Tenure> getTenure() {
        return Optional.ofNullable(tenure);
    }

    boolean hasOpenFailure() {
        return openFailure != null;
    }

    /** Applies the coordinator's current view. */
    synchronized void applyAssignment() {
        Role role = getRole();
        if (role != appliedRole) {
            appliedRole = role;
            roleChange.complete(true);
        }
        if (role.mayOpen() && !running) {
            running = true;
            scheduler.start("supervisor-" + containerId, this::superviseContainer);
        }
        getTenure().ifPresent(current -> applyAssignmentToInstance(current, role));
    }

    /** Seals the serving instance, if any, and redirects its clients to {@code target}. */
    CompletableFuture<TakeoverHint> handOff(Member target) {
        getTenure()
                .flatMap(Tenure::getServingStatus)
                .ifPresent(
                        status -> context.routingTable().setHandoffRedirect(containerId, target, status.epoch() + 1));
        return sealInstance();
    }

    /** Hands off a serving instance and closes any other. The hint is {@link TakeoverHint#NONE} if none served. */
    CompletableFuture<TakeoverHint> sealInstance() {
        Tenure current = tenure;
        if (current != null && current.getServingStatus().isPresent()) {
            return current.getContainer().handOff();
        }
        closeInstance();
        return CompletableFuture.completedFuture(TakeoverHint.NONE);
    }

    void closeInstance() {
        getTenure().ifPresent(current -> current.getContainer().close());
    }

    /** Prevents the creation of further instances. */
    synchronized void stopOpening() {
        stopped = true;
    }

    private synchronized void applyAssignmentToInstance(Tenure current, Role role) {
        // After a failover that never completed, clients hold a route that only a later epoch supersedes.
        long minimumEpoch = getEntry().getEpoch();
        if (role == Role.NONE
                || current.getServingStatus()
                        .filter(status -> status.epoch() < minimumEpoch)
                        .isPresent()) {
            current.getContainer().close();
            return;
        }
        boolean paused = context.coordinator().getView().assignment().getRetentionPaused();
        if (paused != retentionPaused) {
            retentionPaused = paused;
            // This fails only if the instance has terminated, and the next instance is configured again.
            var _ = current.getContainer().setRetentionPaused(paused);
        }
    }

    private void superviseContainer() {
        Duration backoff = MIN_BACKOFF;
        long latestEpoch = 0;
        boolean permitted = true;
        while (continueRunning()) {
            if (permitted) {
                Stopwatch stopwatch = Stopwatch.createStarted();
                Container container = createInstance();
                Termination termination = runInstance(container);
                latestEpoch = Math.max(latestEpoch, container.getStatus().epoch());
                if (termination.reason() == Termination.Reason.HANDED_OFF
                        || stopwatch.elapsed().compareTo(MAX_BACKOFF) > 0) {
                    backoff = MIN_BACKOFF;
                }
            }
            backoff = awaitRoleChange(backoff) ? MIN_BACKOFF : Comparators.min(backoff.multipliedBy(2), MAX_BACKOFF);
            permitted = getRole() != Role.NONE
                    && isRetryPermitted(
                            Math.max(latestEpoch, getEntry().getHint().getEpoch()));
        }
    }

    private synchronized boolean continueRunning() {
        running = !stopped && getRole() != Role.NONE;
        if (!running) {
            openFailure = null;
        }
        return running;
    }

    /** Waits up to {@code timeout}, and returns whether the role has changed since the previous call. */
    private boolean awaitRoleChange(Duration timeout) {
        boolean changed = scheduler.awaitCompletion(getRoleChange(), timeout);
        synchronized (this) {
            roleChange = new CompletableFuture<>();
        }
        return changed;
    }

    private synchronized CompletableFuture<Boolean> getRoleChange() {
        return roleChange;
    }

    private synchronized Container createInstance() {
        var created = new Tenure(
                context.factory().createContainer(containerId), getEntry().getLoadBytesPerSecond());
        tenure = created;
        retentionPaused = false;
        roleChange = new CompletableFuture<>();
        applyAssignmentToInstance(created, stopped ? Role.NONE : getRole());
        return created.getContainer();
    }

    private Termination runInstance(Container container) {
        try {
            takeOver(container);
        } catch (StatusRuntimeException | FencedException | CancellationException _) {
            // An abandoned handoff is not a failure of the container, so callers must keep retrying.
            container.close();
        } catch (RuntimeException failure) {
            // A failed prefetch leaves the instance running, whereas a failed open terminates it with the cause.
            boolean prefetchFailed = container.getStatus().state() == ContainerStatus.State.NEW;
            container.close();
            Termination termination = scheduler.await(container.getTermination());
            if (termination.reason() == Termination.Reason.FAILED || (prefetchFailed && getRole() == Role.TARGET)) {
                recordOpenFailure(requireNonNullElse(termination.cause(), failure));
            }
        }
        Termination termination = scheduler.await(container.getTermination());
        tenure = null;
        LOG.info("Container {} stopped: {}", containerId, termination.reason());
        listener.onStateChange();
        return termination;
    }

    private void takeOver(Container container) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        boolean planned = getRole() == Role.TARGET;
        TakeoverHint hint = Hints.toHint(getEntry().getHint());
        String description = "takeover";
        if (planned) {
            hint = prefetchState(container, hint);
            long prefetchMillis = stopwatch.elapsed().toMillis();
            hint = requestHandoff().orElse(hint);
            context.metrics().recordHandoff(Duration.ofMillis(prefetchMillis), stopwatch.elapsed());
            description = "handoff (prefetched at " + prefetchMillis + " ms, sealed at "
                    + stopwatch.elapsed().toMillis() + " ms)";
        }
        ContainerStatus status = scheduler.await(container.open(hint));
        long durationMillis = stopwatch.elapsed().toMillis();
        openFailure = null;
        context.routingTable().mergeServingRoute(containerId, context.self(), status.epoch());
        context.metrics().recordTakeover(planned, stopwatch.elapsed(), status.takeover());
        listener.onTakeover(TakeoverReport.newBuilder()
                .setContainerId(containerId)
                .setEpoch(status.epoch())
                .setCompletionTimeMillis(System.currentTimeMillis())
                .setDurationMillis(durationMillis)
                .setRequestCount(status.takeover().requestCount())
                .setListRequestCount(status.takeover().listRequestCount())
                .setPlanned(planned)
                .build());
        listener.onStateChange();
        LOG.info(
                "Container {} serves epoch {} after a {} of {} ms",
                containerId,
                status.epoch(),
                description,
                durationMillis);
        applyAssignment();
    }

    /** Prefetches up to the owner's position, and returns that position, or {@code hint} if the owner does not answer. */
    private TakeoverHint prefetchState(Container container, TakeoverHint hint) {
        Optional<TakeoverHint> answer = requestPosition();
        TakeoverHint first = answer.orElse(hint);
        scheduler.await(container.prefetch(first));
        TakeoverHint latest = answer.flatMap(_ -> requestPosition()).orElse(first);
        if (latest.journalOffset() != first.journalOffset()) {
            // The owner may have published a table chunk, which would otherwise load while appends wait.
            scheduler.await(container.prefetch(latest));
        }
        return latest;
    }

    private Optional<TakeoverHint> requestPosition() {
        try {
            return callOwner(owner -> context.transport().requestPosition(owner, containerId));
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
    }

    /** Returns the position of the seals. If the owner does not answer, the takeover fences it. */
    private Optional<TakeoverHint> requestHandoff() {
        HandOffRequest request = HandOffRequest.newBuilder()
                .setContainerId(containerId)
                .setTarget(context.self().getIncarnation())
                .build();
        try {
            return callOwner(owner -> context.transport().requestHandoff(owner, request));
        } catch (StatusRuntimeException failure) {
            LOG.warn("The owner did not hand off container {}: {}", containerId, failure.getMessage());
            if (readFreshRole().filter(Role::mayOpen).isEmpty()) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** Returns the owner's answer, or empty as soon as the owner has failed over to this node. */
    private Optional<TakeoverHint> callOwner(Function<Member, CompletableFuture<EpochPosition>> call) {
        CompletableFuture<Boolean> change = getRoleChange();
        ClusterView view = context.coordinator().getView();
        ContainerEntry entry = view.getContainer(containerId);
        Optional<Member> owner = view.findMember(entry.getOwner());
        if (Role.of(entry, context.self()) != Role.TARGET || owner.isEmpty()) {
            return Optional.empty();
        }
        CompletableFuture<EpochPosition> response = call.apply(owner.get());
        scheduler.awaitCompletion(CompletableFuture.anyOf(response, change));
        return response.isDone() || getRole() != Role.OWNER
                ? Optional.of(Hints.toHint(scheduler.await(response))).filter(position -> position.epoch() > 0)
                : Optional.empty();
    }

    private void recordOpenFailure(Throwable cause) {
        LOG.error("Container {} failed to open: {}", containerId, cause.toString());
        openFailure = new RequestException(
                cause instanceof CorruptObjectException
                        ? ErrorReason.DATA_CORRUPTED
                        : ErrorReason.CONTAINER_UNAVAILABLE,
                "container " + containerId + " failed to open: " + cause.getMessage());
    }

    /**
     * A cached assignment may predate the takeover that fenced this node, and acting on it would fence the rightful
     * owner. So a retry needs a fresh assignment or, without ZooKeeper, proof that nobody has claimed a later epoch.
     */
    private boolean isRetryPermitted(long latestEpoch) {
        Optional<Role> role = readFreshRole();
        if (role.isPresent()) {
            return role.get().mayOpen();
        }
        scheduler.sleep(CONTENDER_TIMEOUT);
        try {
            return !scheduler.await(context.factory().hasLaterEpoch(containerId, latestEpoch));
        } catch (ObjectStoreException _) {
            return false;
        }
    }

    /** Returns empty if ZooKeeper is unreachable. */
    private Optional<Role> readFreshRole() {
        CompletableFuture<ClusterView> view = context.coordinator().readFreshView();
        boolean succeeded = scheduler.awaitCompletion(view, FRESH_READ_TIMEOUT) && !view.isCompletedExceptionally();
        return succeeded ? Optional.of(getRole()) : Optional.empty();
    }

    private ContainerEntry getEntry() {
        return context.coordinator().getView().getContainer(containerId);
    }

    private Role getRole() {
        return Role.of(getEntry(), context.self());
    }
}
