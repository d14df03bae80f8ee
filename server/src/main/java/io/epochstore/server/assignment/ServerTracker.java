package io.epochstore.server.assignment;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Optional;
import org.apache.curator.utils.ZookeeperFactory;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;

/** Creates the clients of one Curator instance, and remembers the server to which one has last connected. Thread-safe. */
final class ServerTracker implements ZookeeperFactory {
    private volatile @Nullable InetSocketAddress connectedServer;

    /** Returns a resolved address, or empty while the client is choosing a server. */
    Optional<InetSocketAddress> findServer() {
        return Optional.ofNullable(connectedServer);
    }

    @Override
    public ZooKeeper newZooKeeper(
            String connectString, int sessionTimeoutMillis, Watcher watcher, boolean canBeReadOnly) throws IOException {
        return newZooKeeper(connectString, sessionTimeoutMillis, watcher, canBeReadOnly, null);
    }

    @Override
    public ZooKeeper newZooKeeper(
            String connectString,
            int sessionTimeoutMillis,
            Watcher watcher,
            boolean canBeReadOnly,
            @Nullable ZKClientConfig config)
            throws IOException {
        return new ZooKeeper(
                connectString, sessionTimeoutMillis, watcher, canBeReadOnly, createHostProvider(connectString), config);
    }

    HostProvider createHostProvider(String connectString) {
        return new TrackingProvider(
                new StaticHostProvider(new ConnectStringParser(connectString).getServerAddresses()));
    }

    private final class TrackingProvider implements HostProvider {
        private final HostProvider hosts;
        private volatile @Nullable InetSocketAddress candidate;

        TrackingProvider(HostProvider hosts) {
            this.hosts = hosts;
        }

        @Override
        public int size() {
            return hosts.size();
        }

        /**
         * Omits {@code spinDelayMillis} directly after a lost connection, which would delay each reconnection to a single server
         * by 1 s. The client still waits for a random time of up to 1 s before each attempt.
         */
        @Override
        public InetSocketAddress next(long spinDelayMillis) {
            boolean wasConnected = connectedServer != null;
            connectedServer = null;
            InetSocketAddress server = hosts.next(wasConnected ? 0 : spinDelayMillis);
            candidate = server;
            return server;
        }

        @Override
        public void onConnected() {
            hosts.onConnected();
            connectedServer = candidate;
        }

        @Override
        public boolean updateServerList(Collection<InetSocketAddress> servers, InetSocketAddress currentServer) {
            return hosts.updateServerList(servers, currentServer);
        }
    }
}
