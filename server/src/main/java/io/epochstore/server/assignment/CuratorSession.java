package io.epochstore.server.assignment;

import com.google.protobuf.ByteString;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.security.ZooKeeperSecurity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A session with a real ensemble, in which all data is stored compressed. */
public final class CuratorSession implements ZooKeeperSession {
    public static final int SESSION_TIMEOUT_MILLIS = 6_000;

    static final int CONNECTION_TIMEOUT_MILLIS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(CuratorSession.class);

    private final CuratorFramework curator;
    private final boolean authenticated;
    private final TransactionConnector transactions;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("coordinator").daemon().factory());

    /** Creates a session with a single connection. */
    public CuratorSession(String connectString, ZooKeeperSecurity security) {
        this(configureCurator(connectString, security).build(), security.isAuthenticated(), Optional::empty);
    }

    /** Creates a session whose transactions use a second connection, on one of {@code eventLoops}. */
    public CuratorSession(String connectString, ZooKeeperSecurity security, EventLoopPool eventLoops) {
        this(connectString, security, eventLoops, new ServerTracker());
    }

    CuratorSession(CuratorFramework curator) {
        this(curator, /* authenticated= */ false, Optional::empty);
    }

    private CuratorSession(
            String connectString, ZooKeeperSecurity security, EventLoopPool eventLoops, ServerTracker servers) {
        this(
                configureCurator(connectString, security)
                        .zookeeperFactory(servers)
                        .build(),
                security.isAuthenticated(),
                () -> servers.findServer()
                        .map(server -> new TransactionConnection(server, security, eventLoops.getFirstLoop())));
    }

    private CuratorSession(
            CuratorFramework curator,
            boolean authenticated,
            Supplier<Optional<TransactionConnection>> connectionFactory) {
        this.authenticated = authenticated;
        this.curator = curator;
        this.transactions = new TransactionConnector(connectionFactory);
        curator.getConnectionStateListenable().addListener((_, state) -> {
            transactions.closeConnection();
            LOG.info("ZooKeeper connection is {}", state);
        });
    }

    private static CuratorFrameworkFactory.Builder configureCurator(String connectString, ZooKeeperSecurity security) {
        return security.createCuratorBuilder(connectString)
                // The addresses in the ensemble's own configuration may be unreachable from this node.
                .ensembleTracker(false)
                .sessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
                .connectionTimeoutMs(CONNECTION_TIMEOUT_MILLIS)
                .retryPolicy(new RetryNTimes(0, 0));
    }

    @Override
    public void start() {
        curator.start();
    }

    @Override
    public void addConnectionListener(Runnable listener) {
        curator.getConnectionStateListenable().addListener((_, _) -> listener.run());
    }

    @Override
    public void addWriteConnectionListener(Runnable listener) {
        addConnectionListener(listener);
        transactions.addConnectionListener(listener);
    }

    @Override
    public boolean isConnected() {
        return curator.getZookeeperClient().isConnected();
    }

    @Override
    public Executor getRequestExecutor() {
        return executor;
    }

    @Override
    public boolean exists(String path, @Nullable Watcher watcher) throws Exception {
        var request = curator.checkExists();
        return (watcher == null ? request : request.usingWatcher(watcher)).forPath(path) != null;
    }

    @Override
    public Znode getData(String path, @Nullable Watcher watcher) throws Exception {
        var stat = new Stat();
        var request = curator.getData().decompressed().storingStatIn(stat);
        byte[] data = (watcher == null ? request : request.usingWatcher(watcher)).forPath(path);
        return new Znode(ByteString.copyFrom(data), stat.getVersion());
    }

    @Override
    public List<String> getChildren(String path, Watcher watcher) throws Exception {
        return curator.getChildren().usingWatcher(watcher).forPath(path);
    }

    @Override
    public void create(String path, CreateMode mode, ByteString data) throws Exception {
        curator.create().compressed().creatingParentsIfNeeded().withMode(mode).forPath(path, data.toByteArray());
    }

    @Override
    public void setData(List<Update> updates) throws Exception {
        List<Op> operations = toOperations(updates);
        try {
            executeTransaction(operations);
        } catch (KeeperException.ConnectionLossException loss) {
            if (!(loss.getCause() instanceof TransactionConnection.ReplacedException)) {
                throw loss;
            }
            try {
                executeTransaction(operations);
            } catch (KeeperException repeated) {
                // A conflict may be the effect of the first attempt, so the outcome stays unknown.
                loss.addSuppressed(repeated);
                throw loss;
            }
        }
    }

    private void executeTransaction(List<Op> operations) throws Exception {
        Optional<TransactionConnection> connection =
                transactions.selectConnection().get();
        if (connection.isPresent()) {
            try {
                connection.get().sendTransaction(operations).get();
                return;
            } catch (ExecutionException failure) {
                if (failure.getCause() instanceof KeeperException rejection && ZooKeeperSession.isConflict(rejection)) {
                    throw rejection;
                }
                if (!(failure.getCause() instanceof KeeperException)) {
                    throw (KeeperException) new KeeperException.ConnectionLossException().initCause(failure.getCause());
                }
                LOG.debug("A transaction was rejected, and is repeated in the session", failure);
            }
        }
        curator.getZookeeperClient().getZooKeeper().multi(operations);
    }

    /** The failure of an old connection says nothing about ZooKeeper, so the transaction is then repeated on a new one. */
    @Override
    public CompletableFuture<Void> setDataAsync(List<Update> updates, Scheduler scheduler) {
        return transactions
                .selectConnection()
                .thenCompose(selected -> selected.map(connection -> sendWithRetry(connection, updates, scheduler))
                        .orElseGet(() -> ZooKeeperSession.super.setDataAsync(updates, scheduler)));
    }

    private CompletableFuture<Void> sendWithRetry(
            TransactionConnection connection, List<Update> updates, Scheduler scheduler) {
        return connection.sendTransaction(toOperations(updates)).exceptionallyCompose(failure -> {
            if (ZooKeeperSession.isConflict(failure)) {
                return CompletableFuture.failedFuture(failure);
            }
            LOG.debug("A transaction failed, and is repeated", failure);
            return ZooKeeperSession.super.setDataAsync(updates, scheduler);
        });
    }

    /** Bypasses Curator, whose builders and compressor cost more than the request, since every commit waits for this. */
    private List<Op> toOperations(List<Update> updates) {
        List<Op> operations = new ArrayList<>();
        for (Update update : updates) {
            ByteString data = update.data();
            String path = ZKPaths.fixForNamespace(curator.getNamespace(), update.path());
            operations.add(
                    data == null
                            ? Op.check(path, update.expectedVersion())
                            : Op.setData(path, ZnodeGzip.encode(data.toByteArray()), update.expectedVersion()));
        }
        return operations;
    }

    @Override
    public boolean tryRestrictOpenAcls(String path, List<String> memberPaths) throws Exception {
        if (!authenticated) {
            return true;
        }
        Map<String, Stat> openZnodes = new LinkedHashMap<>();
        collectOpenZnodes(path, openZnodes);
        if (openZnodes.values().stream().anyMatch(stat -> stat.getEphemeralOwner() != 0)) {
            return false;
        }
        if (!openZnodes.isEmpty() && !areRestricted(memberPaths)) {
            return false;
        }
        for (String openPath : openZnodes.keySet()) {
            curator.setACL().withACL(ZooDefs.Ids.CREATOR_ALL_ACL).forPath(openPath);
            LOG.info("Restricted the znode {} to the identities of this node", openPath);
        }
        return true;
    }

    private boolean areRestricted(List<String> paths) throws Exception {
        try {
            for (String path : paths) {
                if (curator.getACL().forPath(path).equals(ZooDefs.Ids.OPEN_ACL_UNSAFE)) {
                    return false;
                }
            }
            return true;
        } catch (KeeperException.NoNodeException _) {
            return false;
        }
    }

    /** Adds children before their parent, so that the root stays open, and the next call continues, after an interruption. */
    private void collectOpenZnodes(String path, Map<String, Stat> openZnodes) throws Exception {
        try {
            var stat = new Stat();
            if (curator.getACL().storingStatIn(stat).forPath(path).equals(ZooDefs.Ids.OPEN_ACL_UNSAFE)) {
                for (String child : curator.getChildren().forPath(path)) {
                    collectOpenZnodes(ZKPaths.makePath(path, child), openZnodes);
                }
                openZnodes.put(path, stat);
            }
        } catch (KeeperException.NoNodeException _) {
            // The cluster is new, or the session of an ephemeral znode has ended.
        }
    }

    @Override
    public void sync(String path) throws Exception {
        // Curator's sync runs in the background and drops its failure, after which the next read could be stale.
        curator.getZookeeperClient().getZooKeeper().sync(path);
    }

    @Override
    public void close() {
        executor.shutdown();
        curator.close();
        transactions.closeConnection();
    }
}
