package io.epochstore.repair;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.history.HistoryReport;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What one repair of one container has done, or in a dry run would do. Segment ids are public ones, except in lost+found.
 *
 * @param epoch the epoch whose record commits the repair, or 0 if it needs none or is a dry run
 * @param createdSeals missing permanent seals that were created again
 * @param lostRanges bytes of which no copy survives, except those that an earlier repair has reported
 * @param suspendedSegments those that this repair has suspended, or whose suspension it has widened
 * @param uncertainRecoverableNames the deleted segments in their grace period whose attributes or last appends may be lost
 * @param segmentsMayBeMissing whether a lost object may have held the only trace of a whole segment
 * @param lostAndFound the entries that this repair has added
 * @param renewedSegments those that have a new id: the reopened ones, or all in a foreign copy. A dry run omits them
 * @param released whether the pins of earlier repairs have ended
 * @param recoveredBytes bytes that an earlier repair lacked, and that are readable again
 */
public record RepairReport(
        int containerId,
        boolean dryRun,
        long epoch,
        List<Problem> damagedObjects,
        List<String> createdSeals,
        List<FsckReport.LostRange> lostRanges,
        List<FsckReport.SuspendedSegment> suspendedSegments,
        List<String> uncertainRecoverableNames,
        boolean segmentsMayBeMissing,
        List<FsckReport.LostAndFoundEntry> lostAndFound,
        List<ResolvedSegment> resolvedSegments,
        List<HistoryReport.ForkedSegment> renewedSegments,
        boolean released,
        long recoveredBytes,
        long copiedBytes) {
    /** A segment whose suspension has ended, with the id and the last known retention policy that it had. */
    public record ResolvedSegment(long segmentId, String name, long length, RetentionPolicy retention) {}

    static RepairReport ofCreatedSeals(int containerId, boolean dryRun, List<Problem> missingSeals) {
        return new RepairReport(
                containerId,
                dryRun,
                0,
                missingSeals,
                missingSeals.stream().map(Problem::subject).toList(),
                List.of(),
                List.of(),
                List.of(),
                false,
                List.of(),
                List.of(),
                List.of(),
                false,
                0,
                0);
    }

    /** Returns this report with what {@code commit} states. The renewed ids replace the previous ones, except as resolved. */
    RepairReport withCommit(HistoryReport commit) {
        Map<Long, Long> newIds = commit.segments().stream()
                .collect(Collectors.toMap(
                        HistoryReport.ForkedSegment::previousId, HistoryReport.ForkedSegment::segmentId));
        return new RepairReport(
                containerId,
                dryRun,
                commit.firstEpoch(),
                damagedObjects,
                createdSeals,
                lostRanges.stream()
                        .map(range -> range.withSegmentId(newIds.getOrDefault(range.segmentId(), range.segmentId())))
                        .toList(),
                suspendedSegments.stream()
                        .map(segment ->
                                segment.withSegmentId(newIds.getOrDefault(segment.segmentId(), segment.segmentId())))
                        .toList(),
                uncertainRecoverableNames,
                segmentsMayBeMissing,
                lostAndFound,
                resolvedSegments,
                commit.segments(),
                released,
                recoveredBytes,
                copiedBytes);
    }
}
