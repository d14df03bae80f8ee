package io.epochstore.server.rpc.call;

import io.epochstore.core.api.CommitReceipt;
import io.epochstore.core.api.Container;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.server.listener.MethodRule;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The receipts that the client of one call has presented in its headers, and the one that the response returns. Thread-safe. */
public final class CallReceipts {
    private static final Context.Key<CallReceipts> KEY = Context.key("call-receipts");

    private final List<Receipt> presented;
    private final boolean mutating;
    private volatile Supplier<Optional<Receipt>> issuer = Optional::empty;

    private CallReceipts(List<Receipt> presented, boolean mutating) {
        this.presented = presented;
        this.mutating = mutating;
    }

    /** Valid only in a service method. Returns empty if the client uses no receipts. */
    static Optional<CallReceipts> getCurrent() {
        return Optional.ofNullable(KEY.get());
    }

    /** Returns a receipt of everything that {@code container} has committed, unless it has never served. */
    public static Optional<Receipt> issueReceipt(int containerId, Container container) {
        return container
                .getReceipt()
                .map(own -> Receipts.createReceipt(containerId, own.epoch(), own.claimId(), own.logOffset()));
    }

    /** Returns those of {@code receipts} that the container {@code containerId} must check. */
    public static List<CommitReceipt> selectReceipts(int containerId, List<Receipt> receipts) {
        return receipts.stream()
                .filter(receipt -> receipt.getContainerId() == containerId && Receipts.isIntact(receipt))
                .limit(Receipts.MAX_PER_CONTAINER)
                .map(receipt -> new CommitReceipt(receipt.getEpoch(), receipt.getClaimId(), receipt.getLogOffset()))
                .toList();
    }

    /** Completes when the call may use {@code container}, whose receipt the response then returns. */
    public CompletableFuture<Void> verifyAgainst(int containerId, Container container) {
        return container
                .verifyReceipts(selectReceipts(containerId, presented), mutating)
                .thenRun(() -> issuer = () -> issueReceipt(containerId, container));
    }

    /** Gives each call with the header {@link Receipts#HEADER} its {@link CallReceipts}. */
    public static final class Interceptor implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            if (!headers.containsKey(Receipts.HEADER)) {
                return next.startCall(call, headers);
            }
            var receipts = new CallReceipts(
                    Receipts.readHeader(headers),
                    MethodRule.forMethod(call.getMethodDescriptor()).isMutation());
            var issuingCall = new SimpleForwardingServerCall<>(call) {
                @Override
                public void sendHeaders(Metadata responseHeaders) {
                    receipts.issuer.get().ifPresent(issued -> Receipts.writeHeader(responseHeaders, List.of(issued)));
                    super.sendHeaders(responseHeaders);
                }
            };
            return Contexts.interceptCall(Context.current().withValue(KEY, receipts), issuingCall, headers, next);
        }
    }
}
