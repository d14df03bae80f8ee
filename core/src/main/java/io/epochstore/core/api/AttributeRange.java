package io.epochstore.core.api;

/** The keys of one namespace from {@code firstIndex} to {@code lastIndex}, both inclusive. */
public record AttributeRange(long namespace, long firstIndex, long lastIndex) {
    /** Returns the range in which a descending scan finds the floor of {@code index} first. */
    public static AttributeRange upTo(long namespace, long index) {
        return new AttributeRange(namespace, Long.MIN_VALUE, index);
    }

    public boolean contains(AttributeKey key) {
        return key.namespace() == namespace && key.index() >= firstIndex && key.index() <= lastIndex;
    }
}
