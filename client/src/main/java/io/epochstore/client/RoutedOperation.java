package io.epochstore.client;

import static java.util.Objects.requireNonNull;

import io.epochstore.client.call.Errors;
import io.epochstore.client.loop.Backoff;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.client.loop.ScheduledTask;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation that follows its destination: it has at most one current attempt, repeats it with backoff after a
 * retryable error, and restarts it at once when the destination changes. Confined to the event loop.
 */
abstract class RoutedOperation implements CallDispatcher.PendingWork {
    final CallDispatcher dispatcher;
    final EventLoop loop;

    private final Destination destination;
    private final Backoff backoff = new Backoff();
    private final Runnable destinationListener = this::followDestination;
    private ScheduledTask retryTimer = ScheduledTask.NONE;
    private ScheduledTask timeoutTimer = ScheduledTask.NONE;
    private @Nullable String attemptAddress;
    private @Nullable ErrorDetail lastError;
    private boolean finished;

    RoutedOperation(CallDispatcher dispatcher, Destination destination) {
        this.dispatcher = dispatcher;
        this.loop = dispatcher.getLoop();
        this.destination = destination;
    }

    abstract void startAttempt(String address);

    /** Cancels or abandons the attempt, which must report no error afterwards. Does nothing if it has already ended. */
    abstract void cancelAttempt();

    /** Reports the failure that finished the operation. */
    abstract void onFailure(EpochstoreException failure);

    final void start() {
        if (dispatcher.isClosed()) {
            fail(UnavailableException.forClosedClient());
            return;
        }
        dispatcher.addPendingWork(this);
        destination.addListener(destinationListener);
        followDestination();
    }

    /** Fails the operation unless it finishes or calls {@link #cancelTimeout} within {@code timeout}. */
    final void startTimeout(String operationName, Duration timeout) {
        timeoutTimer.cancel();
        timeoutTimer =
                loop.schedule(timeout, () -> fail(UnavailableException.forTimeout(operationName, timeout, lastError)));
    }

    final void cancelTimeout() {
        timeoutTimer.cancel();
    }

    final void recordProgress() {
        backoff.recordSuccess();
        lastError = null;
    }

    /** Ends the current attempt, and then retries or fails the operation. */
    final void handleAttemptError(ErrorDetail error) {
        if (!Errors.isRetryable(error)) {
            getReceipts().recordError(error);
            fail(new RequestRefusedException(error));
            return;
        }
        String failedAddress = requireNonNull(attemptAddress);
        stopAttempt();
        lastError = error;
        Object cause = error.getReason() == ErrorReason.OVERLOADED ? failedAddress : destination;
        // A node can refuse thousands of subscriptions for good, and still accept other operations.
        retryTimer = dispatcher
                .getRetryGates()
                .scheduleRetry(List.of(cause, getClass()), backoff.recordFailure(loop), destinationListener);
        destination.reportFailure(failedAddress, error);
    }

    /** Ends the current attempt and starts the next without a backoff. */
    final void restartAttempt() {
        stopAttempt();
        followDestination();
    }

    @Override
    public final void fail(EpochstoreException failure) {
        if (!finished) {
            finish();
            onFailure(failure);
        }
    }

    /** Ends the operation without reporting anything. Idempotent. */
    final void finish() {
        finished = true;
        stopAttempt();
        timeoutTimer.cancel();
        destination.removeListener(destinationListener);
        dispatcher.removePendingWork(this);
    }

    final ContainerReceipts getReceipts() {
        return destination.getReceipts();
    }

    final boolean isFinished() {
        return finished;
    }

    private void followDestination() {
        String address = destination.getAddress();
        if (!finished && address != null && !address.equals(attemptAddress)) {
            stopAttempt();
            attemptAddress = address;
            startAttempt(address);
        }
    }

    private void stopAttempt() {
        retryTimer.cancel();
        cancelAttempt();
        attemptAddress = null;
    }
}
