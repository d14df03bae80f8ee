package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.HostedContainer;

/** Records the stored format of each container, and takes containers from the members that cannot read them. */
final class UpgradePolicy {
    private UpgradePolicy() {}

    /** A controller of format 5 or 6 keeps the recorded formats but ignores them, so its decisions may need this correction. */
    static void revokeUnreadableContainers(Assignment.Builder next, LiveMembers members, Observation cluster) {
        int newestFormat = members.getIncarnations().stream()
                .mapToInt(members::getFormatVersion)
                .max()
                .orElse(0);
        for (long member : members.getIncarnations()) {
            if (members.getFormatVersion(member) < newestFormat) {
                raiseFormatsOfFailedContainers(next, member, newestFormat, cluster);
            }
        }
        for (ContainerEntry.Builder entry : next.getContainersBuilderList()) {
            if (isTooOld(entry.getTarget(), entry, members)) {
                entry.clearTarget().setPinned(false);
            }
            // An owner that still serves proves that the handoff which raised the format has not taken effect.
            if (!entry.getServing()
                    && entry.getFormatVersion() <= newestFormat
                    && isTooOld(entry.getOwner(), entry, members)) {
                ContainerEntries.setOwner(entry, entry.getTarget());
            }
        }
    }

    /** Raises each format in the write that names a newer owner or target, since that member may claim an epoch at once. */
    static void raiseFormats(Assignment.Builder next, Observation cluster) {
        for (ContainerEntry.Builder entry : next.getContainersBuilderList()) {
            int formatVersion = Math.max(
                    cluster.view().getFormatVersion(entry.getOwner()),
                    cluster.view().getFormatVersion(entry.getTarget()));
            if (formatVersion > entry.getFormatVersion()) {
                entry.setFormatVersion(formatVersion);
            }
        }
    }

    /** The assignment lacks an upgrade if ZooKeeper has lost it, or if an older controller chose the newer owner. */
    private static void raiseFormatsOfFailedContainers(
            Assignment.Builder next, long member, int newestFormat, Observation cluster) {
        for (HostedContainer report : cluster.getReports(member)) {
            ContainerEntry.Builder entry = next.getContainersBuilder(report.getContainerId());
            if (report.getState() == HostedContainer.State.FAILED && entry.getOwner() == member) {
                entry.setFormatVersion(Math.max(entry.getFormatVersion(), newestFormat));
            }
        }
    }

    private static boolean isTooOld(long member, ContainerEntry.Builder entry, LiveMembers members) {
        return member != NO_MEMBER
                && members.getIncarnations().contains(member)
                && members.getFormatVersion(member) < entry.getFormatVersion();
    }
}
