package io.epochstore.server.zookeeper;

import java.io.File;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.ServerConfig;
import org.apache.zookeeper.server.ZooKeeperServerMain;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapStream;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a ZooKeeper server once, on its own thread. Thread-safe after the server has started.
 *
 * <p>ZooKeeper's {@code ZooKeeperServerEmbedded} only logs an exception of that thread, so its caller waits for the
 * whole start-up timeout and never receives the cause. See journal/bugs/hung-test.md.
 */
final class ServerRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ServerRunner.class);

    /** ZooKeeper's own purge runs at most hourly, and the witness of a large cluster logs gigabytes in that time. */
    private static final int PURGE_INTERVAL_SECONDS = 10;

    /** ZooKeeper reports a fatal error by a request to exit the JVM, which does not say whose server has failed. */
    private static final Set<CountDownLatch> PENDING_TERMINATIONS = ConcurrentHashMap.newKeySet();

    static {
        ServiceUtils.setSystemExitProcedure(exitCode -> {
            LOG.error("ZooKeeper reported a fatal error with exit code {}", exitCode);
            PENDING_TERMINATIONS.forEach(CountDownLatch::countDown);
        });
    }

    private final QuorumPeerConfig config;
    private final CompletableFuture<Integer> boundPort = new CompletableFuture<>();
    private final StandaloneServer standaloneServer = new StandaloneServer();
    private final EnsembleMember ensembleMember = new EnsembleMember();
    private final CountDownLatch termination = new CountDownLatch(1);

    ServerRunner(QuorumPeerConfig config) {
        this.config = config;
    }

    /** Completes with the client port when the server listens, or with the exception that prevented its start. */
    CompletableFuture<Integer> startServer() {
        PENDING_TERMINATIONS.add(termination);
        Thread.ofPlatform().name("zookeeper-server").start(this::runServer);
        return boundPort;
    }

    void awaitTermination() throws InterruptedException {
        termination.await();
    }

    /** Closing the implementation that never ran has no effect. */
    void stopServer() {
        standaloneServer.close();
        ensembleMember.close();
    }

    private void runServer() {
        ScheduledExecutorService purger = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("zookeeper-purge").daemon().factory());
        try {
            restoreInitialSnapshot();
            var _ = purger.scheduleWithFixedDelay(this::purgeLogs, 0, PURGE_INTERVAL_SECONDS, TimeUnit.SECONDS);
            if (config.isDistributed()) {
                ensembleMember.runFromConfig(config);
            } else {
                var serverConfig = new ServerConfig();
                serverConfig.readFrom(config);
                standaloneServer.runFromConfig(serverConfig);
            }
            boundPort.completeExceptionally(new IOException("the server stopped before it listened"));
        } catch (IOException | AdminServerException | RuntimeException | Error failure) {
            if (!boundPort.completeExceptionally(failure)) {
                LOG.error("The ZooKeeper server failed", failure);
            }
            stopServer();
        } finally {
            purger.shutdown();
            PENDING_TERMINATIONS.remove(termination);
            termination.countDown();
        }
    }

    /** Deletes all but the latest snapshots, and the logs that only the deleted ones need. */
    private void purgeLogs() {
        try {
            PurgeTxnLog.purge(config.getDataLogDir(), config.getDataDir(), config.getSnapRetainCount());
        } catch (IOException | RuntimeException failure) {
            LOG.warn("The purge of old snapshots and logs in {} failed", config.getDataDir(), failure);
        }
    }

    /**
     * ZooKeeper syncs its log but not its first snapshot, and does not start if a power loss has truncated that file.
     * Its content is always the empty tree, and no log is purged while it exists, so it can be written again.
     */
    private void restoreInitialSnapshot() throws IOException {
        var storage = new FileTxnSnapLog(config.getDataLogDir(), config.getDataDir());
        try {
            var snapshot = new File(storage.getSnapDir(), Util.makeSnapshotName(0));
            if (snapshot.exists() && !SnapStream.isValidSnapshot(snapshot)) {
                LOG.warn("Restoring the truncated snapshot {}", snapshot);
                storage.save(new DataTree(), new ConcurrentHashMap<>(), /* syncSnap= */ true);
            }
        } finally {
            storage.close();
        }
    }

    private void publishPort(int plaintextPort, int securePort) {
        boundPort.complete(config.getSecureClientPortAddress() == null ? plaintextPort : securePort);
    }

    private final class StandaloneServer extends ZooKeeperServerMain {
        @Override
        protected void serverStarted() {
            publishPort(getClientPort(), getSecureClientPort());
        }
    }

    private final class EnsembleMember extends QuorumPeerMain {
        @Override
        protected QuorumPeer getQuorumPeer() throws SaslException {
            return new QuorumPeer() {
                @Override
                public synchronized void start() {
                    super.start();
                    publishPort(getClientPort(), getSecureClientPort());
                }
            };
        }
    }
}
