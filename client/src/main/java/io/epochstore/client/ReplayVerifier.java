package io.epochstore.client;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import io.epochstore.client.append.VerifiedReplay;
import io.epochstore.client.append.WriterSession;
import io.epochstore.client.call.Errors;
import io.epochstore.protocol.v1.ErrorReason;
import java.util.Iterator;

/** Compares the payloads that an application replays with the node's digest of a writer. */
final class ReplayVerifier {
    private ReplayVerifier() {}

    /** Implements {@link SegmentWriter#verifyReplay}, and keeps the terms from {@code firstResentSequence} on. */
    static VerifiedReplay verifyPayloads(
            WriterSession session, WriterDigest previous, Iterator<ByteString> payloads, long firstResentSequence) {
        long lastSequence = session.lastSequenceAtOpen;
        if (previous.sequence() > lastSequence) {
            throw createRefusal(ErrorReason.SEQUENCE_GAP, session, previous, "those sequences are not all stored");
        }
        if (previous.sequence() < session.digestStartSequence) {
            throw createRefusal(
                    ErrorReason.SEQUENCE_EXPIRED,
                    session,
                    previous,
                    "the stored digest starts after sequence " + session.digestStartSequence);
        }
        ImmutableLongArray.Builder terms = ImmutableLongArray.builder();
        WriterDigest digest = previous;
        while (digest.sequence() < lastSequence) {
            if (!payloads.hasNext()) {
                throw createRefusal(
                        ErrorReason.INVALID_ARGUMENT,
                        session,
                        previous,
                        "payloads ends at sequence " + digest.sequence());
            }
            WriterDigest next = digest.add(payloads.next());
            if (next.sequence() >= firstResentSequence) {
                terms.add(next.value() - digest.value());
            }
            digest = next;
        }
        if (digest.value() != session.digestValueAtOpen) {
            throw createRefusal(
                    ErrorReason.RESEND_MISMATCH,
                    session,
                    previous,
                    "a payload or the previous digest differs from the stored appends");
        }
        return new VerifiedReplay(lastSequence, terms.build());
    }

    private static RequestRefusedException createRefusal(
            ErrorReason reason, WriterSession session, WriterDigest previous, String cause) {
        String message = "replay of writer %s after sequence %s is not verified against its last sequence %s: %s"
                .formatted(session.writerId, previous.sequence(), session.lastSequenceAtOpen, cause);
        return new RequestRefusedException(Errors.createError(reason, message).toBuilder()
                .setOffset(AppendResult.UNKNOWN_OFFSET)
                .build());
    }
}
