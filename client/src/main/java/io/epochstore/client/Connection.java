package io.epochstore.client;

/**
 * Identifies one of the client's connections to a node. Bulk transfers have connections of their own, so that they do
 * not delay other calls, and because networks often limit the rate of one connection. Each opens on its first use.
 *
 * @param index {@link #SHARED_INDEX}, {@link #RANGE_READ_INDEX}, {@link #PROBE_INDEX}, or 1 to {@link #BULK_APPEND_COUNT}
 */
record Connection(String address, int index) {
    static final int SHARED_INDEX = 0;
    static final int BULK_APPEND_COUNT = 4;
    static final int RANGE_READ_INDEX = BULK_APPEND_COUNT + 1;
    static final int PROBE_INDEX = RANGE_READ_INDEX + 1;
}
