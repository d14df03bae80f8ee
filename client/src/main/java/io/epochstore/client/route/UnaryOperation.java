package io.epochstore.client.route;

import static java.util.Objects.requireNonNull;

import io.epochstore.client.call.Errors;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.call.VersionCheck;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One unary request with its retries. */
public final class UnaryOperation<Q, R> extends RoutedOperation {
    private final UnaryMethod<Q, R> method;

    private final CompletableFuture<R> result = new CompletableFuture<>();

    /** Attempts at previous destinations that have no reply yet. Their refusal would permit another version. */
    private final List<Attempt> supersededAttempts = new ArrayList<>();

    private @Nullable Attempt attempt;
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
    public static <Q, R> CompletableFuture<R> send(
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
        } catch (RuntimeException failure) {
            if (!dispatcher.getExceptions().isRefusal(failure)) {
                throw failure;
            }
            return CompletableFuture.failedFuture(failure);
        }
    }

    @Override
    protected void startAttempt(String address) {
        if (possiblyApplied && !method.repeatable()) {
            fail(exceptions.createUnavailable("%s got no reply, and a retry could apply it twice"
                    .formatted(method.descriptor().getBareMethodName())));
        } else {
            attempt = new Attempt(address);
        }
    }

    @Override
    protected void cancelAttempt() {
        if (attempt != null) {
            supersededAttempts.add(attempt);
            attempt = null;
        }
        VersionCheck<Q> check = method.versionCheck();
        boolean replyNeeded = !isFinished() && versionReceived && check != null && check.overwrites();
        if (!replyNeeded && !supersededAttempts.isEmpty()) {
            supersededAttempts.forEach(superseded -> superseded.call.cancel());
            supersededAttempts.clear();
            recordAmbiguousAttempt();
        }
    }

    private void retryOrFail(ErrorDetail error) {
        VersionCheck<Q> check = method.versionCheck();
        if (error.getReason() == ErrorReason.VERSION_MISMATCH
                && check != null
                && !(check.overwrites() && (possiblyApplied || !supersededAttempts.isEmpty()))) {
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
    protected void onFailure(RuntimeException failure) {
        result.completeExceptionally(
                method.mutating() && possiblyApplied ? exceptions.createOutcomeUnknown(failure) : failure);
    }

    private final class Attempt implements NodeCall.Handler<R> {
        private final NodeCall<Q, R> call;

        Attempt(String address) {
            call = dispatcher.startCall(address, method.descriptor(), this);
            call.requestResponses(1);
            call.sendLast(request);
        }

        @Override
        public Optional<ContainerReceipts> findReceipts() {
            return Optional.of(getReceipts());
        }

        @Override
        public void onResponse(R response) {
            call.detach();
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
            if (Errors.isAmbiguous(error)) {
                recordAmbiguousAttempt();
            }
            if (!supersededAttempts.remove(this)) {
                attempt = null;
                retryOrFail(error);
            }
        }
    }
}
