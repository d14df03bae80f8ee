package io.epochstore.core.format.log;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkElementIndex;

import com.google.common.base.Suppliers;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.runtime.BinarySearch;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything in a log chunk except its payloads. Immutable.
 *
 * <p>A header lives until its checkpoint, which is long enough for the garbage collector to copy it several times. It
 * therefore keeps its appends and attributes encoded, and indexes them with primitive arrays: no object is retained for an
 * append or for a segment. Only a section with many operations keeps its {@link AttributeChanges}, once it is read.
 */
public final class LogHeader {
    /** A section with at most this many attribute operations decodes them for each use. */
    private static final int MAX_UNINDEXED_OPERATIONS = 16;

    /** Likewise for all operations of a section, since the decoding crosses its appends. */
    private static final int MAX_UNINDEXED_SECTION_OPERATIONS = 64;

    // Estimated heap sizes.
    private static final int FIXED_BYTES = 512;
    private static final int SEGMENT_INDEX_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES + SegmentFilter.BYTES_PER_SEGMENT;
    private static final int CONTROL_OPERATION_BYTES = 96;

    /** A decoded attribute operation, besides the bytes of its value. */
    private static final int ATTRIBUTE_BYTES = 128;

    private static final int MIN_COMBINED_APPEND_BYTES = 1024;

    private final LogKey key;
    private final String formattedKey;
    private final byte[] body;
    private final long committedOffset;
    private final long commitTimeMillis;
    private final List<LogOperation> controlOperations;
    private final List<LogOperation> nameChanges;

    /** The sections that change attributes, by index. */
    private final BitSet attributeSections = new BitSet();

    /** Those with too many operations to decode for each use. */
    private final Map<Integer, Supplier<AttributeChanges>> attributeIndexes = new HashMap<>();

    // Only the constructor changes these.
    private int appendCount;
    private int unindexedAttributeCount;
    private long attributeHeapBytes;
    private boolean hasAttributeDeletions;

    /** 1 if the first group holds changes of rules, which belong to no segment; otherwise 0. */
    private final int firstSegmentIndex;

    private final SegmentFilter filter;

    // One element for each segment.
    private final long[] segmentIds;
    private final long[] startOffsets;
    private final int[] bodyPositions;

    // The start of each segment's range, and then the end of the last one.
    private final int[] payloadPositions;
    private final int[] controlIndexes;

    /**
     * Indexes the {@code body} of an envelope of {@code envelopeBytes}, and takes ownership of it. Assembly and recovery
     * both use this constructor, so both check the window, the order of segments and the contiguity of appends.
     */
    LogHeader(LogKey key, byte[] body, int envelopeBytes) {
        this.key = key;
        this.formattedKey = key.format();
        this.body = body;
        var reader = new BinaryReader(formattedKey, body);
        committedOffset = reader.readVarLong();
        commitTimeMillis = reader.readLong();
        checkArgument(
                committedOffset <= key.offset() && key.offset() - committedOffset < Format.LOG_WINDOW,
                "slot %s is outside the window at committedOffset %s",
                key.offset(),
                committedOffset);
        int segmentCount = reader.readVarInt();
        checkArgument(segmentCount <= reader.getRemaining(), "segment count %s exceeds the body size", segmentCount);
        segmentIds = new long[segmentCount];
        startOffsets = new long[segmentCount];
        bodyPositions = new int[segmentCount];
        payloadPositions = new int[segmentCount + 1];
        controlIndexes = new int[segmentCount + 1];
        payloadPositions[0] = envelopeBytes;
        List<LogOperation> controls = new ArrayList<>();
        for (int index = 0; index < segmentCount; index++) {
            indexSegment(index, reader, controls);
        }
        reader.expectEnd();
        filter = new SegmentFilter(segmentIds);
        controlOperations = List.copyOf(controls);
        nameChanges = controls.stream()
                .filter(operation -> operation instanceof LogOperation.CreateSegment
                        || operation instanceof LogOperation.DeleteSegment)
                .toList();
        firstSegmentIndex = !controls.isEmpty() && controls.getFirst() instanceof LogOperation.ChangeRule ? 1 : 0;
    }

    /** Reads one group into the arrays at {@code index} and into {@code controls}. */
    private void indexSegment(int index, BinaryReader reader, List<LogOperation> controls) {
        long segmentId = reader.readVarLong();
        long previousId = index == 0 ? -1 : segmentIds[index - 1];
        checkArgument(segmentId > previousId, "segment %s follows segment %s", segmentId, previousId);
        segmentIds[index] = segmentId;
        bodyPositions[index] = reader.getPosition();
        int operationCount = reader.readVarInt();
        checkArgument(operationCount > 0, "segment %s has no operations", segmentId);
        int payloadLength = 0;
        int attributeCount = 0;
        int attributeBytes = 0;
        for (int remaining = operationCount; remaining > 0; remaining--) {
            if (LogCodec.trySkipToAppendOffset(reader)) {
                long offset = reader.readVarLong();
                int length = reader.readVarInt();
                reader.skipBytes(Integer.BYTES);
                if (payloadLength == 0) {
                    startOffsets[index] = offset;
                }
                checkContiguous(offset, length, startOffsets[index] + payloadLength);
                payloadLength = Math.addExact(payloadLength, length);
                appendCount++;
            } else {
                int position = reader.getPosition();
                LogOperation operation = LogCodec.readOperation(reader, segmentId);
                if (operation instanceof LogOperation.AttributeOperation) {
                    attributeCount++;
                    attributeBytes += reader.getPosition() - position;
                    hasAttributeDeletions |= operation instanceof LogOperation.DeleteAttributes;
                } else {
                    controls.add(operation);
                }
            }
        }
        attributeSections.set(index, attributeCount > 0);
        if (attributeCount > (operationCount > MAX_UNINDEXED_SECTION_OPERATIONS ? 0 : MAX_UNINDEXED_OPERATIONS)) {
            attributeIndexes.put(index, Suppliers.memoize(() -> decodeAttributeChanges(index)));
            // The encoded size bounds that of the values.
            attributeHeapBytes += (long) ATTRIBUTE_BYTES * attributeCount + attributeBytes;
        } else {
            unindexedAttributeCount += attributeCount;
        }
        payloadPositions[index + 1] = Math.addExact(payloadPositions[index], payloadLength);
        controlIndexes[index + 1] = controls.size();
    }

    private static void checkContiguous(long offset, int length, long expectedOffset) {
        checkArgument(offset + length > offset, "append at offset %s has invalid length %s", offset, length);
        checkArgument(offset == expectedOffset, "append has offset %s, expected %s", offset, expectedOffset);
    }

    /** Returns the encoded body, which the caller must not change. */
    byte[] getBody() {
        return body;
    }

    public LogKey key() {
        return key;
    }

    /** Returns the epoch's lowest uncommitted slot when the chunk was assembled. */
    public long committedOffset() {
        return committedOffset;
    }

    public long commitTimeMillis() {
        return commitTimeMillis;
    }

    /** Returns the size of the whole chunk. */
    public int sizeBytes() {
        return payloadPositions[segmentIds.length];
    }

    /**
     * Returns a view in ascending id order. Ids increase with creation, so in this order the deletion of a name precedes
     * its re-creation.
     */
    public List<SegmentOperations> segments() {
        return new SegmentList();
    }

    /** Returns the ids of {@link #segments()}. */
    public long[] copySegmentIds() {
        return Arrays.copyOfRange(segmentIds, firstSegmentIndex, segmentIds.length);
    }

    public Optional<SegmentOperations> findSegment(long segmentId) {
        int index = filter.mayContain(segmentId)
                ? Arrays.binarySearch(segmentIds, firstSegmentIndex, segmentIds.length, segmentId)
                : -1;
        return index < 0 ? Optional.empty() : Optional.of(getSegment(index));
    }

    /** Returns the part of {@link #segments()} in an inclusive range of ids. */
    public List<SegmentOperations> sliceSegments(long firstSegmentId, long lastSegmentId) {
        List<SegmentOperations> segments = segments();
        return segments.subList(
                BinarySearch.findPartitionPoint(
                        segments.size(), index -> segmentIds[firstSegmentIndex + index] < firstSegmentId),
                BinarySearch.findPartitionPoint(
                        segments.size(), index -> segmentIds[firstSegmentIndex + index] <= lastSegmentId));
    }

    /** Returns the heap that this header retains, besides the decoded copies of segment names. */
    public long estimateHeapBytes() {
        return FIXED_BYTES
                + (long) body.length
                + attributeHeapBytes
                + (long) SEGMENT_INDEX_BYTES * segmentIds.length
                + (long) CONTROL_OPERATION_BYTES * controlOperations.size();
    }

    public int getAppendCount() {
        return appendCount;
    }

    /** Returns the number of attribute operations for which this header never retains an object. */
    public int getUnindexedAttributeCount() {
        return unindexedAttributeCount;
    }

    public boolean hasAttributeDeletions() {
        return hasAttributeDeletions;
    }

    /** Returns those of {@link #segments()} that change attributes. */
    public Stream<SegmentOperations> streamAttributeSections() {
        return attributeSections.stream().mapToObj(this::getSegment);
    }

    AttributeChanges getAttributeChanges(int index) {
        if (!attributeSections.get(index)) {
            return AttributeChanges.NONE;
        }
        Supplier<AttributeChanges> indexed = attributeIndexes.get(index);
        return indexed == null ? decodeAttributeChanges(index) : indexed.get();
    }

    private AttributeChanges decodeAttributeChanges(int index) {
        return AttributeChanges.ofOperations(getSegment(index).decodeOperations());
    }

    public int getPayloadBytes() {
        return sizeBytes() - payloadPositions[0];
    }

    /** Returns whether combining the checksums of the appends costs less than reading their payloads. */
    public boolean hasLargeAppends() {
        return appendCount > 0 && getPayloadBytes() / appendCount >= MIN_COMBINED_APPEND_BYTES;
    }

    /** Returns the operations other than appends and changes of attributes, in the order of {@link #segments()}. */
    public List<LogOperation> getControlOperations() {
        return controlOperations;
    }

    /** Returns the creations and deletions of segments among {@link #getControlOperations()}. */
    public List<LogOperation> getNameChanges() {
        return nameChanges;
    }

    /** Returns the changes of rules in commit order. They also begin {@link #getControlOperations()}. */
    public List<LogOperation.ChangeRule> getRuleChanges() {
        return firstSegmentIndex == 0
                ? List.of()
                : sliceControlOperations(0).stream()
                        .map(LogOperation.ChangeRule.class::cast)
                        .toList();
    }

    private SegmentOperations getSegment(int index) {
        return new SegmentOperations(
                this,
                index,
                segmentIds[index],
                startOffsets[index],
                payloadPositions[index],
                payloadPositions[index + 1] - payloadPositions[index]);
    }

    /** Returns the position in the chunk of each segment's payloads. */
    int[] copyPayloadPositions() {
        return payloadPositions.clone();
    }

    List<LogOperation> sliceControlOperations(int index) {
        return controlOperations.isEmpty()
                ? controlOperations
                : controlOperations.subList(controlIndexes[index], controlIndexes[index + 1]);
    }

    /** Decodes all operations in the order of {@link #segments()}. */
    public void forEachOperation(Consumer<LogOperation> action) {
        for (int index = 0; index < segmentIds.length; index++) {
            decodeOperations(index, action);
        }
    }

    void decodeOperations(int index, Consumer<LogOperation> action) {
        BinaryReader reader = readGroup(index);
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            action.accept(LogCodec.readOperation(reader, segmentIds[index]));
        }
    }

    /** Passes the appends of the segment at {@code index} to {@code visitor} in commit order, and creates no object for them. */
    void visitAppends(int index, AppendVisitor visitor) {
        BinaryReader reader = readGroup(index);
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            if (LogCodec.trySkipToAppendOffset(reader)) {
                visitor.visitAppend(reader.readVarLong(), reader.readVarInt(), reader.readInt());
            } else {
                var _ = LogCodec.readOperation(reader, segmentIds[index]);
            }
        }
    }

    private BinaryReader readGroup(int index) {
        return new BinaryReader(formattedKey, body, bodyPositions[index], body.length - bodyPositions[index]);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LogHeader header && key.equals(header.key) && Arrays.equals(body, header.body);
    }

    @Override
    public int hashCode() {
        return key.hashCode();
    }

    @Override
    public String toString() {
        return "log header " + formattedKey;
    }

    private final class SegmentList extends AbstractList<SegmentOperations> implements RandomAccess {
        @Override
        public SegmentOperations get(int index) {
            return getSegment(firstSegmentIndex + checkElementIndex(index, size()));
        }

        @Override
        public int size() {
            return segmentIds.length - firstSegmentIndex;
        }
    }
}
