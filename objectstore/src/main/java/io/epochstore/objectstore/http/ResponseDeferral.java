package io.epochstore.objectstore.http;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Permits the transport to leave the response to one request unread for a while, so that one wake-up serves several.
 *
 * <p>It is bound to the sending thread, because the layers between the scheduler and the transport have no use for it.
 */
public final class ResponseDeferral {
    private static final ScopedValue<ResponseDeferral> CURRENT = ScopedValue.newInstance();

    private final long delayNanos;
    private boolean taken;
    private volatile long unreadNanos;

    /** Permits no deferral if {@code delayNanos}, which counts from the start of the request, is 0. */
    public ResponseDeferral(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    /** Returns the result of {@code send}, to whose first request this deferral applies. */
    public <T> T applyTo(Supplier<T> send) {
        return delayNanos == 0 ? send.get() : ScopedValue.where(CURRENT, this).call(send::get);
    }

    /** Returns how long the response has waited to be read, which is not part of the store's latency. */
    public long getUnreadNanos() {
        return unreadNanos;
    }

    /** Returns the deferral of the request that the calling thread is sending, if it has one. */
    static @Nullable ResponseDeferral takeCurrent() {
        if (!CURRENT.isBound()) {
            return null;
        }
        ResponseDeferral current = CURRENT.get();
        boolean available = !current.taken;
        current.taken = true;
        return available ? current : null;
    }

    long getDelayNanos() {
        return delayNanos;
    }

    void setUnreadNanos(long nanos) {
        unreadNanos = nanos;
    }
}
