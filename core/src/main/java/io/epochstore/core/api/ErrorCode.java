package io.epochstore.core.api;

/** Why a request failed. Every code except {@link #OUTCOME_UNKNOWN} means that this attempt changed nothing. */
public enum ErrorCode {
    /** A malformed name, a negative offset or another value outside its documented range. */
    INVALID_ARGUMENT,
    /** The payload exceeds {@link Limits#MAX_APPEND_BYTES}. */
    APPEND_TOO_LARGE,
    /** The payload does not have the CRC32C that the client computed. */
    CHECKSUM_MISMATCH,
    SEGMENT_NOT_FOUND,
    SEGMENT_EXISTS,
    SEGMENT_SEALED,
    /** A repair has suspended the segment and no operator has resolved it, or its import is open. The exception's offset is the stored length. */
    SEGMENT_SUSPENDED,
    /** A hold refuses the removal of the segment's bytes, or a pin their erasure. */
    SEGMENT_HELD,
    /** The container lacks commits of which the caller has a receipt. */
    COMMIT_LOST,
    /** The offset is below the segment's start offset. */
    OFFSET_TRUNCATED,
    /** The offset is above the segment's length. */
    OFFSET_OUT_OF_RANGE,
    /** The segment's length differs from the append's expected offset. */
    OFFSET_MISMATCH,
    /** The writer was never opened on this segment, or was removed. */
    WRITER_NOT_FOUND,
    /** The append's generation is not the writer's current one. */
    WRITER_FENCED,
    /** An earlier sequence of the writer has not been applied: resend from the first unacknowledged append. */
    SEQUENCE_GAP,
    /** The sequence was applied, but its offset was dropped because the writer had acknowledged it. */
    SEQUENCE_TOO_OLD,
    /** The sequence was applied with another payload. The exception's offset is that of the stored append. */
    RESEND_MISMATCH,
    /** The request states an outdated version. The exception's offset is the current version. */
    VERSION_MISMATCH,
    /** A condition of an attribute update does not hold. The exception's offset is the index of the first such condition. */
    ATTRIBUTE_MISMATCH,
    /** The segment id is from a history that a restore or repair has ended. The exception's offset is the fork length. */
    HISTORY_DIVERGED,
    /** The segment's name is outside the caller's {@link NameScope}. */
    ACCESS_DENIED,
    /** A memory or queue limit is reached: retry after a backoff. */
    OVERLOADED,
    /** An object that the request needs is unreadable, but may become readable: retry after a backoff. */
    UNAVAILABLE,
    /** This instance does not serve the container: retry at the current owner. */
    NOT_OWNER,
    /** The container stopped while the request was in the log pipeline: retry at the current owner. */
    OUTCOME_UNKNOWN,
    /** The store refuses an object that a query needs or a request of maintenance, or the query met a defect. */
    INTERNAL,
    /** A stored object is corrupt or missing. The message names its key. */
    DATA_CORRUPTED
}
