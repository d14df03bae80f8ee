package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.HostedContainer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What the controller knows of one container beyond its entry: its timers, load and last report. Not thread-safe. */
final class ContainerHistory {
    private final Timer slowHandoffThreshold = new Timer(Duration.ofSeconds(3));
    private final Timer handoffTimeout = new Timer(Duration.ofSeconds(20));
    private final Timer moveCooldown = new Timer(Duration.ofSeconds(20));
    private final Timer pinTimeout = new Timer(Duration.ofMinutes(10));
    private final Timer catchUpPeriod = new Timer(Duration.ofSeconds(45));

    /** The last report of the latest owner. It outlives that owner, as the hint for its successor. */
    private @Nullable HostedContainer latestReport;

    private LoadSample previousSample = new LoadSample(NO_MEMBER, false, 0);

    private record LoadSample(long owner, boolean ownerCongested, long loadBytesPerSecond) {}

    void recordReport(HostedContainer report) {
        if (report.getState() == HostedContainer.State.SERVING
                && (latestReport == null
                        || report.getPosition().getEpoch()
                                >= latestReport.getPosition().getEpoch())) {
            latestReport = report;
        }
    }

    /** Advances the timers, and removes an expired pin or handoff target from {@code entry}. */
    void applyTimeouts(ContainerEntry.Builder entry, long nowNanos) {
        if (entry.getTarget() == NO_MEMBER) {
            handoffTimeout.clear();
            slowHandoffThreshold.clear();
            if (entry.getPinned() && pinTimeout.pollExpired(nowNanos)) {
                entry.setPinned(false);
            }
        } else {
            pinTimeout.clear();
            moveCooldown.restart(nowNanos);
            if (handoffTimeout.pollExpired(nowNanos)) {
                entry.clearTarget();
            }
        }
    }

    /** Returns whether the pending handoff is slow. Its time counts from the first call. */
    boolean pollHandoffSlow(long nowNanos) {
        return slowHandoffThreshold.pollExpired(nowNanos);
    }

    /**
     * Returns the load, in bytes per second, that clients offer. Call it once in each round of placement.
     *
     * <p>A container that leaves a congested owner receives its clients' backlog as fast as the new owner can store it.
     * Balancing on that rate would move further containers and create further backlogs, so its earlier load is kept.
     */
    long estimateLoad(ContainerEntry.Builder entry, boolean ownerCongested, long nowNanos) {
        boolean mayHaveBacklog = previousSample.ownerCongested() && previousSample.loadBytesPerSecond() > 0;
        if (mayHaveBacklog && previousSample.owner() != entry.getOwner()) {
            catchUpPeriod.restart(nowNanos);
        }
        long measuredLoad = latestReport == null ? entry.getLoadBytesPerSecond() : latestReport.getLoadBytesPerSecond();
        long load = catchUpPeriod.isRunning(nowNanos) ? previousSample.loadBytesPerSecond() : measuredLoad;
        previousSample = new LoadSample(entry.getOwner(), ownerCongested, load);
        return load;
    }

    boolean hasMovedRecently(long nowNanos) {
        return moveCooldown.isRunning(nowNanos) || catchUpPeriod.isRunning(nowNanos);
    }

    /** Copies the last reported position and load into {@code entry}, unless its hint is of a later epoch. */
    void refreshEntry(ContainerEntry.Builder entry) {
        if (latestReport != null
                && latestReport.getPosition().getEpoch() >= entry.getHint().getEpoch()) {
            entry.setHint(latestReport.getPosition()).setLoadBytesPerSecond(latestReport.getLoadBytesPerSecond());
        }
    }
}
