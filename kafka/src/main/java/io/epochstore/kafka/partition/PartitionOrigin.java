package io.epochstore.kafka.partition;

/**
 * The first append under a segment id. A restore changes the id, and the offsets from {@code firstOffset} on may then have belonged
 * to other records.
 *
 * @param timeMillis the wall-clock time of that append
 */
public record PartitionOrigin(long segmentId, long firstOffset, long timeMillis) {}
