package io.epochstore.server.assignment;

import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An immutable copy of the cluster's state in ZooKeeper.
 *
 * @param version the version that a compare-and-set of the assignment expects
 * @param registrations the members that have a ZooKeeper session, by incarnation; empty unless this member watches them
 */
public record ClusterView(Assignment assignment, int version, Map<Long, Member> registrations) {
    private static final int FIRST_FORMAT_WITH_STOPPED_FLAG = 4;

    /** Returns the view of a cluster that has no member. */
    public static ClusterView createEmpty(int containerCount) {
        Assignment assignment = Assignment.newBuilder()
                .addAllContainers(Collections.nCopies(containerCount, ContainerEntry.getDefaultInstance()))
                .build();
        return new ClusterView(assignment, 0, Map.of());
    }

    /** Returns the ids of the containers whose entries differ between two assignments of one cluster. */
    public static int[] findChangedContainers(Assignment previous, Assignment current) {
        return IntStream.range(0, current.getContainersCount())
                .filter(containerId -> !current.getContainers(containerId).equals(previous.getContainers(containerId)))
                .toArray();
    }

    public boolean hasRegistrations() {
        return !registrations.isEmpty();
    }

    RetentionPause getRetentionPause() {
        return new RetentionPause(assignment.getRetentionPaused(), assignment.getRetentionPausedUpdateCount());
    }

    /** Returns this view with {@code setting}, if that supersedes its own. */
    ClusterView mergeRetentionPause(RetentionPause setting) {
        if (!setting.supersedes(getRetentionPause())) {
            return this;
        }
        Assignment merged = assignment.toBuilder()
                .setRetentionPaused(setting.paused())
                .setRetentionPausedUpdateCount(setting.updateCount())
                .build();
        return new ClusterView(merged, version, registrations);
    }

    public ContainerEntry getContainer(int containerId) {
        return assignment.getContainers(containerId);
    }

    /** Returns the admitted member with {@code incarnation}, live or not. */
    public Optional<Member> findMember(long incarnation) {
        return assignment.getMembersList().stream()
                .map(MemberEntry::getMember)
                .filter(member -> member.getIncarnation() == incarnation)
                .findFirst();
    }

    public Exclusion getExclusion(Member member) {
        return assignment.getMembersList().stream()
                .filter(entry -> entry.getMember().equals(member))
                .map(MemberEntry::getExclusion)
                .findFirst()
                .orElse(Exclusion.NOT_EXCLUDED);
    }

    /** Returns the live members in order of admission. */
    public List<MemberEntry> getLiveMembers() {
        return assignment.getMembersList().stream().filter(MemberEntry::getLive).toList();
    }

    /** Returns the live members other than {@code self}. */
    public List<Member> listLivePeers(Member self) {
        return getLiveMembers().stream()
                .map(MemberEntry::getMember)
                .filter(member -> !member.equals(self))
                .toList();
    }

    /** Returns the live members that may have served an epoch whose end the assignment lacks. */
    public List<MemberEntry> getUnstoppedMembers() {
        return getLiveMembers().stream()
                .filter(entry -> !(entry.getMember().getFormatVersion() < FIRST_FORMAT_WITH_STOPPED_FLAG
                        ? entry.getDraining()
                        : entry.getStopped()))
                .toList();
    }

    /** Returns whether {@code incarnation} is the owner or the handoff target of any container. */
    public boolean hasContainers(long incarnation) {
        return assignment.getContainersList().stream()
                .anyMatch(entry -> entry.getOwner() == incarnation || entry.getTarget() == incarnation);
    }
}
