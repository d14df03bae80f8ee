package io.epochstore.server.assignment;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.witness.WitnessRecord;
import io.epochstore.core.witness.WitnessStore;
import io.epochstore.core.witness.WitnessUnavailableException;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.CoalescingTask;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's ZooKeeper session and its latest {@link ClusterView}. Thread-safe. The view stays unchanged while
 * ZooKeeper is unreachable, so owners keep serving.
 */
public final class Coordinator implements AutoCloseable {
    /** The assignment is one znode, and that of many more containers can exceed ZooKeeper's request limit of 1 MB. */
    public static final int MAX_CONTAINERS = 16_384;

    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(25);
    private static final int MAX_WRITE_ATTEMPTS = 100;

    private final ZooKeeperSession session;
    private final Scheduler scheduler;
    private final ClusterZnodes znodes;
    private final PositionZnodes positions;
    private final Executor executor;
    private final List<Consumer<ClusterView>> listeners = new CopyOnWriteArrayList<>();
    private final CoalescingTask pollTask;
    private final AtomicBoolean sessionStarted = new AtomicBoolean();
    private final AtomicBoolean viewOutdated = new AtomicBoolean(true);
    private final ResponseMonitor responses = new ResponseMonitor();
    private volatile ClusterView view;
    private volatile boolean registrationsWatched;
    private volatile boolean writingAssignment;
    private volatile Runnable heartbeatRequestListener = () -> {};

    /** Guarded by this. */
    private CompletableFuture<Optional<Heartbeat>> lastHeartbeatPoll =
            CompletableFuture.completedFuture(Optional.empty());

    public Coordinator(
            ZooKeeperSession session, Environment environment, String clusterId, int containerCount, Member self) {
        this.view = ClusterView.createEmpty(containerCount);
        this.session = session;
        this.scheduler = environment.scheduler();
        this.executor = session.getRequestExecutor();
        this.pollTask =
                new CoalescingTask(executor, this::pollServer, defect -> LOG.error("ZooKeeper poll failed", defect));
        this.positions = new PositionZnodes(session, clusterId, () -> view, responses);
        this.znodes = new ClusterZnodes(
                session,
                environment.random(),
                clusterId,
                self,
                this::invalidateView,
                () -> heartbeatRequestListener.run());
    }

    /** Connects and registers in the background. No later view has a retention pause older than {@code storedPause}. */
    public void start(RetentionPause storedPause) {
        mergeRetentionPause(storedPause);
        enableRegistration();
        connect();
    }

    /** Registers in the background. A member without heartbeats is not live, and receives no container. Idempotent. */
    public void enableRegistration() {
        executor.execute(() -> {
            znodes.enableRegistration();
            invalidateView();
        });
    }

    /** Connects in the background, and reads views without registering. Idempotent. */
    public void connect() {
        if (sessionStarted.getAndSet(true)) {
            return;
        }
        session.addConnectionListener(() -> {
            znodes.invalidateWatches();
            invalidateView();
        });
        session.start();
    }

    public ClusterView getView() {
        return view;
    }

    public WitnessStore getWitnessStore() {
        return positions;
    }

    /** Returns the later of a container's positions in {@code snapshot} and in the witness. Blocks. */
    public TakeoverHint readCommittedPosition(int containerId, ClusterView snapshot) {
        try {
            WitnessRecord witnessed = positions.readRegister(containerId).content();
            return EpochPositions.toHint(snapshot.getContainer(containerId).getHint(), snapshot)
                    .merge(witnessed
                            .restrictToRestore(snapshot.assignment().getRestoreCount())
                            .position());
        } catch (WitnessUnavailableException failure) {
            throw new CoordinationException("ZooKeeper is unreachable", failure);
        }
    }

    /** Returns whether ZooKeeper has been silent for so long that the view may have missed a failover. */
    public boolean isStale() {
        return responses.isSilent(isConnected());
    }

    /** Returns whether a recent request, or the last write, has succeeded only after most of a second. */
    public boolean isSlow() {
        return responses.isSlow();
    }

    /** Calls {@code listener}, which must not block, with each later view in order. */
    public void addListener(Consumer<ClusterView> listener) {
        listeners.add(listener);
    }

    /** Runs {@code listener}, which must not block, each time that a connection is established or lost. */
    public void addConnectionListener(Runnable listener) {
        session.addConnectionListener(listener);
    }

    public boolean isConnected() {
        return session.isConnected();
    }

    /** Puts {@code storedPause} into this member's view if it is newer, even while ZooKeeper is unreachable. */
    void mergeRetentionPause(RetentionPause storedPause) {
        executor.execute(() -> publishView(view.mergeRetentionPause(storedPause)));
    }

    /** Blocks until a view satisfies {@code condition}, and returns it, or empty after {@code timeout}. */
    public Optional<ClusterView> awaitView(Predicate<ClusterView> condition, Duration timeout) {
        var result = new CompletableFuture<Optional<ClusterView>>();
        Consumer<ClusterView> listener = candidate -> {
            if (condition.test(candidate)) {
                result.complete(Optional.of(candidate));
            }
        };
        listeners.add(listener);
        try {
            listener.accept(view);
            scheduler.awaitCompletion(result, timeout);
            return result.getNow(Optional.empty());
        } finally {
            listeners.remove(listener);
        }
    }

    /** Like {@link #awaitView}, but throws {@link CoordinationException} if {@code operation} has not completed in 25 s. */
    ClusterView awaitCompletion(String operation, Predicate<ClusterView> isComplete) {
        return awaitView(isComplete, COMPLETION_TIMEOUT)
                .orElseThrow(() -> new CoordinationException(
                        operation + " did not complete in " + COMPLETION_TIMEOUT.toSeconds() + " s"));
    }

    /** Reads a view that reflects every write before this call. Fails with {@link CoordinationException}. */
    public CompletableFuture<ClusterView> readFreshView() {
        return submitRequest(() -> {
            znodes.syncWithLeader();
            return reloadView();
        });
    }

    /** Writes {@code assignment} if {@code expected} is current. Completes after the view has been read again. */
    public CompletableFuture<Boolean> compareAndSetAssignment(ClusterView expected, Assignment assignment) {
        return submitRequest(() -> {
            boolean written = writeAssignment(expected, assignment);
            reloadView();
            return written;
        });
    }

    /** Applies {@code change} to successive {@code views} until a compare-and-set succeeds. Blocks. */
    void updateAssignment(Supplier<ClusterView> views, Consumer<Assignment.Builder> change) {
        for (int attempt = 0; attempt < MAX_WRITE_ATTEMPTS; attempt++) {
            ClusterView view = views.get();
            Assignment.Builder next = view.assignment().toBuilder();
            change.accept(next);
            if (awaitWrite(compareAndSetAssignment(view, next.build()))) {
                return;
            }
        }
        throw new CoordinationException(
                "the assignment changed during each of " + MAX_WRITE_ATTEMPTS + " write attempts");
    }

    /** Sets whether later views contain the registrations. If all members watched them, each join would notify all. */
    public void setRegistrationsWatched(boolean watched) {
        if (registrationsWatched != watched) {
            registrationsWatched = watched;
            invalidateView();
        }
    }

    /**
     * Returns the last heartbeat that {@code peer} has relayed, or a default one, and asks it for another. Returns empty if it has no
     * registration. One poll at a time joins the session's requests, and only with its reads, so that polls do not delay the write of a failover.
     */
    public synchronized CompletableFuture<Optional<Heartbeat>> pollHeartbeat(Member peer) {
        lastHeartbeatPoll = lastHeartbeatPoll
                .handle((_, _) -> peer)
                .thenCompose(_ -> submitRequest(() -> znodes.readHeartbeat(peer)));
        // The failover of a peer without a session must not depend on writes, which an unstable ensemble fails first.
        return lastHeartbeatPoll.thenCompose(heartbeat -> heartbeat.isEmpty()
                ? CompletableFuture.completedFuture(heartbeat)
                : znodes.requestHeartbeat(peer, scheduler).thenApply(_ -> heartbeat));
    }

    /** Runs {@code listener}, which must not block, when a peer may have called {@link #pollHeartbeat} for this member. */
    public void setHeartbeatRequestListener(Runnable listener) {
        heartbeatRequestListener = listener;
    }

    /** Writes {@code heartbeat} in the background. A failure is not retried, since the peer polls again. */
    public void relayHeartbeat(Heartbeat heartbeat) {
        var _ = submitRequest(() -> {
            znodes.writeHeartbeat(heartbeat, scheduler);
            return heartbeat;
        });
    }

    /** Detects a silent connection sooner than the session timeout does, and retries a failed read. */
    public void onTick() {
        if (responses.onTick()) {
            pollTask.schedule();
            if (writingAssignment) {
                scheduler.start("zookeeper-ping", this::pingDuringWrite);
            }
        }
    }

    @Override
    public void close() {
        session.close();
    }

    private boolean awaitWrite(CompletableFuture<Boolean> written) {
        if (!scheduler.awaitCompletion(written, WRITE_TIMEOUT)) {
            throw new CoordinationException("ZooKeeper is unreachable");
        }
        if (written.isCompletedExceptionally()) {
            throw new CoordinationException("ZooKeeper is unreachable", written.exceptionNow());
        }
        return written.resultNow();
    }

    private boolean writeAssignment(ClusterView expected, Assignment assignment) throws Exception {
        writingAssignment = true;
        try {
            Runnable onWritten = responses.startWrite();
            boolean written = znodes.compareAndSetAssignment(expected, assignment);
            if (written) {
                onWritten.run();
            }
            return written;
        } finally {
            writingAssignment = false;
        }
    }

    /** The write blocks the request executor. Without a ping, each controller would resign during its first slow write. */
    private void pingDuringWrite() {
        try {
            if (isConnected()) {
                znodes.sendPing();
                responses.recordResponse();
            }
        } catch (Exception failure) {
            LOG.debug("ZooKeeper ping failed", failure);
        }
    }

    private void invalidateView() {
        viewOutdated.set(true);
        pollTask.schedule();
    }

    private void pollServer() {
        try {
            executeRequest(() -> {
                if (viewOutdated.get()) {
                    return reloadView();
                }
                znodes.pingServer(view);
                return view;
            });
        } catch (CoordinationException failure) {
            LOG.debug("ZooKeeper poll failed", failure);
        }
    }

    private ClusterView reloadView() throws Exception {
        viewOutdated.set(false);
        // An assignment that was restored from an outdated copy must not resume retention.
        ClusterView latest = znodes.readView(view, registrationsWatched).mergeRetentionPause(view.getRetentionPause());
        responses.recordResponse();
        publishView(latest);
        return latest;
    }

    private void publishView(ClusterView latest) {
        if (!latest.equals(view)) {
            view = latest;
            listeners.forEach(listener -> listener.accept(latest));
        }
    }

    private <T> CompletableFuture<T> submitRequest(Callable<T> request) {
        try {
            return CompletableFuture.supplyAsync(() -> executeRequest(request), executor);
        } catch (RejectedExecutionException closed) {
            return CompletableFuture.failedFuture(new CoordinationException("the node is stopping", closed));
        }
    }

    private <T> T executeRequest(Callable<T> request) {
        if (!isConnected()) {
            throw new CoordinationException("ZooKeeper is unreachable");
        }
        try {
            Runnable onSuccess = responses.startRequest();
            T result = request.call();
            onSuccess.run();
            responses.recordResponse();
            return result;
        } catch (Exception failure) {
            znodes.invalidateWatches();
            viewOutdated.set(true);
            LOG.warn("ZooKeeper request failed: {}", failure.toString());
            throw new CoordinationException("ZooKeeper request failed: " + failure.getMessage(), failure);
        }
    }
}
