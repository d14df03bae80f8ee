package io.epochstore.client.call;

/**
 * Identifies one of the client's connections to a node. Each opens on its first use. Appends, subscriptions and range reads have
 * connections of their own, so that they delay neither each other nor the remaining calls. Bulk appends have several, because
 * networks often limit the rate of one.
 *
 * @param index one of the named indexes, or 1 to {@link #BULK_APPEND_COUNT}
 */
public record Connection(String address, int index) {
    public static final int SHARED_INDEX = 0;
    public static final int BULK_APPEND_COUNT = 4;
    public static final int RANGE_READ_INDEX = BULK_APPEND_COUNT + 1;
    public static final int PROBE_INDEX = RANGE_READ_INDEX + 1;
    public static final int APPEND_INDEX = PROBE_INDEX + 1;
    public static final int SUBSCRIPTION_INDEX = APPEND_INDEX + 1;

    /** Prefix subscriptions also use all higher indexes. */
    public static final int FIRST_PREFIX_INDEX = SUBSCRIPTION_INDEX + 1;
}
