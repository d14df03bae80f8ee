package io.epochstore.server.controller;

import com.google.common.collect.Comparators;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.placement.Uptime;
import java.time.Duration;

/**
 * What an observer remembers of one node id, over all its processes, so that a crash loop counts. Every member follows
 * the assignment with one of these for each node id, so an election loses none. During its placement <em>backoff</em>, a member
 * receives no container. Not thread-safe.
 *
 * <table>
 *   <caption>Transitions</caption>
 *   <tr><th>To<th>When<th>Effect
 *   <tr><td>JOINING<td>Another process has the node id<td>The uptime restarts. A first failure's backoff ends
 *   <tr><td>LIVE<td>The entry is live<td>After FAILED, the backoff restarts, since the process may still be overloaded
 *   <tr><td>EXCLUDED<td>The entry has an exclusion<td>The backoff doubles
 *   <tr><td>DRAINING<td>The entry is draining<td>The end of the process is no failure
 *   <tr><td>FAILED<td>A LIVE or EXCLUDED entry is no longer live<td>The backoff doubles, unless the process has just returned and is still in it
 * </table>
 */
final class MemberStateMachine {
    /** See journal/decisions/handoff-latency.md. */
    private static final Duration STARTUP_PERIOD = Duration.ofSeconds(5);

    static final Duration WARMUP_PERIOD = Duration.ofSeconds(30);

    /** How long failures and drains are remembered. It covers a rolling restart. */
    private static final Duration RETENTION = Duration.ofMinutes(15);

    private static final Duration MIN_BACKOFF = Duration.ofSeconds(5);
    private static final Duration MAX_BACKOFF = MIN_BACKOFF.multipliedBy(64);

    /** The probes of an idle member may miss its fault, so a member that is excluded repeatedly returns ever later. */
    private static final Duration MIN_EXCLUSION_BACKOFF = MIN_BACKOFF.multipliedBy(8);

    private final Timer backoffPeriod = new Timer();

    private Duration backoff = Duration.ZERO;
    private boolean backoffAfterStall;

    /** The container of the latest stall, or -1 if another controller has observed it. */
    private int stalledContainerId = -1;

    private State state = State.JOINING;
    private State predecessorState = State.JOINING;
    private Suspicion suspicion = Suspicion.NONE;
    private Suspicion lastSuspicion = Suspicion.NONE;

    /** The suspicion that caused the backoff, if the same process has returned from it. */
    private Suspicion falseSuspicion = Suspicion.NONE;

    private long incarnation;
    private long admissionNanos;
    private long transitionNanos;
    private long suspicionStartNanos;

    private enum State {
        JOINING,
        LIVE,
        EXCLUDED,
        DRAINING,
        FAILED
    }

    /** Why the observer would fail the member over. */
    enum Suspicion {
        NONE,
        SILENCE,
        STORE_FAILURE
    }

    /** Follows {@code entry}, the one that represents this node id in the latest assignment. */
    void applyEntry(MemberEntry entry, long nowNanos) {
        if (entry.getMember().getIncarnation() != incarnation) {
            applyRemoval(nowNanos);
            transitionToJoining(entry.getMember().getIncarnation(), nowNanos);
        }
        if (entry.getDraining()) {
            transitionTo(State.DRAINING, nowNanos);
        } else if (!entry.getLive()) {
            applyRemoval(nowNanos);
        } else if (entry.getExclusion() == Exclusion.NOT_EXCLUDED) {
            if (state == State.FAILED) {
                falseSuspicion = lastSuspicion;
                backoffPeriod.extendDeadline(backoff, nowNanos);
            } else if (state == State.EXCLUDED) {
                backoffPeriod.clear();
            }
            transitionTo(State.LIVE, nowNanos);
        } else if (state != State.EXCLUDED) {
            recordFault(entry.getExclusion(), nowNanos);
            transitionTo(State.EXCLUDED, nowNanos);
        }
    }

    /** Records that the current process is not live. */
    void applyRemoval(long nowNanos) {
        if (state == State.LIVE || state == State.EXCLUDED) {
            // A process that fails again in its backoff has had no container, so it has not shown the backoff to be too
            // short.
            if (!isReturning(nowNanos)) {
                doubleBackoff(MIN_BACKOFF, nowNanos);
            }
            falseSuspicion = Suspicion.NONE;
            transitionTo(State.FAILED, nowNanos);
        }
    }

    /** Starts the backoff that {@code fault} causes. The stalls of several containers are one fault. */
    void recordFault(Exclusion fault, long nowNanos) {
        if (fault != Exclusion.STALLED || !isInBackoffAfterStall(incarnation, nowNanos)) {
            doubleBackoff(MIN_EXCLUSION_BACKOFF, nowNanos);
            backoffAfterStall = fault == Exclusion.STALLED;
        }
    }

    /** A false suspicion that recurs during its backoff restarts the backoff, even if it caused no failover. */
    void recordSuspicion(Suspicion newSuspicion, long nowNanos) {
        if (newSuspicion == suspicion) {
            return;
        }
        if (suspicion != Suspicion.NONE && wasFalselySuspected(suspicion, nowNanos)) {
            backoffPeriod.extendDeadline(backoff, nowNanos);
        }
        suspicion = newSuspicion;
        suspicionStartNanos = nowNanos;
        lastSuspicion = newSuspicion == Suspicion.NONE ? lastSuspicion : newSuspicion;
    }

    /** Returns whether the process is in the backoff that follows its return from a failover for {@code cause}. */
    boolean wasFalselySuspected(Suspicion cause, long nowNanos) {
        return falseSuspicion == cause && backoffPeriod.isRunning(nowNanos);
    }

    Suspicion getSuspicion() {
        return suspicion;
    }

    long getSuspicionStartNanos() {
        return suspicionStartNanos;
    }

    /** Returns whether the node has failed, and no process of it has been admitted since. */
    boolean hasFailed() {
        return state == State.FAILED || (state == State.JOINING && predecessorState == State.FAILED);
    }

    /** Returns whether the cluster lacks this node's capacity if it is not live: it was in service recently, and was not drained. */
    boolean isMissed(long nowNanos) {
        return state == State.LIVE || state == State.EXCLUDED || (hasFailed() && !isHistoryExpired(nowNanos));
    }

    /** Returns whether the process has returned from a failover, and may not receive a container yet. */
    boolean isReturning(long nowNanos) {
        return state == State.LIVE && falseSuspicion != Suspicion.NONE && backoffPeriod.isRunning(nowNanos);
    }

    boolean isCurrentProcess(long member) {
        return member == incarnation;
    }

    /** Returns whether {@code member} is in the backoff of a fault that its probes need not show. */
    boolean mayFailCommits(long member, long nowNanos) {
        return isInBackoffAfterStall(member, nowNanos)
                || (member == incarnation && state == State.FAILED && lastSuspicion == Suspicion.STORE_FAILURE)
                || (member == incarnation && wasFalselySuspected(Suspicion.STORE_FAILURE, nowNanos));
    }

    /** Returns whether {@code member}, a process with this node id, must receive no container. */
    boolean isInBackoff(long member, long nowNanos) {
        return member == incarnation
                ? state == State.FAILED || backoffPeriod.isRunning(nowNanos)
                : backoffPeriod.isRunning(nowNanos) && !backoff.equals(MIN_BACKOFF);
    }

    boolean isInBackoffAfterStall(long member, long nowNanos) {
        return member == incarnation && backoffAfterStall && backoffPeriod.isRunning(nowNanos);
    }

    /** Records which container has stalled, and returns whether the latest remembered fault is the stall of another one. */
    boolean recordStalledContainer(int containerId, long nowNanos) {
        boolean followsOther = backoffAfterStall && !isHistoryExpired(nowNanos) && containerId != stalledContainerId;
        stalledContainerId = containerId;
        return followsOther;
    }

    /** Returns whether the process is new and its predecessor failed, so that it may fail in the same way. */
    boolean mayBeInCrashLoop(long nowNanos) {
        return predecessorState == State.FAILED && nowNanos - admissionNanos < WARMUP_PERIOD.toNanos();
    }

    Uptime getUptime(long member, long nowNanos) {
        long uptimeNanos = member == incarnation ? nowNanos - admissionNanos : 0;
        if (uptimeNanos < WARMUP_PERIOD.toNanos()) {
            return uptimeNanos < STARTUP_PERIOD.toNanos() ? Uptime.STARTING : Uptime.COLD;
        }
        return predecessorState == State.DRAINING && uptimeNanos < RETENTION.toNanos() ? Uptime.RESTARTED : Uptime.WARM;
    }

    boolean isHistoryExpired(long nowNanos) {
        return nowNanos - transitionNanos > RETENTION.toNanos();
    }

    private void transitionToJoining(long newIncarnation, long nowNanos) {
        if (!isInBackoff(newIncarnation, nowNanos)) {
            backoffPeriod.clear();
        }

        incarnation = newIncarnation;
        predecessorState = state;
        admissionNanos = nowNanos;
        falseSuspicion = Suspicion.NONE;
        lastSuspicion = Suspicion.NONE;
        recordSuspicion(Suspicion.NONE, nowNanos);
        transitionTo(State.JOINING, nowNanos);
    }

    private void transitionTo(State newState, long nowNanos) {
        if (newState != state) {
            state = newState;
            recordEvent(nowNanos);
        }
    }

    private void doubleBackoff(Duration minimum, long nowNanos) {
        recordEvent(nowNanos);
        backoffAfterStall = false;
        falseSuspicion = Suspicion.NONE;
        backoff = Comparators.min(MAX_BACKOFF, Comparators.max(minimum, backoff.multipliedBy(2)));
        backoffPeriod.extendDeadline(backoff, nowNanos);
    }

    private void recordEvent(long nowNanos) {
        if (isHistoryExpired(nowNanos)) {
            backoff = Duration.ZERO;
        }
        transitionNanos = nowNanos;
    }
}
