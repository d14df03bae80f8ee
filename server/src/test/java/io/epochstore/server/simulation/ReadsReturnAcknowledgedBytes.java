package io.epochstore.server.simulation;

import com.google.protobuf.ByteString;
import io.epochstore.server.simulation.History.Read;

/** A read returns the segment's bytes, including all in its range that were acknowledged before it started. */
final class ReadsReturnAcknowledgedBytes implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (Read read : history.getEvents(Read.class)) {
            ByteString data = read.call().result;
            if (data != null) {
                long minBytes = Math.min(read.maxLength(), read.acknowledgedLength() - read.offset());
                require(
                        minBytes <= data.size() && data.size() <= read.maxLength(),
                        "%s returned %d bytes",
                        read,
                        data.size());
                require(
                        data.equals(history.getFinalContent(read.segmentId()).getRange(read.offset(), data.size())),
                        "%s returned wrong bytes",
                        read);
            }
        }
    }
}
