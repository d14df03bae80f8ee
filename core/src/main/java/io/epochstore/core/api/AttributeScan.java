package io.epochstore.core.api;

import java.util.List;
import java.util.Optional;

/**
 * The attributes of a range and the state of their segment, at one instant.
 *
 * @param attributes by descending index
 */
public record AttributeScan(SegmentInfo segment, List<Attribute> attributes) {
    public AttributeScan {
        attributes = List.copyOf(attributes);
    }

    /** Returns the value with the highest index. */
    public Optional<AttributeValue> findFirstValue() {
        return attributes.stream().findFirst().map(Attribute::value);
    }
}
