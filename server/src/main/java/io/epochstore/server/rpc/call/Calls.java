package io.epochstore.server.rpc.call;

import io.epochstore.protocol.ProtocolLimits;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.OptionalLong;

/** Steps that several calls share. */
public final class Calls {
    /** The response buffer of a stream that carries no payload. */
    public static final int CONTROL_BUFFER_BYTES = 256 << 10;

    private Calls() {}

    /** Sends the only response of a unary call. */
    public static <T> void completeCall(StreamObserver<T> responses, T response) {
        responses.onNext(response);
        responses.onCompleted();
    }

    public static Status validateBatchSize(int itemCount) {
        return itemCount <= ProtocolLimits.MAX_BATCH_ITEMS
                ? Status.OK
                : Status.INVALID_ARGUMENT.withDescription(
                        "the batch has " + itemCount + " items; the limit is " + ProtocolLimits.MAX_BATCH_ITEMS);
    }

    public static OptionalLong toOptional(boolean present, long value) {
        return present ? OptionalLong.of(value) : OptionalLong.empty();
    }
}
