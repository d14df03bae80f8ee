package io.epochstore.objectstore.http;

import java.time.Duration;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Makes the transport pause between the windows of a request's body, so that it builds no queue on the link. Like a
 * {@link ResponseDeferral}, it is bound to the sending thread.
 *
 * @param maxDuration the body is never slower than one that is spread evenly over this time
 * @param windowBytes the size to write between two pauses
 * @param sharedRate charges a number of written bytes, and returns the nanoseconds until more may be written
 */
public record UploadPacing(Duration maxDuration, int windowBytes, LongUnaryOperator sharedRate) {
    public static final UploadPacing NONE = new UploadPacing(Duration.ZERO, Integer.MAX_VALUE, _ -> 0);

    private static final ScopedValue<UploadPacing> CURRENT = ScopedValue.newInstance();

    /** Returns the pacing of the request that the calling thread is sending. */
    public static UploadPacing getCurrent() {
        return CURRENT.orElse(NONE);
    }

    public boolean isEnabled() {
        return maxDuration.isPositive();
    }

    /** Returns the result of {@code send}, to whose request this pacing applies. */
    public <T> T applyTo(Supplier<T> send) {
        return isEnabled() ? ScopedValue.where(CURRENT, this).call(send::get) : send.get();
    }

    /** Charges a window, with which {@code writtenFraction} of the body is written, and returns the pause, which may be negative. */
    public long reservePauseNanos(long sizeBytes, double writtenFraction, long elapsedNanos) {
        return Math.min(
                sharedRate.applyAsLong(sizeBytes), (long) (writtenFraction * maxDuration.toNanos()) - elapsedNanos);
    }
}
