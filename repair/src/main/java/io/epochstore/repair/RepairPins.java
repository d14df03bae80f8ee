package io.epochstore.repair;

import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.maintenance.audit.Auditor;
import java.util.Optional;

/** The pin that keeps the objects from before a repair. All repairs of a container share it. Methods block. */
final class RepairPins {
    private static final String REASON = "objects from before a repair";

    private RepairPins() {}

    /** Returns whether {@link #releasePins} would let the collector delete anything. */
    static boolean hasReleasablePin(MetadataView rows) {
        return findRepairPin(rows).isPresent() || rows.scanQuarantine().anyMatch(row -> !row.permanent());
    }

    /** Pins every key up to the epoch of the repair, whose own chunks may be in lost+found. */
    static void pinEarlierEpochs(RepairContext context, MetadataBatch rows, long repairEpoch) {
        Optional<PinRow> earlier = findRepairPin(rows);
        rows.putPin(PinRow.of(
                earlier.map(PinRow::pinId)
                        .orElseGet(() -> context.getEnvironment().random().nextLong(1, Long.MAX_VALUE)),
                PinRow.Holder.REPAIR,
                new PinSelector.EarlierEpochs(repairEpoch + 1),
                REASON,
                earlier.map(PinRow::createTimeMillis).orElseGet(context::getTimeMillis)));
    }

    /** Creates the pins of a promotion and of an unproved import again if their rows may be lost. Only the operator knows whether they existed. */
    static void replaceLostPins(RepairContext context, Ancestry ancestry, SurvivingRows surviving, MetadataBatch rows) {
        if (surviving.mayLackInitialPin(PinRow.PROMOTION_ID)) {
            ancestry.findRestoredEpoch()
                    .ifPresent(epoch -> rows.putPin(PinRow.of(
                            PinRow.PROMOTION_ID,
                            PinRow.Holder.RESTORE,
                            new PinSelector.EarlierEpochs(epoch),
                            "a repair may have lost this pin, which keeps the backups of a promoted repository",
                            context.getTimeMillis())));
        }
        if (ancestry.hasImport() && surviving.mayLackInitialPin(PinRow.UNPROVED_COPY_ID)) {
            rows.putPin(PinRow.of(
                    PinRow.UNPROVED_COPY_ID,
                    PinRow.Holder.RESTORE,
                    new PinSelector.ListedKeys(),
                    "a repair may have lost this pin, which states that the imported copy may lack acknowledged appends",
                    context.getTimeMillis()));
        }
    }

    /** Ends the repair's pin and the quarantine. No mark names their objects, so this also requests an audit. */
    static void releasePins(RepairContext context, MetadataBatch rows) {
        findRepairPin(rows).ifPresent(pin -> rows.releasePin(pin.pinId()));
        if (rows.getCounter(Counter.RULES_UNPROVED) != 0) {
            rows.putCounter(Counter.RULES_UNPROVED, 0);
        }
        rows.scanQuarantine().filter(row -> !row.permanent()).toList().forEach(row -> rows.deleteQuarantine(row.key()));
        rows.putAuditState(Auditor.addFullAudit(
                rows.getAuditState(), context.getEnvironment().random().nextLong()));
    }

    private static Optional<PinRow> findRepairPin(MetadataView rows) {
        return rows.scanPins()
                .filter(pin -> pin.holder() == PinRow.Holder.REPAIR && !pin.released())
                .findFirst();
    }
}
