package io.epochstore.core.fsck;

import io.epochstore.core.fsck.ContainerInspector.Version;
import io.epochstore.core.fsck.FsckReport.Segment;
import io.epochstore.core.log.LogOperation;
import io.epochstore.core.log.SegmentOperations;
import io.epochstore.core.metadata.SegmentRow;
import java.util.Optional;
import java.util.stream.Stream;

/** Queries about one segment in a version's tables and live log. All methods block. */
final class SegmentLookup {
    private SegmentLookup() {}

    /** Returns the segment that has {@code name} at the end of the live log. */
    static Optional<Segment> findByName(Version version, String name) {
        return streamControlOperations(version)
                .filter(operation -> operation instanceof LogOperation.CreateSegment create
                        && create.name().equals(name))
                .map(LogOperation::segmentId)
                .reduce((_, later) -> later)
                .or(() -> version.metadata().getSegmentId(name))
                .flatMap(segmentId -> replaySegment(version, segmentId, name));
    }

    /** Scans the ranges that end after {@code offset}, in offset order. */
    static Stream<StoredRange> scanRanges(Version version, long segmentId, long offset) {
        return Stream.concat(
                version.metadata()
                        .scanExtents(segmentId, offset)
                        .map(extent -> new StoredRange.Checkpointed(extent.getLocation())),
                streamLogParts(version, segmentId)
                        .filter(part -> part.payloadLength() > 0 && part.getEndOffset() > offset)
                        .map(StoredRange.Logged::new));
    }

    private static Optional<Segment> replaySegment(Version version, long segmentId, String name) {
        Optional<SegmentRow> row = version.metadata().getSegment(segmentId);
        long startOffset = row.map(SegmentRow::startOffset).orElse(0L);
        long length = row.map(SegmentRow::length).orElse(0L);
        for (SegmentOperations part : streamLogParts(version, segmentId).toList()) {
            length = Math.max(length, part.getEndOffset());
            for (LogOperation operation : part.getControlOperations()) {
                if (operation instanceof LogOperation.TruncateSegment truncate) {
                    startOffset = Math.max(startOffset, truncate.startOffset());
                } else if (operation instanceof LogOperation.DeleteSegment) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(new Segment(segmentId, name, startOffset, length));
    }

    private static Stream<LogOperation> streamControlOperations(Version version) {
        return version.liveLog().stream().flatMap(header -> header.getControlOperations().stream());
    }

    private static Stream<SegmentOperations> streamLogParts(Version version, long segmentId) {
        return version.liveLog().stream().flatMap(header -> header.findSegment(segmentId).stream());
    }
}
