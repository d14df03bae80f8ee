package io.epochstore.core.write.command;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.WriterKey;

/** The refusals of an append that depend on its writer's state. */
final class AppendRejections {
    private AppendRejections() {}

    /** {@code currentGeneration} is 0 if the writer has no row. */
    static ContainerException newWrongGeneration(
            WriterKey key, long generation, long sequence, long currentGeneration) {
        if (currentGeneration == 0) {
            return newRejection(ErrorCode.WRITER_NOT_FOUND, key, sequence, "the writer is not open", 0);
        }
        String reason = "generation is " + generation + ", but the current one is " + currentGeneration;
        return newRejection(ErrorCode.WRITER_FENCED, key, sequence, reason, 0);
    }

    static ContainerException newTooOld(WriterKey key, long sequence) {
        return newRejection(
                ErrorCode.SEQUENCE_TOO_OLD,
                key,
                sequence,
                "it was applied, but its checksum is no longer kept, so the resend cannot be compared",
                0);
    }

    static ContainerException newResendMismatch(WriterKey key, long sequence, long offset) {
        String reason = "its payload differs from that of the stored append at offset " + offset;
        return newRejection(ErrorCode.RESEND_MISMATCH, key, sequence, reason, offset);
    }

    static ContainerException newUnmatchedResend(WriterKey key, long sequence, long mismatchedSequence) {
        String reason = "the resend of sequence %d has not matched the stored append".formatted(mismatchedSequence);
        return newRejection(ErrorCode.SEQUENCE_GAP, key, sequence, reason, 0);
    }

    /** It is retryable, because a client reports {@link ErrorCode#SEQUENCE_GAP} once the resend has succeeded. */
    static ContainerException newUnverifiedResend(WriterKey key, long sequence) {
        return newRejection(ErrorCode.UNAVAILABLE, key, sequence, "an earlier resend is still being compared", 0);
    }

    static ContainerException newRejection(ErrorCode code, WriterKey key, long sequence, String reason, long offset) {
        return new ContainerException(
                code,
                "sequence " + sequence + " of writer " + key.writerId() + " on segment " + key.segmentId()
                        + " is refused: " + reason,
                offset);
    }
}
