package io.epochstore.kafka.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.peer.Assignment;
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
import java.util.stream.IntStream;

/** The live nodes as Kafka brokers, and the leaders of partitions, as this node knows them. Thread-safe. */
public final class ClusterMap {
    /** Python's client crashes in {@code describe_cluster} with larger ids, whose first byte follows the cluster id in a response. */
    private static final int BROKER_ID_MASK = 0xFF_FFFF;

    /** A node, under an id that is a hash of its name and therefore survives restarts. */
    public record Broker(int id, String host, int port) {}

    private final HostContext context;

    /** The latest answer of a peer during this node's current loss of ZooKeeper. */
    private volatile Optional<Assignment> peerAssignment = Optional.empty();

    public ClusterMap(HostContext context) {
        this.context = context;
    }

    public HostContext context() {
        return context;
    }

    /** Returns the live nodes by their names, or this node until it knows any: librdkafka does not ask again after an empty list. */
    public Map<String, Broker> listBrokers() {
        return assignBrokerIds(listLiveMembers(), context.self());
    }

    static Map<String, Broker> assignBrokerIds(List<Member> liveMembers, Member self) {
        SortedMap<String, Member> members = new TreeMap<>();
        liveMembers.forEach(member -> members.put(member.getNodeId(), member));
        if (members.isEmpty()) {
            members.put(self.getNodeId(), self);
        }
        Map<String, Broker> brokers = new LinkedHashMap<>();
        Set<Integer> usedIds = new HashSet<>();
        members.forEach((nodeId, member) -> {
            int id = Hashing.crc32c().hashString(nodeId, UTF_8).asInt() & BROKER_ID_MASK;
            while (!usedIds.add(id)) {
                id = (id + 1) & BROKER_ID_MASK;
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

    /**
     * Returns the live node to which the segment's container is assigned. The routing table could name the target of a handoff
     * that has failed, from which a Kafka client cannot fall back.
     */
    public Optional<Member> findOwner(String segmentName) {
        return findOwner(getContainerId(segmentName));
    }

    /** Returns whether the segment's container is assigned to another live node. */
    public boolean isAssignedToPeer(String segmentName) {
        return findOwner(segmentName)
                .filter(owner -> !owner.getNodeId().equals(context.self().getNodeId()))
                .isPresent();
    }

    Optional<Member> findOwner(int containerId) {
        Assignment assignment = getLatestAssignment();
        long owner = assignment.getContainers(containerId).getOwner();
        return assignment.getMembersList().stream()
                .filter(entry -> entry.getLive() && entry.getMember().getIncarnation() == owner)
                .map(MemberEntry::getMember)
                .findFirst();
    }

    public int getContainerId(String segmentName) {
        return Routing.getContainerOfName(segmentName, getContainerCount());
    }

    int getContainerCount() {
        return context.coordinator().getView().assignment().getContainersCount();
    }

    List<Integer> listLocalContainerIds() {
        Assignment assignment = context.coordinator().getView().assignment();
        return IntStream.range(0, assignment.getContainersCount())
                .filter(id -> assignment.getContainers(id).getOwner()
                        == context.self().getIncarnation())
                .boxed()
                .toList();
    }

    void setPeerAssignment(Optional<Assignment> assignment) {
        peerAssignment = assignment;
    }

    List<Member> listLiveMembers() {
        return getLatestAssignment().getMembersList().stream()
                .filter(MemberEntry::getLive)
                .map(MemberEntry::getMember)
                .toList();
    }

    private Assignment getLatestAssignment() {
        Assignment local = context.coordinator().getView().assignment();
        return peerAssignment
                .filter(peer -> peer.getWriteCount() > local.getWriteCount())
                .orElse(local);
    }
}
