package io.epochstore.core.bucket;

/** A bucket belongs, or may belong, to another store of the same cluster. The message says how to continue. */
public final class BucketOwnershipException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    BucketOwnershipException(String message) {
        super(message);
    }
}
