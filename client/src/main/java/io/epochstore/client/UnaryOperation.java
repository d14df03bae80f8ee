package io.epochstore.client;

import static java.util.Objects.requireNonNull;

import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One unary request with its retries. */
final class UnaryOperation<Q, R> extends RoutedOperation implements NodeCall.Handler<R> {
    private final UnaryMethod<Q, R> method;

    private final CompletableFuture<R> result = new CompletableFuture<>();
    private @Nullable NodeCall<Q, R> call;
    private boolean possiblyApplied;
    private Q request;
    private boolean versionReceived;

    private UnaryOperation(CallDispatcher dispatcher, Destination destination, UnaryMethod<Q, R> method, Q request) {
        super(dispatcher, destination);
        this.method = method;
        VersionCheck<Q> check = method.versionCheck();
        // A node does not check an absent version, so the first attempt must state 0.
        this.request = check == null ? request : check.versionSetter().apply(request, 0L);
    }

    /**
     * Sends {@code request} and returns its successful response. Thread-safe. The future completes on the event loop,
     * and also carries a refusal that {@code destination} throws.
     */
    static <Q, R> CompletableFuture<R> send(
            CallDispatcher dispatcher,
            Supplier<Destination> destination,
            UnaryMethod<Q, R> method,
            Q request,
            Duration timeout) {
        try {
            var operation = new UnaryOperation<>(dispatcher, destination.get(), method, request);
            dispatcher.getLoop().execute(() -> {
                operation.startTimeout(requireNonNull(method.descriptor().getBareMethodName()), timeout);
                operation.start();
            });
            return operation.result;
        } catch (RequestRefusedException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    @Override
    void startAttempt(String address) {
        call = dispatcher.startCall(address, method.descriptor(), this);
        call.requestResponses(1);
        call.sendLast(request);
    }

    @Override
    void cancelAttempt() {
        if (call != null) {
            call.cancel();
            call = null;
            recordAmbiguousAttempt();
        }
    }

    @Override
    public void onResponse(R response) {
        requireNonNull(call).detach();
        ErrorDetail error = method.errorGetter().apply(response);
        if (error.equals(ErrorDetail.getDefaultInstance())) {
            finish();
            result.complete(response);
        } else {
            onClose(error);
        }
    }

    @Override
    public void onClose(ErrorDetail error) {
        call = null;
        if (Errors.isAmbiguous(error)) {
            recordAmbiguousAttempt();
        }
        VersionCheck<Q> check = method.versionCheck();
        if (error.getReason() == ErrorReason.VERSION_MISMATCH
                && check != null
                && !(check.overwrites() && possiblyApplied)) {
            request = check.versionSetter().apply(request, error.getCurrentVersion());
            versionReceived = true;
            restartAttempt();
        } else {
            handleAttemptError(error);
        }
    }

    private void recordAmbiguousAttempt() {
        VersionCheck<Q> check = method.versionCheck();
        possiblyApplied |= check == null || !check.overwrites() || versionReceived;
    }

    @Override
    void onFailure(EpochstoreException failure) {
        result.completeExceptionally(
                method.mutating() && possiblyApplied ? new OutcomeUnknownException(failure) : failure);
    }
}
