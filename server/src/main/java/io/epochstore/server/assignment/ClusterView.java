package io.epochstore.server.assignment;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable copy of the cluster's state in ZooKeeper. Each index is built once, when it is first used. */
public final class ClusterView {
    private static final int FIRST_FORMAT_WITH_STOPPED_FLAG = 4;

    private final Assignment assignment;
    private final int version;
    private final Map<Long, Member> registrations;
    private final Supplier<Map<Long, MemberEntry>> entriesByIncarnation = Suppliers.memoize(this::indexMembers);
    private final Supplier<List<MemberEntry>> liveMembers = Suppliers.memoize(this::filterLiveMembers);
    private final Supplier<Set<Long>> membersWithContainers = Suppliers.memoize(this::collectMembersWithContainers);

    public ClusterView(Assignment assignment, int version, Map<Long, Member> registrations) {
        this.assignment = assignment;
        this.version = version;
        this.registrations = registrations;
    }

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

    public Assignment assignment() {
        return assignment;
    }

    /** Returns the version that a compare-and-set of the assignment expects. */
    public int version() {
        return version;
    }

    /** Returns the members that have a ZooKeeper session, by incarnation; empty unless this member watches them. */
    public Map<Long, Member> registrations() {
        return registrations;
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
        return findEntry(incarnation).map(MemberEntry::getMember);
    }

    public Optional<MemberEntry> findEntry(long incarnation) {
        return Optional.ofNullable(entriesByIncarnation.get().get(incarnation));
    }

    public boolean isLive(long incarnation) {
        return findEntry(incarnation).filter(MemberEntry::getLive).isPresent();
    }

    /** Returns the stored format of an admitted or registered member, and 0 for any other. */
    public int getFormatVersion(long incarnation) {
        return findMember(incarnation)
                .orElseGet(() -> registrations.getOrDefault(incarnation, Member.getDefaultInstance()))
                .getFormatVersion();
    }

    public Exclusion getExclusion(Member member) {
        return findEntry(member.getIncarnation()).map(MemberEntry::getExclusion).orElse(Exclusion.NOT_EXCLUDED);
    }

    /** Returns the live members by descending stored format, and then in order of admission. */
    public List<MemberEntry> getLiveMembers() {
        return liveMembers.get();
    }

    /** Returns the live process of {@code nodeId}, or throws {@link NodeNotFoundException}. */
    MemberEntry getLiveMember(String nodeId) {
        return getLiveMembers().stream()
                .filter(entry -> entry.getMember().getNodeId().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new NodeNotFoundException("no live node has the id " + nodeId));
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
        return membersWithContainers.get().contains(incarnation);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ClusterView view && (view == this || hasSameContent(view));
    }

    private boolean hasSameContent(ClusterView view) {
        return version == view.version
                && assignment.equals(view.assignment)
                && registrations.equals(view.registrations);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(assignment.getRevision());
    }

    private Map<Long, MemberEntry> indexMembers() {
        return Maps.uniqueIndex(
                assignment.getMembersList(), entry -> entry.getMember().getIncarnation());
    }

    private List<MemberEntry> filterLiveMembers() {
        return assignment.getMembersList().stream().filter(MemberEntry::getLive).toList();
    }

    private Set<Long> collectMembersWithContainers() {
        Set<Long> members = new HashSet<>();
        assignment
                .getContainersList()
                .forEach(entry -> Collections.addAll(members, entry.getOwner(), entry.getTarget()));
        return members;
    }
}
