package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.PackRow.LiveExtent;
import java.util.List;
import java.util.stream.Stream;

/** One page of a {@link PackRow}, without the positions and commit times of its inline extents. */
public record PackPage(
        PackKey key,
        int sizeBytes,
        long createTimeMillis,
        List<LiveExtent> storedExtents,
        List<LiveExtent> inlineExtents) {
    public Stream<LiveExtent> streamExtents() {
        return Stream.concat(storedExtents.stream(), inlineExtents.stream());
    }
}
