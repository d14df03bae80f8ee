package io.epochstore.server.simulation;

import io.epochstore.client.AppendResult;
import io.epochstore.client.SegmentWriter;
import io.epochstore.server.simulation.History.Append;
import io.epochstore.server.simulation.History.Call;
import java.util.concurrent.CompletableFuture;

/** The writer of a script. It records its appends in the history, so that the invariants check them. None may fail. */
final class RecordingWriter {
    private final Workload workload;
    private final History history;
    private final SegmentWriter writer;
    private int predecessorId = Payload.NO_PREDECESSOR;

    RecordingWriter(Workload workload, History history, SegmentWriter writer) {
        this.workload = workload;
        this.history = history;
        this.writer = writer;
    }

    /** Appends {@code length} incompressible bytes, at least {@link Payload#HEADER_BYTES}. */
    CompletableFuture<AppendResult> appendPayload(int length) {
        int id = workload.allocatePayloadId();
        if (Payload.isCompressible(id)) {
            id = workload.allocatePayloadId();
        }
        var payload = new Payload(
                id, length, writer.getSegmentId(), writer.getWriterId(), writer.getNextSequence(), predecessorId);
        predecessorId = id;
        CompletableFuture<AppendResult> result = writer.append(Payload.createBytes(id, length));
        history.addEvent(
                new Append(payload, history.recordCall(Call.Kind.TASK, "append of " + payload, result), false));
        return result;
    }
}
