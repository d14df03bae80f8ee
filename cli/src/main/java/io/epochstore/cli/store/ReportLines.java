package io.epochstore.cli.store;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.repair.RepairReport;
import io.epochstore.repair.UnresolvedItems;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import java.util.ArrayList;
import java.util.List;

/** The text form of the findings of {@code fsck} and {@code repair}: one line each, which starts with its kind. */
final class ReportLines {
    private ReportLines() {}

    static String formatProblem(Problem problem) {
        // An unknown key can contain any character.
        return "%s %s: %s".formatted(problem.type(), problem.subject().replaceAll("\\p{Cc}", "?"), problem.detail());
    }

    static String formatLostRange(FsckReport.LostRange range) {
        return "LOST segment %d '%s': offsets %d to %d, with %s"
                .formatted(range.segmentId(), range.name(), range.startOffset(), range.endOffset(), range.key());
    }

    static String formatQuarantinedObject(FsckReport.QuarantinedObject object) {
        return "QUARANTINED %s: %s".formatted(object.key(), object.reason());
    }

    static String formatSuspendedSegment(FsckReport.SuspendedSegment segment) {
        return "SUSPENDED segment %d '%s': %sa truncation beyond offset %d, the deletion or another change may be lost%s"
                .formatted(
                        segment.segmentId(),
                        segment.name(),
                        segment.unproved() == Suspension.APPENDS
                                ? "appends from offset " + segment.length() + " on, writer sequences, "
                                : "",
                        segment.startOffset(),
                        formatRetention(segment.retention()));
    }

    static String formatLostAndFoundEntry(FsckReport.LostAndFoundEntry entry) {
        return "LOST+FOUND %s stored id %d%s: offsets %d to %d, in %s"
                .formatted(
                        entry.reason(),
                        entry.storedId(),
                        entry.name().isEmpty() ? "" : " '" + entry.name() + "'",
                        entry.startOffset(),
                        entry.endOffset(),
                        entry.key());
    }

    static String formatUnresolvedItems(UnresolvedItems items) {
        List<String> lines = new ArrayList<>();
        items.suspendedSegments().forEach(segment -> lines.add(formatSuspendedSegment(segment)));
        items.lostAndFound().forEach(entry -> lines.add(formatLostAndFoundEntry(entry)));
        if (items.pinned()) {
            lines.add(formatPin(items.containerId()));
        }
        return String.join(System.lineSeparator(), lines);
    }

    static String formatRepair(RepairReport report) {
        List<String> lines = new ArrayList<>();
        lines.add("Container %d %s%s%s"
                .formatted(
                        report.containerId(),
                        report.dryRun() ? "would be repaired" : "is repaired",
                        report.createdSeals().isEmpty() ? ", with %d bytes copied".formatted(report.copiedBytes()) : "",
                        report.recoveredBytes() == 0
                                ? ""
                                : " and %d lost bytes recovered".formatted(report.recoveredBytes())));
        report.damagedObjects().forEach(problem -> lines.add(formatProblem(problem)));
        report.createdSeals().forEach(key -> lines.add("CREATED " + key + ": a permanent seal"));
        report.lostRanges().forEach(range -> lines.add(formatLostRange(range)));
        report.suspendedSegments().forEach(segment -> lines.add(formatSuspendedSegment(segment)));
        report.uncertainRecoverableNames()
                .forEach(name -> lines.add(
                        "UNCERTAIN deleted segment '%s': its recovery may lack attributes or the last appends, and needs 'epochstore repair resolve'"
                                .formatted(name)));
        if (report.segmentsMayBeMissing()) {
            lines.add("UNCERTAIN container " + report.containerId()
                    + ": a segment is lost if only a damaged object recorded it");
        }
        report.lostAndFound().forEach(entry -> lines.add(formatLostAndFoundEntry(entry)));
        report.resolvedSegments()
                .forEach(segment -> lines.add("RESOLVED segment %d '%s' at length %d%s"
                        .formatted(
                                segment.segmentId(),
                                segment.name(),
                                segment.length(),
                                formatRetention(segment.retention()))));
        report.renewedSegments()
                .forEach(segment ->
                        lines.add("RENEWED segment %d '%s': its id is %d from now on, and the old one ends at offset %d"
                                .formatted(
                                        segment.previousId(),
                                        segment.name(),
                                        segment.segmentId(),
                                        segment.forkLength())));
        if (report.createdSeals().isEmpty()) {
            lines.add(
                    report.released()
                            ? "RELEASED container " + report.containerId()
                                    + ": the audit and the collector delete what no segment references"
                            : formatPin(report.containerId()));
        }
        return String.join(System.lineSeparator(), lines);
    }

    private static String formatPin(int containerId) {
        return "PINNED container " + containerId + ": its earlier objects stay until 'epochstore repair release'";
    }

    private static String formatRetention(RetentionPolicy retention) {
        return retention.equals(RetentionPolicy.KEEP_ALL)
                ? ""
                : " (last known retention: maxAgeMillis=%d maxSizeBytes=%d)"
                        .formatted(retention.maxAgeMillis(), retention.maxSizeBytes());
    }
}
