package io.epochstore.verifier.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.UUID;

/** What a client asked for. The segment, if any, is in the enclosing {@link Call}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Request {
    record Create(String name) implements Request {}

    record Lookup(String name) implements Request {}

    record ListSegments() implements Request {}

    record GetInfo() implements Request {}

    record Seal() implements Request {}

    record Truncate(long offset) implements Request {}

    record SetRetention(long maxAgeMillis, long maxSizeBytes) implements Request {}

    record Delete() implements Request {}

    record FindOffset(long timeMicros) implements Request {}

    record OpenWriter(UUID writerId) implements Request {}

    /**
     * One attempt to append. A resend has the same payload and sequence.
     *
     * @param openedMicros a time at which the generation that sends this attempt was already open
     * @param expectedOffset {@link #ANY_OFFSET}, or a length that the segment had before this call
     */
    record Append(UUID writerId, long openedMicros, long sequence, Payload payload, long expectedOffset)
            implements Request {
        public static final long ANY_OFFSET = -1;
    }

    record Read(long offset, int maxLength) implements Request {}

    record Tail(long offset) implements Request {}

    /** A part of a {@link Tail} in which nothing was delivered. Short ones are not recorded. */
    record AwaitDelivery(long segmentId) implements Request {}

    /** A range that a prefix consumer has received, or has had an error for. */
    record FollowPrefix(long offset, long endOffset) implements Request {}

    /** Of a segment whose appends each put their payload's id, as the index and as the value, in {@link #NAMESPACE}. */
    record ScanAttributes() implements Request {
        public static final long NAMESPACE = 1;
    }

    record SetHold(long segmentId) implements Request {}

    record ReleaseHold(long segmentId) implements Request {}

    /** The copy of a deleted segment, and a read of that copy. */
    record Recover(long segmentId) implements Request {}

    /** The erasure of a segment and of its copy. */
    record Erase(long segmentId) implements Request {}

    /** A listing of the deleted segments that are recoverable. */
    record ListDeleted() implements Request {}

    /** A search of all objects for the payloads of the segments that have had a hold. */
    record SearchObjects() implements Request {}

    /** A listing of the object store, after all segments were deleted and the collector had time to finish. */
    record ListObjects() implements Request {}

    /** A fault that lasted for the duration of the call. {@code target} is a node's address, or empty. */
    record InjectFault(FaultKind kind, String target) implements Request {}
}
