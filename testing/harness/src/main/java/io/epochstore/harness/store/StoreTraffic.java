package io.epochstore.harness.store;

/**
 * The requests and object bytes that the emulators counted in an interval.
 *
 * @param getCount includes HEAD requests
 * @param peakNodeConnections the most connections of one node since its start; an upper bound with several emulators
 */
public record StoreTraffic(
        long putCount,
        long getCount,
        long deleteCount,
        long listCount,
        long writtenBytes,
        long readBytes,
        long peakNodeConnections) {}
