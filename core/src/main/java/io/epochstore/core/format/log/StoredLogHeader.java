package io.epochstore.core.format.log;

/**
 * The header of a log chunk that was read from the store.
 *
 * @param creationTimeMillis the store's time when it created the chunk, which no clock of the writer affects
 */
public record StoredLogHeader(LogHeader header, long creationTimeMillis) {}
