package io.epochstore.core.write.command;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.state.segment.WriterState;
import io.epochstore.core.write.command.CachedRows.NameBinding;
import io.epochstore.core.write.commit.GroupCommit;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides each mutation against the state after all earlier ones, committed or not, and emits its log operation.
 * Confined to the epoch's executor.
 *
 * <p>There is no rollback: if an emitted operation does not commit, the epoch stops and this state is discarded.
 */
final class StateMachine {
    /** The result for an append that is already applied. */
    static final long DUPLICATE = -1;

    private static final Logger LOG = LoggerFactory.getLogger(StateMachine.class);

    private final GroupCommit log;
    private final DuplicateResolver duplicateResolver;
    private final int containerId;
    private final NameVersions nameVersions;
    private final CachedRows rows;

    /** The source of segment ids and writer generations. Sharing it keeps generations unique after a writer is removed. */
    private long nextSerial;

    private boolean lossLogged;

    StateMachine(
            GroupCommit log,
            DuplicateResolver duplicateResolver,
            int containerId,
            NameVersions nameVersions,
            CachedRows rows) {
        this.log = log;
        this.duplicateResolver = duplicateResolver;
        this.containerId = containerId;
        this.nameVersions = nameVersions;
        this.rows = rows;
    }

    DuplicateResolver getDuplicateResolver() {
        return duplicateResolver;
    }

    boolean hasCounters() {
        return nextSerial != 0;
    }

    /** Call it before the first mutation. */
    void installCounters(Snapshot.Counters counters) {
        nextSerial = Math.max(nextSerial, counters.nextSerial());
        log.advanceCommitTime(counters.lastCommitTimeMillis());
    }

    SegmentState requireSegment(long segmentId, long commandSerial) {
        return Rejections.requireSegment(
                segmentId, rows.pinSegment(segmentId, commandSerial).getValue());
    }

    /** Returns the id of the new segment, or of the one that an earlier attempt with the same token created. */
    long createSegment(
            String name,
            RetentionPolicy retention,
            long creationToken,
            OptionalLong expectedVersion,
            long commandSerial) {
        RowCache.Entry<String, NameBinding> entry = rows.pinName(name, commandSerial);
        NameBinding existing = entry.getValue();
        if (existing != null) {
            if (creationToken != 0 && existing.creationToken() == creationToken) {
                return existing.segmentId();
            }
            throw new ContainerException(ErrorCode.SEGMENT_EXISTS, "segment '" + name + "' already exists");
        }
        expectedVersion.ifPresent(version -> nameVersions.checkVersion(name, version, log.getOpenSlot()));
        long segmentId = Math.multiplyExact(nextSerial++, Format.MAX_CONTAINERS) + containerId;
        var create = new LogOperation.CreateSegment(segmentId, name, retention, creationToken);
        entry.setValue(new NameBinding(segmentId, creationToken));
        rows.putSegment(new SegmentState(create), commandSerial);
        log.addOperation(create);
        return segmentId;
    }

    void changeSegment(SegmentState segment, LogOperation operation, long commandSerial) {
        segment.apply(operation);
        if (segment.isDeleted()) {
            rows.removeName(segment.getName(), commandSerial);
            nameVersions.recordDeletion(segment.getName(), log.getOpenSlot());
        }
        log.addOperation(operation);
    }

    /** Succeeds on a sealed segment too, so that a restarted client can learn which of its appends were applied. */
    OpenedWriter openWriter(WriterOpening opening, long openToken, NameScope scope, long commandSerial) {
        WriterKey key = opening.key();
        SegmentState segment = requireSegment(key.segmentId(), commandSerial);
        segment.checkAccess(scope);
        RowCache.Entry<WriterKey, WriterState> entry = rows.pinWriter(key, commandSerial);
        WriterState writer = Objects.requireNonNullElseGet(entry.getValue(), WriterState::new);
        if (openToken != 0 && openToken == writer.getOpenToken()) {
            return new OpenedWriter(writer.getGeneration(), writer.getLastSequence());
        }
        long expectedGeneration = opening.expectedGeneration().orElse(writer.getGeneration());
        if (expectedGeneration != writer.getGeneration()) {
            throw Rejections.newVersionMismatch("writer " + key.writerId(), expectedGeneration, writer.getGeneration());
        }
        var open = new LogOperation.OpenWriter(
                segment.getId(), key.writerId(), nextSerial++, writer.getLastSequence(), openToken);
        writer.applyOpen(open);
        entry.setValue(writer);
        log.addOperation(open);
        return new OpenedWriter(open.generation(), open.lastSequence());
    }

    /** Returns false if the writer has no row, as after an earlier attempt. */
    boolean removeWriter(WriterKey key, long generation, NameScope scope, long commandSerial) {
        requireSegment(key.segmentId(), commandSerial).checkAccess(scope);
        RowCache.Entry<WriterKey, WriterState> entry = rows.pinWriter(key, commandSerial);
        WriterState writer = entry.getValue();
        if (writer == null) {
            return false;
        }
        if (generation != writer.getGeneration()) {
            throw new ContainerException(
                    ErrorCode.WRITER_FENCED,
                    "writer %s is not removed: generation is %d, but the current one is %d"
                            .formatted(key.writerId(), generation, writer.getGeneration()));
        }
        entry.setValue(null);
        log.addOperation(new LogOperation.RemoveWriter(key.segmentId(), key.writerId()));
        return true;
    }

    /**
     * Returns the offset of the append, or {@link #DUPLICATE}. The generation is checked before deduplication, so that a
     * fenced process cannot mistake its successor's append for its own. Deduplication precedes the other checks, so that
     * a retry succeeds.
     */
    long append(AppendColumns appends, int index, int payloadPosition, NameScope scope, long commandSerial) {
        SegmentState segment = requireSegment(appends.getSegmentId(index), commandSerial);
        segment.checkAccess(scope);
        WriterKey key = appends.getWriterKey(index);
        WriterState writerRow = rows.pinWriter(key, commandSerial).getValue();
        long sequence = appends.getSequence(index);
        checkAcknowledgedSequence(appends, index, writerRow);
        WriterState writer = AppendRejections.requireGeneration(key, appends.getGeneration(index), sequence, writerRow);
        if (sequence < writer.getFirstRetryableSequence()) {
            throw AppendRejections.newTooOld(key, sequence);
        }
        if (sequence <= writer.getLastSequence()) {
            return DUPLICATE;
        }
        if (sequence != writer.getLastSequence() + 1) {
            throw newRejection(
                    ErrorCode.SEQUENCE_GAP,
                    appends,
                    index,
                    "the last applied sequence is " + writer.getLastSequence(),
                    0);
        }
        long offset = segment.getLength();
        if (segment.isSealed()) {
            throw newRejection(
                    ErrorCode.SEGMENT_SEALED, appends, index, "the segment is sealed at length " + offset, offset);
        }
        long expectedOffset = appends.getExpectedOffset(index);
        if (expectedOffset != Append.ANY_OFFSET && expectedOffset != offset) {
            String reason = "expectedOffset is " + expectedOffset + ", but the length is " + offset;
            throw newRejection(ErrorCode.OFFSET_MISMATCH, appends, index, reason, offset);
        }

        segment.appendBytes(offset, appends.getLength(index));
        writer.applyAppend(appends.getGeneration(index), sequence, appends.getAcknowledgedSequence(index));
        log.addAppend(appends, index, payloadPosition, offset);
        return offset;
    }

    /**
     * A client's acknowledged sequence is the only evidence that the store has lost the last chunks of an unsealed log.
     * It proves nothing if the client's generation is fenced, or can have been removed.
     */
    private void checkAcknowledgedSequence(AppendColumns appends, int index, @Nullable WriterState writer) {
        long storedSequence = writer == null ? 0 : writer.getLastSequence();
        long minGeneration = writer == null ? nextSerial : writer.getGeneration();
        long acknowledgedSequence = appends.getAcknowledgedSequence(index);
        if (acknowledgedSequence > storedSequence && appends.getGeneration(index) >= minGeneration) {
            String reason =
                    "acknowledgedSequence is %d, but the last stored sequence is %d; the store may have lost a log chunk"
                            .formatted(acknowledgedSequence, storedSequence);
            ContainerException rejection = newRejection(
                    ErrorCode.DATA_CORRUPTED, appends, index, reason, acknowledgedSequence - storedSequence);
            if (!lossLogged) {
                lossLogged = true;
                LOG.error("Container {}: {}", containerId, rejection.getMessage());
            }
            throw rejection;
        }
    }

    private static ContainerException newRejection(
            ErrorCode code, AppendColumns appends, int index, String reason, long offset) {
        return AppendRejections.newRejection(
                code, appends.getWriterKey(index), appends.getSequence(index), reason, offset);
    }
}
