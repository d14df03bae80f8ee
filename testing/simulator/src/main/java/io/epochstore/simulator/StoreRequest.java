package io.epochstore.simulator;

import java.util.List;

/**
 * One request to a {@link SimulatedObjectStore}.
 *
 * @param keys one key, the keys of a delete, or the prefix of a listing
 */
public record StoreRequest(String clientName, Operation operation, List<String> keys) {
    /** The method of {@link io.epochstore.objectstore.ObjectStore} that was called. */
    public enum Operation {
        CREATE,
        READ,
        DELETE,
        LIST
    }

    public StoreRequest {
        keys = List.copyOf(keys);
    }

    /** Returns the first of {@link #keys()}. */
    public String key() {
        return keys.getFirst();
    }
}
