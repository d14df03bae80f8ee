package io.epochstore.core.api;

/**
 * The digest of a writer's last {@code appendCount} appends, by which a client verifies a replay of sequences whose
 * fingerprints are no longer kept. It is a sum, so the digests of the log and of a stored row combine by addition.
 *
 * @param appendCount below the writer's last sequence only if earlier appends precede format 6, or a log gap that was repaired
 * @param value the sum of the {@linkplain #computeTerm terms} of those appends, modulo 2^64
 */
public record AppendDigest(long appendCount, long value) {
    public static final AppendDigest EMPTY = new AppendDigest(0, 0);

    /** Returns the term of one append. The function is part of the API and of the stored format. */
    public static long computeTerm(long sequence, int length, int crc32c) {
        long term = ((long) length << Integer.SIZE | Integer.toUnsignedLong(crc32c)) + sequence * 0x9e3779b97f4a7c15L;
        term = (term ^ (term >>> 30)) * 0xbf58476d1ce4e5b9L;
        term = (term ^ (term >>> 27)) * 0x94d049bb133111ebL;
        return term ^ (term >>> 31);
    }

    public AppendDigest plus(AppendDigest other) {
        return new AppendDigest(appendCount + other.appendCount, value + other.value);
    }
}
