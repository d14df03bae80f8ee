package io.epochstore.verifier.history;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * The content of an append: a sequence of words, each of which holds {@code id} and its own index. Any word that is read
 * therefore identifies its origin. The word size is odd, so that payloads are not aligned with stored blocks.
 *
 * <p>Such words compress well. Alternate runs of ids have their words permuted, which makes them incompressible.
 */
public record Payload(int id, int length) {
    public static final int WORD_BYTES = 7;

    static final int INDEX_BITS = 24;

    /** Long enough that whole blocks of a segment have one kind of payload. */
    private static final int IDS_PER_RUN = 512;

    /** Marks a permuted word. It is the sign bit of the id in any other. */
    private static final long PERMUTED_FLAG = 1L << (WORD_BYTES * Byte.SIZE - 1);

    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final long INVERSE_MULTIPLIER = 0xf1de83e19937733dL;

    /** At least half of a word's bits, so that the exclusive or with the shifted word is its own inverse. */
    private static final int SHIFT_BITS = 28;

    public static boolean isPermuted(int id) {
        return id / IDS_PER_RUN % 2 == 1;
    }

    public ByteString encodeBytes() {
        boolean isPermuted = isPermuted(id);
        ByteBuffer bytes = ByteBuffer.allocate(length);
        for (int index = 0; bytes.hasRemaining(); index++) {
            long plain = ((long) id << INDEX_BITS) | index;
            long word = isPermuted ? PERMUTED_FLAG | permuteBits(plain, MULTIPLIER) : plain;
            bytes.putInt((int) (word >> INDEX_BITS)).put((byte) (word >> 16)).putShort((short) word);
        }
        return ByteString.copyFrom(bytes.flip());
    }

    /** Returns the id and the index of the word in the low bytes of {@code storedBits}. */
    static long decodeWord(long storedBits) {
        long word = storedBits & (PERMUTED_FLAG - 1);
        return (storedBits & PERMUTED_FLAG) == 0 ? word : permuteBits(word, INVERSE_MULTIPLIER);
    }

    private static long permuteBits(long word, long multiplier) {
        long product = (word * multiplier) & (PERMUTED_FLAG - 1);
        return ((product ^ (product >>> SHIFT_BITS)) * multiplier) & (PERMUTED_FLAG - 1);
    }

    /** Rounds {@code offset} up to a word boundary. */
    public static long alignOffset(long offset) {
        return Math.ceilDiv(offset, WORD_BYTES) * WORD_BYTES;
    }
}
