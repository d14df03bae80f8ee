package io.epochstore.client.append;

import com.google.common.primitives.ImmutableLongArray;

/**
 * The appends that a digest has proven to be stored, which a writer may resend although the node can no longer compare them.
 *
 * @param terms what each of the writer's last stored appends adds to the digest
 */
public record VerifiedReplay(long lastSequence, ImmutableLongArray terms) {
    static final VerifiedReplay NONE = new VerifiedReplay(0, ImmutableLongArray.of());

    boolean contains(PendingAppend append) {
        long index = terms.length() - 1 - (lastSequence - append.sequence);
        return 0 <= index
                && index < terms.length()
                && terms.get((int) index) == computeTerm(append.sequence, append.payload.size(), append.crc32c);
    }

    /** Returns what one append adds to the value. docs/api.md defines the function. */
    public static long computeTerm(long sequence, int length, int crc32c) {
        long input = sequence * 0x9e3779b97f4a7c15L + ((long) length << 32) + Integer.toUnsignedLong(crc32c);
        long first = (input ^ (input >>> 30)) * 0xbf58476d1ce4e5b9L;
        long second = (first ^ (first >>> 27)) * 0x94d049bb133111ebL;
        return second ^ (second >>> 31);
    }
}
