package io.epochstore.core.witness;

import org.jspecify.annotations.Nullable;

/** A request to the {@link WitnessStore} has failed. A write may still take effect. */
public final class WitnessUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WitnessUnavailableException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
