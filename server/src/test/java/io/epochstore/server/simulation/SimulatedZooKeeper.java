package io.epochstore.server.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.CuratorSession;
import io.epochstore.server.assignment.ZooKeeperSession;
import io.epochstore.server.assignment.ZooKeeperSession.Update;
import io.epochstore.server.assignment.ZooKeeperSession.Znode;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.jspecify.annotations.Nullable;

/**
 * A ZooKeeper ensemble as one linearizable server, with sessions, ephemeral znodes, versions and one-shot watches. Its
 * sessions survive a restart, which gives each a new timeout.
 */
final class SimulatedZooKeeper {
    static final String HOST = "zookeeper";
    static final long NO_SESSION = 0;
    static final Duration SESSION_TIMEOUT = Duration.ofMillis(CuratorSession.SESSION_TIMEOUT_MILLIS);

    /** The default {@code tickTime}. A session expires at the first tick after its timeout. */
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(2);

    private final String host;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final BiConsumer<String, ByteString> writeObserver;
    private final SetMultimap<String, Watcher> dataWatches = LinkedHashMultimap.create();
    private final SetMultimap<String, Watcher> childWatches = LinkedHashMultimap.create();
    private final SortedMap<String, StoredZnode> znodes = new TreeMap<>();
    private final SortedMap<Long, Duration> sessionDeadlines = new TreeMap<>();
    private long zxid;
    private long lastSessionId;
    private @Nullable Endpoint endpoint;
    private boolean writeResponsesLost;
    private Duration syncDelay = Duration.ZERO;
    private boolean standalone;

    record StoredZnode(Znode content, long ephemeralOwner) {}

    /** The durable state. */
    record Snapshot(Map<String, StoredZnode> znodes, Set<Long> sessionIds, long zxid) {
        static final Snapshot EMPTY = new Snapshot(Map.of(), Set.of(), 0);
    }

    /** Creates a stopped server, which passes the path and data of each write to {@code writeObserver}. */
    SimulatedZooKeeper(
            String host,
            Simulation simulation,
            SimulatedNetwork network,
            BiConsumer<String, ByteString> writeObserver) {
        this.host = host;
        this.simulation = simulation;
        this.network = network;
        this.writeObserver = writeObserver;
    }

    /** Sets whether each update of znodes breaks its connection after it has been executed. */
    void setWriteResponsesLost(boolean lost) {
        writeResponsesLost = lost;
    }

    boolean areWriteResponsesLost() {
        return writeResponsesLost;
    }

    /** Delays the response to each update of znodes. See also {@link #setStandalone}. */
    void setSyncDelay(Duration delay) {
        syncDelay = delay;
    }

    Duration getSyncDelay() {
        return syncDelay;
    }

    /** If {@code standalone}, each sync also delays the later responses of its session, as it does on a single connection. */
    void setStandalone(boolean standalone) {
        this.standalone = standalone;
    }

    boolean isStandalone() {
        return standalone;
    }

    void startServer(Snapshot snapshot) {
        znodes.clear();
        znodes.putAll(snapshot.znodes());
        sessionDeadlines.clear();
        snapshot.sessionIds().forEach(this::extendSession);
        zxid = snapshot.zxid();
        endpoint = new Endpoint(host, simulation.startProcess(host));
        network.startListening(endpoint);
        Scheduler scheduler = endpoint.getScheduler();
        scheduler.start("session-expiry", () -> {
            while (true) {
                scheduler.sleep(TICK_INTERVAL);
                List.copyOf(sessionDeadlines.keySet()).stream()
                        .filter(this::isOverdue)
                        .forEach(this::closeSession);
            }
        });
    }

    void stopServer() {
        network.killProcess(requireNonNull(endpoint));
        endpoint = null;
        dataWatches.clear();
        childWatches.clear();
    }

    String getHost() {
        return host;
    }

    boolean isRunning() {
        return endpoint != null;
    }

    Snapshot takeSnapshot() {
        return new Snapshot(Map.copyOf(znodes), Set.copyOf(sessionDeadlines.keySet()), zxid);
    }

    long getZxid() {
        return zxid;
    }

    long createSession() {
        zxid++;
        extendSession(++lastSessionId);
        return lastSessionId;
    }

    /** Restarts the timeout of a session, or returns false if it has expired. */
    boolean touchSession(long sessionId) {
        boolean valid = sessionDeadlines.containsKey(sessionId);
        if (valid) {
            extendSession(sessionId);
        }
        return valid;
    }

    void closeSession(long sessionId) {
        zxid++;
        sessionDeadlines.remove(sessionId);
        for (String path : List.copyOf(znodes.keySet())) {
            if (znodes.get(path).ephemeralOwner() == sessionId) {
                znodes.remove(path);
                fireWatches(dataWatches, path, EventType.NodeDeleted);
                fireWatches(childWatches, getParent(path), EventType.NodeChildrenChanged);
            }
        }
    }

    boolean exists(String path, @Nullable Watcher watcher) {
        if (watcher != null) {
            dataWatches.put(path, watcher);
        }
        return znodes.containsKey(path);
    }

    Znode getData(String path, @Nullable Watcher watcher) throws KeeperException {
        Znode content = getZnode(path).content();
        if (watcher != null) {
            dataWatches.put(path, watcher);
        }
        return content;
    }

    List<String> getChildren(String path, Watcher watcher) throws KeeperException {
        getZnode(path);
        childWatches.put(path, watcher);
        return znodes.subMap(path + '/', path + (char) ('/' + 1)).keySet().stream()
                .map(descendant -> descendant.substring(path.length() + 1))
                .filter(name -> name.indexOf('/') < 0)
                .toList();
    }

    void create(String path, ByteString data, long ephemeralOwner) throws KeeperException {
        if (znodes.containsKey(path)) {
            throw new KeeperException.NodeExistsException(path);
        }
        String parent = getParent(path);
        if (!parent.equals("/") && !znodes.containsKey(parent)) {
            create(parent, ByteString.EMPTY, NO_SESSION);
        }
        writeZnode(path, new StoredZnode(new Znode(data, 0), ephemeralOwner), EventType.NodeCreated);
        fireWatches(childWatches, parent, EventType.NodeChildrenChanged);
    }

    void setData(List<Update> updates) throws KeeperException {
        for (Update update : updates) {
            int version = getZnode(update.path()).content().version();
            if (update.expectedVersion() != ZooKeeperSession.ANY_VERSION && update.expectedVersion() != version) {
                throw new KeeperException.BadVersionException(update.path());
            }
        }
        for (Update update : updates) {
            ByteString data = update.data();
            if (data != null) {
                StoredZnode previous = getZnode(update.path());
                var content = new Znode(data, previous.content().version() + 1);
                writeZnode(
                        update.path(), new StoredZnode(content, previous.ephemeralOwner()), EventType.NodeDataChanged);
            }
        }
    }

    private void writeZnode(String path, StoredZnode znode, EventType eventType) {
        zxid++;
        znodes.put(path, znode);
        writeObserver.accept(path, znode.content().data());
        fireWatches(dataWatches, path, eventType);
    }

    private StoredZnode getZnode(String path) throws KeeperException {
        StoredZnode znode = znodes.get(path);
        if (znode == null) {
            throw new KeeperException.NoNodeException(path);
        }
        return znode;
    }

    private void extendSession(long sessionId) {
        sessionDeadlines.put(sessionId, simulation.getElapsedTime().plus(SESSION_TIMEOUT));
    }

    private boolean isOverdue(long sessionId) {
        return sessionDeadlines.get(sessionId).compareTo(simulation.getElapsedTime()) < 0;
    }

    private static void fireWatches(SetMultimap<String, Watcher> watches, String path, EventType eventType) {
        var event = new WatchedEvent(eventType, KeeperState.SyncConnected, path);
        watches.removeAll(path).forEach(watcher -> watcher.process(event));
    }

    private static String getParent(String path) {
        return ZKPaths.getPathAndNode(path).getPath();
    }
}
