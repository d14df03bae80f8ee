package io.epochstore.backup;

import io.epochstore.backup.repository.Manifest;
import java.util.Optional;

/**
 * A version whose chunks are in the repository, except for the damaged ones and those of the extents from {@code cursor} on.
 *
 * @param cursor empty if the copy is complete
 */
record PartialCopy(Manifest manifest, Optional<Cursor> cursor) {
    /** A position in the order of the extent rows. */
    record Cursor(long segmentId, long offset) {
        static final Cursor START = new Cursor(0, 0);
    }

    static PartialCopy ofComplete(Manifest manifest) {
        return new PartialCopy(manifest, Optional.empty());
    }

    boolean isComplete() {
        return cursor.isEmpty();
    }
}
