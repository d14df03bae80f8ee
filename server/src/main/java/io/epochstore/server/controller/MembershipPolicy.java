package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.controller.MemberStateMachine.Suspicion;
import io.epochstore.server.health.HealthPolicy;
import io.epochstore.server.health.MemberHealth;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The rules for admitting, failing and removing members. Not thread-safe. */
final class MembershipPolicy {
    /** Bounds what node ids that never return add to each delta. */
    private static final int MAX_DRAINED_MEMBERS = 64;

    /** How long a suspicion must last while the whole cluster is impaired, to which a failover would add load. */
    private static final Duration SHARED_FAULT_DELAY = Duration.ofSeconds(15);

    private final Map<String, MemberStateMachine> statesByNodeId = new LinkedHashMap<>();
    private final Set<Long> suspectedMembers = new TreeSet<>();
    private Assignment observedAssignment = Assignment.getDefaultInstance();

    MemberStateMachine getState(Member member) {
        return statesByNodeId.computeIfAbsent(member.getNodeId(), _ -> new MemberStateMachine());
    }

    /** Returns how many nodes have recently failed and not returned, including those that {@code liveNodeIds} has just lost. */
    int countFailedNodes(Set<String> liveNodeIds, long nowNanos) {
        return (int) statesByNodeId.entrySet().stream()
                .filter(state -> !liveNodeIds.contains(state.getKey()))
                .filter(state -> state.getValue().isMissed(nowNanos))
                .count();
    }

    /**
     * Returns how long a {@code suspicion} must last before it causes a failover. That is zero, unless the probes of most members
     * show a possible cause, or over a third of the members have just returned from such a failover.
     */
    Duration getFailoverDelay(Suspicion suspicion, Observation cluster) {
        Stream<ProbeResult.Kind> causes = suspicion == Suspicion.SILENCE
                ? Stream.of(ProbeResult.Kind.SCHEDULING, ProbeResult.Kind.PEER)
                : Stream.of(ProbeResult.Kind.CHUNK_STORE, ProbeResult.Kind.LOG_STORE);
        long returnedCount = statesByNodeId.values().stream()
                .filter(state -> state.wasFalselySuspected(suspicion, cluster.nowNanos()))
                .count();
        return returnedCount
                                > HealthPolicy.getMaxUnavailableCount(
                                        cluster.view().assignment().getMembersCount())
                        || causes.anyMatch(cluster.compareProbes()::isFaultShared)
                ? SHARED_FAULT_DELAY
                : Duration.ZERO;
    }

    /**
     * Advances the state machines. Every member calls this, so an election keeps them. Unless the assignment has changed, it
     * visits only the observer and {@code monitoredPeers}.
     */
    void observeMembers(Observation cluster, Collection<Long> monitoredPeers) {
        if (!cluster.view().assignment().equals(observedAssignment)) {
            applyAssignment(cluster);
        }
        Set<Long> members = new LinkedHashSet<>(monitoredPeers);
        members.add(cluster.self());
        members.addAll(suspectedMembers);
        suspectedMembers.clear();
        for (long member : members) {
            cluster.view()
                    .findEntry(member)
                    .filter(entry -> getState(entry.getMember()).isCurrentProcess(member))
                    .ifPresent(entry -> recordHealth(entry, cluster));
        }
    }

    private void applyAssignment(Observation cluster) {
        Assignment assignment = cluster.view().assignment();
        observedAssignment = assignment;
        long nowNanos = cluster.nowNanos();
        Map<String, MemberEntry> entries = new LinkedHashMap<>();
        for (MemberEntry entry : assignment.getMembersList()) {
            entries.merge(entry.getMember().getNodeId(), entry, (older, newer) -> older.getLive() ? older : newer);
        }
        // The members of the first assignment that this process reads are older than it is.
        long entryNanos = statesByNodeId.isEmpty() ? nowNanos - MemberStateMachine.WARMUP_PERIOD.toNanos() : nowNanos;
        for (MemberEntry entry : entries.values()) {
            getState(entry.getMember()).applyEntry(entry, entryNanos);
        }
        statesByNodeId.forEach((nodeId, state) -> {
            if (!entries.containsKey(nodeId)) {
                state.applyRemoval(nowNanos);
            }
        });
        statesByNodeId
                .entrySet()
                .removeIf(state ->
                        !entries.containsKey(state.getKey()) && state.getValue().isHistoryExpired(nowNanos));
    }

    boolean mayBeInCrashLoop(Member member, long nowNanos) {
        MemberStateMachine state = statesByNodeId.get(member.getNodeId());
        return state != null && state.mayBeInCrashLoop(nowNanos);
    }

    /** Returns whether the current {@code suspicion} of {@code member} justifies its failover although it still has a session. */
    boolean isConfirmed(Suspicion suspicion, Member member, Observation cluster) {
        return hasSuspicionLasted(getFailoverDelay(suspicion, cluster), member, cluster);
    }

    private boolean hasSuspicionLasted(Duration duration, Member member, Observation cluster) {
        return cluster.nowNanos() - getState(member).getSuspicionStartNanos() >= duration.toNanos();
    }

    /** Rewrites the members of {@code next}. At most one process of each node id is live. */
    void updateMembers(Assignment.Builder next, Observation cluster) {
        next.clearMembers();
        Collection<MemberEntry> entries = admitMembers(cluster.view());
        // A second process must not displace one that works, but it replaces one that has been drained.
        Comparator<MemberEntry> precedence = Comparator.comparing((MemberEntry entry) ->
                        cluster.view().hasContainers(entry.getMember().getIncarnation()))
                .thenComparing(entry -> !entry.getDraining())
                .thenComparing(MemberEntry::getLive);
        Map<String, MemberEntry> liveEntries = new HashMap<>();

        entries.stream()
                .filter(entry -> !cluster.hasUnsupportedFormat(entry.getMember()))
                .filter(entry -> !cluster.hasExited(entry.getMember()) && mayBeLive(entry, cluster))
                .forEach(entry -> liveEntries.merge(
                        entry.getMember().getNodeId(),
                        entry,
                        (older, newer) -> precedence.compare(older, newer) > 0 ? older : newer));
        for (MemberEntry entry : entries) {
            if (entry.equals(liveEntries.get(entry.getMember().getNodeId()))) {
                MemberEntry.Builder live = entry.toBuilder().setLive(true);
                boolean returns = !entry.getLive() && isReturnGradual(entry.getMember(), liveEntries.values(), cluster);
                next.addMembers(returns ? MemberHealth.RETURNED.writeTo(live) : live);
            } else if (cluster.view()
                    .registrations()
                    .containsKey(entry.getMember().getIncarnation())) {
                next.addMembers(MemberHealth.HEALTHY.writeTo(entry.toBuilder().setLive(false)));
            } else if (entry.getDraining()) {
                next.addDrainedMembersBuilder()
                        .setNodeId(entry.getMember().getNodeId())
                        .setIncarnation(entry.getMember().getIncarnation());
            }
        }
        removeObsoleteDrains(next);
    }

    /** A node that has failed takes its load back gradually, except in a cold start, in which no other node carries it. */
    private boolean isReturnGradual(Member member, Collection<MemberEntry> liveEntries, Observation cluster) {
        return getState(member).hasFailed()
                && liveEntries.stream()
                        .anyMatch(entry -> cluster.getHealth(entry).isAlive()
                                && cluster.view()
                                        .hasContainers(entry.getMember().getIncarnation()));
    }

    /** A drain is kept until its process returns, whose entry then has it, or until its node has restarted. */
    private static void removeObsoleteDrains(Assignment.Builder next) {
        List<Member> retained = next.getDrainedMembersList().stream()
                .filter(drained -> next.getMembersList().stream()
                        .noneMatch(entry -> entry.getDraining()
                                ? entry.getMember().getIncarnation() == drained.getIncarnation()
                                : entry.getMember().getNodeId().equals(drained.getNodeId())))
                .toList();
        next.clearDrainedMembers()
                .addAllDrainedMembers(
                        retained.subList(Math.max(0, retained.size() - MAX_DRAINED_MEMBERS), retained.size()));
    }

    private void recordHealth(MemberEntry entry, Observation cluster) {
        MemberStateMachine state = getState(entry.getMember());
        PeerHealth health = cluster.getHealth(entry);
        Suspicion previous = state.getSuspicion();
        Suspicion current = Suspicion.NONE;
        if (health.isSilent()) {
            current = Suspicion.SILENCE;
        } else if (cluster.lacksStore(entry.getMember())
                && (previous == Suspicion.STORE_FAILURE || cluster.isStoreFailureLocal(entry.getMember()))) {
            current = Suspicion.STORE_FAILURE;
        }
        state.recordSuspicion(current, cluster.nowNanos());
        if (current != Suspicion.NONE) {
            suspectedMembers.add(entry.getMember().getIncarnation());
        }
    }

    /**
     * Adds the newly registered members, which are not live before their first heartbeat. Newer formats come first, so that
     * older members leave them time to claim the controller's role.
     */
    private static Collection<MemberEntry> admitMembers(ClusterView view) {
        Map<Long, MemberEntry> entries = new LinkedHashMap<>();
        view.assignment()
                .getMembersList()
                .forEach(entry -> entries.put(entry.getMember().getIncarnation(), entry));
        view.registrations()
                .forEach((incarnation, member) -> entries.computeIfAbsent(
                        incarnation,
                        _ -> MemberEntry.newBuilder()
                                .setMember(member)
                                .setDraining(view.assignment().getDrainedMembersList().stream()
                                        .anyMatch(drained -> drained.getIncarnation() == incarnation))
                                .build()));
        return entries.values().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getMember().getFormatVersion()))
                .toList();
    }

    /** A lost session alone never fails a member, because a ZooKeeper outage ends every session. */
    private boolean mayBeLive(MemberEntry entry, Observation cluster) {
        Member member = entry.getMember();
        return switch (cluster.getHealth(entry)) {
            case PeerHealth.Alive _ ->
                !cluster.lacksStore(member) || (entry.getLive() && !isStoreFailureConfirmed(member, cluster));
            case PeerHealth.Missing.UNKNOWN -> entry.getLive();
            case PeerHealth.Missing.SILENT -> entry.getLive() && !isConfirmed(Suspicion.SILENCE, member, cluster);
            case PeerHealth.Missing.REFUSED -> false;
        };
    }

    private boolean isStoreFailureConfirmed(Member member, Observation cluster) {
        return cluster.isStoreFailureLocal(member)
                && isConfirmed(Suspicion.STORE_FAILURE, member, cluster)
                && (!cluster.canCommit(member)
                        || hasSuspicionLasted(SHARED_FAULT_DELAY, member, cluster)
                        || isCapacitySpare(member, cluster));
    }

    /**
     * Returns whether the cluster can do without {@code member}, besides the nodes that have failed, are returning, or are suspected
     * for longer. An exclusion for slowness does not count, since it yields to a failover.
     */
    private boolean isCapacitySpare(Member member, Observation cluster) {
        long nowNanos = cluster.nowNanos();
        MemberStateMachine own = getState(member);
        List<MemberStateMachine> states = statesByNodeId.values().stream()
                .filter(state -> state.isMissed(nowNanos))
                .sorted(Comparator.comparingLong(state -> state.getSuspicionStartNanos() - nowNanos))
                .toList();
        long unavailableCount = 0;
        boolean precedes = true;
        for (MemberStateMachine state : states) {
            if (state.equals(own)) {
                precedes = false;
            } else if (state.hasFailed()
                    || state.isReturning(nowNanos)
                    || (precedes && state.getSuspicion() != Suspicion.NONE)) {
                unavailableCount++;
            }
        }
        // The failover of a returning member would move no container.
        return !own.isReturning(nowNanos) && unavailableCount < HealthPolicy.getMaxUnavailableCount(states.size());
    }
}
