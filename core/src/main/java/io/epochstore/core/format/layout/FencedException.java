package io.epochstore.core.format.layout;

/** Another contender has sealed this owner's epoch, or has claimed the epoch that this contender tried to claim. */
public final class FencedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Creates the exception; {@code key} is the object that proves it. */
    public FencedException(ChunkKey key, String detail) {
        super("fenced at " + key + ": " + detail);
    }
}
