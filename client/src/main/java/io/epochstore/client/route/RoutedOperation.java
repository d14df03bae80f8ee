package io.epochstore.client.route;

import static java.util.Objects.requireNonNull;

import io.epochstore.client.call.Errors;
import io.epochstore.client.call.ExceptionFactory;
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
public abstract class RoutedOperation implements CallDispatcher.PendingWork {
    protected final CallDispatcher dispatcher;
    protected final EventLoop loop;
    protected final ExceptionFactory exceptions;

    private final Destination destination;
    private final Backoff backoff = new Backoff();
    private final Runnable destinationListener = this::followDestination;
    private ScheduledTask retryTimer = ScheduledTask.NONE;
    private ScheduledTask timeoutTimer = ScheduledTask.NONE;
    private @Nullable String attemptAddress;
    private @Nullable ErrorDetail lastError;
    private boolean finished;

    protected RoutedOperation(CallDispatcher dispatcher, Destination destination) {
        this.dispatcher = dispatcher;
        this.loop = dispatcher.getLoop();
        this.exceptions = dispatcher.getExceptions();
        this.destination = destination;
    }

    protected abstract void startAttempt(String address);

    /** Cancels or abandons the attempt, which must report no error afterwards. Does nothing if it has already ended. */
    protected abstract void cancelAttempt();

    /** Reports the failure that finished the operation. */
    protected abstract void onFailure(RuntimeException failure);

    public final void start() {
        if (dispatcher.isClosed()) {
            fail(exceptions.createClosedClient());
            return;
        }
        dispatcher.addPendingWork(this);
        destination.addListener(destinationListener);
        followDestination();
    }

    /** Fails the operation unless it finishes or calls {@link #cancelTimeout} within {@code timeout}. */
    protected final void startTimeout(String operationName, Duration timeout) {
        timeoutTimer.cancel();
        timeoutTimer = loop.schedule(timeout, () -> fail(exceptions.createTimeout(operationName, timeout, lastError)));
    }

    protected final void cancelTimeout() {
        timeoutTimer.cancel();
    }

    protected final void recordProgress() {
        backoff.recordSuccess();
        lastError = null;
    }

    /** Ends the current attempt, and then retries or fails the operation. */
    public final void handleAttemptError(ErrorDetail error) {
        if (!Errors.isRetryable(error)) {
            recordRefusal(error);
            fail(exceptions.createRefusal(error));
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

    /** Takes note that the owner may have refused the client's receipts. */
    protected void recordRefusal(ErrorDetail error) {
        getReceipts().recordError(error);
    }

    /** Ends the current attempt and starts the next without a backoff. */
    protected final void restartAttempt() {
        stopAttempt();
        followDestination();
    }

    @Override
    public final void fail(RuntimeException failure) {
        if (!finished) {
            finish();
            onFailure(failure);
        }
    }

    /** Ends the operation without reporting anything. Idempotent. */
    protected final void finish() {
        finished = true;
        stopAttempt();
        timeoutTimer.cancel();
        destination.removeListener(destinationListener);
        dispatcher.removePendingWork(this);
    }

    public final ContainerReceipts getReceipts() {
        return destination.getReceipts();
    }

    protected final boolean isFinished() {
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
