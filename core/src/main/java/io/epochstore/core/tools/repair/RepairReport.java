package io.epochstore.core.tools.repair;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.tools.fsck.FsckReport;
import io.epochstore.core.tools.fsck.Problem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one repair of one container has done, or in a dry run would do.
 *
 * @param epoch the epoch whose record commits the repair, or 0 if it needs none
 * @param createdSeals missing permanent seals that were created again
 * @param lostRanges bytes of which no copy survives, except those that an earlier repair has reported
 * @param segmentsMayBeMissing whether a lost object may have held the only evidence of a whole segment
 * @param quarantinedObjects the releasable objects that this repair has quarantined
 * @param releasedObjects the objects whose quarantine it has ended
 */
public record RepairReport(
        int containerId,
        boolean dryRun,
        long epoch,
        List<Problem> damagedObjects,
        List<String> createdSeals,
        List<FsckReport.LostRange> lostRanges,
        List<UncertainSegment> uncertainSegments,
        boolean segmentsMayBeMissing,
        List<FsckReport.QuarantinedObject> quarantinedObjects,
        List<String> releasedObjects,
        long copiedBytes) {
    /**
     * A segment on which a lost object may have held operations.
     *
     * @param nameLost whether {@code name} is a substitute
     * @param tailUncertain whether appends from {@code length} on, or a seal, may be lost
     * @param startUncertain whether a truncation or the segment's deletion may be lost
     * @param assumedTruncatedBytes the bytes before {@code startOffset} that no chunk holds, and whose truncation no row proves
     * @param writersUncertain whether a writer's last sequence may be too low
     * @param sealedByRepair whether the segment was open, and is now sealed
     * @param clearedRetention the last known policy, if it may be outdated and was therefore removed
     */
    public record UncertainSegment(
            long segmentId,
            String name,
            long startOffset,
            long length,
            boolean nameLost,
            boolean tailUncertain,
            boolean startUncertain,
            long assumedTruncatedBytes,
            boolean writersUncertain,
            boolean sealedByRepair,
            @Nullable RetentionPolicy clearedRetention) {}
}
