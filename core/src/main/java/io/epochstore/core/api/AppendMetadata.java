package io.epochstore.core.api;

import java.util.OptionalLong;

/**
 * What an append changes besides the bytes of its segment. It applies if and only if the append does, and a duplicate does not
 * apply it again.
 *
 * @param eventTimeMillis the writer's timestamp of the payload, in any order
 */
public record AppendMetadata(AttributeUpdate update, OptionalLong eventTimeMillis) {
    public AppendMetadata(AttributeUpdate update) {
        this(update, OptionalLong.empty());
    }
}
