package io.epochstore.server.host;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.TakeoverReport;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.HandOffResponse;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.EpochPositions;
import io.epochstore.server.placement.ContainerLimits;
import io.epochstore.server.placement.ContainerPlacement;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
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

    /** How long a contender that has sealed an epoch gets to claim the next one, if ZooKeeper cannot arbitrate. */
    private static final Duration CONTENDER_TIMEOUT = Duration.ofSeconds(2);

    private final int containerId;
    private final HostContext context;
    private final Scheduler scheduler;
    private final Listener listener;
    private final RoleWatch roles;
    private volatile @Nullable ContainerInstance instance;
    private volatile @Nullable EpochPosition claimedPosition;
    private volatile @Nullable RequestException openFailure;
    private volatile boolean importing;

    // Guarded by this.
    private boolean running;
    private boolean stopped;
    private boolean retentionPaused;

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
        this.roles = new RoleWatch(containerId, context);
    }

    /** Returns the instance that serves or queues requests, or throws {@link RequestException}. */
    Container getContainer() {
        RequestException failure = openFailure;
        ContainerInstance current = instance;
        if (failure == null && current != null) {
            return current.getContainer();
        }
        if (roles.getEntry().getOwner() == ContainerPlacement.NO_MEMBER) {
            ContainerLimits.describeShortage(context.coordinator().getView().assignment())
                    .ifPresent(shortage -> {
                        throw new RequestException(
                                ErrorReason.CONTAINER_UNAVAILABLE,
                                "container " + containerId + " is closed: " + shortage);
                    });
        }
        String subject =
                "container " + containerId + " on node " + context.self().getNodeId();
        if (roles.getRole() != Role.OWNER) {
            throw new RequestException(ErrorReason.NOT_OWNER, "there is no " + subject);
        }
        throw failure != null
                ? failure
                : new RequestException(ErrorReason.CONTAINER_UNAVAILABLE, subject + " is not open yet");
    }

    Optional<ContainerInstance> getInstance() {
        return Optional.ofNullable(instance);
    }

    boolean hasOpenFailure() {
        return openFailure != null || isInState(ContainerStatus.State.DAMAGED);
    }

    private boolean isInState(ContainerStatus.State state) {
        ContainerInstance current = instance;
        return current != null && current.getContainer().getState() == state;
    }

    /** See {@link ContainerStatus#isDamaged}. */
    boolean isDamaged() {
        return getStatus().filter(ContainerStatus::isDamaged).isPresent();
    }

    /** Returns the status of the instance, whether or not it serves. */
    Optional<ContainerStatus> getStatus() {
        return getInstance().map(current -> current.getContainer().getStatus());
    }

    /** Returns whether clients wait for this node to open the container, and another node might open it sooner. */
    boolean mustServe() {
        RequestException failure = openFailure;
        return (isInState(ContainerStatus.State.OPENING) || roles.getRole() == Role.OWNER)
                && !isDamaged()
                && !importing
                && (failure == null || failure.getReason() != ErrorReason.DATA_CORRUPTED);
    }

    /** Applies the coordinator's current view. */
    synchronized void applyAssignment() {
        Role role = roles.updateRole();
        if (role.mayOpen() && !running) {
            running = true;
            scheduler.start("supervisor-" + containerId, this::superviseContainer);
        }
        getInstance().ifPresent(current -> applyAssignmentToInstance(current, role));
    }

    /** Hands the serving instance, if any, to {@code target}, and redirects its clients there. */
    CompletableFuture<HandOffResponse> handOff(Member target, EpochPosition offer) {
        ContainerInstance current = instance;
        Optional<ContainerStatus> status = Optional.ofNullable(current).flatMap(ContainerInstance::getServingStatus);
        status.ifPresent(
                serving -> context.routingTable().setHandoffRedirect(containerId, target, serving.epoch() + 1));
        TakeoverHint prefetched =
                EpochPositions.toHint(offer, context.coordinator().getView());
        UUID attemptId = prefetched.attemptId();
        if (current == null || status.isEmpty() || attemptId == null) {
            return sealInstance().thenApply(_ -> HandOffResponse.getDefaultInstance());
        }
        return current.getContainer()
                .handOffTo(new HandoffOffer(target.getNodeId(), attemptId, prefetched.epoch(), prefetched.logOffset()))
                .thenApply(result -> result.map(grant -> HandOffResponse.newBuilder()
                                .setPosition(current.toPosition(grant.position()))
                                .setContent(ByteString.copyFrom(grant.content().duplicate()))
                                .addAllMinimumNameVersions(grant.minimumNameVersions())
                                .build())
                        .orElseGet(HandOffResponse::getDefaultInstance));
    }

    /** Hands off a serving instance and closes any other. */
    CompletableFuture<?> sealInstance() {
        ContainerInstance current = instance;
        if (current != null && current.getServingStatus().isPresent()) {
            return current.getContainer().handOff();
        }
        closeInstance();
        return CompletableFuture.completedFuture(null);
    }

    /** Returns the start of the latest epoch that this node has claimed, if the assignment has only an earlier one. */
    Optional<EpochPosition> getUnrecordedClaim() {
        return Optional.ofNullable(claimedPosition)
                .filter(claim -> claim.getRestoreCount() == getRestoreCount()
                        && claim.getEpoch() > roles.getEntry().getEpoch());
    }

    /** Returns whether this supervisor has nothing to do or to report until the assignment changes. */
    synchronized boolean isIdle() {
        return !running && instance == null && getUnrecordedClaim().isEmpty();
    }

    void closeInstance() {
        getInstance().ifPresent(current -> current.getContainer().close());
    }

    /** Prevents the creation of further instances. */
    synchronized void stopOpening() {
        stopped = true;
    }

    private synchronized void applyAssignmentToInstance(ContainerInstance current, Role role) {
        // After a failover that never completed, clients hold a route that only a later epoch supersedes.
        long minimumEpoch = roles.getEntry().getEpoch();
        if (role == Role.NONE
                || current.getRestoreCount() != getRestoreCount()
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

    private long getRestoreCount() {
        return context.coordinator().getView().assignment().getRestoreCount();
    }

    /** Nothing else would open the container again, so this task outlives a defect or an exhausted heap. */
    private void superviseContainer() {
        for (boolean firstAttempt = true; ; firstAttempt = false) {
            try {
                followRole(firstAttempt);
                return;
            } catch (CancellationException stopping) {
                throw stopping;
            } catch (RuntimeException | Error defect) {
                LOG.error("The supervision of container {} failed, and starts again", containerId, defect);
                closeInstance();
                scheduler.sleep(MAX_BACKOFF);
            }
        }
    }

    private void followRole(boolean opensAtOnce) {
        Duration backoff = MIN_BACKOFF;
        long latestEpoch = 0;
        boolean permitted = opensAtOnce;
        while (continueRunning()) {
            if (permitted) {
                long startNanos = context.clock().nanoTime();
                Container container = createInstance();
                Termination termination = runInstance(container);
                latestEpoch = Math.max(latestEpoch, container.getStatus().epoch());
                if (termination.reason() == Termination.Reason.HANDED_OFF
                        || context.clock().nanoTime() - startNanos > MAX_BACKOFF.toNanos()) {
                    backoff = MIN_BACKOFF;
                }
            }
            boolean roleChanged = scheduler.awaitCompletion(roles.whenChanged(), backoff);
            roles.clearChange();
            backoff = roleChanged ? MIN_BACKOFF : Comparators.min(backoff.multipliedBy(2), MAX_BACKOFF);
            permitted = roles.getRole() != Role.NONE
                    && isRetryPermitted(
                            Math.max(latestEpoch, roles.getEntry().getHint().getEpoch()));
        }
    }

    private synchronized boolean continueRunning() {
        running = !stopped && roles.getRole() != Role.NONE;
        if (!running) {
            openFailure = null;
        }
        return running;
    }

    private synchronized Container createInstance() {
        // Read before the witness reads it, so that an instance with an outdated count in either is closed.
        long restoreCount = getRestoreCount();
        var created = new ContainerInstance(
                context.factory().createContainer(containerId, roles.getEntry().getLoadBytesPerSecond()),
                restoreCount,
                roles.getEntry().getLoadBytesPerSecond(),
                context.clock());
        instance = created;
        retentionPaused = false;
        roles.clearChange();
        applyAssignmentToInstance(created, stopped ? Role.NONE : roles.getRole());
        return created.getContainer();
    }

    private Termination runInstance(Container container) {
        try {
            takeOver(container);
        } catch (FencedException | CancellationException _) {
            // An abandoned handoff is not a failure of the container, so callers must keep retrying.
            container.close();
        } catch (RuntimeException failure) {
            // A failed prefetch leaves the instance running, whereas a failed open terminates it with the cause.
            boolean prefetchFailed = container.getStatus().state() == ContainerStatus.State.NEW;
            container.close();
            Termination termination = scheduler.await(container.getTermination());
            if (termination.reason() == Termination.Reason.FAILED
                    || (prefetchFailed && roles.getRole() == Role.TARGET)) {
                recordOpenFailure(requireNonNullElse(termination.cause(), failure));
            }
        }
        Termination termination = scheduler.await(container.getTermination());
        instance = null;
        LOG.info("Container {} stopped: {}", containerId, termination.reason());
        listener.onStateChange();
        return termination;
    }

    private void takeOver(Container container) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        boolean planned = roles.getRole() == Role.TARGET;
        TakeoverHint hint = EpochPositions.toHint(
                roles.getEntry().getHint(), context.coordinator().getView());
        String description = "takeover";
        Optional<HandoffGrant> grant = Optional.empty();
        if (planned) {
            IncomingHandoff.Result handoff =
                    new IncomingHandoff(containerId, context, roles).prepareTakeover(container, hint);
            hint = handoff.hint();
            grant = handoff.grant();
            context.metrics().recordHandoff(handoff.prefetchEnd(), handoff.grantEnd());
            description = "handoff (prefetched at " + handoff.prefetchEnd().toMillis() + " ms, granted at "
                    + handoff.grantEnd().toMillis() + " ms)";
        }
        ContainerStatus status = scheduler.await(
                grant.isPresent()
                        ? container.acceptHandoff(grant.get())
                        : container.open(prepareStore(container, hint)));
        long durationMillis = stopwatch.elapsed().toMillis();
        openFailure = null;
        getInstance().ifPresent(current -> claimedPosition = current.toPosition(status.hint()));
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

    /** Without a committed position, the store may have been restored, and only a listing shows whether its buckets differ in age. */
    private TakeoverHint prepareStore(Container container, TakeoverHint hint) {
        if (hint.isCommitted()) {
            return hint;
        }
        try {
            var _ = awaitUnlessTerminated(
                    container, context.factory().importIfAccepted(containerId, () -> importing = true));
        } finally {
            importing = false;
        }
        return hint.withListedEpoch(
                awaitUnlessTerminated(container, context.factory().listHighestEpoch(containerId)));
    }

    private <T> T awaitUnlessTerminated(Container container, CompletableFuture<T> step) {
        Futures.addListener(container.getTermination(), () -> step.cancel(false));
        return scheduler.await(step);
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
     * owner. So a retry needs a fresh assignment or, without ZooKeeper, proof that no other process has claimed a later epoch.
     */
    private boolean isRetryPermitted(long latestEpoch) {
        Optional<Role> role = roles.readFreshRole();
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
}
