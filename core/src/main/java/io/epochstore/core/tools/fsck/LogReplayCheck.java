package io.epochstore.core.tools.fsck;

import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.tools.fsck.FsckReport.Segment;
import io.epochstore.core.tools.inspect.ContainerInspector;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that the live log continues each segment exactly where the tables end it. */
final class LogReplayCheck {
    private final Findings findings;
    private final ContainerInspector inspector;
    private final Map<Long, Segment> segments = new TreeMap<>();

    LogReplayCheck(ContainerInspector inspector, Findings findings) {
        this.findings = findings;
        this.inspector = inspector;
    }

    /** Returns the segments that exist at the end of the live log. */
    List<Segment> replayLiveLog() {
        List<SegmentRow> rows = inspector.runQuery(version -> version.metadata()
                .scanSegments(0)
                .filter(row -> !row.isDeleted())
                .toList());
        rows.forEach(row -> putSegment(row.segmentId(), row.name(), row.startOffset(), row.length()));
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
        Segment segment = segments.get(segmentId);
        if (segment == null) {
            if (operation instanceof LogOperation.CreateSegment create) {
                putSegment(segmentId, create.name(), 0, 0);
            } else {
                findings.addProblem(
                        Problem.Type.CORRUPT,
                        key.format(),
                        "it changes segment " + segmentId + ", which does not exist");
            }
            return;
        }
        switch (operation) {
            case LogOperation.AppendData append -> {
                if (append.offset() != segment.length()) {
                    findings.addGap(segmentId, key + " appends", segment.length(), append.offset());
                }
                putSegment(segmentId, segment.name(), segment.startOffset(), append.getEndOffset());
            }
            case LogOperation.TruncateSegment truncate ->
                putSegment(segmentId, segment.name(), truncate.startOffset(), segment.length());
            case LogOperation.DeleteSegment _ -> segments.remove(segmentId);
            case LogOperation.CreateSegment _ ->
                findings.addProblem(
                        Problem.Type.CORRUPT, key.format(), "it creates segment " + segmentId + ", which exists");
            case LogOperation.OpenWriter _,
                    LogOperation.RemoveWriter _,
                    LogOperation.SealSegment _,
                    LogOperation.SetRetention _ -> {}
        }
    }

    private void putSegment(long segmentId, String name, long startOffset, long length) {
        segments.put(segmentId, new Segment(segmentId, name, startOffset, length));
    }
}
