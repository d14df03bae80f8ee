package io.epochstore.server.rpc.call;

import io.epochstore.runtime.Futures;
import io.epochstore.server.listener.CallControl;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;

/** The response side of a streaming call. Thread-safe. It must be created before the service method returns. */
public final class ResponseStream<T> {
    /** The {@code maxBufferedBytes} with which readiness means that everything has been sent. */
    public static final int READY_WHEN_EMPTY = 1;

    private final ServerCallStreamObserver<T> observer;
    private final CallControl control;
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private final CompletableFuture<Boolean> streamClosure = new CompletableFuture<>();

    // Guarded by this.
    private CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    private boolean finished;

    /** Creates a stream that is ready while fewer than {@code maxBufferedBytes} await transmission. */
    public ResponseStream(CallContext call, StreamObserver<T> responseObserver, int maxBufferedBytes) {
        this.control = call.control();
        this.observer = (ServerCallStreamObserver<T>) responseObserver;
        observer.setOnReadyThreshold(maxBufferedBytes);
        observer.setOnReadyHandler(() -> signalReadiness(true));
        observer.setOnCancelHandler(this::signalClosure);
        observer.setOnCloseHandler(this::signalClosure);
    }

    /** Serializes {@code response} before it returns. Ignored after the call has ended. */
    public synchronized void sendResponse(T response) {
        if (!finished) {
            observer.onNext(response);
        }
    }

    public boolean isReady() {
        return observer.isReady();
    }

    /** Returns a future that completes with true when the stream is ready, or with false when the call has ended. */
    public synchronized CompletableFuture<Boolean> whenReady() {
        if (termination.isDone()) {
            return CompletableFuture.completedFuture(false);
        }
        return observer.isReady() ? CompletableFuture.completedFuture(true) : readiness;
    }

    /** Runs {@code action} when the stream is ready, and never if the call ends first. */
    public void runWhenReady(Runnable action) {
        CompletableFuture<Boolean> ready = whenReady();
        Futures.addListener(ready, () -> {
            if (Futures.getCompleted(ready)) {
                control.runOrAbort(action);
            }
        });
    }

    public boolean isTerminated() {
        return termination.isDone();
    }

    /** Runs {@code listener} when the call is finished or cancelled. */
    public void addTerminationListener(Runnable listener) {
        Futures.addListener(termination, listener);
    }

    /** Runs {@code listener} when the call has ended, and gRPC has also sent or discarded all its responses. */
    public void addCloseListener(Runnable listener) {
        Futures.addListener(streamClosure, listener);
    }

    /** Makes the call receive a request only after {@link #requestNext}. */
    public void enableManualFlowControl() {
        observer.disableAutoRequest();
    }

    public void requestNext() {
        observer.request(1);
    }

    /** Ends the call with {@code status}. Idempotent. */
    public void finishCall(Status status) {
        synchronized (this) {
            if (finished) {
                return;
            }
            finished = true;
            if (status.isOk()) {
                observer.onCompleted();
            } else {
                observer.onError(status.asRuntimeException());
            }
        }
        signalTermination();
    }

    private void signalClosure() {
        signalTermination();
        streamClosure.complete(true);
    }

    private void signalTermination() {
        termination.complete(true);
        signalReadiness(false);
    }

    private void signalReadiness(boolean ready) {
        CompletableFuture<Boolean> waiters;
        synchronized (this) {
            waiters = readiness;
            readiness = new CompletableFuture<>();
        }
        waiters.complete(ready);
    }
}
