package io.epochstore.verifier.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.epochstore.protocol.v1.ErrorReason;
import java.util.List;
import java.util.Map;

/** What a client received. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Result {
    /** A success without a value. For an append: it was applied earlier, and its offset is no longer known. */
    record Done() implements Result {}

    record Description(long segmentId, String name, long startOffset, long length, boolean sealed) implements Result {}

    record SegmentIds(List<Long> segmentIds) implements Result {}

    record Opened(long lastSequence) implements Result {}

    record Offset(long offset) implements Result {}

    /** The bytes that were delivered, starting at the segment offset {@code offset}. */
    record Data(long offset, List<Fragment> fragments, boolean endOfSegment) implements Result {
        public long computeEndOffset() {
            return offset + fragments.stream().mapToLong(Fragment::length).sum();
        }

        @Override
        public String toString() {
            return "Data[%s to %s, endOfSegment=%s]".formatted(offset, computeEndOffset(), endOfSegment);
        }
    }

    record Attributes(Map<Long, Integer> valuesByIndex) implements Result {}

    record Copy(Data data, Attributes attributes) implements Result {}

    record PayloadIds(List<Integer> payloadIds) implements Result {}

    /** The stored {@code keys}, and the {@code seals} that the epoch records among them name. */
    record Keys(List<String> keys, List<String> seals) implements Result {}

    /** An error that promises that the call had no effect. */
    record Refused(ErrorReason reason, String message) implements Result {}

    /** A client-side timeout or abort that promises that the call had no effect. */
    record NotApplied(String message) implements Result {}

    /** A failure after which the call may take effect at any time. */
    record Unknown(String message) implements Result {}
}
