package io.epochstore.core.read.prefix;

import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.LiveChunk;
import java.util.List;

/** A log chunk with the names of the segments that it creates, which each subscription compares with its prefix. */
record Commit(LiveChunk chunk, List<String> createdNames) {
    Commit(LiveChunk chunk) {
        this(
                chunk,
                chunk.getHeader().getControlOperations().stream()
                        .filter(LogOperation.CreateSegment.class::isInstance)
                        .map(operation -> ((LogOperation.CreateSegment) operation).name())
                        .toList());
    }
}
