package io.epochstore.core.read.prefix;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.PrefixListener;
import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCounted;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one {@link PrefixBatch} within its limits and the listener's memory. Closing it releases the payload. Not thread-safe. */
final class BatchBuilder implements AutoCloseable {
    /** Bounds everything besides the payload. */
    private static final int MAX_FIELD_BYTES = 256 << 10;

    private static final int RANGE_BYTES = 24;
    private static final int EVENT_BYTES = 256;
    private static final int MIN_CHARGE_BYTES = 4 << 10;
    private static final int MAX_SPARE_BYTES = 128 << 10;

    private final PrefixListener listener;
    private final int maxPayloadBytes;
    private final List<PrefixBatch.Discovery> discoveries = new ArrayList<>();
    private final ImmutableLongArray.Builder segmentIds = ImmutableLongArray.builder();
    private final ImmutableLongArray.Builder offsets = ImmutableLongArray.builder();
    private final ImmutableIntArray.Builder lengths = ImmutableIntArray.builder();
    private final List<ByteBuf> payload = new ArrayList<>();
    private final List<PrefixBatch.Event> events = new ArrayList<>();
    private final List<ByteBuf> retained = new ArrayList<>();

    // The last part of the payload. Adjacent ranges of a log chunk extend it, so that each needs no slice.
    private @Nullable ByteBuf partSource;
    private int partStart;
    private int partEnd;

    private int payloadBytes;
    private int fieldBytes;
    private int chargedBytes;
    private boolean refused;

    BatchBuilder(PrefixListener listener, int maxPayloadBytes) {
        this.listener = listener;
        this.maxPayloadBytes = maxPayloadBytes;
    }

    boolean isEmpty() {
        return fieldBytes == 0;
    }

    /** Returns whether the listener has refused memory. */
    boolean isRefused() {
        return refused;
    }

    int getPayloadBytes() {
        return payloadBytes;
    }

    boolean tryAddDiscovery(PrefixBatch.Discovery discovery) {
        // A character takes at most 3 bytes of UTF-8.
        return tryReserve(RANGE_BYTES + 3 * discovery.name().length(), 0) && discoveries.add(discovery);
    }

    boolean tryAddEvent(PrefixBatch.Event event) {
        return tryReserve(event.error().isPresent() ? EVENT_BYTES : RANGE_BYTES, 0) && events.add(event);
    }

    /** Adds as many as fit of the {@code length} bytes at {@code index} of {@code source}, and returns their number. */
    @SuppressWarnings("ReferenceEquality") // Equal bytes in another buffer are not adjacent.
    int addRange(long segmentId, long offset, ByteBuf source, int index, int length) {
        int addedBytes = Math.min(length, maxPayloadBytes - payloadBytes);
        if (addedBytes == 0 || !tryReserve(RANGE_BYTES, addedBytes)) {
            return 0;
        }
        if (source != partSource || index != partEnd) {
            finishPart();
            if (source != partSource) {
                retained.add(source.retain());
            }
            partSource = source;
            partStart = index;
        }
        partEnd = index + addedBytes;
        segmentIds.add(segmentId);
        offsets.add(offset);
        lengths.add(addedBytes);
        return addedBytes;
    }

    PrefixBatch build(long discoveryMark) {
        finishPart();
        return new PrefixBatch(
                discoveries, discoveryMark, segmentIds.build(), offsets.build(), lengths.build(), payload, events);
    }

    @Override
    public void close() {
        retained.forEach(ReferenceCounted::release);
    }

    private void finishPart() {
        if (partSource != null) {
            payload.add(partSource.slice(partStart, partEnd - partStart));
        }
    }

    /** The charge doubles up to a bound, so that many small ranges take the budget's lock a few times. */
    private boolean tryReserve(int addedFieldBytes, int addedPayloadBytes) {
        if (refused || fieldBytes + addedFieldBytes > MAX_FIELD_BYTES) {
            return false;
        }
        int missingBytes = fieldBytes + addedFieldBytes + payloadBytes + addedPayloadBytes - chargedBytes;
        if (missingBytes > 0) {
            int chargeBytes = Math.max(missingBytes, Math.clamp(chargedBytes, MIN_CHARGE_BYTES, MAX_SPARE_BYTES));
            refused = !listener.tryChargeBatch(chargeBytes);
            if (refused) {
                return false;
            }
            chargedBytes += chargeBytes;
        }
        fieldBytes += addedFieldBytes;
        payloadBytes += addedPayloadBytes;
        return true;
    }
}
