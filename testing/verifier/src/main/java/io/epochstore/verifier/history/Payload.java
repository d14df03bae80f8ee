package io.epochstore.verifier.history;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * The content of an append: a sequence of words, each of which holds {@code id} and its own index. Any word that is read
 * therefore identifies its origin. The word size is odd, so that payloads are not aligned with stored blocks.
 */
public record Payload(int id, int length) {
    public static final int WORD_BYTES = 7;

    public ByteString encodeBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        for (int index = 0; bytes.hasRemaining(); index++) {
            bytes.putInt(id).put((byte) (index >> 16)).putShort((short) index);
        }
        return ByteString.copyFrom(bytes.flip());
    }

    /** Rounds {@code offset} up to a word boundary. */
    public static long alignOffset(long offset) {
        return Math.ceilDiv(offset, WORD_BYTES) * WORD_BYTES;
    }
}
