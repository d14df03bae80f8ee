package io.epochstore.harness.trace;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Incompressible payloads that can be recomputed from any position, so that a trace stores no payload bytes.
 *
 * <p>Each 8-byte word is the SplitMix64 hash of the payload's key and the word's index.
 */
final class Payloads {
    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Payloads() {}

    static long computeKey(long segmentSeed, int writer, int sequence) {
        return mixBits(segmentSeed + mixBits(((long) writer << Integer.SIZE) | sequence));
    }

    /** Writes {@code length} bytes of the payload, starting at {@code position}, to the start of {@code target}. */
    static void fillBytes(long key, int position, byte[] target, int length) {
        int headLength = Math.min(length, -position & (Long.BYTES - 1));
        int wordCount = (length - headLength) / Long.BYTES;
        for (int index = 0; index < headLength; index++) {
            target[index] = computeByte(key, position + index);
        }
        int firstWordIndex = (position + headLength) / Long.BYTES;
        for (int index = 0; index < wordCount; index++) {
            WORDS.set(target, headLength + index * Long.BYTES, computeWord(key, firstWordIndex + index));
        }
        for (int index = headLength + wordCount * Long.BYTES; index < length; index++) {
            target[index] = computeByte(key, position + index);
        }
    }

    private static byte computeByte(long key, int position) {
        return (byte) (computeWord(key, position / Long.BYTES) >>> (position % Long.BYTES * Byte.SIZE));
    }

    private static long computeWord(long key, int wordIndex) {
        return mixBits(key + wordIndex * GOLDEN_GAMMA);
    }

    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
