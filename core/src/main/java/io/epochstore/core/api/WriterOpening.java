package io.epochstore.core.api;

import java.util.OptionalLong;

/**
 * A request to start a generation of a writer.
 *
 * @param expectedGeneration the generation to fence, or 0 for a new writer; empty fences any generation
 * @param minLastSequence a writer whose last applied sequence is lower is neither opened nor fenced
 */
public record WriterOpening(WriterKey key, OptionalLong expectedGeneration, long minLastSequence) {
    public WriterOpening(WriterKey key, OptionalLong expectedGeneration) {
        this(key, expectedGeneration, 0);
    }

    public WriterOpening withSegmentId(long newId) {
        return new WriterOpening(key.withSegmentId(newId), expectedGeneration, minLastSequence);
    }
}
