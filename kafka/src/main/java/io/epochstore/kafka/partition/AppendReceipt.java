package io.epochstore.kafka.partition;

/**
 * Where a batch is stored.
 *
 * @param logAppendTimeMillis -1 if the records have their producer's timestamps
 */
public record AppendReceipt(long baseOffset, long logAppendTimeMillis) {}
