package io.epochstore.repair.fsck;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.recovery.PositionReports;
import io.epochstore.core.recovery.SupersededEpoch;
import io.epochstore.core.tools.inspect.ContainerInspector;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds a {@link LossProof}, which only a listing is sure to show, and the loss that {@link PositionReports} prove. */
record TailCheck(CheckContext context) {
    /** Blocks. */
    void verifyEnds() {
        ContainerInspector inspector = context.inspector();
        if (inspector.getVersion().journal().epoch() < Format.FIRST_EPOCH) {
            return;
        }
        ContainerStore store = inspector.getStore();
        ContainerInspector.Version version = inspector.getVersion();
        List<List<SystemChunkKey>> listings = context.mapInParallel(
                List.of(version.getJournalEnd(), version.getLogEnd()), end -> LossProof.listSlotsAbove(store, end));
        verifyOpenEnd(ContainerInspector.Version::getJournalEnd, listings.getFirst());
        verifyOpenEnd(ContainerInspector.Version::getLogEnd, listings.getLast());
        new PositionReports(store, context.environment())
                .findLoss(version.journal().epoch())
                .ifPresent(context.findings()::addDamage);
        List<SystemChunkKey> ends =
                context.mapInParallel(selectSupersededEpochs(), epoch -> SupersededEpoch.read(store, epoch)).stream()
                        .flatMap(Optional::stream)
                        .flatMap(epoch -> epoch.listSealedEnds().stream())
                        .filter(end -> !isQuarantined(end))
                        .toList();
        context.mapInParallel(ends, end -> LossProof.findFirst(store, end, LossProof.listSlotsAbove(store, end)))
                .forEach(proof -> proof.map(LossProof::toException).ifPresent(context.findings()::addDamage));
    }

    /** The owner may be writing, so a listed slot counts only against an end that is recovered after the listing. */
    private void verifyOpenEnd(
            Function<ContainerInspector.Version, SystemChunkKey> getEnd, List<SystemChunkKey> slots) {
        ContainerInspector inspector = context.inspector();
        ContainerStore store = inspector.getStore();
        if (slots.isEmpty()) {
            return;
        }
        try {
            var _ = store.rereadOnFailure(() -> {
                inspector.refreshVersion();
                SystemChunkKey end = getEnd.apply(inspector.getVersion());
                if (end.epoch() == slots.getFirst().epoch()
                        && EpochRecord.read(store, end.epoch())
                                .filter(EpochRecord::isSkipped)
                                .isEmpty()) {
                    LossProof.findFirst(store, end, slots).ifPresent(proof -> {
                        throw proof.toException();
                    });
                }
                return end;
            });
        } catch (CorruptObjectException loss) {
            context.findings().addDamage(loss);
        }
    }

    /** Returns the previous epoch, and those with a marked or quarantined slot. A proof in any other is reported as leaked. */
    private List<Long> selectSupersededEpochs() {
        List<Long> epochs = context.inspector().runQuery(version -> {
            long latestEpoch = version.journal().epoch();
            Stream<Long> slotEpochs = Stream.concat(
                            version.journal().garbage().stream().map(GarbageRange::firstKey),
                            version.metadata()
                                    .scanQuarantine()
                                    .filter(row -> !row.permanent())
                                    .map(QuarantineRow::key))
                    .flatMap(key -> LossProof.asSlot(key).stream())
                    .map(ChunkKey::epoch);
            return Stream.concat(Stream.of(latestEpoch - 1), slotEpochs)
                    .filter(epoch -> epoch >= context.options().firstEpoch()
                            && epoch < latestEpoch
                            && Format.isSameHistory(epoch, latestEpoch))
                    .distinct()
                    .toList();
        });
        int containerId = context.inspector().getStore().containerId();
        return epochs.stream()
                .filter(epoch -> !isQuarantined(new EpochKey(containerId, epoch + 1)))
                .toList();
    }

    private boolean isQuarantined(ChunkKey key) {
        return context.inspector().runQuery(version -> version.metadata().isQuarantined(key));
    }
}
