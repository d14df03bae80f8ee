package io.epochstore.core.write.command;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.state.epoch.DamageRegistry;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.write.command.Duplicate.AppendId;
import io.epochstore.core.write.command.Duplicate.Comparison;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Compares duplicates with their originals, while no command is applied. Blocks; single use.
 *
 * <p>Keeping the originals' offsets in memory would cost 32 KB for each writer that acknowledges nothing. The search starts with the
 * newest operation, so it finds an original before the same sequence of a removed writer.
 */
final class DuplicateLookup {
    /** No writer has this generation. */
    private static final long NO_GENERATION = -1;

    private final long epoch;
    private final SetMultimap<AppendId, Duplicate> unresolved = LinkedHashMultimap.create();
    private final Map<Duplicate, Comparison> outcomes = new HashMap<>();

    private DuplicateLookup(long epoch, List<Duplicate> duplicates) {
        this.epoch = epoch;
        duplicates.forEach(duplicate -> unresolved.put(duplicate.id(), duplicate));
    }

    /**
     * Returns the outcome of each of {@code duplicates}.
     *
     * @param uncommitted the applied operations that {@code state} may lack, in log order
     */
    static Function<Duplicate, Comparison> findOutcomes(
            CommittedState state, long epoch, List<LogHeader> uncommitted, List<Duplicate> duplicates) {
        var lookup = new DuplicateLookup(epoch, duplicates);
        lookup.searchLog(uncommitted, /* isUncommitted= */ true);
        try {
            var _ = state.read(lookup::searchSnapshot);
        } catch (CorruptObjectException failure) {
            // It is retryable, because it also reaches duplicates whose own rows are readable.
            var refusal = new Comparison(Command.toFailure(DamageRegistry.toMutationError(failure, Duration.ZERO)));
            lookup.unresolved.values().forEach(duplicate -> lookup.outcomes.put(duplicate, refusal));
        }
        return lookup::getOutcome;
    }

    /** A row of format 1, or one that a repair has rebuilt, can lack the original. */
    private Comparison getOutcome(Duplicate duplicate) {
        Comparison outcome = outcomes.get(duplicate);
        return outcome != null
                ? outcome
                : new Comparison(Command.toFailure(AppendRejections.newTooOld(
                        duplicate.id().writer(), duplicate.id().sequence())));
    }

    private DuplicateLookup searchSnapshot(Snapshot snapshot) {
        searchLog(Lists.transform(snapshot.log(), LiveChunk::getHeader), /* isUncommitted= */ false);
        ListMultimap<WriterKey, AppendId> idsByWriter = Multimaps.index(unresolved.keySet(), AppendId::writer);
        snapshot.tables()
                .forEachWriter(
                        idsByWriter.keySet(),
                        (key, found) -> found.ifPresent(row -> searchRow(row, idsByWriter.get(key))));
        return this;
    }

    private void searchLog(List<LogHeader> headers, boolean isUncommitted) {
        List<Long> segmentIds = unresolved.keySet().stream()
                .map(id -> id.writer().segmentId())
                .distinct()
                .toList();
        for (LogHeader header : headers.reversed()) {
            if (unresolved.isEmpty()) {
                return;
            }
            for (long segmentId : segmentIds) {
                header.findSegment(segmentId)
                        .ifPresent(section -> searchOperations(
                                section.decodeOperations(),
                                isUncommitted || header.key().epoch() < epoch));
            }
        }
    }

    private void searchOperations(List<LogOperation> operations, boolean mayLackReply) {
        for (LogOperation operation : operations.reversed()) {
            if (operation instanceof LogOperation.AppendData append) {
                resolveDuplicates(
                        new AppendId(append.getWriterKey(), append.sequence()),
                        append.offset(),
                        WriterRow.computeFingerprint(append.length(), append.crc32c()),
                        mayLackReply ? append.generation() : NO_GENERATION);
            } else if (operation instanceof LogOperation.ImportWriter imported) {
                WriterProgress progress = imported.progress();
                for (int index = 0; index < progress.recentOffsets().length(); index++) {
                    resolveDuplicates(
                            new AppendId(imported.getWriterKey(), progress.getFirstRetryableSequence() + index),
                            progress.recentOffsets().get(index),
                            progress.recentFingerprints().get(index),
                            NO_GENERATION);
                }
            }
        }
    }

    private void searchRow(WriterRow row, List<AppendId> ids) {
        for (AppendId id : ids) {
            row.findFingerprint(id.sequence())
                    .ifPresent(fingerprint -> resolveDuplicates(
                            id, row.findOffset(id.sequence()).orElseThrow(), fingerprint, NO_GENERATION));
        }
    }

    /**
     * A duplicate of {@code retransmittingGeneration} repeats what that generation had in flight at a takeover or a broken stream. All
     * writers send those at once, and reading their originals would extend the failover.
     */
    private void resolveDuplicates(AppendId id, long offset, long fingerprint, long retransmittingGeneration) {
        unresolved
                .removeAll(id)
                .forEach(duplicate -> outcomes.put(
                        duplicate,
                        new Comparison(
                                duplicate.compareWith(offset, fingerprint),
                                duplicate.generation() == retransmittingGeneration)));
    }
}
