package io.epochstore.repair;

import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.state.segment.WriterRowBuilder;
import java.math.BigInteger;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives the writer rows from surviving rows and log operations, which may overlap or have gaps. Not thread-safe. */
final class WriterDrafts {
    private final Map<WriterKey, Draft> writers = new TreeMap<>();

    private static final class Draft {
        Optional<WriterRow> storedRow = Optional.empty();

        /** Null until an operation follows {@code storedRow}. */
        @Nullable
        WriterRowBuilder builder;

        long generation;
        long lastSequence;
        long openToken;

        /** Whether a lost log chunk may have started a later generation. */
        boolean mayBeFenced;

        /** Whether a lost table chunk may have held a later row, and no operation has confirmed the sequence since. */
        boolean mayLackRow;

        boolean precedes(long otherGeneration, long otherSequence) {
            return generation < otherGeneration || (generation == otherGeneration && lastSequence < otherSequence);
        }
    }

    void mergeRow(WriterRow row, boolean mayBeSuperseded) {
        Draft writer = writers.computeIfAbsent(row.getKey(), _ -> new Draft());
        writer.mayLackRow = mayBeSuperseded;
        if (writer.precedes(row.generation(), row.lastSequence())) {
            writer.storedRow = Optional.of(row);
            writer.generation = row.generation();
            writer.lastSequence = row.lastSequence();
            writer.openToken = row.openToken();
        }
    }

    long getMaxGeneration() {
        return writers.values().stream()
                .mapToLong(writer -> writer.generation)
                .max()
                .orElse(0);
    }

    void addLostLogChunk() {
        writers.values().forEach(writer -> writer.mayBeFenced = true);
    }

    void replayOperation(LogOperation.WriterOperation operation, long commitTimeMillis) {
        switch (operation) {
            case LogOperation.RemoveWriter _ -> writers.remove(operation.getWriterKey());
            case LogOperation.OpenWriter open ->
                advanceWriter(open, open.generation(), open.lastSequence(), commitTimeMillis);
            case LogOperation.ImportWriter imported ->
                advanceWriter(
                        imported, imported.generation(), imported.progress().lastSequence(), commitTimeMillis);
            case LogOperation.SetMismatch mismatch ->
                advanceWriter(mismatch, mismatch.generation(), mismatch.lastSequence(), commitTimeMillis);
            case LogOperation.AppendData append ->
                advanceWriter(append, append.generation(), append.sequence(), commitTimeMillis);
        }
    }

    /**
     * Writes the rows of the live and the recoverable {@code segments}.
     *
     * @param fencingGeneration an unused generation, for each writer that a lost operation may have fenced
     */
    void writeRows(MetadataBatch output, SegmentDrafts segments, long fencingGeneration) {
        writers.forEach((key, writer) -> {
            Optional<SegmentDraft> segment =
                    segments.findSegment(key.segmentId()).filter(SegmentDraft::keepsBytes);
            if (segment.isPresent()) {
                WriterRow row = writer.builder == null
                        ? writer.storedRow.orElseThrow()
                        : writer.builder.build(key, writer.storedRow);
                output.putWriter(new WriterRow(
                        row.segmentId(),
                        row.writerId(),
                        writer.mayBeFenced ? fencingGeneration : row.generation(),
                        writer.mayBeFenced ? 0 : writer.openToken,
                        row.lastSequence(),
                        row.lastActiveTimeMillis(),
                        row.lastAppendEndOffset(),
                        row.recentOffsets(),
                        row.recentFingerprints(),
                        row.digest(),
                        writer.mayBeFenced ? BigInteger.ZERO : row.mismatchBits(),
                        row.isSequenceUnproved() || mayLackAppends(writer, row, segment.get())));
            }
        });
    }

    /** A chunk has no sequences, so its bytes after the writer's last known append may be the writer's. */
    private static boolean mayLackAppends(Draft writer, WriterRow row, SegmentDraft segment) {
        boolean mayBeOutdated = segment.getStoredSuspension() == Suspension.APPENDS
                || (segment.getSuspension() == Suspension.APPENDS && (writer.mayLackRow || writer.mayBeFenced));
        return mayBeOutdated && segment.getUnattributedEndOffset() > row.lastAppendEndOffset();
    }

    private void advanceWriter(
            LogOperation.WriterOperation operation, long generation, long sequence, long commitTimeMillis) {
        Draft writer = writers.computeIfAbsent(operation.getWriterKey(), _ -> new Draft());
        // A mismatch advances neither number.
        boolean isCurrentMismatch = operation instanceof LogOperation.SetMismatch
                && generation == writer.generation
                && sequence == writer.lastSequence;
        if (!writer.precedes(generation, sequence) && !isCurrentMismatch) {
            return;
        }
        long previousSequence = operation instanceof LogOperation.AppendData ? sequence - 1 : sequence;
        if (previousSequence != writer.lastSequence) {
            // The offsets of a row belong to consecutive appends, so none from before a gap can stay.
            writer.storedRow = Optional.empty();
            writer.builder = null;
        }
        if (writer.builder == null) {
            writer.builder = new WriterRowBuilder();
        }
        writer.builder.replay(operation, commitTimeMillis);
        if (generation != writer.generation) {
            writer.openToken = operation instanceof LogOperation.OpenWriter open ? open.openToken() : 0;
        }
        writer.generation = generation;
        writer.lastSequence = sequence;
        writer.mayBeFenced = false;
        writer.mayLackRow = false;
    }
}
