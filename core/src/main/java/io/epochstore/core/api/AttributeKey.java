package io.epochstore.core.api;

/**
 * The key of an attribute within its segment. Each namespace is an ordered map of its own, by signed {@code index}.
 *
 * @param namespace negative values are reserved for the container's own indexes
 */
public record AttributeKey(long namespace, long index) {
    /** Returns the range that contains only this key. */
    public AttributeRange toRange() {
        return new AttributeRange(namespace, index, index);
    }
}
