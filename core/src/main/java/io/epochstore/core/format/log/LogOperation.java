package io.epochstore.core.format.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.Removal;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterProgress;
import java.util.Optional;
import java.util.UUID;

/** A user operation with its resulting values, so that replay needs neither payloads nor tables. */
public sealed interface LogOperation {
    long segmentId();

    /** An operation that changes a writer's row. */
    sealed interface WriterOperation extends LogOperation {
        UUID writerId();

        default WriterKey getWriterKey() {
            return new WriterKey(segmentId(), writerId());
        }
    }

    /** Creates an empty segment. {@code creationToken} identifies the request, for deduplicating its retries. */
    record CreateSegment(long segmentId, String name, RetentionPolicy retention, long creationToken, long startOffset)
            implements LogOperation {
        /** Creates a segment that starts at offset 0, as all but a restored one do. */
        public CreateSegment(long segmentId, String name, RetentionPolicy retention, long creationToken) {
            this(segmentId, name, retention, creationToken, 0);
        }
    }

    /** Starts a generation of a writer, which fences its earlier generations and continues after {@code lastSequence}. */
    record OpenWriter(long segmentId, UUID writerId, long generation, long lastSequence, long openToken)
            implements WriterOperation {}

    /**
     * Appends {@code length} bytes at the segment offset {@code offset}.
     *
     * @param acknowledgedSequence the highest sequence whose result the writer had seen
     * @param crc32c the client's checksum of the payload
     */
    record AppendData(
            long segmentId,
            UUID writerId,
            long generation,
            long sequence,
            long acknowledgedSequence,
            long offset,
            int length,
            int crc32c)
            implements WriterOperation {
        public long getEndOffset() {
            return offset + length;
        }
    }

    /** Records whether the latest resend of {@code sequence} failed to match its original. Every other writer operation clears all mismatches. */
    record SetMismatch(
            long segmentId, UUID writerId, long generation, long lastSequence, long sequence, boolean isMismatch)
            implements WriterOperation {
        public SetMismatch {
            checkArgument(
                    sequence <= lastSequence && lastSequence - sequence < Limits.MAX_UNACKNOWLEDGED_APPENDS,
                    "sequence %s cannot be resent at lastSequence %s",
                    sequence,
                    lastSequence);
        }

        /** Returns the index of the sequence in the mismatch bits of the writer's row. */
        public int getBitIndex() {
            return (int) (lastSequence - sequence);
        }
    }

    /** Creates a writer of a copy, which continues after the appends that it made to the original. */
    record ImportWriter(long segmentId, long generation, WriterProgress progress) implements WriterOperation {
        @Override
        public UUID writerId() {
            return progress.writerId();
        }
    }

    /** Deletes a writer's row. A later {@link OpenWriter} of its id starts at sequence 0. */
    record RemoveWriter(long segmentId, UUID writerId) implements WriterOperation {}

    /** Makes a segment read-only. */
    record SealSegment(long segmentId) implements LogOperation {}

    /** Discards the bytes before {@code startOffset}. */
    record TruncateSegment(long segmentId, long startOffset) implements LogOperation {}

    /** Deletes a segment and frees its name. */
    record DeleteSegment(long segmentId, String name) implements LogOperation {}

    /** Returns whether this operation is valid for a segment that is deleted, and still recoverable. */
    default boolean canFollowDeletion() {
        return this instanceof RenewGrace || this instanceof EndGrace;
    }

    /** An operation that changes a segment's grace periods. */
    sealed interface GraceOperation extends LogOperation {}

    /** Keeps the bytes recoverable that the next operation, a truncation or deletion, removes. */
    record StartGrace(long segmentId, Removal.Cause cause, long startOffset, long endOffset, long graceMillis)
            implements GraceOperation {}

    /** Gives the next truncation by retention a grace period, because a limit was shortened. */
    record DeferGrace(long segmentId) implements GraceOperation {}

    /** Lets every grace period of the segment last for at least {@code durationMillis} after this commit. */
    record RenewGrace(long segmentId, long durationMillis) implements GraceOperation {}

    /** Gives up the removed bytes below {@code offset}. */
    record EndGrace(long segmentId, long offset) implements GraceOperation {}

    /** Marks a segment as an unfinished copy. If {@code exclusive}, only requests with its creation token may change it. */
    record OpenImport(long segmentId, boolean exclusive) implements LogOperation {}

    /** Replaces a segment's retention policy, and ends its import. */
    record SetRetention(long segmentId, RetentionPolicy retention) implements LogOperation {}

    /**
     * Sets the rule {@code ruleId}, or removes it if {@code rule} is empty.
     *
     * @param version the resulting version of the container's rules
     */
    record ChangeRule(long version, long ruleId, Optional<SegmentRule> rule) implements LogOperation {
        /** The group of these operations in a log chunk. No segment has this id. */
        static final long GROUP_ID = 0;

        @Override
        public long segmentId() {
            return GROUP_ID;
        }
    }

    /** An operation that changes a segment's attributes. */
    sealed interface AttributeOperation extends LogOperation {}

    /** Sets one attribute. */
    record PutAttribute(long segmentId, Attribute attribute) implements AttributeOperation {}

    /** Deletes the attributes that {@code range} contains. */
    record DeleteAttributes(long segmentId, AttributeRange range) implements AttributeOperation {}
}
