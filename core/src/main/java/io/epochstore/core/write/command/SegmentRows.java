package io.epochstore.core.write.command;

import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import java.util.IdentityHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cached segments. What an append needs is in the columns. The rest is attached in its stored encoding, which is smallest. */
final class SegmentRows extends RowTable<Long, SegmentState> {
    private static final int LENGTH = 0;

    /** {@link #NOT_OPEN}, {@link #IMPORTING}, {@link #PARTITION}, or else the id of the latest scope that contained the name, so that further appends decode nothing. */
    private static final int ACCESS = 1;

    private static final long NOT_OPEN = 0;
    private static final long IMPORTING = -1;
    private static final long PARTITION = -2;
    private static final long UNRESTRICTED_SCOPE_ID = 1;
    private static final int MAX_SCOPE_COUNT = 256;

    /** The header of an array, and its mean padding. */
    private static final int ARRAY_OVERHEAD_BYTES = 16;

    private final RowCodec codec;

    /** The ids of the recent scopes. An id is never reused. */
    private final IdentityHashMap<NameScope, Long> scopeIds = new IdentityHashMap<>();

    private long lastScopeId = UNRESTRICTED_SCOPE_ID;

    SegmentRows(int containerId, int maxRowCount, long hashSeed) {
        super(/* keyWords= */ 1, /* valueWords= */ 2, maxRowCount, hashSeed);
        codec = new RowCodec(containerId);
    }

    void pinSegments(AppendColumns appends, long commandSerial) {
        for (int index = 0; index < appends.getCount(); index++) {
            if (pinRow(findSegment(appends.getSegmentId(index)), commandSerial)) {
                requestLoad(appends.getSegmentId(index));
            }
        }
    }

    /** Returns the row of a pinned segment, or throws if it does not exist, is outside {@code scope}, is suspended, or is being imported by another writer. */
    @SuppressWarnings("ReferenceEquality") // Identity is only a shortcut for the comparison of names.
    int requireRow(long segmentId, long writerIdLow, NameScope scope) {
        int row = findSegment(segmentId);
        if (scope == NameScope.KAFKA && exists(row) && getValue(row, ACCESS) == PARTITION) {
            return row;
        }
        if (!exists(row)
                || getValue(row, ACCESS) < UNRESTRICTED_SCOPE_ID
                || (scope != NameScope.ALL && getValue(row, ACCESS) != getScopeId(scope))) {
            SegmentState segment = requireSegment(segmentId);
            segment.checkAccess(scope);
            Rejections.checkNotSuspended(segment);
            Rejections.checkImportToken(segment, writerIdLow);
            if (getValue(row, ACCESS) >= UNRESTRICTED_SCOPE_ID) {
                setValue(row, ACCESS, getScopeId(scope));
            }
        }
        return row;
    }

    /** Throws if a caller with {@code scope} must not append to the segment of {@code row}, which {@link #requireRow} has returned. */
    void checkWritable(int row, long segmentId, NameScope scope) {
        if (getValue(row, ACCESS) == PARTITION && !scope.writesPartitions()) {
            Rejections.checkNotProtectedPartition(requireSegment(segmentId), scope);
        }
    }

    private long getScopeId(NameScope scope) {
        Long scopeId = scopeIds.get(scope);
        if (scopeId == null) {
            if (scopeIds.size() == MAX_SCOPE_COUNT) {
                scopeIds.clear();
            }
            scopeId = ++lastScopeId;
            scopeIds.put(scope, scopeId);
        }
        return scopeId;
    }

    /** Returns a copy of the state of a pinned segment, or throws if it does not exist. After a change, {@link #put} it back. */
    SegmentState requireSegment(long segmentId) {
        return Rejections.requireSegment(segmentId, findState(segmentId).orElse(null));
    }

    /** Like {@link #requireSegment}, but also returns a deleted segment that still has a row. */
    Optional<SegmentState> findState(long segmentId) {
        int row = findSegment(segmentId);
        if (!exists(row)) {
            return Optional.empty();
        }
        var segment = new SegmentState(
                codec.decodeSegment(new Row(Table.SEGMENTS.encodeKey(segmentId), (byte[]) getAttachment(row))));
        if (segment.getLength() != getLength(row)) {
            segment.appendBytes(segment.getLength(), getLength(row) - segment.getLength());
        }
        return Optional.of(segment);
    }

    boolean isOpen(int row) {
        return getValue(row, ACCESS) != NOT_OPEN;
    }

    long getLength(int row) {
        return getValue(row, LENGTH);
    }

    void setLength(int row, long length) {
        setValue(row, LENGTH, length);
    }

    private int findSegment(long segmentId) {
        return findOrInsertRow(segmentId, 0, 0);
    }

    @Override
    Key encodeKey(Long segmentId) {
        return new Key(segmentId, 0, 0);
    }

    @Override
    Object encodeValue(int row, SegmentState segment) {
        setLength(row, segment.getLength());
        boolean isOpen = !segment.isSealed() && !segment.isDeleted() && !segment.isSuspended();
        long openAccess = segment.getImportState() == ImportState.EXCLUSIVE
                ? IMPORTING
                : KafkaSegments.isPartition(segment.getName()) ? PARTITION : UNRESTRICTED_SCOPE_ID;
        setValue(row, ACCESS, isOpen ? openAccess : NOT_OPEN);
        return RowCodec.encodeSegment(segment.toRow()).getValue();
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return attachment instanceof byte[] value ? ARRAY_OVERHEAD_BYTES + value.length : 0;
    }
}
