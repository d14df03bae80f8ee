package io.epochstore.server.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.server.assignment.ZooKeeperSession;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client of {@link SimulatedZooKeeper} with the timing of ZooKeeper's client under Curator: it disconnects after two thirds
 * of the session timeout without a response, and abandons its session after being disconnected for a whole timeout.
 */
final class SimulatedZooKeeperSession implements ZooKeeperSession {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedZooKeeperSession.class);
    private static final Duration PING_INTERVAL = SimulatedZooKeeper.SESSION_TIMEOUT.dividedBy(3);
    private static final Duration READ_TIMEOUT = PING_INTERVAL.multipliedBy(2);
    private static final Connection.Timeouts TIMEOUTS =
            new Connection.Timeouts(SimulatedZooKeeper.SESSION_TIMEOUT, Duration.ofMinutes(1));

    private final SimulatedNetwork network;
    private final SimulatedZooKeeper server;
    private final Endpoint endpoint;
    private final SerialExecutor timers;
    private final Executor requestExecutor;
    private final List<Runnable> connectionListeners = new ArrayList<>();
    private Connection.@Nullable Socket latestSocket;
    private @Nullable Connection establishedConnection;
    private long sessionId = SimulatedZooKeeper.NO_SESSION;
    private long lastSeenZxid;
    private Cancellable idleTimer = () -> {};
    private Cancellable abandonTimer = () -> {};
    private boolean closed;

    /** Completes when the server has sent all earlier responses. */
    private CompletableFuture<?> earlierResponses = CompletableFuture.allOf();

    /** Runs on the server. */
    private interface Request<T> {
        T execute(Connection connection) throws KeeperException;
    }

    SimulatedZooKeeperSession(SimulatedNetwork network, SimulatedZooKeeper server, Endpoint endpoint) {
        this.network = network;
        this.server = server;
        this.endpoint = endpoint;
        this.timers = endpoint.getScheduler().newSerialExecutor();
        this.requestExecutor = MoreExecutors.newSequentialExecutor(
                task -> endpoint.getScheduler().start("coordinator", task));
    }

    @Override
    public void start() {
        timers.execute(this::connect);
    }

    @Override
    public void addConnectionListener(Runnable listener) {
        connectionListeners.add(listener);
    }

    @Override
    public boolean isConnected() {
        return establishedConnection != null;
    }

    @Override
    public Executor getRequestExecutor() {
        return requestExecutor;
    }

    @Override
    public boolean exists(String path, @Nullable Watcher watcher) throws KeeperException {
        return call(connection -> server.exists(path, RemoteWatcher.wrap(connection, watcher)));
    }

    @Override
    public Znode getData(String path, @Nullable Watcher watcher) throws KeeperException {
        return call(connection -> server.getData(path, RemoteWatcher.wrap(connection, watcher)));
    }

    @Override
    public List<String> getChildren(String path, Watcher watcher) throws KeeperException {
        return call(connection -> server.getChildren(path, new RemoteWatcher(connection, watcher)));
    }

    @Override
    public void create(String path, CreateMode mode, ByteString data) throws KeeperException {
        long owner = mode.isEphemeral() ? sessionId : SimulatedZooKeeper.NO_SESSION;
        call(_ -> {
            server.create(path, data, owner);
            return true;
        });
    }

    @Override
    public void setData(List<Update> updates) throws KeeperException {
        call(connection -> {
            if (server.areWriteResponsesLost()) {
                connection.getServerSocket().close();
            }
            server.setData(updates);
            if (server.isStandalone()) {
                delayResponses(server.getSyncDelay());
            }
            return true;
        });
        if (!server.isStandalone() && server.getSyncDelay().isPositive()) {
            awaitSync(server.getSyncDelay());
        }
    }

    /**
     * In an ensemble, a transaction has its own connection, so its sync delays no other response. That connection breaks together with
     * the session's, or after a session timeout without a response. The transaction has been applied in both cases.
     */
    private void awaitSync(Duration delay) throws KeeperException {
        if (establishedConnection == null) {
            throw new KeeperException.ConnectionLossException();
        }
        var loss = new CompletableFuture<IOException>();
        Cancellable registration = establishedConnection.getClientSocket().addCloseListener(loss::complete);
        try {
            Duration timeout = SimulatedZooKeeper.SESSION_TIMEOUT;
            if (endpoint.getScheduler().awaitCompletion(loss, Comparators.min(delay, timeout))
                    || delay.compareTo(timeout) >= 0) {
                throw new KeeperException.ConnectionLossException();
            }
        } finally {
            registration.cancel();
        }
    }

    /** The simulated ensemble has no ACLs. */
    @Override
    public boolean tryRestrictOpenAcls(String path, List<String> memberPaths) {
        return true;
    }

    @Override
    public void sync(String path) throws KeeperException {
        call(_ -> true);
    }

    @Override
    public void close() {
        closed = true;
        if (establishedConnection != null) {
            long closedSessionId = sessionId;
            establishedConnection.getClientSocket().send(() -> server.closeSession(closedSessionId));
            establishedConnection.getClientSocket().close();
        }
    }

    private void connect() {
        if (closed) {
            return;
        }
        Connection connection = network.connect(endpoint, server.getHost(), TIMEOUTS);
        Connection.Socket socket = connection.getClientSocket();
        socket.addCloseListener(_ -> onDisconnected());
        idleTimer = timers.schedule(TIMEOUTS.connect(), socket::close);
        latestSocket = socket;
        long requestedId = sessionId;
        long minZxid = lastSeenZxid;
        Futures.addListener(
                connection.getHandshake(), () -> socket.send(() -> acceptSession(connection, requestedId, minZxid)));
    }

    /** Runs on the server, which refuses a client that has seen a later transaction than its own last one. */
    private void acceptSession(Connection connection, long requestedId, long minZxid) {
        Connection.Socket socket = connection.getServerSocket();
        if (minZxid > server.getZxid()) {
            socket.close();
            return;
        }
        long id = requestedId == SimulatedZooKeeper.NO_SESSION ? server.createSession() : requestedId;
        socket.send(server.touchSession(id) ? () -> onConnected(connection, id) : this::abandonSession);
    }

    private void onConnected(Connection connection, long id) {
        LOG.info("ZooKeeper session {} is connected", id);
        sessionId = id;
        establishedConnection = connection;
        abandonTimer.cancel();
        restartIdleTimer(connection);
        connectionListeners.forEach(Runnable::run);
    }

    private void onDisconnected() {
        idleTimer.cancel();
        if (establishedConnection != null) {
            LOG.info("ZooKeeper session {} is suspended", sessionId);
            establishedConnection = null;
            abandonTimer = timers.schedule(SimulatedZooKeeper.SESSION_TIMEOUT, this::abandonSession);
            connectionListeners.forEach(Runnable::run);
        }
        timers.schedule(Duration.ofMillis(endpoint.getEnvironment().random().nextLong(1000)), this::connect);
    }

    private void abandonSession() {
        LOG.info("ZooKeeper session {} is lost", sessionId);
        sessionId = SimulatedZooKeeper.NO_SESSION;
        lastSeenZxid = 0;
        abandonTimer.cancel();
        requireNonNull(latestSocket).close();
        connectionListeners.forEach(Runnable::run);
    }

    private void restartIdleTimer(Connection connection) {
        idleTimer.cancel();
        idleTimer = timers.schedule(PING_INTERVAL, () -> {
            idleTimer = timers.schedule(READ_TIMEOUT.minus(PING_INTERVAL), connection.getClientSocket()::close);
            var _ = sendRequest(connection, _ -> true);
        });
    }

    private <T> T call(Request<T> request) throws KeeperException {
        if (establishedConnection == null) {
            throw new KeeperException.ConnectionLossException();
        }
        CompletableFuture<T> response = sendRequest(establishedConnection, request);
        endpoint.getScheduler().awaitCompletion(response);
        if (response.isCompletedExceptionally()) {
            throw (KeeperException) response.exceptionNow();
        }
        return response.resultNow();
    }

    private <T> CompletableFuture<T> sendRequest(Connection connection, Request<T> request) {
        var response = new CompletableFuture<T>();
        Cancellable registration = connection
                .getClientSocket()
                .addCloseListener(_ -> response.completeExceptionally(new KeeperException.ConnectionLossException()));
        Futures.addListener(response, registration::cancel);
        long requestSessionId = sessionId;
        connection.getClientSocket().send(() -> {
            if (server.touchSession(requestSessionId)) {
                executeRequest(connection, request, response);
            } else {
                connection.getServerSocket().close();
            }
        });
        return response;
    }

    private <T> void executeRequest(Connection connection, Request<T> request, CompletableFuture<T> response) {
        try {
            T result = request.execute(connection);
            sendResponse(connection, () -> response.complete(result));
        } catch (KeeperException failure) {
            sendResponse(connection, () -> response.completeExceptionally(failure));
        }
    }

    private void delayResponses(Duration delay) {
        if (delay.isPositive()) {
            var sync = new CompletableFuture<Boolean>();
            network.schedule(delay, () -> sync.complete(true));
            earlierResponses = CompletableFuture.allOf(earlierResponses, sync);
        }
    }

    private void sendResponse(Connection connection, Runnable completion) {
        long zxid = server.getZxid();
        earlierResponses =
                earlierResponses.thenRun(() -> connection.getServerSocket().send(() -> {
                    lastSeenZxid = zxid;
                    restartIdleTimer(connection);
                    completion.run();
                }));
    }

    /** Sends a notification to the client, in order with its responses. */
    private record RemoteWatcher(Connection connection, Watcher watcher) implements Watcher {
        static @Nullable Watcher wrap(Connection connection, @Nullable Watcher watcher) {
            return watcher == null ? null : new RemoteWatcher(connection, watcher);
        }

        @Override
        public void process(WatchedEvent event) {
            connection.getServerSocket().send(() -> watcher.process(event));
        }
    }
}
