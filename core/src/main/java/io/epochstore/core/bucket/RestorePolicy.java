package io.epochstore.core.bucket;

import io.epochstore.objectstore.ObjectStoreException;
import java.util.function.BooleanSupplier;

/** Decides whether a process may use an added bucket that may have been restored. Thread-safe. */
public interface RestorePolicy {
    /** For a process that acknowledges no append. */
    RestorePolicy UNCHECKED = new RestorePolicy() {
        @Override
        public long getVersion() {
            return Long.MIN_VALUE;
        }

        @Override
        public void verifyBucket(int index, BooleanSupplier isRestored) {}
    };

    /** Returns a value whose change invalidates all earlier calls of {@link #verifyBucket}. Does not block. */
    long getVersion();

    /** Throws {@link ObjectStoreException} if bucket {@code index} must not be used. Blocks, as {@code isRestored} does. */
    void verifyBucket(int index, BooleanSupplier isRestored);
}
