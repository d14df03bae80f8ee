package io.epochstore.harness.admin;

import io.epochstore.protocol.v1.TakeoverReport;

/** A completed takeover, from assignment to serving, as its new owner reported it. */
public record Takeover(
        int containerId,
        long epoch,
        String nodeId,
        long assignedMicros,
        long servingMicros,
        long requestCount,
        long listRequestCount,
        boolean planned) {
    static Takeover fromReport(String nodeId, TakeoverReport report) {
        return new Takeover(
                report.getContainerId(),
                report.getEpoch(),
                nodeId,
                (report.getCompletionTimeMillis() - report.getDurationMillis()) * 1000,
                report.getCompletionTimeMillis() * 1000,
                report.getRequestCount(),
                report.getListRequestCount(),
                report.getPlanned());
    }
}
