package io.epochstore.objectstore;

import java.util.List;

/**
 * The outcome of {@link ObjectStore#delete}, by key.
 *
 * @param deletedKeys keys that the store confirmed as absent
 * @param failures all other requested keys
 */
public record DeleteResult(List<String> deletedKeys, List<Failure> failures) {
    public DeleteResult {
        deletedKeys = List.copyOf(deletedKeys);
        failures = List.copyOf(failures);
    }

    /** A key that may still exist. */
    public record Failure(String key, ObjectStoreException.Kind kind, String message) {}
}
