package io.epochstore.core.api;

/**
 * The highest epoch of which a listing found a key. If the store lacks its record, the buckets are of different ages.
 *
 * @param restoreAccepted whether the takeover then skips all epochs up to {@code epoch}; otherwise it fails
 */
public record ListedEpoch(long epoch, boolean restoreAccepted) {
    public static final ListedEpoch NONE = new ListedEpoch(0, /* restoreAccepted= */ false);
}
