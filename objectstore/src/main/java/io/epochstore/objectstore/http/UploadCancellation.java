package io.epochstore.objectstore.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the transport abort an upload that nobody awaits any more, so that it frees a slow link. Like a {@link ResponseDeferral}, it is
 * bound to the sending thread. A body that is completely written is never aborted, so an aborted upload creates no object.
 */
public final class UploadCancellation {
    private static final ScopedValue<CompletableFuture<?>> CURRENT = ScopedValue.newInstance();

    private UploadCancellation() {}

    /** Returns the result of {@code send}, whose upload fails with a {@code CancellationException} once {@code trigger} is done. */
    public static <T> T applyTo(@Nullable CompletableFuture<?> trigger, Supplier<T> send) {
        return trigger == null
                ? send.get()
                : ScopedValue.where(CURRENT, trigger).call(send::get);
    }

    /** Returns the trigger of the request that the calling thread is sending, if it has one. */
    public static @Nullable CompletableFuture<?> getCurrentTrigger() {
        return CURRENT.isBound() ? CURRENT.get() : null;
    }
}
