package io.epochstore.core.format.layout;

/** An upload was given up because its bucket is unhealthy. The object may still appear, so its key must be marked. */
public final class UploadAbandonedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UploadAbandonedException(ChunkKey key) {
        super("the upload of " + key + " was abandoned");
    }
}
