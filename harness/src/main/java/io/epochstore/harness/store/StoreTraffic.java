package io.epochstore.harness.store;

/**
 * The requests and object bytes that the emulators counted in an interval.
 *
 * @param getCount includes HEAD requests
 */
public record StoreTraffic(
        long putCount, long getCount, long deleteCount, long listCount, long writtenBytes, long readBytes) {}
