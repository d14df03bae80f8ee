package io.epochstore.core.state.segment;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Maps event times to offsets, in reserved attribute namespaces. Event times may have any order, so each end of a range has an
 * index of its own, which a floor lookup searches. Entries expire with their appends.
 *
 * <ul>
 *   <li>Starts: an append that raises the maximum time has an entry at the previous maximum plus one.
 *   <li>Ends: each append has an entry at its time, and deletes all entries with higher times.
 * </ul>
 */
public final class EventTimeIndex {
    /** Holds the maximum event time, and that of the latest append. */
    public static final AttributeKey STATE_KEY = new AttributeKey(-1, 0);

    /** The items for which an event time is charged. That also covers its operations: three puts and up to eight deletions. */
    public static final int MAX_ITEM_COUNT = 5;

    public static final int MAX_VALUE_BYTES = 4 * Long.BYTES;

    private static final long STARTS_NAMESPACE = -2;
    private static final long ENDS_NAMESPACE = -3;
    private static final AttributeValue INITIAL_STATE = AttributeValue.ofLongs(-1, -1);

    private EventTimeIndex() {}

    /** Returns the update for an append at {@code offsets} that follows {@code state}. */
    public static AttributeUpdate planUpdate(EventTimeState state, long timeMillis, OffsetRange offsets) {
        long maxTimeMillis = state.maxTimeMillis();
        List<AttributeUpdate.Put> puts = new ArrayList<>();
        if (timeMillis != state.getLatestTimeMillis()) {
            puts.add(new AttributeUpdate.Put(
                    STATE_KEY, AttributeValue.ofLongs(Math.max(maxTimeMillis, timeMillis), timeMillis)));
        }
        if (timeMillis > maxTimeMillis) {
            puts.add(createEntry(STARTS_NAMESPACE, maxTimeMillis + 1, offsets.startOffset()));
        }
        puts.add(createEntry(ENDS_NAMESPACE, timeMillis, offsets.endOffset()));
        return new AttributeUpdate(List.of(), state.planDeletions(ENDS_NAMESPACE, timeMillis), puts);
    }

    /** Implements {@link io.epochstore.core.api.SegmentStore#findEventTimeRange}. Blocks. */
    public static OffsetRange findRange(
            AttributeScanner scanner, Snapshot snapshot, SegmentState segment, long sinceMillis, long untilMillis) {
        Optional<AttributeValue> state = findFloor(scanner, snapshot, segment, STATE_KEY.toRange());
        if (state.isEmpty() && segment.getLength() > 0) {
            throw Rejections.newInvalidArgument("no append of the segment has an event time");
        }
        long maxTimeMillis = state.orElse(INITIAL_STATE).getLong(0);
        long startOffset = sinceMillis > maxTimeMillis
                ? segment.getLength()
                : findOffset(scanner, snapshot, segment, STARTS_NAMESPACE, sinceMillis);
        long endOffset = findOffset(scanner, snapshot, segment, ENDS_NAMESPACE, untilMillis - 1);
        return new OffsetRange(startOffset, Math.max(startOffset, endOffset));
    }

    /**
     * Returns {@code attribute} for a copy of its segment that ends at {@code endOffset}. The entry of a later append moves to that
     * offset, because the index has dropped the earlier entries that it supersedes. Another attribute of such an append is omitted.
     */
    public static Optional<Attribute> limitToOffset(Attribute attribute, long endOffset) {
        if (attribute.expiryOffset() <= endOffset || attribute.expiryOffset() == Attribute.NEVER_EXPIRES) {
            return Optional.of(attribute);
        }
        return attribute.key().namespace() >= 0
                ? Optional.empty()
                : Optional.of(new Attribute(
                        attribute.key(),
                        AttributeValue.ofLongs(Math.min(attribute.value().getLong(0), endOffset)),
                        endOffset));
    }

    /** Throws {@code INVALID_ARGUMENT} if {@code attribute} is in a namespace of this index, and is too short for an entry. */
    public static void checkImportedAttribute(Attribute attribute) {
        long namespace = attribute.key().namespace();
        if (namespace >= ENDS_NAMESPACE && namespace < 0) {
            Rejections.checkAtLeast(
                    "size of the value of " + attribute.key(),
                    attribute.value().getSizeBytes(),
                    namespace == STATE_KEY.namespace() ? INITIAL_STATE.getSizeBytes() : Long.BYTES);
        }
    }

    private static long findOffset(
            AttributeScanner scanner, Snapshot snapshot, SegmentState segment, long namespace, long timeMillis) {
        return findFloor(scanner, snapshot, segment, AttributeRange.upTo(namespace, timeMillis))
                .map(entry -> Math.max(segment.getStartOffset(), entry.getLong(0)))
                .orElse(segment.getStartOffset());
    }

    private static Optional<AttributeValue> findFloor(
            AttributeScanner scanner, Snapshot snapshot, SegmentState segment, AttributeRange range) {
        return scanner.scanDescending(snapshot, segment, range, 1).stream()
                .findFirst()
                .map(Attribute::value);
    }

    private static AttributeUpdate.Put createEntry(long namespace, long timeMillis, long offset) {
        return new AttributeUpdate.Put(
                new AttributeKey(namespace, timeMillis), AttributeValue.ofLongs(offset), /* expiresWithAppend= */ true);
    }
}
