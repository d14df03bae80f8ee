package io.epochstore.core.write.command;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.state.segment.WriterState;
import io.epochstore.core.write.command.Duplicate.AppendId;
import io.epochstore.core.write.commit.GroupCommit;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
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

    /** The result for a new append that is not applied, because the resend that may end its refusal is not verified yet. */
    static final long AWAITS_VERIFICATION = -2;

    private static final Logger LOG = LoggerFactory.getLogger(StateMachine.class);

    /** The mismatched sequences whose latest resend is being verified. */
    private final Set<AppendId> pendingVerifications = new HashSet<>();

    private final GroupCommit log;
    private final int containerId;
    private final NameVersions nameVersions;
    private final CachedRows rows;
    private final WriterRows writers;
    private final AttributeMachine attributes;

    /** The source of segment ids and writer generations. Sharing it keeps generations unique after a writer is removed. */
    private long nextSerial;

    private boolean lossLogged;
    private boolean mayLackHold;

    /** What the first load of an epoch reads. {@code mayLackHold} is constant within it. */
    record InitialState(Snapshot.Counters counters, boolean mayLackHold) {
        /** Blocks. A repair starts a history, so the first history needs no lookup for one. */
        static InitialState load(Snapshot snapshot, long epoch) {
            return new InitialState(
                    snapshot.loadCounters(),
                    !Format.isSameHistory(Format.FIRST_EPOCH, epoch) && snapshot.mayLackHold());
        }
    }

    StateMachine(GroupCommit log, int containerId, NameVersions nameVersions, CachedRows rows) {
        this.log = log;
        this.containerId = containerId;
        this.nameVersions = nameVersions;
        this.rows = rows;
        this.writers = rows.writers;
        this.attributes = new AttributeMachine(log, rows);
    }

    AttributeMachine getAttributes() {
        return attributes;
    }

    boolean hasCounters() {
        return nextSerial != 0;
    }

    /** Call it before the first mutation. */
    void installCounters(InitialState state) {
        Snapshot.Counters counters = state.counters();
        nextSerial = Math.max(nextSerial, counters.nextSerial());
        log.advanceCommitTime(counters.lastCommitTimeMillis());
        mayLackHold = state.mayLackHold();
    }

    SegmentState requireSegment(long segmentId) {
        return rows.segments.requireSegment(segmentId);
    }

    /** Returns a pinned segment that has a row, even if it is deleted. */
    Optional<SegmentState> findSegment(long segmentId) {
        return rows.segments.findState(segmentId);
    }

    /** Returns the id of the segment that an earlier attempt with {@code creationToken} created. Throws if the pinned name has another. */
    OptionalLong findCreatedSegment(String name, long creationToken) {
        NameRows.Binding existing = rows.names.findBinding(name).orElse(null);
        if (existing == null) {
            return OptionalLong.empty();
        }
        if (creationToken == 0 || existing.creationToken() != creationToken) {
            throw new ContainerException(ErrorCode.SEGMENT_EXISTS, "segment '" + name + "' already exists");
        }
        return OptionalLong.of(existing.segmentId());
    }

    /** Creates a segment under a free name. */
    SegmentState createSegment(
            String name,
            RetentionPolicy retention,
            long creationToken,
            long startOffset,
            OptionalLong expectedVersion,
            long commandSerial) {
        expectedVersion.ifPresent(version -> nameVersions.checkVersion(name, version, log.getOpenSlot()));
        long segmentId = Math.multiplyExact(nextSerial++, Format.MAX_CONTAINERS) + containerId;
        var create = new LogOperation.CreateSegment(segmentId, name, retention, creationToken, startOffset);
        rows.names.put(name, new NameRows.Binding(segmentId, creationToken), commandSerial);
        var segment = new SegmentState(create);
        rows.segments.put(segmentId, segment, commandSerial);
        log.addOperation(create);
        return segment;
    }

    /** Returns the pinned rules. */
    RuleSet getRules() {
        return rows.rules.getRules();
    }

    void changeRules(List<LogOperation.ChangeRule> changes, long commandSerial) {
        rows.rules.applyChanges(changes, commandSerial);
        changes.forEach(log::addOperation);
    }

    /** Guards every removal of bytes, and needs the pinned rules. Nodes must still truncate internal segments after a repair. */
    void checkNotHeld(SegmentState segment) {
        Rejections.checkNotHeld(segment.getName(), getRules());
        if (mayLackHold && !segment.getName().startsWith(NameScope.INTERNAL_PREFIX)) {
            throw new ContainerException(
                    ErrorCode.SEGMENT_HELD,
                    "a repair of container %d may have lost a hold on segment '%s'; check 'epochstore hold list', and run 'epochstore repair release'"
                            .formatted(containerId, segment.getName()));
        }
    }

    long getEpoch() {
        return log.getOpenSlot().epoch();
    }

    void changeSegment(SegmentState segment, LogOperation operation, long commandSerial) {
        segment.apply(operation);
        rows.segments.put(segment.getId(), segment, commandSerial);
        if (operation instanceof LogOperation.DeleteSegment) {
            rows.names.put(segment.getName(), null, commandSerial);
            nameVersions.recordDeletion(segment.getName(), log.getOpenSlot());
        }
        log.addOperation(operation);
    }

    /** Succeeds on a sealed segment too, so that a restarted client can learn which of its appends were applied. */
    OpenedWriter openWriter(WriterOpening opening, long openToken, NameScope scope, long commandSerial) {
        WriterKey key = opening.key();
        int segment = rows.segments.requireRow(key.segmentId(), key.writerIdLow(), scope);
        rows.segments.checkWritable(segment, key.segmentId(), scope);
        int writer = writers.findOrInsertRow(key);
        long generation = writers.exists(writer) ? writers.getGeneration(writer) : 0;
        if (openToken != 0 && openToken == writers.getOpenToken(writer)) {
            return writers.describeWriter(writer);
        }
        // Kafka's writer has a fixed id, and resumes from the segment's content.
        if (writers.isSequenceUnproved(writer) && !scope.equals(NameScope.KAFKA)) {
            throw newUnprovedSequence(key, writer);
        }
        if (writers.getLastSequence(writer) < opening.minLastSequence()) {
            throw new ContainerException(
                    ErrorCode.SEQUENCE_GAP,
                    "writer %s is not opened: it resumes after sequence %d, but its last one is %d"
                            .formatted(key.writerId(), opening.minLastSequence(), writers.getLastSequence(writer)));
        }
        long expectedGeneration = opening.expectedGeneration().orElse(generation);
        if (expectedGeneration != generation) {
            throw Rejections.newVersionMismatch("writer " + key.writerId(), expectedGeneration, generation);
        }
        var open = new LogOperation.OpenWriter(
                key.segmentId(), key.writerId(), nextSerial++, writers.getLastSequence(writer), openToken);
        writers.applyOpen(writer, open, commandSerial);
        log.addOperation(open);
        return writers.describeWriter(writer);
    }

    /** Creates those of the pinned writers that do not exist, and replaces those that {@code isReplaceable} accepts. Throws only before any change. */
    void importWriters(
            long segmentId, List<WriterProgress> imports, Predicate<UUID> isReplaceable, long commandSerial) {
        List<WriterProgress> accepted = imports.stream()
                .filter(progress ->
                        !writers.exists(writers.findOrInsertRow(new WriterKey(segmentId, progress.writerId())))
                                || isReplaceable.test(progress.writerId()))
                .toList();
        for (WriterProgress progress : accepted) {
            var imported = new LogOperation.ImportWriter(segmentId, nextSerial++, progress);
            writers.put(imported.getWriterKey(), WriterState.ofImport(imported), commandSerial);
            log.addOperation(imported);
        }
    }

    /** Returns false if the writer has no row, as after an earlier attempt. */
    boolean removeWriter(WriterKey key, long generation, NameScope scope, long commandSerial) {
        rows.segments.requireRow(key.segmentId(), key.writerIdLow(), scope);
        int writer = writers.findOrInsertRow(key);
        if (!writers.exists(writer)) {
            return false;
        }
        if (generation != writers.getGeneration(writer)) {
            throw new ContainerException(
                    ErrorCode.WRITER_FENCED,
                    "writer %s is not removed: generation is %d, but the current one is %d"
                            .formatted(key.writerId(), generation, writers.getGeneration(writer)));
        }
        writers.put(key, null, commandSerial);
        log.addOperation(new LogOperation.RemoveWriter(key.segmentId(), key.writerId()));
        return true;
    }

    /**
     * Returns the offset of the append, {@link #DUPLICATE} or {@link #AWAITS_VERIFICATION}. The generation is checked before deduplication, so that a
     * fenced process cannot mistake its successor's append for its own. Deduplication precedes the other checks, so that
     * a retry succeeds.
     */
    long append(AppendColumns appends, int index, int payloadPosition, NameScope scope, long commandSerial) {
        int segment = rows.segments.requireRow(appends.getSegmentId(index), appends.getWriterIdLow(index), scope);
        int writer = writers.findWriter(appends, index);
        checkAcknowledgedSequence(appends, index, writer);
        checkGeneration(appends, index, writer);
        long sequence = appends.getSequence(index);
        long lastSequence = writers.getLastSequence(writer);
        if (sequence < writers.getFirstRetryableSequence(writer)) {
            throw AppendRejections.newTooOld(appends.getWriterKey(index), sequence);
        }
        if (sequence <= lastSequence) {
            return DUPLICATE;
        }
        if (writers.isSequenceUnproved(writer)) {
            throw newUnprovedSequence(appends.getWriterKey(index), writer);
        }
        if (sequence != lastSequence + 1) {
            throw newRejection(
                    ErrorCode.SEQUENCE_GAP, appends, index, "the last applied sequence is " + lastSequence, 0);
        }
        long mismatchedSequence = writers.getMismatchedSequence(writer, appends.getAcknowledgedSequence(index));
        if (mismatchedSequence != 0) {
            if (pendingVerifications.contains(new AppendId(appends.getWriterKey(index), mismatchedSequence))) {
                return AWAITS_VERIFICATION;
            }
            throw AppendRejections.newUnmatchedResend(appends.getWriterKey(index), sequence, mismatchedSequence);
        }
        rows.segments.checkWritable(segment, appends.getSegmentId(index), scope);
        long offset = rows.segments.getLength(segment);
        if (!rows.segments.isOpen(segment)) {
            throw newRejection(
                    ErrorCode.SEGMENT_SEALED, appends, index, "the segment is sealed at length " + offset, offset);
        }
        long expectedOffset = appends.getExpectedOffset(index);
        if (expectedOffset != Append.ANY_OFFSET && expectedOffset != offset) {
            String reason = "expectedOffset is " + expectedOffset + ", but the length is " + offset;
            throw newRejection(ErrorCode.OFFSET_MISMATCH, appends, index, reason, offset);
        }

        AppendMetadata metadata = appends.getMetadata(index);
        List<LogOperation.AttributeOperation> attributeOperations = metadata == null
                ? List.of()
                : attributes.planOperations(appends.getSegmentId(index), metadata, appends.getLength(index));
        rows.segments.setLength(segment, offset + appends.getLength(index));
        writers.applyAppend(writer, appends, index);
        log.addAppend(appends, index, payloadPosition, offset);
        if (metadata != null) {
            attributes.applyOperations(attributeOperations, commandSerial);
        }
        return offset;
    }

    /** Records the comparison of a duplicate with its original. */
    void applyComparison(WriterKey key, long sequence, boolean isMatch) {
        writers.applyComparison(key, sequence, isMatch).ifPresent(log::addOperation);
    }

    /** Returns whether the duplicate {@code id} follows a mismatch. If so, the caller must cause {@link #finishVerification}. */
    boolean startVerification(AppendId id) {
        boolean isMismatched = writers.isMismatched(writers.findOrInsertRow(id.writer()), id.sequence());
        if (isMismatched) {
            pendingVerifications.add(id);
        }
        return isMismatched;
    }

    /** Returns false if {@code resend}, whose rows are pinned, is no longer a duplicate. */
    boolean finishVerification(MatchedResend resend, boolean isMatch) {
        pendingVerifications.remove(new AppendId(resend.writer(), resend.sequence()));
        boolean isRetryable = isRetryable(resend);
        if (isRetryable) {
            applyComparison(resend.writer(), resend.sequence(), isMatch);
        }
        return isRetryable;
    }

    private boolean isRetryable(MatchedResend resend) {
        if (findSegment(resend.writer().segmentId())
                .filter(segment -> !segment.isDeleted())
                .isEmpty()) {
            return false;
        }
        int writer = writers.findOrInsertRow(resend.writer());
        return writers.exists(writer)
                && writers.getGeneration(writer) == resend.generation()
                && writers.getFirstRetryableSequence(writer) <= resend.sequence();
    }

    private ContainerException newUnprovedSequence(WriterKey key, int writer) {
        return new ContainerException(
                ErrorCode.DATA_CORRUPTED,
                "a repair could not prove that sequence %d is the last stored one of writer %s; resume from the segment's content, with another writer id or after RemoveWriter with generation %d"
                        .formatted(writers.getLastSequence(writer), key.writerId(), writers.getGeneration(writer)));
    }

    private void checkGeneration(AppendColumns appends, int index, int writer) {
        if (!writers.exists(writer) || appends.getGeneration(index) != writers.getGeneration(writer)) {
            throw AppendRejections.newWrongGeneration(
                    appends.getWriterKey(index),
                    appends.getGeneration(index),
                    appends.getSequence(index),
                    writers.getGeneration(writer));
        }
    }

    /**
     * A client's acknowledged sequence is the only evidence that the store has lost the last chunks of an unsealed log.
     * It proves nothing if the client's generation is fenced, or can have been removed.
     */
    private void checkAcknowledgedSequence(AppendColumns appends, int index, int writer) {
        long minGeneration = writers.exists(writer) ? writers.getGeneration(writer) : nextSerial;
        long storedSequence = writers.getLastSequence(writer);
        long acknowledgedSequence = appends.getAcknowledgedSequence(index);
        if (acknowledgedSequence > storedSequence && appends.getGeneration(index) >= minGeneration) {
            String reason =
                    "acknowledgedSequence is %d, but the last stored sequence is %d; the store may have lost a log chunk"
                            .formatted(acknowledgedSequence, storedSequence);
            ContainerException rejection = newRejection(
                    ErrorCode.DATA_CORRUPTED, appends, index, reason, acknowledgedSequence - storedSequence);
            if (!lossLogged) {
                lossLogged = true;
                // A successor may have acknowledged the sequence.
                log.runAfterOwnershipProbe(() -> LOG.error("Container {}: {}", containerId, rejection.getMessage()));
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
