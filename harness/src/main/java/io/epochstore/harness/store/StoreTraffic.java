package io.epochstore.harness.store;

/**
 * The requests and object bytes that the emulators counted in an interval.
 *
 * @param getCount includes HEAD requests
 * @param saturated whether an emulator was too slow or too small to follow its latency profile
 */
public record StoreTraffic(
        long putCount,
        long getCount,
        long deleteCount,
        long listCount,
        long writtenBytes,
        long readBytes,
        boolean saturated) {}
