package io.epochstore.harness.trace;

/** An append, the offset that the cluster assigned to it, and the time at which the client learned that offset. */
public record AcknowledgedAppend(Append append, long offset, long acknowledgedMicros) {
    public long getEndOffset() {
        return offset + append.length();
    }
}
