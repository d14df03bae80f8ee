package io.epochstore.core.format.table;

/**
 * A position between keys, given as a monotone predicate: true for all keys below the position and false for all others.
 *
 * <p>A predicate can test any key field that increases with the key, so one sort order serves several searches.
 */
@FunctionalInterface
public interface KeyBound {
    /** Returns whether this position is after {@code key}. It must not retain the array. */
    boolean isAfter(byte[] key);

    /** Returns the position immediately before {@code key}. */
    static KeyBound before(byte[] key) {
        return other -> Row.compareKeys(other, key) < 0;
    }

    /** Returns the position after all keys that start with {@code prefix}. */
    static KeyBound afterPrefix(byte[] prefix) {
        return key -> Row.comparePrefixes(key, prefix) <= 0;
    }
}
