package io.epochstore.emulator.control;

/**
 * A change to the store's content, or a listing request.
 *
 * @param timeMillis wall-clock time at which it took effect
 * @param type what happened
 * @param client the name of the requesting client
 * @param bucket the bucket's name
 * @param key the object's key, or the listing's prefix
 * @param sizeBytes the object's size; zero for a listing
 */
public record StoreEvent(long timeMillis, Type type, String client, String bucket, String key, long sizeBytes) {

    /** The kinds of event. */
    public enum Type {
        CREATED,
        DELETED,
        VIRTUAL_DELETED,
        LISTED
    }
}
