package io.epochstore.server;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstore.protocol.ProtocolLimits.NODE_ID_PATTERN;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.format.layout.Format;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.placement.ContainerLimits;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.ZooKeeperSecurity;
import java.net.InetSocketAddress;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node.
 *
 * @param zone the failure domain, or empty
 * @param zookeeper a ZooKeeper connect string
 * @param bindAddress its port may be 0
 * @param httpAddress for metrics, probes and the status page; its port may be 0
 * @param clientAddress what clients connect to; null for the bound address
 * @param peerAddress what other nodes connect to; null for the client address
 */
public record NodeConfig(
        String nodeId,
        String zone,
        String zookeeper,
        InetSocketAddress bindAddress,
        InetSocketAddress httpAddress,
        @Nullable HostAndPort clientAddress,
        @Nullable HostAndPort peerAddress,
        ListenerSecurity security,
        ZooKeeperSecurity zookeeperSecurity,
        ListenerLimits limits,
        ContainerConfig containerConfig) {
    /** Admits every value of a Kubernetes label. */
    private static final Pattern ZONE_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,63}");

    public NodeConfig {
        checkArgument(NODE_ID_PATTERN.matcher(nodeId).matches(), "node id must match %s", NODE_ID_PATTERN);
        checkArgument(zone.isEmpty() || ZONE_PATTERN.matcher(zone).matches(), "zone must match %s", ZONE_PATTERN);
        checkArgument(!bindAddress.isUnresolved(), "bind host %s is unknown", bindAddress.getHostString());
        checkArgument(
                clientAddress != null || !bindAddress.getAddress().isAnyLocalAddress(),
                "a node that binds the wildcard address needs an advertised address");
        checkArgument(
                clientAddress == null || clientAddress.hasPort(), "advertised address %s has no port", clientAddress);
        checkArgument(
                peerAddress == null || peerAddress.hasPort(), "advertised peer address %s has no port", peerAddress);
        HostAndPort advertisedToPeers = peerAddress != null ? peerAddress : clientAddress;
        String peerHost = advertisedToPeers != null ? advertisedToPeers.getHost() : bindAddress.getHostString();
        checkArgument(
                security.getIdentity().isEmpty() || !peerHost.contains("_"),
                "TLS cannot verify the host %s, which has an underscore; set peer-advertise to another name or an IP address",
                peerHost);
    }

    /** Returns the identity of a process that listens on {@code boundPort}. */
    Member createMember(int boundPort, RandomGenerator random) {
        HostAndPort advertised =
                requireNonNullElse(clientAddress, HostAndPort.fromParts(bindAddress.getHostString(), boundPort));
        return Member.newBuilder()
                .setIncarnation(random.nextLong(1, Long.MAX_VALUE))
                .setNodeId(nodeId)
                .setZone(zone)
                .setFormatVersion(Format.VERSION)
                .setMaxContainerCount(ContainerLimits.computeLimit(limits.heapBytes()))
                .setClientAddress(advertised.toString())
                .setPeerAddress(requireNonNullElse(peerAddress, advertised).toString())
                .build();
    }
}
