package io.epochstore.harness.trace;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Set;

/** One empty segment with a retention of 10 seconds, whose appends have 100 bytes and are sent at second 1. */
public final class TraceFixture {
    public static final long SECOND = 1_000_000;

    public final Violations violations = new Violations();
    public final TracedSegment segment = new TracedSegment("truck-000000", 1 << 16, 42, 0, 10_000);
    public final SegmentTrace trace = new SegmentTrace(segment, PreloadedBytes.NONE, violations);

    /** Records an append and its acknowledgement, and returns its payload. */
    @CanIgnoreReturnValue
    public byte[] acknowledgeAppend(int writer, int sequence, long offset) {
        Append append = new Append(writer, sequence, 100, SECOND);
        trace.recordSend(append);
        trace.recordAcknowledgement(new AcknowledgedAppend(append, offset, 2 * SECOND));
        return segment.createPayload(append);
    }

    /** Records an append whose outcome stays unknown, and returns its payload. */
    @CanIgnoreReturnValue
    public byte[] sendAppend(int writer, int sequence) {
        Append append = new Append(writer, sequence, 100, SECOND);
        trace.recordSend(append);
        return segment.createPayload(append);
    }

    /** Runs the final checks, and returns the kinds of all violations. */
    public Set<ViolationKind> findViolations() {
        trace.checkCompleteness();
        return violations.toSummary().counts().keySet();
    }
}
