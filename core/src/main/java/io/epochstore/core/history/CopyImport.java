package io.epochstore.core.history;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.ImportRecords;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.HistoryBoundary;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a history in one container of a store that another tool has copied, before the container has an owner. One task uses
 * it; all methods block. An interrupted import is repeated.
 *
 * <p>A consistent copy continues with new segment ids. In any other, the import only ends the old history, so that neither an
 * owner nor a background job runs before {@code repair} has started the new one.
 */
public record CopyImport(ContainerStore store, Environment environment, TableStore tables, String author) {
    private static final Logger LOG = LoggerFactory.getLogger(CopyImport.class);
    private static final Duration UNREACHABLE_BUCKET_DELAY = Duration.ofSeconds(2);
    private static final String PIN_REASON = "unreferenced chunks of an imported copy";

    /** Returns the id of the store's latest accepted restore, unless a history of this container has begun since. */
    public OptionalLong findPendingImport() {
        OptionalLong importId =
                store.rereadOnFailure(new ImportRecords(store.objects(), store.clusterId())::findLatestId);
        return importId.isPresent() && !isComplete(importId.getAsLong()) ? importId : OptionalLong.empty();
    }

    /** Imports the container, or ends its history if the copy is inconsistent. Does nothing if another process has imported it. */
    public void importContainer(long importId) {
        while (true) {
            CopyInspection inspection = null;
            RecoveredState state;
            try {
                state = orEmptyState(HistoryBoundary.recoverLastState(store, environment));
                inspection = new CopyInspection(store, environment.scheduler(), tables, state);
                inspection.verifyCopy();
            } catch (CorruptObjectException inconsistency) {
                if (isInUnreachableBucket(inconsistency.getKey())) {
                    environment.scheduler().sleep(UNREACHABLE_BUCKET_DELAY);
                    continue;
                }
                if (inconsistency.isRefused()) {
                    throw inconsistency;
                }
                // A second attempt would replace that of a running repair.
                if (!hasBegun(importId)) {
                    var _ = NewHistory.beginImport(
                            store,
                            environment,
                            author,
                            inspection == null ? 0 : inspection.getHighestEpoch(),
                            importId);
                }
                LOG.error(
                        "The copy of container {} is inconsistent, and opens after 'epochstore repair': {}",
                        store.containerId(),
                        inconsistency.getMessage());
                return;
            }
            if (isComplete(importId)) {
                return;
            }
            NewHistory history =
                    NewHistory.beginImport(store, environment, author, inspection.getHighestEpoch(), importId);
            // An owner may have written between the inspection and its fence.
            RecoveredState fenced = orEmptyState(history.recoverEndedEpoch());
            if (fenced.journal().equals(state.journal()) && fenced.getLogEnd() == state.getLogEnd()) {
                commitHistory(history, fenced, inspection.getSpareChunks());
                return;
            }
        }
    }

    private void commitHistory(NewHistory history, RecoveredState state, List<ChunkKey> spareChunks) {
        history.omitSegmentsFromReport();
        history.setCopyProved(isFinal(state));
        HistoryReport report =
                history.commit(state, IdRenewal.ALL, rows -> pinChunks(rows, spareChunks, history.getFirstEpoch()));
        LOG.info(
                "Container {} continues epoch {} of its copy in epoch {}, with new segment ids",
                store.containerId(),
                report.parentEpoch(),
                report.firstEpoch());
    }

    /**
     * Returns whether seals follow the journal and the log of {@code state}. Epoch records are permanent, so the original can then have
     * acknowledged further operations only after the copying began.
     */
    private boolean isFinal(RecoveredState state) {
        JournalState journal = state.journal();
        return journal.epoch() < Format.FIRST_EPOCH
                || (isSealed(journal.getJournalKey(journal.offset() + 1))
                        && journal.listLogCopies(state.getLogEnd()).stream()
                                .filter(copy -> store.buckets().isReachable(copy.bucket()))
                                .anyMatch(this::isSealed));
    }

    private boolean isSealed(SystemChunkKey slot) {
        try {
            return LossProof.readSlot(store, slot) instanceof Slot.Sealed;
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    /** The inspection reads no payload, so a spare chunk may have the only intact copy of some bytes. */
    private void pinChunks(MetadataBatch rows, List<ChunkKey> spareChunks, long firstEpoch) {
        if (spareChunks.isEmpty()) {
            return;
        }
        boolean areAllListed = spareChunks.size() < CopyInspection.MAX_LISTED_SPARE_CHUNKS;
        rows.putPin(PinRow.of(
                firstEpoch,
                PinRow.Holder.RESTORE,
                areAllListed ? new PinSelector.ListedKeys() : new PinSelector.EarlierEpochs(firstEpoch),
                PIN_REASON,
                store.getTimeMillis(environment.clock())));
        if (areAllListed) {
            spareChunks.forEach(key -> rows.pinKey(firstEpoch, key, PIN_REASON));
        }
    }

    /** The original may have used a container that has no epoch in the copy, so that one needs a history too. */
    private RecoveredState orEmptyState(Optional<RecoveredState> state) {
        return state.orElseGet(() -> new RecoveredState(
                new JournalState(store.containerId(), 0, 0, List.of(), List.of(), 0, List.of(), List.of()), List.of()));
    }

    /** A log chunk that the other buckets lack is unavailable, and not lost, while its last bucket is down. */
    private boolean isInUnreachableBucket(String key) {
        return ChunkKey.parse(key).orElse(null) instanceof LogKey copy
                && !store.buckets().isReachable(copy.bucket());
    }

    private boolean isComplete(long importId) {
        return hasBegun(importId) && !HistoryBoundary.hasUnfinishedImport(store, environment);
    }

    private boolean hasBegun(long importId) {
        return new HistoryRecords(store).readAll().stream().anyMatch(start -> start.importId() == importId);
    }
}
