package io.epochstore.core.read.range;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Decides which misses load their page, so that loads fetch at most {@link #MAX_AMPLIFICATION} times the bytes that readers use,
 * plus a constant. Not thread-safe.
 *
 * <p>A page is loaded once its own misses have paid for it. Hits earn credit, which pays for a page at its second miss: readers
 * that use much of one page, like consumers that catch up, usually do so with the next.
 */
final class PageAdmission<K> {
    static final int MAX_AMPLIFICATION = 16;

    private static final int INITIAL_CREDIT_PAGES = 4;
    private static final int MAX_CREDIT_PAGES = 8;

    /** About as many as the cache holds, since a page that is read more rarely would be evicted before its next use. */
    private static final int MAX_CANDIDATES = 256;

    /** The misses of one page since {@code startNanos}. */
    private record Candidate(long startNanos, long missedBytes) {}

    private final int pageBytes;
    private final long windowNanos;

    /** Least recently missed first. */
    private final SequencedMap<K, Candidate> candidates = new LinkedHashMap<>();

    private long creditBytes;

    /** Misses count for {@code window}, the time for which a loaded page would serve them. */
    PageAdmission(int pageBytes, Duration window) {
        this.pageBytes = pageBytes;
        windowNanos = window.toNanos();
        creditBytes = (long) INITIAL_CREDIT_PAGES * pageBytes;
    }

    /** Records a miss of {@code length} bytes, and returns whether it may load the page. */
    boolean recordMiss(K page, int length, long nowNanos) {
        Candidate previous = candidates.get(page);
        if (previous == null || nowNanos - previous.startNanos >= windowNanos) {
            candidates.putLast(page, new Candidate(nowNanos, length));
            if (candidates.size() > MAX_CANDIDATES) {
                candidates.pollFirstEntry();
            }
            return false;
        }
        long missedBytes = previous.missedBytes + length;
        candidates.putLast(page, new Candidate(previous.startNanos, missedBytes));
        return Math.max(0, creditBytes) + MAX_AMPLIFICATION * missedBytes >= pageBytes;
    }

    /** Charges the load of {@code page} to its misses and to the credit. */
    void recordLoad(K page) {
        Candidate candidate = candidates.remove(page);
        addCredit((candidate == null ? 0 : MAX_AMPLIFICATION * candidate.missedBytes) - pageBytes);
    }

    /** Refunds the part of a charged page that lay beyond the end of its object. */
    void recordUnfetchedBytes(long sizeBytes) {
        addCredit(sizeBytes);
    }

    void recordHit(int length) {
        addCredit((long) MAX_AMPLIFICATION * length);
    }

    void removeCandidates(Predicate<K> isSelected) {
        candidates.keySet().removeIf(isSelected);
    }

    private void addCredit(long deltaBytes) {
        creditBytes = Math.min(creditBytes + deltaBytes, (long) MAX_CREDIT_PAGES * pageBytes);
    }
}
