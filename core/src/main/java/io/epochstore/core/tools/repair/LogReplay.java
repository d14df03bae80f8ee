package io.epochstore.core.tools.repair;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.CheckpointRange;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.state.segment.AttributeRows;
import io.epochstore.core.state.segment.CommitTimeBound;
import io.epochstore.core.state.segment.LiveChunk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Applies the surviving live log to the drafts of segments and writers. Not thread-safe; single use. */
final class LogReplay {
    private final RepairContext context;
    private final SegmentDrafts segments;
    private final WriterDrafts writers;
    private final MetadataBatch output;
    private final List<LogKey> uncommittedKeys = new ArrayList<>();
    private final List<StoredLogHeader> replayedHeaders = new ArrayList<>();
    private long nextSerial;
    private long lastCommitTimeMillis;
    private long replayedEnd;
    private boolean endsWithLoss;

    LogReplay(RepairContext context, SegmentDrafts segments, WriterDrafts writers, MetadataBatch output) {
        this.context = context;
        this.segments = segments;
        this.writers = writers;
        this.output = output;
    }

    void replayLog(LogSalvage log, SurvivingRows rows, JournalSalvage journal, TableSalvage tables) {
        replayedEnd = Longs.max(
                journal.getCheckpointedLogEnd(),
                log.getSlots().getProvenOffset(),
                tables.getCheckpointedPosition()
                        - CheckpointRange.computePosition(journal.getState().epoch(), 0));
        nextSerial = rows.getNextSerial();
        lastCommitTimeMillis = rows.getLastCommitTimeMillis();
        boolean mayBeUncommitted = false;
        for (LogSalvage.Entry entry : log.selectReplaySuffix(lastCommitTimeMillis)) {
            switch (entry) {
                case LogSalvage.Lost(SystemChunkKey key) -> addLostLiveChunk(key);
                case LogSalvage.Vacant(SystemChunkKey key, boolean committed) when committed -> addLostLiveChunk(key);
                case LogSalvage.Vacant _ -> mayBeUncommitted = true;
                case LogSalvage.Intact chunk -> {
                    if (!uncommittedKeys.isEmpty()
                            || (mayBeUncommitted
                                    && !chunk.header().segments().stream().allMatch(this::isContinuation))) {
                        uncommittedKeys.add(chunk.header().key());
                    } else {
                        replayChunk(chunk);
                        endsWithLoss = false;
                        if (chunk.header().key().epoch() == journal.getState().epoch()) {
                            replayedEnd =
                                    Math.max(replayedEnd, chunk.header().key().offset() + 1);
                        }
                    }
                }
            }
        }
        long logTimeMillis = replayedHeaders.isEmpty()
                ? 0
                : replayedHeaders.getLast().header().commitTimeMillis();
        if ((journal.isTailLost()
                        && replayedHeaders.isEmpty()
                        && !log.getSlots().isSealedByOwner())
                || tables.hasUnrecordedCheckpoint(journal, logTimeMillis)) {
            // No object shows where the last checkpoint ended, so a collected log cannot be told from a lost one.
            addLostChunk(log.getSlots().getKey(replayedEnd));
        }
        context.getLostEnds().forEach(this::addLostChunk);
        addSuspectIntervals();
        AttributeRows.writeRows(Lists.transform(replayedHeaders, StoredLogHeader::header), () -> output);
    }

    /** The log is sealed, so the current time bounds every commit that no later chunk proves. */
    private void addSuspectIntervals() {
        long sealedByMillis = CommitTimeBound.readLatestTimeMillis(
                context.getStore().buckets(), context.getEnvironment().clock());
        for (LiveChunk chunk : CommitTimeBound.dateInheritedLog(replayedHeaders, sealedByMillis)) {
            long commitTimeMillis = chunk.getHeader().commitTimeMillis();
            if (chunk.getEffectiveCommitTimeMillis() > commitTimeMillis) {
                output.addSuspectInterval(commitTimeMillis, chunk.getEffectiveCommitTimeMillis());
            }
        }
    }

    /** Returns the {@link EpochRecord#repairedLogEnd}. After a loss at the end, all segments are sealed. */
    long getAccountedEnd() {
        return endsWithLoss ? EpochRecord.ALL_SLOTS : replayedEnd;
    }

    /** Returns the chunks that depend on a slot that no checkpoint covers and that was never written. */
    List<LogKey> getUncommittedKeys() {
        return uncommittedKeys;
    }

    long getNextSerial() {
        return nextSerial;
    }

    long getLastCommitTimeMillis() {
        return lastCommitTimeMillis;
    }

    private void addLostLiveChunk(SystemChunkKey key) {
        context.addDamage(CorruptObjectException.forMissingObject(key, "it is in the live log"));
        addLostChunk(key);
    }

    private void addLostChunk(SystemChunkKey key) {
        endsWithLoss = true;
        segments.addLostLogChunk(key);
        writers.addLostLogChunk();
    }

    private void replayChunk(LogSalvage.Intact chunk) {
        long commitTimeMillis = chunk.header().commitTimeMillis();
        lastCommitTimeMillis = Math.max(lastCommitTimeMillis, commitTimeMillis);
        replayedHeaders.add(new StoredLogHeader(chunk.header(), chunk.creationTimeMillis()));
        chunk.header()
                .segments()
                .forEach(section -> segments.requireSegment(section.segmentId()).replaySection(section));
        chunk.header().forEachOperation(operation -> {
            if (operation instanceof LogOperation.WriterOperation change) {
                writers.replayOperation(change, commitTimeMillis);
            }
            if (operation instanceof LogOperation.OpenWriter open) {
                nextSerial = Math.max(nextSerial, open.generation() + 1);
            }
        });
    }

    /**
     * Returns whether {@code section} needs no operation that the drafts lack. It is then safe to apply even if it was
     * never acknowledged, since its outcome was unknown to its client.
     */
    private boolean isContinuation(SegmentOperations section) {
        List<LogOperation> operations = section.decodeOperations();
        Optional<SegmentDraft> segment = segments.findSegment(section.segmentId());
        if (segment.isEmpty()) {
            return operations.getFirst() instanceof LogOperation.CreateSegment
                    || section.segmentId() / Format.MAX_CONTAINERS < nextSerial;
        }
        long length = segment.get().getLength();
        Set<WriterKey> appendingWriters = new HashSet<>();
        for (LogOperation operation : operations) {
            boolean continues = switch (operation) {
                case LogOperation.AppendData append -> {
                    appendingWriters.add(append.getWriterKey());
                    yield section.startOffset() <= length;
                }
                case LogOperation.OpenWriter open ->
                    open.generation() < nextSerial
                            || appendingWriters.contains(open.getWriterKey())
                            || !writers.skipsSequence(open);
                case LogOperation.TruncateSegment truncate ->
                    truncate.startOffset() <= Math.max(length, section.getEndOffset());
                default -> true;
            };
            if (!continues) {
                return segment.get().isDeleted();
            }
        }
        return true;
    }
}
