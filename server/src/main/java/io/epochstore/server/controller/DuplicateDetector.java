package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.heartbeat.FailureDetector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds two running processes with one node id. Two entries of the assignment are no proof, because the entry of a crashed
 * process remains until its ZooKeeper session ends. Not thread-safe.
 */
final class DuplicateDetector {
    /** Longer than a new controller needs to detect that a live entry belongs to a crashed process. */
    private static final long CONFIRMATION_TICKS = 3L * FailureDetector.SILENCE_TICKS;

    private Map<Duplicate, Long> tickCounts = Map.of();

    record Duplicate(Member waiting, Member live) {}

    /** Returns the duplicates that this tick confirms. Must be called once in each tick. */
    List<Duplicate> pollDuplicates(Observation cluster) {
        Map<Duplicate, Long> previousCounts = tickCounts;
        tickCounts = new LinkedHashMap<>();
        for (MemberEntry entry : cluster.view().assignment().getMembersList()) {
            if (!entry.getLive() && cluster.getHealth(entry).isAlive()) {
                cluster.view().getLiveMembers().stream()
                        .map(MemberEntry::getMember)
                        .filter(live ->
                                live.getNodeId().equals(entry.getMember().getNodeId()))
                        .map(live -> new Duplicate(entry.getMember(), live))
                        .forEach(
                                duplicate -> tickCounts.put(duplicate, previousCounts.getOrDefault(duplicate, 0L) + 1));
            }
        }
        return tickCounts.entrySet().stream()
                .filter(count -> count.getValue() == CONFIRMATION_TICKS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
