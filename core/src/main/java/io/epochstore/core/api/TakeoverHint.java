package io.epochstore.core.api;

/**
 * Where a takeover starts to search. A wrong hint costs requests, never safety.
 *
 * @param epoch the latest known epoch, or 0 if none is known
 * @param journalOffset the first journal slot of that epoch that was free
 * @param logOffset the first log slot of that epoch that was free
 */
public record TakeoverHint(long epoch, long journalOffset, long logOffset) {
    public static final TakeoverHint NONE = new TakeoverHint(0, 0, 0);
}
