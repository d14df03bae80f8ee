package io.epochstore.core.format.layout;

/** The store lacks an object that it had confirmed to an owner: it is an old copy, or has lost the object. */
public final class BucketBehindException extends CorruptObjectException {
    private static final long serialVersionUID = 1;

    /** Creates the exception; {@code report} says what the owner reported. */
    public BucketBehindException(ChunkKey key, String report) {
        super(key.format(), report + ", so the bucket is behind or has lost an object", Condition.MISSING);
    }
}
