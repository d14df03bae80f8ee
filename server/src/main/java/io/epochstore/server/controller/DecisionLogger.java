package io.epochstore.server.controller;

import com.google.common.collect.Maps;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.health.MemberHealth;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.placement.ContainerLimits;
import io.epochstore.server.placement.ContainerPlacement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the controller's decisions once they are written. */
final class DecisionLogger {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

    private DecisionLogger() {}

    /** Logs what the observer changed by writing {@code next}. */
    static void logWrite(Observation cluster, Assignment next) {
        Assignment previous = cluster.view().assignment();
        if (previous.getController() != cluster.self()) {
            LOG.info("This node is now the controller");
        }
        Map<Member, MemberEntry> removed =
                new LinkedHashMap<>(Maps.uniqueIndex(cluster.view().getLiveMembers(), MemberEntry::getMember));
        for (MemberEntry entry : next.getMembersList()) {
            if (!entry.getLive()) {
                continue;
            }
            MemberEntry previousEntry = removed.remove(entry.getMember());
            if (previousEntry == null) {
                LOG.info("Node {} is live", entry.getMember().getNodeId());
            } else {
                logExclusionChange(entry.getMember(), previousEntry.getExclusion(), entry.getExclusion());
                logWeightReduction(previousEntry, entry, cluster);
            }
        }
        removed.keySet().forEach(member -> logRemoval(member, cluster));
        ContainerLimits.describeShortage(next).ifPresent(shortage -> {
            long unownedCount = countUnownedContainers(next);
            if (unownedCount > 0 && unownedCount != countUnownedContainers(previous)) {
                LOG.warn("{} containers stay closed: {}", unownedCount, shortage);
            }
        });
    }

    private static long countUnownedContainers(Assignment assignment) {
        return assignment.getContainersList().stream()
                .filter(entry -> entry.getOwner() == ContainerPlacement.NO_MEMBER)
                .count();
    }

    /** Logs what another controller has decided about {@code self}, where its operator will look first. */
    static void logOwnChanges(Member self, ClusterView previous, ClusterView current) {
        if (current.assignment().getController() != self.getIncarnation()) {
            logExclusionChange(self, previous.getExclusion(self), current.getExclusion(self));
        }
    }

    static void logDuplicate(DuplicateDetector.Duplicate duplicate) {
        LOG.warn(
                "Two processes have the node id {}. The one at {} serves nothing while the one at {} is live",
                duplicate.waiting().getNodeId(),
                duplicate.waiting().getPeerAddress(),
                duplicate.live().getPeerAddress());
    }

    private static void logWeightReduction(MemberEntry previous, MemberEntry current, Observation cluster) {
        long limit = current.getLoadLimitBytesPerSecond();
        long previousLimit = previous.getLoadLimitBytesPerSecond();
        if (limit > 0 && (previousLimit == 0 || limit < previousLimit)) {
            PeerHealth health = cluster.getHealth(current);
            LOG.info(
                    "Node {} is overloaded: its commits take {} ms on average and at least {} ms now, and it completes {} of a load of {} kB/s. Its limit is {} kB/s, a weight of {}%",
                    current.getMember().getNodeId(),
                    health.heartbeat().getCommits().getMeanDelayMillis(),
                    health.heartbeat().getCommits().getSustainedDelayMillis(),
                    health.heartbeat().getCommits().getThroughputBytesPerSecond() / 1000,
                    health.getLoadBytesPerSecond() / 1000,
                    limit / 1000,
                    MemberHealth.readFrom(current).weightPercent());
        } else if (current.getWeightReductionPercent() > previous.getWeightReductionPercent()) {
            LOG.info(
                    "Node {} has a capacity weight of {}%. Its commits take {} ms, and its probes: {}",
                    current.getMember().getNodeId(),
                    MemberHealth.readFrom(current).weightPercent(),
                    cluster.getHealth(current).heartbeat().getCommits().getMeanDelayMillis(),
                    cluster.getHealth(current).heartbeat().getProbesList().stream()
                            .map(result -> result.getKind() + " " + result.getSustainedMillis() + " ms")
                            .collect(Collectors.joining(", ")));
        }
    }

    private static void logRemoval(Member member, Observation cluster) {
        if (cluster.view().hasContainers(member.getIncarnation())) {
            LOG.info("Failing over node {}: {}", member.getNodeId(), describeFailure(member, cluster));
        }
        LOG.info("Node {} is no longer live", member.getNodeId());
    }

    private static String describeFailure(Member member, Observation cluster) {
        PeerHealth health = cluster.getHealth(member.getIncarnation());
        if (cluster.hasUnsupportedFormat(member)) {
            return "its stored format is too old for a rolling upgrade";
        }
        if (health.hasStoreHealth(StoreHealth.UNREACHABLE)) {
            return "it cannot reach the store";
        }
        return health.isAlive() ? "another process has its id" : "its heartbeat stream is " + health;
    }

    private static void logExclusionChange(Member member, Exclusion previous, Exclusion current) {
        if (current == previous) {
            return;
        }
        String format = "Node {} is excluded from placement: {}";
        switch (current) {
            case STALLED -> LOG.warn(format, member.getNodeId(), "two containers have stalled there");
            case UNUSABLE -> LOG.warn(format, member.getNodeId(), "clients cannot use " + member.getClientAddress());
            case SLOW -> LOG.warn(format, member.getNodeId(), "its probes are much slower than those of most nodes");
            case WRONG_READS ->
                LOG.warn(format, member.getNodeId(), "it cannot read an object that another node reads intact");
            case NOT_EXCLUDED, UNRECOGNIZED -> LOG.info("Node {} is no longer excluded", member.getNodeId());
        }
    }
}
