package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.server.assignment.EpochPositions;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What the controller knows of one container beyond its entry: its timers, load and last report. Not thread-safe. */
final class ContainerHistory {
    private static final Duration SLOW_HANDOFF = Duration.ofSeconds(3);

    /** Also how long a container stays after a move. */
    private static final Duration HANDOFF_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration PIN_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration CATCH_UP_PERIOD = Duration.ofSeconds(45);

    /** For about this long, a move costs its target as much again as the container's load. */
    private static final Duration MINIMUM_STAY_STEP = Duration.ofSeconds(15);

    private final Timer catchUpPeriod = new Timer();
    private final Timer minimumStay = new Timer();
    private final AppendArrivals arrivals = new AppendArrivals();
    private long owner = NO_MEMBER;
    private long target = NO_MEMBER;
    private boolean pinned;

    /** How often the container has moved for a stall since it last made progress. */
    private int stallCount;

    /** How many congested owners the container has left in its current catch-up period. */
    private int catchUpMoveCount;

    private long lastWaitNanos;

    /** When the owner or the target last changed, or the container was pinned. */
    private OptionalLong transitionNanos = OptionalLong.empty();

    /** The last report of the latest owner. It outlives that owner, as the hint for its successor. */
    private @Nullable HostedContainer latestReport;

    private LoadSample previousSample = new LoadSample(NO_MEMBER, false, 0);

    private record LoadSample(long owner, boolean ownerCongested, long loadBytesPerSecond) {}

    AppendArrivals getArrivals() {
        return arrivals;
    }

    int getStallCount() {
        return stallCount;
    }

    void recordStall() {
        stallCount++;
    }

    void recordReport(long member, HostedContainer report, long nowNanos) {
        if (report.getState() != HostedContainer.State.SERVING || report.getWaitMillis() > 0) {
            lastWaitNanos = nowNanos;
        } else if (report.getAppendCount() > 0 || nowNanos - lastWaitNanos > PeerHealth.STALL_TIMEOUT.toNanos()) {
            stallCount = 0;
        }
        if (report.getState() == HostedContainer.State.SERVING
                && (latestReport == null
                        || EpochPositions.ORDER.compare(report.getPosition(), latestReport.getPosition()) >= 0)) {
            latestReport = report;
            arrivals.recordSample(member, report.getAppendCount(), nowNanos);
        }
    }

    /** Removes an expired pin or handoff target from {@code entry}. */
    void applyTimeouts(ContainerEntry.Builder entry, long nowNanos) {
        if (entry.getTarget() != target
                || (entry.getOwner() != owner && owner != NO_MEMBER)
                || (entry.getPinned() && !pinned)) {
            transitionNanos = OptionalLong.of(nowNanos);
        } else if (target != NO_MEMBER && hasElapsed(HANDOFF_TIMEOUT, nowNanos)) {
            entry.clearTarget();
            transitionNanos = OptionalLong.of(nowNanos);
        } else if (hasElapsed(PIN_TIMEOUT, nowNanos)) {
            entry.setPinned(false);
        }
        owner = entry.getOwner();
        target = entry.getTarget();
        pinned = entry.getPinned();
    }

    boolean isHandoffSlow(long nowNanos) {
        return target != NO_MEMBER && hasElapsed(SLOW_HANDOFF, nowNanos);
    }

    /**
     * Returns the load, in bytes per second, that clients offer. Call it once in each round of placement.
     *
     * <p>A container that leaves a congested owner receives its clients' backlog as fast as the new owner can store it.
     * Balancing on that rate would move further containers and create further backlogs, so its earlier load is kept.
     *
     * @param demandUnserved whether the owner misses some appends, so that a falling load is not a falling demand
     */
    long estimateLoad(ContainerEntry.Builder entry, boolean ownerCongested, boolean demandUnserved, long nowNanos) {
        boolean mayHaveBacklog = previousSample.ownerCongested() && previousSample.loadBytesPerSecond() > 0;
        if (mayHaveBacklog && previousSample.owner() != entry.getOwner()) {
            catchUpMoveCount = catchUpPeriod.isRunning(nowNanos) ? catchUpMoveCount + 1 : 1;
            minimumStay.extendDeadline(MINIMUM_STAY_STEP.multipliedBy(catchUpMoveCount - 1), nowNanos);
            catchUpPeriod.extendDeadline(CATCH_UP_PERIOD, nowNanos);
        }
        long measuredLoad = latestReport == null ? entry.getLoadBytesPerSecond() : latestReport.getLoadBytesPerSecond();
        long previousLoad = previousSample.loadBytesPerSecond();
        long load = catchUpPeriod.isRunning(nowNanos) || (demandUnserved && measuredLoad < previousLoad)
                ? previousLoad
                : measuredLoad;
        previousSample = new LoadSample(entry.getOwner(), ownerCongested || demandUnserved, load);
        return load;
    }

    boolean hasMovedRecently(long nowNanos) {
        return !hasElapsed(HANDOFF_TIMEOUT, nowNanos) || catchUpPeriod.isRunning(nowNanos);
    }

    /**
     * Returns whether the container's own backlog may have slowed its recent owners, and would slow the next one too. It may also have
     * met slow members by chance, so each further move only adds a step to its stay.
     */
    boolean wasSlowOnTwoMembers(long nowNanos) {
        return minimumStay.isRunning(nowNanos);
    }

    private boolean hasElapsed(Duration duration, long nowNanos) {
        return transitionNanos.isEmpty() || nowNanos - transitionNanos.getAsLong() >= duration.toNanos();
    }

    /** Forgets a report that predates the latest accepted restore. */
    void applyRestoreCount(long restoreCount) {
        if (latestReport != null && latestReport.getPosition().getRestoreCount() < restoreCount) {
            latestReport = null;
        }
    }

    /** Copies the last reported position and load into {@code entry}, unless its hint is later. */
    void refreshEntry(ContainerEntry.Builder entry) {
        if (latestReport != null && EpochPositions.ORDER.compare(latestReport.getPosition(), entry.getHint()) >= 0) {
            entry.setHint(latestReport.getPosition()).setLoadBytesPerSecond(latestReport.getLoadBytesPerSecond());
        }
    }
}
