package io.epochstore.verifier.check;

import java.util.function.Consumer;

/** A property that every history of a correct system has. */
interface Guarantee {
    /** Passes a description of each violation to {@code violations}. */
    void checkHistory(RecordedHistory history, Consumer<String> violations);
}
