package io.epochstore.client;

import static java.util.Objects.requireNonNull;

/**
 * The client stopped retrying a mutation that may have taken effect, or still may. The cause states why it stopped.
 * To resolve an append, send it again through {@link EpochstoreClient#resumeWriter}. If the cause is
 * {@code SEQUENCE_EXPIRED}, only {@link SegmentWriter#verifyReplay} resolves it.
 */
public final class OutcomeUnknownException extends EpochstoreException {
    private static final long serialVersionUID = 1;

    OutcomeUnknownException(EpochstoreException cause) {
        super("outcome unknown: " + cause.getMessage(), cause);
    }

    @Override
    OutcomeUnknownException createCopy() {
        return new OutcomeUnknownException((EpochstoreException) requireNonNull(getCause()));
    }
}
