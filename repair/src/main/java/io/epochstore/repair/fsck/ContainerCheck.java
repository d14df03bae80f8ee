package io.epochstore.repair.fsck;

import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.recovery.CollectedJournal;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.IntentCheck;
import io.epochstore.repair.fsck.FsckCheckpoint.Phase;
import io.epochstore.repair.fsck.FsckCheckpoint.Position;
import io.epochstore.repair.fsck.FsckCheckpoint.Total;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** Runs the phases of one container's check, from the position of its latest checkpoint on. */
record ContainerCheck(CheckContext context, boolean findsLeaks, Consumer<List<FsckReport.Segment>> onSegments) {
    /** Returns false if damaged metadata ended the check early. Blocks. */
    boolean runPhases() {
        Findings findings = context.findings();
        if (findings.getPosition().phase() == Phase.METADATA) {
            new TailCheck(context).verifyEnds();
            var systemCheck = new SystemChunkCheck(context);
            systemCheck.verifyLogPayloads();
            boolean intact = systemCheck.verifyTables() && systemCheck.verifyEpochRecords();
            verifyIntents();
            if (!intact) {
                return false;
            }
            verifyExtents(verifyRows());
        } else if (findings.getPosition().phase() == Phase.EXTENTS) {
            // The checkpoint already has the findings of a replay.
            verifyExtents(new LogReplayCheck(context.inspector(), findings.createEmptyCopy()).replayLiveLog());
        }
        if (findsLeaks) {
            new ListingCheck(context).findLeaks(findings.getPosition());
        }
        return true;
    }

    private void verifyIntents() {
        ContainerInspector inspector = context.inspector();
        CollectedJournal.findLoss(inspector.getStore(), inspector.getVersion().journal())
                .filter(_ -> !inspector
                        .getStore()
                        .isSuperseded(inspector.getVersion().journal().epoch()))
                .ifPresent(context.findings()::addDamage);
        var check = new IntentCheck(
                inspector.getStore(),
                context.environment().scheduler(),
                inspector.getVersion().journal());
        if (inspector.runQuery(check::findLoss).isPresent()) {
            // A live owner may have committed these bytes since the recovery.
            inspector.refreshVersion();
            inspector.runQuery(check::findLoss).ifPresent(context.findings()::addDamage);
        }
    }

    /** Returns the segments that exist or are recoverable at the end of the live log. */
    private List<SegmentRow> verifyRows() {
        Findings findings = context.findings();
        List<SegmentRow> rows = new LogReplayCheck(context.inspector(), findings).replayLiveLog();
        List<FsckReport.Segment> segments = rows.stream()
                .filter(row -> !row.isDeleted())
                .map(row -> new FsckReport.Segment(row.segmentId(), row.name(), row.startOffset(), row.length()))
                .toList();
        new PackCheck(context).verifyPacks();
        new ScheduleCheck(context).verifySegments();
        context.inspector()
                .runQuery(version -> version.metadata()
                        .scanQuarantine()
                        .filter(row -> !row.permanent())
                        .toList())
                .forEach(findings::addQuarantinedObject);
        context.inspector().runQuery(FsckReport.SuspendedSegment::listIn).forEach(findings::addSuspendedSegment);
        context.inspector()
                .runQuery(version -> version.metadata().scanLostAndFound().toList())
                .forEach(findings::addLostAndFoundEntry);
        new ListingCheck(context).verifyMarks();
        reportUnprovedCopy();

        findings.addToTotal(Total.SEGMENTS, segments.size());
        segments.forEach(
                segment -> findings.addToTotal(Total.RETAINED_BYTES, segment.length() - segment.startOffset()));
        findings.saveCheckpoint(Position.atStartOf(Phase.EXTENTS));
        onSegments.accept(segments);
        return rows;
    }

    private void reportUnprovedCopy() {
        context.inspector()
                .runQuery(version -> version.metadata().getPin(PinRow.UNPROVED_COPY_ID))
                .filter(pin -> !pin.released())
                .ifPresent(pin -> context.findings()
                        .addProblem(
                                Problem.Type.UNPROVED,
                                "container " + context.inspector().getStore().containerId(),
                                "the copy that was imported at %s is not a complete one of stopped nodes, so it may lack segments and appends from before the copying. Compare it with your sources, and run 'epochstore pin release %d'"
                                        .formatted(Instant.ofEpochMilli(pin.createTimeMillis()), pin.pinId())));
    }

    private void verifyExtents(List<SegmentRow> segments) {
        new ExtentCheck(context).verifySegments(segments, context.findings().getPosition());
        context.findings().saveCheckpoint(Position.atStartOf(Phase.LISTING));
    }
}
