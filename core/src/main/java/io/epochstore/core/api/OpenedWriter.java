package io.epochstore.core.api;

/**
 * The result of opening a writer.
 *
 * @param generation greater than every earlier generation of this writer, but not consecutive
 * @param lastSequence the highest applied sequence, or 0
 * @param digest covers the appends that end with {@code lastSequence}
 */
public record OpenedWriter(long generation, long lastSequence, AppendDigest digest) {}
