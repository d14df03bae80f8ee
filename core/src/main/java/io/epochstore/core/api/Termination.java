package io.epochstore.core.api;

import org.jspecify.annotations.Nullable;

/**
 * Why a container instance stopped.
 *
 * @param cause the exception behind {@link Reason#FENCED} or {@link Reason#FAILED}
 */
public record Termination(Reason reason, @Nullable Throwable cause) {
    /** The kinds of termination. */
    public enum Reason {
        HANDED_OFF,
        CLOSED,
        /** Another instance sealed this epoch or won the takeover. */
        FENCED,
        /** A corrupt object, a rejected store request or a defect. */
        FAILED
    }
}
