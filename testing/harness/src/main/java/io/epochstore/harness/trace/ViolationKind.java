package io.epochstore.harness.trace;

/** The ways in which a run can break a guarantee. */
public enum ViolationKind {
    /** A read returned other bytes than were acknowledged at its offset. */
    WRONG_BYTES,
    /** Two appends were acknowledged with overlapping ranges. */
    OVERLAP,
    /** A segment contains bytes that belong to no acknowledged append, or that follow its seal. */
    STRAY_BYTES,
    /** One append was acknowledged at two offsets. */
    DUPLICATE,
    /** A writer's appends are not in the order of their sequences. */
    WRITER_ORDER,
    /** A response omitted an append, truncation, seal or deletion that was acknowledged before its request. */
    STALE_READ,
    /** Bytes were truncated before their age limit, without a request. */
    EARLY_TRUNCATION,
    /** A subscription skipped or repeated bytes, or never reached the segment's end. */
    TAIL_DISCONTINUITY,
    /** A lookup by time skipped bytes that were appended after that time. */
    WRONG_TIME_OFFSET,
    /** A valid request failed permanently, or did not finish after all faults had ended. */
    REQUEST_FAILED,
    /** A process exited although the harness did not stop it. */
    UNEXPECTED_EXIT,
    /** After settling, the store holds an object that it should have deleted. */
    LEAKED_OBJECT,
    /** The store lacks an object that holds retained data. */
    MISSING_OBJECT,
    /** Stored metadata is corrupt or inconsistent. */
    CORRUPT_METADATA
}
