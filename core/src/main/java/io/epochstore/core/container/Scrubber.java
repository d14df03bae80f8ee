package io.epochstore.core.container;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.TableRewrite;
import io.epochstore.core.maintenance.audit.Auditor;
import io.epochstore.core.maintenance.compaction.Compactor;
import io.epochstore.core.maintenance.gc.Collector;
import io.epochstore.core.maintenance.gc.Marker;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.state.segment.Rejections;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * Removes every trace of the segments that are purged when it starts. Its methods block. {@code model/erasure.pml} models it.
 *
 * <p>It knows neither their ids nor their names, and stores no progress, so any owner can repeat it after a failure.
 */
record Scrubber(
        MaintenanceContext context,
        Marker marker,
        Compactor compactor,
        Collector collector,
        Auditor auditor,
        Duration pollInterval) {
    /** Another round is needed only if a pack's extent was truncated during the previous one. */
    private static final int MAX_COMPACTION_ROUNDS = 8;

    /** One scrub with its progress, which outlasts a renewal of the epoch. */
    static final class Request {
        private final long auditToken;
        /** Extents are most of the tables, and hold no user text. */
        private final TableRewrite rewrite = new TableRewrite(chunk ->
                Table.ofKey(chunk.firstKey()) != Table.EXTENTS || Table.ofKey(chunk.lastKey()) != Table.EXTENTS);

        private volatile boolean arePacksEmptied;

        Request(long auditToken) {
            this.auditToken = auditToken;
        }
    }

    /** See {@link RemovalStore#scrubObjects}. */
    void scrubObjects(Request request) {
        Rejections.checkAtLeast("auditToken", request.auditToken, 1);
        if (!request.arePacksEmptied) {
            emptyPacks();
            request.arePacksEmptied = true;
        }
        context.host().rewriteTables(request.rewrite);
        awaitBackupPins();
        // A pin that ends after this check would leave objects that the audit has skipped.
        verifyNothingIsKept();
        // An object that a fenced owner or a repeated PUT has created has no mark.
        auditor.auditEpochs(Format.FIRST_EPOCH, request.auditToken);
        // That audit may have omitted a log bucket, also in an earlier attempt with the same token.
        auditor.auditLogBuckets();
        collector.collectAll();
        collector.verifyNoMarkSkipped();
        // The collector itself can quarantine a log chunk.
        verifyNothingIsKept();
    }

    /** A pack does not record whose extents it has lost, so every one with unreferenced bytes must go. */
    private void emptyPacks() {
        markAndCompact();
        List<PackKey> packs = readRows(rows -> rows.scanPacks()
                .filter(pack -> pack.computeUnreferencedBytes() > 0)
                .map(PackRow::key)
                .toList());
        for (int round = 0;
                readRows(rows -> packs.stream().anyMatch(rows::isReferenced)
                        || rows.scanDamagedExtents().findAny().isPresent());
                round++) {
            if (round == MAX_COMPACTION_ROUNDS) {
                throw new ContainerException(
                        ErrorCode.OVERLOADED,
                        "a pack or log chunk is still referenced after " + round + " compactions");
            }
            markAndCompact();
        }
    }

    private void markAndCompact() {
        context.host().checkpointNow();
        marker.markAll();
        compactor.compactNow();
    }

    /** A later pin selects a version without such objects. */
    private void awaitBackupPins() {
        List<Long> pinIds = readRows(rows -> rows.scanPins()
                .filter(pin -> pin.holder() == PinRow.Holder.BACKUP)
                .map(PinRow::pinId)
                .toList());
        while (readRows(rows -> pinIds.stream()
                .anyMatch(pinId ->
                        rows.getPin(pinId).filter(pin -> !pin.released()).isPresent()))) {
            context.getScheduler().sleep(pollInterval);
        }
    }

    /** These pins end only when an operator decides so. */
    private void verifyNothingIsKept() {
        readRows(rows -> rows.scanPins()
                        .filter(pin -> !pin.released() && pin.holder() != PinRow.Holder.BACKUP)
                        .filter(pin -> pin.pinId() != PinRow.UNPROVED_COPY_ID)
                        .filter(pin -> pin.holder() != PinRow.Holder.QUARANTINE
                                || rows.scanQuarantine().anyMatch(row -> !row.permanent()))
                        .findFirst())
                .ifPresent(pin -> {
                    throw new ContainerException(
                            ErrorCode.SEGMENT_HELD,
                            "pin %s of container %s may keep copies of the erased bytes; run 'epochstore %s', and erase again"
                                    .formatted(
                                            pin.pinId(),
                                            context.store().containerId(),
                                            pin.holder() == PinRow.Holder.RESTORE
                                                    ? "pin release " + pin.pinId()
                                                    : "repair release"));
                });
    }

    private <T> T readRows(Function<MetadataView, T> query) {
        return context.host().readDurable(version -> query.apply(version.metadata()));
    }
}
