package io.epochstore.repair.fsck;

import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.SegmentTransition;
import io.epochstore.core.tools.inspect.ContainerInspector;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that the live log continues each segment exactly where the tables end it. */
final class LogReplayCheck {
    private final Findings findings;
    private final ContainerInspector inspector;
    private final Map<Long, SegmentRow> segments = new TreeMap<>();

    LogReplayCheck(ContainerInspector inspector, Findings findings) {
        this.findings = findings;
        this.inspector = inspector;
    }

    /** Returns the segments that exist or are recoverable at the end of the live log. */
    List<SegmentRow> replayLiveLog() {
        List<SegmentRow> rows = inspector.runQuery(version -> version.metadata()
                .scanSegments(0)
                .filter(row -> !row.isPurged())
                .toList());
        rows.forEach(row -> segments.put(row.segmentId(), row));
        for (LiveChunk chunk : inspector.getVersion().liveLog()) {
            LogHeader header = chunk.getHeader();
            for (SegmentOperations group : header.segments()) {
                group.decodeOperations().forEach(operation -> applyOperation(header.key(), operation));
            }
        }
        return List.copyOf(segments.values());
    }

    private void applyOperation(LogKey key, LogOperation operation) {
        long segmentId = operation.segmentId();
        SegmentRow segment = segments.get(segmentId);
        if (operation instanceof LogOperation.CreateSegment create) {
            if (segments.putIfAbsent(segmentId, SegmentTransition.createRow(create)) != null) {
                addCorruption(key, "it creates segment " + segmentId + ", which exists");
            }
        } else if (segment == null || (segment.isDeleted() && !operation.canFollowDeletion())) {
            addCorruption(key, "it changes segment " + segmentId + ", which does not exist");
        } else {
            if (operation instanceof LogOperation.AppendData append && append.offset() != segment.length()) {
                findings.addGap(segmentId, key + " appends", segment.length(), append.offset());
            }
            try {
                SegmentRow next = SegmentTransition.apply(segment, operation, /* commitTimeMillis= */ 0);
                segments.compute(segmentId, (_, _) -> next.isPurged() ? null : next);
            } catch (IllegalArgumentException invalidRow) {
                addCorruption(key, operation + " is invalid: " + invalidRow.getMessage());
            }
        }
    }

    private void addCorruption(LogKey key, String reason) {
        findings.addProblem(Problem.Type.CORRUPT, key.format(), reason);
    }
}
