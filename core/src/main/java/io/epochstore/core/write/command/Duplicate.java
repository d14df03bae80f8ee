package io.epochstore.core.write.command;

import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;

/** A retry of the applied append {@code id}, sent by {@code generation} of its writer. */
record Duplicate(AppendId id, long generation, long fingerprint) {
    record AppendId(WriterKey writer, long sequence) {}

    /** A successful {@code outcome} is final only if {@code isFinal} and no mismatch precedes it; otherwise the original is read and its bytes are compared. */
    record Comparison(Outcome<Long> outcome, boolean isFinal) {
        Comparison(Outcome<Long> outcome) {
            this(outcome, /* isFinal= */ false);
        }
    }

    /** Returns the outcome of this retry, given the offset and the fingerprint of its original. */
    Outcome<Long> compareWith(long originalOffset, long originalFingerprint) {
        return originalFingerprint == fingerprint
                ? new Outcome.Success<>(originalOffset)
                : Command.toFailure(AppendRejections.newResendMismatch(id.writer(), id.sequence(), originalOffset));
    }
}
