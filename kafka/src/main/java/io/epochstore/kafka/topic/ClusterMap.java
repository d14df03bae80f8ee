package io.epochstore.kafka.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.host.HostContext;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The live nodes as Kafka brokers, and the leaders of partitions, as this node knows them. Thread-safe. */
public record ClusterMap(HostContext context) {
    /** A node, under an id that is a hash of its name and therefore survives restarts. */
    public record Broker(int id, String host, int port) {}

    /** Returns the live nodes by their names. */
    public Map<String, Broker> listBrokers() {
        SortedMap<String, Member> members = new TreeMap<>();
        listLiveMembers().forEach(member -> members.put(member.getNodeId(), member));
        Map<String, Broker> brokers = new LinkedHashMap<>();
        Set<Integer> usedIds = new HashSet<>();
        members.forEach((nodeId, member) -> {
            int id = Hashing.crc32c().hashString(nodeId, UTF_8).asInt() & Integer.MAX_VALUE;
            while (!usedIds.add(id)) {
                id = (id + 1) & Integer.MAX_VALUE;
            }
            HostAndPort address = HostAndPort.fromString(member.getClientAddress());
            brokers.put(nodeId, new Broker(id, address.getHost(), address.getPort()));
        });
        return brokers;
    }

    /** Returns the id of a broker that serves administrative requests, as every node does, or -1 if there is none. */
    public int selectControllerId(Map<String, Broker> brokers) {
        return Optional.ofNullable(brokers.get(context.self().getNodeId()))
                .or(() -> brokers.values().stream().findFirst())
                .map(Broker::id)
                .orElse(-1);
    }

    /** Returns the name of the node that owns the segment's container, or is about to. */
    public Optional<String> findOwnerId(String segmentName) {
        int containerCount = context.coordinator().getView().assignment().getContainersCount();
        return context.routingTable()
                .findRoute(Routing.getContainerOfName(segmentName, containerCount))
                .map(Route::getNodeId);
    }

    Optional<String> findOwnerPeerAddress(String segmentName) {
        return findOwnerId(segmentName)
                .flatMap(nodeId -> listLiveMembers().reversed().stream()
                        .filter(member -> member.getNodeId().equals(nodeId))
                        .findFirst())
                .map(Member::getPeerAddress);
    }

    private List<Member> listLiveMembers() {
        return Lists.transform(context.coordinator().getView().getLiveMembers(), MemberEntry::getMember);
    }
}
