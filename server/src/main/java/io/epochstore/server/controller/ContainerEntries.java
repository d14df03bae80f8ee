package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.HostedContainer;

/** The transitions of a container's entry in the assignment. */
final class ContainerEntries {
    private ContainerEntries() {}

    /** Records a completed takeover, cancels a failed handoff, and adopts an owner that the assignment has lost. */
    static void applyReport(ContainerEntry.Builder entry, long member, HostedContainer report) {
        if (isServing(entry, report)) {
            if (member == entry.getTarget() || entry.getOwner() == NO_MEMBER) {
                entry.setOwner(member).clearTarget();
            }
            if (member == entry.getOwner()) {
                entry.setEpoch(report.getPosition().getEpoch()).setServing(true);
            }
        } else if (report.getState() == HostedContainer.State.FAILED) {
            applyOpenFailure(entry, member);
        } else if (report.getState() == HostedContainer.State.STOPPED
                && report.getPosition().getEpoch() > entry.getEpoch()) {
            // The owner is fenced. Clients hold the stopped epoch's route, so no request would ever show it that.
            entry.setEpoch(report.getPosition().getEpoch() + 1).setServing(false);
        }
    }

    static boolean isServing(ContainerEntry.Builder entry, HostedContainer report) {
        return report.getState() == HostedContainer.State.SERVING
                && report.getPosition().getEpoch() >= entry.getEpoch();
    }

    static boolean isSettledOn(ContainerEntry entry, long member) {
        return entry.getOwner() == member && entry.getServing() && entry.getTarget() == NO_MEMBER;
    }

    /** Replaces the owner without a handoff. The raised epoch makes the new route supersede the old one. */
    static void setOwner(ContainerEntry.Builder entry, long owner) {
        if (entry.getServing()) {
            entry.setEpoch(entry.getEpoch() + 1).setServing(false);
        }
        entry.setOwner(owner).clearTarget().setPinned(false);
    }

    private static void applyOpenFailure(ContainerEntry.Builder entry, long member) {
        if (member == entry.getTarget() && entry.getServing()) {
            entry.clearTarget();
        } else if (member == entry.getTarget() || (member == entry.getOwner() && entry.getServing())) {
            // Nobody can serve it. The handoff still completes, so that a corrupt container does not block a drain.
            setOwner(entry, member);
        }
    }
}
