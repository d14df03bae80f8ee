package io.epochstore.server.listener;

import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A streaming method that the frame transport serves. {@code handlerFactory} runs for each admitted call. */
public record FrameMethod(MethodDescriptor<?, ?> descriptor, Function<FrameCall, Handler> handlerFactory) {

    /** Serves one call. Its methods run on the connection's executor. */
    public interface Handler {
        /**
         * Returns a future that completes when the handler accepts the next request.
         *
         * @param body valid during the call, unless the handler retains it
         * @throws io.grpc.StatusRuntimeException to end the call
         */
        CompletableFuture<?> onRequest(ByteBuf body);

        /** Reports that the call has ended, and that its unsent responses are discarded. */
        void onClose();
    }
}
