package io.epochstore.server.controller;

import com.google.common.collect.Comparators;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.placement.Uptime;
import java.time.Duration;

/**
 * What an observer remembers of one node id, over all its processes, so that a crash loop counts. Every member follows
 * the assignment with one of these for each node id, so an election loses none. Not thread-safe.
 *
 * <table>
 *   <caption>Transitions</caption>
 *   <tr><th>To<th>When<th>Effect
 *   <tr><td>JOINING<td>Another process has the node id<td>The uptime restarts. A first failure's probation ends
 *   <tr><td>LIVE<td>The entry is live<td>After FAILED, the probation restarts, since the process may still be overloaded
 *   <tr><td>EXCLUDED<td>The entry has an exclusion<td>The probation doubles, and the exclusion lasts as long
 *   <tr><td>DRAINING<td>The entry is draining<td>The end of the process is no failure
 *   <tr><td>FAILED<td>A LIVE or EXCLUDED entry is no longer live<td>The probation doubles
 * </table>
 */
final class MemberStateMachine {
    /** See journal/handoff-latency.md. */
    private static final Duration STARTUP_PERIOD = Duration.ofSeconds(5);

    static final Duration WARMUP_PERIOD = Duration.ofSeconds(30);

    /** How long failures and drains are remembered. It covers a rolling restart. */
    private static final Duration RETENTION = Duration.ofMinutes(15);

    private static final Duration MIN_PROBATION = Duration.ofSeconds(5);
    private static final Duration MAX_PROBATION = MIN_PROBATION.multipliedBy(64);

    /** Only clients' appends can show that an excluded member has recovered, and each such test may stall them. */
    private static final Duration MIN_EXCLUSION = MIN_PROBATION.multipliedBy(8);

    private final Timer probationPeriod = new Timer();

    private Duration probation = Duration.ZERO;
    private boolean probationAfterStall;
    private State state = State.JOINING;
    private State predecessorState = State.JOINING;
    private Suspicion suspicion = Suspicion.NONE;
    private long incarnation;
    private long admissionNanos;
    private long transitionNanos;
    private long suspicionStartNanos;
    private long lastUncongestedNanos;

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
                probationPeriod.extendDeadline(probation, nowNanos);
            } else if (state == State.EXCLUDED) {
                probationPeriod.clear();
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
            doubleProbation(MIN_PROBATION, nowNanos);
            transitionTo(State.FAILED, nowNanos);
        }
    }

    /** Starts the probation that {@code fault} causes. A slow member stalls appends for longest before it is detected. */
    void recordFault(Exclusion fault, long nowNanos) {
        doubleProbation(fault == Exclusion.SLOW ? MAX_PROBATION : MIN_EXCLUSION, nowNanos);
        probationAfterStall = fault == Exclusion.STALLED;
    }

    void recordHealth(Suspicion newSuspicion, boolean congested, long nowNanos) {
        if (newSuspicion != suspicion) {
            suspicion = newSuspicion;
            suspicionStartNanos = nowNanos;
        }
        if (!congested) {
            lastUncongestedNanos = nowNanos;
        }
    }

    Suspicion getSuspicion() {
        return suspicion;
    }

    long getSuspicionStartNanos() {
        return suspicionStartNanos;
    }

    boolean hasFailed(long member) {
        return member == incarnation && state == State.FAILED;
    }

    boolean isCongestedFor(long member, Duration duration, long nowNanos) {
        return member == incarnation && nowNanos - lastUncongestedNanos >= duration.toNanos();
    }

    /** Returns whether {@code member}, a process with this node id, must receive no container. */
    boolean isOnProbation(long member, long nowNanos) {
        return member == incarnation
                ? state == State.FAILED || probationPeriod.isRunning(nowNanos)
                : probationPeriod.isRunning(nowNanos) && !probation.equals(MIN_PROBATION);
    }

    boolean isOnProbationAfterStall(long member, long nowNanos) {
        return member == incarnation && probationAfterStall && probationPeriod.isRunning(nowNanos);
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
        if (!isOnProbation(newIncarnation, nowNanos)) {
            probationPeriod.clear();
        }

        incarnation = newIncarnation;
        predecessorState = state;
        admissionNanos = nowNanos;
        recordHealth(Suspicion.NONE, false, nowNanos);
        transitionTo(State.JOINING, nowNanos);
    }

    private void transitionTo(State newState, long nowNanos) {
        if (newState != state) {
            state = newState;
            recordEvent(nowNanos);
        }
    }

    private void doubleProbation(Duration minimum, long nowNanos) {
        recordEvent(nowNanos);
        probationAfterStall = false;
        probation = Comparators.min(MAX_PROBATION, Comparators.max(minimum, probation.multipliedBy(2)));
        probationPeriod.extendDeadline(probation, nowNanos);
    }

    private void recordEvent(long nowNanos) {
        if (isHistoryExpired(nowNanos)) {
            probation = Duration.ZERO;
        }
        transitionNanos = nowNanos;
    }
}
