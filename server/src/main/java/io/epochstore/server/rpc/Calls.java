package io.epochstore.server.rpc;

import io.epochstore.protocol.ProtocolLimits;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.OptionalLong;

/** Steps that several calls share. */
final class Calls {
    /** The response buffer of a stream that carries no payload. */
    static final int CONTROL_BUFFER_BYTES = 256 << 10;

    private Calls() {}

    /** Sends the only response of a unary call. */
    static <T> void completeCall(StreamObserver<T> responses, T response) {
        responses.onNext(response);
        responses.onCompleted();
    }

    static Status validateBatchSize(int itemCount) {
        return itemCount <= ProtocolLimits.MAX_BATCH_ITEMS
                ? Status.OK
                : Status.INVALID_ARGUMENT.withDescription(
                        "the batch has " + itemCount + " items; the limit is " + ProtocolLimits.MAX_BATCH_ITEMS);
    }

    static OptionalLong toOptional(boolean present, long value) {
        return present ? OptionalLong.of(value) : OptionalLong.empty();
    }
}
