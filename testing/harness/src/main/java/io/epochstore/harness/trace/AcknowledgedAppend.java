package io.epochstore.harness.trace;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** An append, the offset that the cluster assigned to it, and the time at which the client learned that offset. */
public record AcknowledgedAppend(Append append, long offset, long acknowledgedMicros) {
    @JsonIgnore
    public long getEndOffset() {
        return offset + append.length();
    }
}
