package io.epochstore.localcluster;

import com.google.common.net.InetAddresses;
import io.epochstore.runtime.network.LoopbackPorts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * The proxies that carry one node's ZooKeeper connection, its incoming peer connections and, optionally, those of its clients. Thread-safe.
 *
 * <p>Each node binds a loopback address of its own, also for outgoing peer connections. A proxy therefore knows both
 * endpoints of a connection, and isolation applies in both directions.
 */
final class NodeProxies implements AutoCloseable {
    private static final int FIRST_NODE_ADDRESS = 0x7f00000a; // 127.0.0.10
    private static final String CLIENT_HOST = "client";
    private static final String ZOOKEEPER_HOST = "zookeeper";

    private final Partition partition;
    private final String host;
    private final List<TcpProxy> proxies = new ArrayList<>();
    private final int peerPort = LoopbackPorts.findFreePort();
    private final int clientPort = LoopbackPorts.findFreePort();
    private final Partition clientPartition = new Partition();
    private final Partition zooKeeperPartition = new Partition();

    NodeProxies(Partition partition, int nodeIndex) {
        this.partition = partition;
        this.host = getNodeHost(nodeIndex);
    }

    static String getNodeHost(int nodeIndex) {
        return InetAddresses.fromInteger(FIRST_NODE_ADDRESS + nodeIndex).getHostAddress();
    }

    String getHost() {
        return host;
    }

    /** Starts the proxies, and returns the command-line arguments that make the node use them. */
    synchronized List<String> open(Future<String> nodeAddress, String zooKeeperAddress, boolean proxiesClients) {
        close();
        TcpProxy peerProxy =
                new TcpProxy(peerPort, nodeAddress, source -> partition.awaitConnected(source.getHostAddress(), host));
        proxies.add(peerProxy);
        TcpProxy zooKeeperProxy = new TcpProxy(0, CompletableFuture.completedFuture(zooKeeperAddress), _ -> {
            partition.awaitConnected(host, ZOOKEEPER_HOST);
            zooKeeperPartition.awaitConnected(host, ZOOKEEPER_HOST);
        });
        proxies.add(zooKeeperProxy);
        List<String> arguments = new ArrayList<>(List.of(
                "--bind",
                host,
                "--peer-advertise",
                peerProxy.getAddress(),
                "--zookeeper",
                zooKeeperProxy.getAddress()));
        if (proxiesClients) {
            proxies.add(new TcpProxy(clientPort, nodeAddress, _ -> clientPartition.awaitConnected(CLIENT_HOST, host)));
            arguments.addAll(List.of("--advertise", proxies.getLast().getAddress()));
        }
        return arguments;
    }

    void isolateFromClients() {
        clientPartition.isolateHost(host);
    }

    void reconnectToClients() {
        clientPartition.reconnectHost(host);
    }

    void isolateFromZooKeeper() {
        zooKeeperPartition.isolateHost(host);
    }

    void isolateNode() {
        partition.isolateHost(host);
    }

    void reconnectNode() {
        partition.reconnectHost(host);
        zooKeeperPartition.reconnectHost(host);
    }

    /** Stops listening, so that the peers of a dead node get a refused connection, as they do without a proxy. */
    @Override
    public synchronized void close() {
        proxies.forEach(TcpProxy::close);
        proxies.clear();
    }
}
