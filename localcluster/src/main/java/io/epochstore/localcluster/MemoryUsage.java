package io.epochstore.localcluster;

/**
 * The current memory of one process.
 *
 * @param liveHeapBytes the heap in use after a full garbage collection
 * @param rssBytes the resident set, or 0 if the platform does not report it
 */
public record MemoryUsage(long liveHeapBytes, long rssBytes) {}
