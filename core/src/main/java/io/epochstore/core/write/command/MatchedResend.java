package io.epochstore.core.write.command;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.WriterKey;

/**
 * A resend that has the length and CRC32C of its original, but whose bytes are not compared yet.
 *
 * @param index in its batch
 * @param writer has a stored segment id
 * @param offset of the original
 * @param payloadHash the first 64 bits from {@link #createHasher}
 * @param followsMismatch whether an earlier resend of {@code sequence} blocks the writer's new appends, until this one is verified
 */
public record MatchedResend(
        int index,
        WriterKey writer,
        long generation,
        long sequence,
        long offset,
        int length,
        long payloadHash,
        boolean followsMismatch) {
    /** The hash is not linear, so a checksum within a payload does not cancel it. It is never stored. */
    public static Hasher createHasher() {
        return Hashing.murmur3_128().newHasher();
    }

    public long getEndOffset() {
        return offset + length;
    }

    public ContainerException createMismatch() {
        return AppendRejections.newResendMismatch(writer, sequence, offset);
    }
}
