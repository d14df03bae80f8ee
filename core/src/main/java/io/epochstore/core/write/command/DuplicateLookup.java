package io.epochstore.core.write.command;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.state.segment.WriterState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Finds the original offsets of duplicates in a snapshot. Blocks; single use.
 *
 * <p>The snapshot may also contain requests that were applied after a duplicate, and have since dropped its offset. The
 * duplicate has changed nothing and is still unanswered, so it is then refused as if it had arrived after them.
 */
final class DuplicateLookup {
    private final Snapshot snapshot;
    private final SetMultimap<AppendId, Duplicate> unresolved = LinkedHashMultimap.create();
    private final Map<Duplicate, Outcome<Long>> outcomes = new HashMap<>();
    private final Set<WriterKey> writerKeys = new HashSet<>();

    /** The position in the snapshot of each of {@code writerKeys} that the search has found. */
    private final Map<WriterKey, WriterPosition> positions = new HashMap<>();

    private record AppendId(WriterKey writer, long sequence) {}

    private record WriterPosition(long generation, long lastSequence) {
        static WriterPosition computeAfter(LogOperation.WriterOperation operation) {
            return switch (operation) {
                case LogOperation.AppendData append -> new WriterPosition(append.generation(), append.sequence());
                case LogOperation.OpenWriter open -> new WriterPosition(open.generation(), open.lastSequence());
                case LogOperation.ImportWriter imported ->
                    new WriterPosition(
                            imported.generation(), imported.progress().lastSequence());
                case LogOperation.RemoveWriter _ -> new WriterPosition(0, 0);
            };
        }

        boolean includesOriginal(Duplicate duplicate) {
            return generation == duplicate.generation() && lastSequence >= duplicate.sequence();
        }
    }

    private record Original(long generation, long offset, OptionalLong fingerprint) {
        Outcome<Long> compareWith(Duplicate duplicate) {
            if (fingerprint.isEmpty()) {
                return Command.toFailure(AppendRejections.newTooOld(duplicate.writer(), duplicate.sequence()));
            }
            return fingerprint.getAsLong() == duplicate.fingerprint()
                    ? new Outcome.Success<>(offset)
                    : Command.toFailure(
                            AppendRejections.newResendMismatch(duplicate.writer(), duplicate.sequence(), offset));
        }
    }

    private DuplicateLookup(Snapshot snapshot, List<Duplicate> duplicates) {
        this.snapshot = snapshot;
        duplicates.forEach(
                duplicate -> unresolved.put(new AppendId(duplicate.writer(), duplicate.sequence()), duplicate));
        duplicates.forEach(duplicate -> writerKeys.add(duplicate.writer()));
    }

    /** Returns an outcome for each of {@code duplicates}, whose originals must have committed. */
    static Map<Duplicate, Outcome<Long>> findOutcomes(Snapshot snapshot, List<Duplicate> duplicates) {
        var lookup = new DuplicateLookup(snapshot, duplicates);
        lookup.searchLog();
        lookup.searchTables();
        lookup.refuseUnresolved();
        return lookup.outcomes;
    }

    /** Returns the outcomes of those {@code duplicates} whose originals {@code snapshot} contains. */
    static Map<Duplicate, Outcome<Long>> findComparisons(Snapshot snapshot, List<Duplicate> duplicates) {
        var lookup = new DuplicateLookup(snapshot, duplicates);
        lookup.searchLog();
        lookup.searchTables();
        // While an original is uncommitted, the search can find the same sequence of a removed writer with the same id.
        lookup.outcomes
                .keySet()
                .removeIf(duplicate -> !requireNonNull(lookup.positions.get(duplicate.writer()))
                        .includesOriginal(duplicate));
        return lookup.outcomes;
    }

    /** Starts with the newest operation, so that it finds an original before the same sequence of a removed writer. */
    private void searchLog() {
        List<Long> segmentIds = getUnresolvedSegmentIds();
        for (LiveChunk chunk : snapshot.log().reversed()) {
            for (long segmentId : segmentIds) {
                chunk.getHeader()
                        .findSegment(segmentId)
                        .ifPresent(section -> searchOperations(section.decodeOperations()));
            }
            if (unresolved.isEmpty()) {
                return;
            }
        }
    }

    private void searchOperations(List<LogOperation> operations) {
        for (LogOperation operation : operations.reversed()) {
            if (operation instanceof LogOperation.WriterOperation change
                    && writerKeys.contains(change.getWriterKey())) {
                positions.computeIfAbsent(change.getWriterKey(), _ -> WriterPosition.computeAfter(change));
            }
            if (operation instanceof LogOperation.AppendData append) {
                resolveDuplicates(
                        new AppendId(append.getWriterKey(), append.sequence()),
                        new Original(
                                append.generation(),
                                append.offset(),
                                OptionalLong.of(WriterRow.computeFingerprint(append.length(), append.crc32c()))));
            } else if (operation instanceof LogOperation.ImportWriter imported) {
                WriterProgress progress = imported.progress();
                for (int index = 0; index < progress.recentOffsets().length(); index++) {
                    resolveDuplicates(
                            new AppendId(imported.getWriterKey(), progress.getFirstRetryableSequence() + index),
                            new Original(
                                    imported.generation(),
                                    progress.recentOffsets().get(index),
                                    OptionalLong.of(
                                            progress.recentFingerprints().get(index))));
                }
            }
        }
    }

    private void searchTables() {
        ListMultimap<WriterKey, AppendId> idsByWriter = Multimaps.index(unresolved.keySet(), AppendId::writer);
        snapshot.tables()
                .forEachWriter(
                        idsByWriter.keySet(),
                        (key, found) -> found.ifPresent(row -> searchRow(row, idsByWriter.get(key))));
    }

    private void searchRow(WriterRow row, List<AppendId> ids) {
        for (AppendId id : ids) {
            positions.putIfAbsent(id.writer(), new WriterPosition(row.generation(), row.lastSequence()));
            row.findOffset(id.sequence())
                    .ifPresent(offset -> resolveDuplicates(
                            id, new Original(row.generation(), offset, row.findFingerprint(id.sequence()))));
        }
    }

    /** A later generation than a duplicate's may follow the removal of its writer, and then uses the sequences again. */
    private void resolveDuplicates(AppendId id, Original original) {
        for (Duplicate duplicate : List.copyOf(unresolved.get(id))) {
            if (original.generation() <= duplicate.generation()) {
                outcomes.put(duplicate, original.compareWith(duplicate));
                unresolved.remove(id, duplicate);
            }
        }
    }

    private void refuseUnresolved() {
        Map<Long, SegmentState> segments = snapshot.loadSegments(getUnresolvedSegmentIds());
        Map<WriterKey, WriterState> writers = snapshot.loadWriters(
                unresolved.keySet().stream().map(AppendId::writer).toList());
        for (Duplicate duplicate : unresolved.values()) {
            WriterKey key = duplicate.writer();
            try {
                Rejections.requireSegment(key.segmentId(), segments.get(key.segmentId()));
                long generation = writers.getOrDefault(key, new WriterState()).getGeneration();
                if (generation != duplicate.generation()) {
                    throw AppendRejections.newWrongGeneration(
                            key, duplicate.generation(), duplicate.sequence(), generation);
                }
                outcomes.put(duplicate, Command.toFailure(AppendRejections.newTooOld(key, duplicate.sequence())));
            } catch (ContainerException rejection) {
                outcomes.put(duplicate, Command.toFailure(rejection));
            }
        }
    }

    private List<Long> getUnresolvedSegmentIds() {
        return unresolved.keySet().stream()
                .map(id -> id.writer().segmentId())
                .distinct()
                .toList();
    }
}
