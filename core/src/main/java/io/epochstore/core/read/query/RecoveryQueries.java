package io.epochstore.core.read.query;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommitTimeBound;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.NodeRuleCache;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.state.segment.WriterExport;
import io.epochstore.runtime.Parallel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers the queries of {@link RemovalStore} about recoverable bytes. Its segment ids are public. Thread-safe; methods block. */
public final class RecoveryQueries {
    private static final int MAX_CONCURRENT_ROWS = 64;
    private static final int MAX_CONCURRENT_READS = 32;

    private final EpochContext context;
    private final SegmentQueries queries;
    private final NodeRuleCache.EpochRules rules;
    private final Lineage lineage;
    private final NameScope scope;

    RecoveryQueries(
            EpochContext context,
            SegmentQueries queries,
            NodeRuleCache.EpochRules rules,
            Lineage lineage,
            NameScope scope) {
        this.rules = rules;
        this.context = context;
        this.queries = queries;
        this.lineage = lineage;
        this.scope = scope;
    }

    public RemovalStore.Page<RemovalStore.Recoverable> listRecoverable(String prefix, long cursor) {
        Rejections.checkNamePart("prefix", prefix);
        Rejections.checkAccess(prefix, scope);
        Rejections.checkAtLeast("cursor", cursor, 0);
        return queries.readLinearizably(snapshot -> {
            Stream<Long> loggedIds = snapshot.log().stream()
                    .flatMap(chunk -> chunk.getHeader().getControlOperations().stream())
                    .filter(operation ->
                            operation instanceof LogOperation.StartGrace && operation.segmentId() >= cursor)
                    .map(LogOperation::segmentId);
            Stream<Long> storedIds = snapshot.tables()
                    .scanGracePeriods(cursor)
                    .limit(RemovalStore.MAX_PAGE_SIZE)
                    .map(Map.Entry::getKey);
            List<Long> segmentIds = Stream.concat(storedIds, loggedIds)
                    .sorted()
                    .distinct()
                    .limit(RemovalStore.MAX_PAGE_SIZE)
                    .toList();
            List<SegmentRow> rows = Lists.partition(segmentIds, MAX_CONCURRENT_ROWS).stream()
                    .flatMap(part -> snapshot.loadSegments(part).values().stream())
                    .map(SegmentState::toRow)
                    .filter(row -> !row.grace().isEmpty() && row.name().startsWith(prefix))
                    .sorted(Comparator.comparingLong(SegmentRow::segmentId))
                    .toList();
            Set<String> heldNames = rules.readRules(
                    snapshot,
                    found -> rows.stream()
                            .map(SegmentRow::name)
                            .filter(found::isHeld)
                            .collect(Collectors.toSet()));
            return new RemovalStore.Page<>(
                    rows.stream()
                            .map(row -> new RemovalStore.Recoverable(
                                    lineage.toPublicId(row.segmentId()),
                                    row.name(),
                                    row.isDeleted(),
                                    row.getStoredStartOffset(),
                                    row.length(),
                                    heldNames.contains(row.name()),
                                    row.grace().listContiguousRemovals(row.length() - row.getRetainedBytes()),
                                    row.isImportOpen(),
                                    row.canOpenImport() ? 0 : row.creationToken()))
                            .toList(),
                    segmentIds.size() < RemovalStore.MAX_PAGE_SIZE ? 0 : segmentIds.getLast() + 1);
        });
    }

    /** Reads only the tables. */
    public List<SegmentImports.CommitTime> listCommitTimes(long segmentId, long offset) {
        return queries.readLinearizably(snapshot -> snapshot.tables()
                .scanExtents(requireStoredBytes(snapshot, segmentId, offset).segmentId(), offset)
                .flatMap(extent -> extent.timeIndex().listAppendEnds().stream())
                .filter(sample -> sample.endOffset() > offset)
                .limit(SegmentImports.Metadata.MAX_COMMIT_TIME_COUNT)
                .map(sample -> new SegmentImports.CommitTime(
                        sample.endOffset(),
                        CommitTimeBound.findPortableTimeMillis(snapshot.tables(), sample.timeMillis())))
                .toList());
    }

    /** Reads only checkpointed bytes. They may move, so a failed read is repeated on the latest snapshot. */
    public byte[] readBytes(long segmentId, long offset, int length) {
        Rejections.checkAtLeast("length", length, 1);
        Rejections.checkAtMost("length", length, RemovalStore.MAX_READ_BYTES);
        return queries.readLinearizably(snapshot -> {
            long storedId = requireStoredBytes(snapshot, segmentId, offset).segmentId();
            long endOffset = offset + length;
            List<ExtentRow> extents = snapshot.tables()
                    .scanExtents(storedId, offset)
                    .takeWhile(extent -> extent.startOffset() < endOffset)
                    .toList();
            Rejections.checkAtMost(
                    "end offset",
                    endOffset,
                    extents.isEmpty() ? offset : extents.getLast().getEndOffset());
            List<byte[]> parts = Parallel.map(
                    context.getScheduler(),
                    "read-recoverable",
                    MAX_CONCURRENT_READS,
                    extents,
                    extent -> readPart(extent, offset, endOffset));
            byte[] bytes = Bytes.concat(parts.toArray(byte[][]::new));
            checkState(
                    bytes.length == length, "the extents of segment %s have a gap after offset %s", storedId, offset);
            return bytes;
        });
    }

    /** Reads only the tables. The result fits in one {@link SegmentImports.Metadata}. */
    public List<Attribute> exportAttributes(long segmentId, long endOffset, Optional<AttributeKey> afterKey) {
        return queries.readLinearizably(snapshot -> {
            SegmentRow segment = requireStoredBytes(snapshot, segmentId, endOffset);
            // No recovery finishes without this call.
            if (segment.isDeleted() && segment.isSuspended()) {
                throw new ContainerException(
                        ErrorCode.SEGMENT_SUSPENDED,
                        "a repair could not prove the attributes or the last appends of the deleted segment '%s'; to recover what is stored, run 'epochstore repair resolve --reopen' with its name, and repeat this command"
                                .formatted(segment.name()));
            }
            AttributeTables tables = snapshot.tables().getAttributes();
            Iterator<Attribute> attributes = afterKey.map(key -> tables.scanSegment(segment.segmentId(), key))
                    .orElseGet(() -> tables.scanSegment(segment.segmentId()))
                    .filter(attribute -> !attribute.isExpired(segment.getStoredStartOffset()))
                    .flatMap(attribute -> EventTimeIndex.limitToOffset(attribute, endOffset).stream())
                    .iterator();
            List<Attribute> page = new ArrayList<>();
            int freeBytes = SegmentImports.Metadata.MAX_ATTRIBUTE_BYTES;
            while (page.size() < SegmentImports.Metadata.MAX_ATTRIBUTE_COUNT
                    && freeBytes >= Limits.MAX_ATTRIBUTE_VALUE_BYTES
                    && attributes.hasNext()) {
                page.add(attributes.next());
                freeBytes -= page.getLast().value().getSizeBytes();
            }
            return page;
        });
    }

    /** Reads only the tables. */
    public List<WriterProgress> exportWriters(long segmentId, long endOffset, Optional<UUID> afterId) {
        return queries.readLinearizably(snapshot -> WriterExport.readPage(
                snapshot.tables(),
                requireStoredBytes(snapshot, segmentId, endOffset).segmentId(),
                endOffset,
                afterId));
    }

    private byte[] readPart(ExtentRow extent, long offset, long endOffset) {
        long startOffset = Math.max(offset, extent.startOffset());
        int length = (int) (Math.min(endOffset, extent.getEndOffset()) - startOffset);
        ByteBuf bytes =
                new ExtentReader(context.store(), context.getScheduler()).readRange(extent, startOffset, length);
        try {
            return ByteBufUtil.getBytes(bytes);
        } finally {
            bytes.release();
        }
    }

    /** Returns the row of a segment that stores the bytes from {@code offset} on. */
    private SegmentRow requireStoredBytes(Snapshot snapshot, long segmentId, long offset) {
        long storedId = lineage.toStoredId(segmentId);
        SegmentState segment = snapshot.loadSegments(List.of(storedId)).get(storedId);
        if (segment == null || segment.toRow().isPurged()) {
            throw new ContainerException(
                    ErrorCode.SEGMENT_NOT_FOUND,
                    "segment " + segmentId + " does not exist, or its grace period has ended");
        }
        segment.checkAccess(scope);
        Rejections.checkWithinLength(segment, offset);
        long startOffset = segment.toRow().getStoredStartOffset();
        if (offset < startOffset) {
            throw new ContainerException(
                    ErrorCode.OFFSET_TRUNCATED,
                    "segment '%s' is not recoverable at offset %s, only from %s on"
                            .formatted(segment.getName(), offset, startOffset),
                    startOffset);
        }
        return segment.toRow();
    }
}
