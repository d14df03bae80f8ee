package io.epochstore.server.simulation;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.simulation.History.DuplicateMembers;
import io.epochstore.server.simulation.History.Failover;
import io.epochstore.simulator.Simulation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the assignment in ZooKeeper, and records each failover. */
final class AssignmentObserver {
    private static final Logger LOG = LoggerFactory.getLogger(AssignmentObserver.class);

    private static final int MAX_LOGGED_CONTAINERS = 64;

    private final Simulation simulation;
    private final History history;
    private final Map<Long, String> hostsByIncarnation = new HashMap<>();
    private final Map<Long, String> nodeIdsByIncarnation = new HashMap<>();
    private final Map<Long, Integer> formatsByIncarnation = new HashMap<>();
    private final Map<Integer, Integer> formatsByContainer = new HashMap<>();
    private final Set<Long> controllersWithoutZooKeeper = new HashSet<>();

    /** The containers that one of {@link #controllersWithoutZooKeeper} must open, although no successor chose it. */
    private final Set<Integer> revocableContainerIds = new HashSet<>();

    private Assignment assignment = Assignment.getDefaultInstance();

    AssignmentObserver(Simulation simulation, History history) {
        this.simulation = simulation;
        this.history = history;
    }

    Assignment getAssignment() {
        return assignment;
    }

    /** Returns the host of a member that was ever admitted, or else an empty string. */
    String getHost(long incarnation) {
        return hostsByIncarnation.getOrDefault(incarnation, "");
    }

    /**
     * Permits the revocation of the entries that the current controller cannot learn of: those of its own last write, whose
     * response was lost, and those that it must reopen after a failed handoff.
     */
    void recordControllerWithoutZooKeeper() {
        controllersWithoutZooKeeper.add(assignment.getController());
    }

    long countContainers(String nodeId) {
        return assignment.getContainersList().stream()
                .filter(entry -> nodeId.equals(nodeIdsByIncarnation.get(entry.getOwner())))
                .count();
    }

    private List<Long> getLiveMembers() {
        return assignment.getMembersList().stream()
                .filter(MemberEntry::getLive)
                .map(entry -> entry.getMember().getIncarnation())
                .toList();
    }

    void onWrite(String path, ByteString data) {
        if (!path.endsWith("/assignment")) {
            return;
        }
        Assignment previous = assignment;
        Set<Long> failedMembers = new TreeSet<>(getLiveMembers());
        try {
            assignment = Assignment.parseFrom(data);
        } catch (InvalidProtocolBufferException failure) {
            throw new AssertionError("the assignment is malformed", failure);
        }
        Set<String> liveNodeIds = new HashSet<>();
        for (MemberEntry entry : assignment.getMembersList()) {
            Member member = entry.getMember();
            nodeIdsByIncarnation.put(member.getIncarnation(), member.getNodeId());
            formatsByIncarnation.put(member.getIncarnation(), member.getFormatVersion());
            if (entry.getLive() && !liveNodeIds.add(member.getNodeId())) {
                history.addEvent(new DuplicateMembers(member.getNodeId(), simulation.getElapsedTime()));
            }
            hostsByIncarnation.put(
                    member.getIncarnation(),
                    HostAndPort.fromString(member.getPeerAddress()).getHost());
        }
        getLiveMembers().forEach(failedMembers::remove);
        for (int containerId = 0; containerId < previous.getContainersCount(); containerId++) {
            ContainerEntry entry = previous.getContainers(containerId);
            if (isUnfinishedCopy(assignment.getContainers(containerId), entry)
                    && assignment.getWriteCount() < previous.getWriteCount()) {
                // The owner keeps serving, so the next write is still compared with its entry.
                assignment =
                        assignment.toBuilder().setContainers(containerId, entry).build();
            }
            long owner = assignment.getContainers(containerId).getOwner();
            if (entry.getOwner() != 0
                    && owner != entry.getOwner()
                    && owner != entry.getTarget()
                    && !isRevocable(containerId, entry)) {
                failedMembers.add(entry.getOwner());
            }
            updateRevocableContainers(containerId, entry.getOwner());
            checkFormats(containerId, entry);
        }
        failedMembers.forEach(member -> history.addEvent(new Failover(getHost(member), simulation.getElapsedTime())));
        if (assignment.getContainersCount() <= MAX_LOGGED_CONTAINERS) {
            LOG.info("{}", this);
        }
    }

    private void checkFormats(int containerId, ContainerEntry previous) {
        ContainerEntry current = assignment.getContainers(containerId);
        int ownerFormat = formatsByIncarnation.getOrDefault(previous.getOwner(), 0);
        int requiredFormat = formatsByContainer.merge(containerId, ownerFormat, Math::max);
        for (long member : List.of(current.getOwner(), current.getTarget())) {
            if (formatsByIncarnation.getOrDefault(member, requiredFormat) < requiredFormat) {
                LOG.error("A node is too old for its container", new AssertionError(toString()));
            }
        }
    }

    private boolean isRevocable(int containerId, ContainerEntry entry) {
        boolean targetFailed = entry.getTarget() != 0 && !getLiveMembers().contains(entry.getTarget());
        return revocableContainerIds.contains(containerId)
                || (targetFailed && controllersWithoutZooKeeper.contains(entry.getOwner()));
    }

    private void updateRevocableContainers(int containerId, long previousOwner) {
        ContainerEntry entry = assignment.getContainers(containerId);
        if (!entry.getServing()
                && controllersWithoutZooKeeper.contains(entry.getOwner())
                && (entry.getOwner() == assignment.getController() || entry.getOwner() == previousOwner)) {
            revocableContainerIds.add(containerId);
        } else {
            revocableContainerIds.remove(containerId);
        }
    }

    /** Returns whether {@code restored} shows the handoff that led to {@code entry}. */
    private static boolean isUnfinishedCopy(ContainerEntry restored, ContainerEntry entry) {
        return restored.getTarget() == entry.getOwner() && restored.getEpoch() < entry.getEpoch();
    }

    @Override
    public String toString() {
        return "controller " + getHost(assignment.getController())
                + ", live " + Lists.transform(getLiveMembers(), this::getHost)
                + ", containers " + Lists.transform(assignment.getContainersList(), this::describeContainer);
    }

    private String describeContainer(ContainerEntry entry) {
        return getHost(entry.getOwner()) + "@" + entry.getEpoch() + (entry.getServing() ? "" : " opening")
                + (entry.getTarget() == 0 ? "" : " to " + getHost(entry.getTarget()));
    }
}
