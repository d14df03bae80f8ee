package io.epochstore.core.state.epoch;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that an epoch was still the latest after a request arrived, by probing for the next epoch record.
 * Thread-safe.
 *
 * <p>A request never joins a probe that has started, because the store may have answered it before the request
 * arrived. Several probes may overlap, so that one slow GET does not delay every later request.
 */
public final class OwnershipConfirmer {
    private static final int MAX_CONCURRENT_PROBES = 4;

    private final EpochContext context;
    private @Nullable CompletableFuture<Void> nextConfirmation;
    private int probeTaskCount;

    public OwnershipConfirmer(EpochContext context) {
        this.context = context;
    }

    /** Returns a future that completes once ownership is confirmed. If ownership is lost, the epoch stops instead. */
    public CompletableFuture<Void> confirmOwnership() {
        var confirmation = new CompletableFuture<Void>();
        synchronized (this) {
            if (nextConfirmation != null) {
                return nextConfirmation;
            }
            nextConfirmation = confirmation;
            if (probeTaskCount == MAX_CONCURRENT_PROBES) {
                return confirmation;
            }
            probeTaskCount++;
        }
        context.startTask("confirm-ownership", this::runProbes);
        return confirmation;
    }

    private void runProbes() {
        for (var confirmation = takeNext(); confirmation != null; confirmation = takeNext()) {
            context.throwIfSuperseded();
            confirmation.complete(null);
        }
    }

    private synchronized @Nullable CompletableFuture<Void> takeNext() {
        CompletableFuture<Void> confirmation = nextConfirmation;
        nextConfirmation = null;
        if (confirmation == null) {
            probeTaskCount--;
        }
        return confirmation;
    }
}
