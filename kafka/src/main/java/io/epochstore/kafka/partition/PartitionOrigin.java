package io.epochstore.kafka.partition;

/**
 * The first append under a segment id. A restore changes the id, and the offsets from {@code firstOffset} on may then have belonged
 * to other records.
 *
 * @param timeMillis the wall-clock time of that append
 */
public record PartitionOrigin(long segmentId, long firstOffset, long timeMillis) {
    /** Precedes the first append to a segment that may have replaced one with records, so that this append starts a later leader epoch. */
    public static final PartitionOrigin UNKNOWN = new PartitionOrigin(-1, 0, 0);
}
