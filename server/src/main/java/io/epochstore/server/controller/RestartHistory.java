package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.placement.Uptime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives each member's {@link Uptime} from successive assignments. Not thread-safe. */
final class RestartHistory {
    /** See journal/handoff-latency.md. */
    private static final Duration STARTUP_PERIOD = Duration.ofSeconds(5);

    private static final Duration WARMUP_PERIOD = Duration.ofSeconds(30);

    /** The longest rolling restart for which the nodes that it has passed are known. */
    private static final Duration DRAIN_RETENTION = Duration.ofMinutes(15);

    private final Map<String, Long> drainNanosByNodeId = new HashMap<>();
    private Map<Long, Admission> admissions = Map.of();
    private List<MemberEntry> observedMembers = List.of();

    private record Admission(String nodeId, long timeNanos) {}

    void observeMembers(List<MemberEntry> members, long nowNanos) {
        drainNanosByNodeId.values().removeIf(drainNanos -> nowNanos - drainNanos > DRAIN_RETENTION.toNanos());
        if (members.equals(observedMembers)) {
            return;
        }
        // The members of the first assignment that this process reads are older than it is.
        long admissionNanos = observedMembers.isEmpty() ? nowNanos - WARMUP_PERIOD.toNanos() : nowNanos;
        Map<Long, Admission> current = new HashMap<>();
        for (MemberEntry entry : members) {
            Member member = entry.getMember();
            current.put(
                    member.getIncarnation(),
                    admissions.getOrDefault(
                            member.getIncarnation(), new Admission(member.getNodeId(), admissionNanos)));
            if (entry.getDraining()) {
                drainNanosByNodeId.put(member.getNodeId(), nowNanos);
            }
        }
        admissions = current;
        observedMembers = members;
    }

    Uptime getUptime(long member, long nowNanos) {
        Admission admission = admissions.get(member);
        if (admission == null || nowNanos - admission.timeNanos() < STARTUP_PERIOD.toNanos()) {
            return Uptime.STARTING;
        }
        if (nowNanos - admission.timeNanos() < WARMUP_PERIOD.toNanos()) {
            return Uptime.COLD;
        }
        return drainNanosByNodeId.containsKey(admission.nodeId()) ? Uptime.RESTARTED : Uptime.WARM;
    }
}
