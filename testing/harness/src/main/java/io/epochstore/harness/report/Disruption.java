package io.epochstore.harness.report;

import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.fault.FaultEvent;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.FaultType.Category;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The time from a fault or move until one affected container served again.
 *
 * @param takeover the takeover that ended it; empty if the owner kept the container
 */
record Disruption(int containerId, Category category, Interval interval, Optional<Takeover> takeover) {
    /** A takeover that a fault caused can complete shortly after the fault is undone. */
    private static final double ATTRIBUTION_SECONDS = 2;

    /** With the margin that follows each disruption, the steady-state figures omit the first 15 s of a node's slowdown. */
    private static final double NODE_SLOWDOWN_SECONDS = 5;

    /**
     * Returns the disruptions that {@code faults} and the controller's own moves caused. An unplanned takeover without
     * a fault is a false suspicion: it is no disruption, so its cost stays in the steady-state figures.
     */
    static List<Disruption> findDisruptions(List<FaultEvent> faults, List<Takeover> takeovers) {
        List<Disruption> disruptions = new ArrayList<>();
        for (FaultEvent fault : faults) {
            fault.containerIds().forEach(containerId -> disruptions.add(attributeFault(fault, containerId, takeovers)));
        }
        for (Takeover takeover : findUnexplained(takeovers, disruptions)) {
            if (takeover.planned()) {
                Interval interval = new Interval(takeover.assignedMicros(), takeover.servingMicros());
                disruptions.add(
                        new Disruption(takeover.containerId(), Category.PLANNED, interval, Optional.of(takeover)));
            }
        }
        return disruptions;
    }

    /** Returns an append's stall: its latency, which in a crash counts from SIGKILL at the earliest. */
    long computeStallMicros(long sentMicros, long acknowledgedMicros) {
        return acknowledgedMicros
                - (category == Category.CRASH ? Math.max(sentMicros, interval.startMicros()) : sentMicros);
    }

    /** Names the container, its new owner if any, and the second of {@code window} in which the disruption began. */
    String describe(Interval window) {
        return "container %d%s in second %d"
                .formatted(
                        containerId,
                        takeover.map(each -> " to " + each.nodeId()).orElse(""),
                        (long) RunClock.toSeconds(interval.startMicros() - window.startMicros()));
    }

    /** Returns the takeovers that end none of {@code disruptions}. */
    static List<Takeover> findUnexplained(List<Takeover> takeovers, List<Disruption> disruptions) {
        List<Takeover> explained = disruptions.stream()
                .flatMap(disruption -> disruption.takeover().stream())
                .toList();
        return takeovers.stream()
                .filter(takeover -> !explained.contains(takeover))
                .toList();
    }

    private static Disruption attributeFault(FaultEvent fault, int containerId, List<Takeover> takeovers) {
        Category category = fault.type().getCategory();
        long startMicros = fault.active().startMicros();
        Interval attributed = switch (category) {
            case CRASH -> new Interval(startMicros, Long.MAX_VALUE);
            case PLANNED, SILENT, SLOWDOWN -> fault.active().extendBy(ATTRIBUTION_SECONDS);
            case COORDINATOR, STORE, BUCKET, CLIENT -> new Interval(startMicros, startMicros);
        };
        Optional<Takeover> takeover = takeovers.stream()
                .filter(each -> each.containerId() == containerId && attributed.contains(each.servingMicros()))
                .findFirst();
        // The cluster must avoid a slow bucket or node, so only the start of such a fault is left out.
        long endMicros = switch (fault.type()) {
            case BUCKET_SLOWDOWN -> startMicros;
            case NODE_SLOWDOWN, UNEVEN_NODES -> startMicros + RunClock.toMicros(NODE_SLOWDOWN_SECONDS);
            default ->
                takeover.map(Takeover::servingMicros).orElse(fault.active().endMicros());
        };
        return new Disruption(containerId, category, new Interval(startMicros, endMicros), takeover);
    }
}
