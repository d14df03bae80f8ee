package io.epochstore.client;

import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.StoredContainerPosition;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One container's part of a {@link PrefixPosition}, as it advances. One thread at a time changes it, and any may encode it. */
final class ContainerCursors {
    private static final int CONTAINER_ID_BITS = 16;

    /** Nearly in the order of ids, which makes sorting them linear. */
    private final Map<Long, Cursor> cursors = new LinkedHashMap<>();

    /** The fields besides the segments. */
    private final StoredContainerPosition.Builder fields;

    private @Nullable StoredContainerPosition encoded;

    /** Only {@link ContainerCursors} changes the offset and the seal. */
    static final class Cursor {
        PrefixSegment segment;
        long offset;
        boolean sealed;

        private Cursor(PrefixSegment segment, long offset, boolean sealed) {
            this.segment = segment;
            this.offset = offset;
            this.sealed = sealed;
        }
    }

    interface SegmentVisitor {
        void visitSegment(long segmentId, long offset, boolean sealed);
    }

    ContainerCursors(StoredContainerPosition position) {
        fields = position.toBuilder().clearIdDeltas().clearOffsetCodes();
        encoded = position;
        forEachSegment(
                position,
                (id, offset, isSealed) -> cursors.put(id, new Cursor(new PrefixSegment(id, ""), offset, isSealed)));
    }

    /** Visits the segments of {@code position} by ascending id. */
    static void forEachSegment(StoredContainerPosition position, SegmentVisitor visitor) {
        long serial = 0;
        for (int index = 0; index < position.getIdDeltasCount(); index++) {
            serial += position.getIdDeltas(index);
            long code = position.getOffsetCodes(index);
            visitor.visitSegment(
                    (serial << CONTAINER_ID_BITS) | position.getContainerId(), code >>> 1, (code & 1) != 0);
        }
    }

    synchronized int getContainerId() {
        return fields.getContainerId();
    }

    /** Only for the thread that changes this object. */
    @Nullable
    Cursor findCursor(long segmentId) {
        return cursors.get(segmentId);
    }

    synchronized void addSegment(PrefixSegment segment, long offset) {
        cursors.put(segment.segmentId(), new Cursor(segment, offset, /* sealed= */ false));
        encoded = null;
    }

    synchronized void removeSegment(long segmentId) {
        cursors.remove(segmentId);
        encoded = null;
    }

    synchronized void setOffset(Cursor cursor, long offset, boolean sealed) {
        cursor.offset = offset;
        cursor.sealed = sealed;
        encoded = null;
    }

    synchronized void setName(Cursor cursor, String name) {
        cursor.segment = new PrefixSegment(cursor.segment.segmentId(), name);
    }

    synchronized void setReceipt(Receipt receipt) {
        fields.setReceipt(receipt);
        encoded = null;
    }

    synchronized void setDiscoveryMark(long discoveryMark) {
        fields.setDiscoveryMark(discoveryMark).clearAtEnd();
        encoded = null;
    }

    synchronized StoredContainerPosition toMessage() {
        if (encoded == null) {
            StoredContainerPosition.Builder message = fields.clone();
            List<Cursor> sorted = cursors.values().stream()
                    .sorted(Comparator.comparingLong(cursor -> cursor.segment.segmentId()))
                    .toList();
            long previousSerial = 0;
            for (Cursor cursor : sorted) {
                long serial = cursor.segment.segmentId() >>> CONTAINER_ID_BITS;
                message.addIdDeltas(serial - previousSerial)
                        .addOffsetCodes((cursor.offset << 1) | (cursor.sealed ? 1 : 0));
                previousSerial = serial;
            }
            encoded = message.build();
        }
        return encoded;
    }
}
