package io.epochstore.repair;

import io.epochstore.core.format.layout.CorruptObjectException;

/** An object on which a rebuild relied has turned out to be unreadable, so the rebuild must start again. */
final class SourceChangedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final CorruptObjectException failure;

    SourceChangedException(CorruptObjectException failure) {
        super(failure);
        this.failure = failure;
    }

    CorruptObjectException getFailure() {
        return failure;
    }
}
