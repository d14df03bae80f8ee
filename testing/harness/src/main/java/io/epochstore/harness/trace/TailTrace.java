package io.epochstore.harness.trace;

import com.google.common.primitives.ImmutableLongArray;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one subscription received, from the end of the preloaded bytes on. Thread-safe.
 *
 * <p>A subscriber can receive bytes before their writer receives the acknowledgement. Such bytes are buffered until
 * the segment's trace knows which append they belong to.
 */
public final class TailTrace {
    private record Delivery(long offset, ByteBuffer data) {}

    /** The delivery time recorded for a range that was truncated before the subscriber reached it. */
    private static final long SKIPPED = 0;

    private final SegmentTrace segmentTrace;
    private final Violations violations;
    private final Deque<Delivery> uncheckedDeliveries = new ArrayDeque<>(1);
    /** Pairs of an end offset and the time at which the subscriber reached it. */
    private final ImmutableLongArray.Builder progress = ImmutableLongArray.builder();

    private long nextOffset;
    private boolean isCheckScheduled;

    public TailTrace(SegmentTrace segmentTrace, Violations violations) {
        this.segmentTrace = segmentTrace;
        this.violations = violations;
        nextOffset = segmentTrace.getSegment().preloadedLength();
    }

    public SegmentTrace getSegmentTrace() {
        return segmentTrace;
    }

    public synchronized long getNextOffset() {
        return nextOffset;
    }

    /** Records a delivery, and takes ownership of {@code data}. Returns whether a {@link #checkDeliveries} has to be scheduled. */
    @CanIgnoreReturnValue
    public synchronized boolean recordDelivery(long offset, ByteBuffer data, long timeMicros) {
        if (offset != nextOffset) {
            violations.add(
                    ViolationKind.TAIL_DISCONTINUITY,
                    "%s delivered offset %d; expected %d",
                    segmentTrace.getSegment(),
                    offset,
                    nextOffset);
        }
        nextOffset = offset + data.remaining();
        progress.add(nextOffset).add(timeMicros);
        uncheckedDeliveries.add(new Delivery(offset, data));
        boolean wasScheduled = isCheckScheduled;
        isCheckScheduled = true;
        return !wasScheduled;
    }

    /** Records that the subscription continues at the segment's new {@code startOffset}. */
    public synchronized void recordTruncation(long startOffset) {
        nextOffset = Math.max(nextOffset, startOffset);
        progress.add(nextOffset).add(SKIPPED);
    }

    /** Records that the subscription reported the end of a sealed segment, which fixes the segment's length. */
    public synchronized void recordEndOfSegment() {
        SegmentState sealedState = new SegmentState(0, nextOffset, true);
        segmentTrace.checkState(sealedState, sealedState, RunClock.readMicros());
    }

    /** Compares the buffered deliveries whose appends have been acknowledged. Returns whether others need a later call. */
    @CanIgnoreReturnValue
    public boolean checkDeliveries() {
        for (Delivery delivery = pollVerifiable(); delivery != null; delivery = pollVerifiable()) {
            segmentTrace.checkBytes(delivery.offset(), delivery.data());
        }
        synchronized (this) {
            isCheckScheduled = !uncheckedDeliveries.isEmpty();
            return isCheckScheduled;
        }
    }

    /** Returns whether every acknowledged byte has been delivered, or no longer can be. */
    public boolean isCaughtUp() {
        return hasReached(segmentTrace.getVerifiableLength());
    }

    /** Returns whether the bytes below {@code offset} have been delivered, or no longer can be. */
    public boolean hasReached(long offset) {
        return segmentTrace.isDeletionRequested() || getNextOffset() >= offset;
    }

    /** Checks, once no append is in progress, that every acknowledged byte was delivered, and no stray byte. */
    public synchronized void checkCompleteness() {
        checkDeliveries();
        long length = segmentTrace.getVerifiableLength();
        if (!isCaughtUp()) {
            violations.add(
                    ViolationKind.TAIL_DISCONTINUITY,
                    "%s was delivered up to offset %d, but acknowledged up to %d",
                    segmentTrace.getSegment(),
                    nextOffset,
                    length);
        }
        segmentTrace.recordVisibleLength(nextOffset);
        Delivery first = uncheckedDeliveries.peek();
        if (first != null && first.offset() <= length) {
            ByteString delivered = ByteString.copyFrom(uncheckedDeliveries.stream()
                    .map(delivery -> UnsafeByteOperations.unsafeWrap(delivery.data()))
                    .toList());
            int verifiableSize = Math.toIntExact(length - first.offset());
            segmentTrace.checkBytes(
                    first.offset(), delivered.substring(0, verifiableSize).asReadOnlyByteBuffer());
            try {
                segmentTrace.checkSuffix(delivered.substring(verifiableSize).newInput(), false);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Passes each delivered append to {@code action}, with the time at which its last byte arrived. */
    public synchronized void forEachDelivery(ObjLongConsumer<Append> action) {
        ImmutableLongArray pairs = progress.build();
        int index = 0;
        for (AcknowledgedAppend entry : segmentTrace.getAppends()) {
            while (index < pairs.length() && pairs.get(index) < entry.getEndOffset()) {
                index += 2;
            }
            if (index < pairs.length() && pairs.get(index + 1) != SKIPPED) {
                action.accept(entry.append(), pairs.get(index + 1));
            }
        }
    }

    synchronized void writeTo(DataOutput output) throws IOException {
        long[] values = progress.build().toArray();
        output.writeLong(nextOffset);
        output.writeInt(values.length);
        for (long value : values) {
            output.writeLong(value);
        }
    }

    synchronized void readFrom(DataInput input) throws IOException {
        nextOffset = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            progress.add(input.readLong());
        }
    }

    private synchronized @Nullable Delivery pollVerifiable() {
        Delivery first = uncheckedDeliveries.peek();
        return first != null && first.offset() + first.data().remaining() <= segmentTrace.getVerifiableLength()
                ? uncheckedDeliveries.poll()
                : null;
    }
}
