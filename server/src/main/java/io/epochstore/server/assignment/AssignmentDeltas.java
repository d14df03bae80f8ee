package io.epochstore.server.assignment;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.AssignmentChanges;
import io.epochstore.protocol.v1.peer.AssignmentDelta;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Computes and applies deltas, so that what a member reads for a change does not grow with the cluster. */
final class AssignmentDeltas {
    static final int MAX_DELTA_COUNT = 8;

    /** A larger delta saves little, and would take its transaction closer to ZooKeeper's 1 MB request limit. */
    private static final int MAX_DELTA_BYTES = 64 << 10;
    /** Earlier deltas serve only the members that lag, but every member reads them. */
    private static final int MAX_HISTORY_BYTES = 8 << 10;

    private AssignmentDeltas() {}

    /** Returns the changes that lead to {@code next}, given the {@code changes} that lead to {@code base}. */
    static AssignmentChanges appendDelta(AssignmentChanges changes, Assignment base, Assignment next) {
        AssignmentChanges.Builder result = AssignmentChanges.newBuilder().setRevision(next.getRevision());
        AssignmentDelta latest = computeDelta(base, next);
        if (latest.getSerializedSize() > MAX_DELTA_BYTES
                || !applyDelta(base, latest).getMembersList().equals(next.getMembersList())) {
            return result.build();
        }
        result.addDeltas(latest);
        int historyBytes = 0;
        for (AssignmentDelta delta : changes.getDeltasList().reversed()) {
            historyBytes += delta.getSerializedSize();
            if (historyBytes > MAX_HISTORY_BYTES || result.getDeltasCount() == MAX_DELTA_COUNT) {
                break;
            }
            result.addDeltas(0, delta);
        }
        return result.build();
    }

    /** Returns the assignment that {@code changes} lead to, or empty if they do not reach back to {@code known}. */
    static Optional<Assignment> applyChanges(Assignment known, AssignmentChanges changes) {
        Assignment current = known;
        for (AssignmentDelta delta : changes.getDeltasList()) {
            if (delta.getBaseRevision() == current.getRevision()) {
                current = applyDelta(current, delta);
            }
        }
        return current.getRevision() == changes.getRevision() ? Optional.of(current) : Optional.empty();
    }

    private static AssignmentDelta computeDelta(Assignment base, Assignment next) {
        AssignmentDelta.Builder delta = AssignmentDelta.newBuilder().setBaseRevision(base.getRevision());
        Assignment.Builder header = next.toBuilder().clearMembers().clearContainers();
        Map<Long, MemberEntry> unmatched = indexMembers(base);
        for (MemberEntry entry : next.getMembersList()) {
            if (!entry.equals(unmatched.remove(entry.getMember().getIncarnation()))) {
                header.addMembers(entry);
            }
        }
        for (int containerId : ClusterView.findChangedContainers(base, next)) {
            delta.putContainers(containerId, next.getContainers(containerId));
        }
        return delta.setHeader(header).addAllRemovedMembers(unmatched.keySet()).build();
    }

    /** Members keep their order, and new ones are appended. A write that needs another order has no delta. */
    private static Assignment applyDelta(Assignment base, AssignmentDelta delta) {
        Map<Long, MemberEntry> members = indexMembers(base);
        delta.getRemovedMembersList().forEach(members::remove);
        members.putAll(indexMembers(delta.getHeader()));
        Assignment.Builder next = delta.getHeader().toBuilder()
                .clearMembers()
                .addAllMembers(members.values())
                .addAllContainers(base.getContainersList());
        delta.getContainersMap().forEach(next::setContainers);
        return next.build();
    }

    private static Map<Long, MemberEntry> indexMembers(Assignment assignment) {
        Map<Long, MemberEntry> members = new LinkedHashMap<>();
        assignment
                .getMembersList()
                .forEach(entry -> members.put(entry.getMember().getIncarnation(), entry));
        return members;
    }
}
