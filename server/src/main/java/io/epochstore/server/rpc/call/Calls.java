package io.epochstore.server.rpc.call;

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

    public static OptionalLong toOptional(boolean present, long value) {
        return present ? OptionalLong.of(value) : OptionalLong.empty();
    }
}
