package io.epochstore.cli.store;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.tools.fsck.FsckReport;
import io.epochstore.core.tools.fsck.Problem;
import io.epochstore.core.tools.repair.RepairReport;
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

    static String formatRepair(RepairReport report) {
        List<String> lines = new ArrayList<>();
        lines.add("Container %d %s%s"
                .formatted(
                        report.containerId(),
                        report.dryRun() ? "would be repaired" : "is repaired",
                        report.epoch() == 0 ? "" : ", with %d bytes copied".formatted(report.copiedBytes())));
        report.damagedObjects().forEach(problem -> lines.add(formatProblem(problem)));
        report.createdSeals().forEach(key -> lines.add("CREATED " + key + ": a permanent seal"));
        report.lostRanges().forEach(range -> lines.add(formatLostRange(range)));
        report.uncertainSegments().forEach(segment -> lines.add(formatUncertainSegment(segment)));
        if (report.segmentsMayBeMissing()) {
            lines.add("UNCERTAIN container " + report.containerId()
                    + ": a segment is lost if only a damaged object recorded it");
        }
        report.quarantinedObjects().forEach(object -> lines.add(formatQuarantinedObject(object)));
        report.releasedObjects().forEach(key -> lines.add("RELEASED " + key + ": the collector will delete it"));
        return String.join(System.lineSeparator(), lines);
    }

    private static String formatUncertainSegment(RepairReport.UncertainSegment segment) {
        List<String> facts = new ArrayList<>();
        if (segment.nameLost()) {
            facts.add("its name is lost");
        }
        if (segment.tailUncertain()) {
            facts.add("appends from offset " + segment.length() + " on may be lost");
        }
        if (segment.startUncertain()) {
            facts.add("a deletion, or a truncation beyond offset " + segment.startOffset() + ", may be lost");
        }
        if (segment.assumedTruncatedBytes() > 0) {
            facts.add("no chunk holds offsets %d to %d, which were truncated or are lost"
                    .formatted(segment.startOffset() - segment.assumedTruncatedBytes(), segment.startOffset()));
        }
        if (segment.writersUncertain()) {
            facts.add("writer sequences may be outdated");
        }
        if (segment.sealedByRepair()) {
            facts.add("sealed");
        }
        RetentionPolicy retention = segment.clearedRetention();
        if (RetentionPolicy.KEEP_ALL.equals(retention)) {
            facts.add("a retention policy may be lost");
        } else if (retention != null) {
            facts.add("retention cleared (last known: maxAgeMillis=%d maxSizeBytes=%d)"
                    .formatted(retention.maxAgeMillis(), retention.maxSizeBytes()));
        }
        return "UNCERTAIN segment %d '%s': %s".formatted(segment.segmentId(), segment.name(), String.join("; ", facts));
    }
}
