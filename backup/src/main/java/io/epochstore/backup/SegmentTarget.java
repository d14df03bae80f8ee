package io.epochstore.backup;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import java.util.OptionalLong;
import java.util.UUID;

/** The running cluster into which single segments are restored. Methods block, and retry through takeovers. */
public interface SegmentTarget {
    /** The segment of an import. {@code open} is false once the import has finished. */
    record Copy(
            long segmentId, boolean open, long startOffset, long length, boolean sealed, RetentionPolicy retention) {}

    /** Returns the new segment, or the one that {@code importId} has created. Throws if the name has another. */
    Copy beginImport(String name, long startOffset, UUID importId);

    /** Returns the length of the segment {@code name}, if it exists. */
    OptionalLong findLength(String name);

    /** See {@link SegmentImports#importMetadata}. */
    void importMetadata(long segmentId, UUID importId, SegmentImports.Metadata metadata);

    /** Opens {@code writerId}, which fences any earlier process that uses it. */
    Writer openWriter(long segmentId, UUID writerId);

    /** Seals the segment if {@code sealed}, sets its policy, and ends the import. */
    void finishImport(long segmentId, UUID importId, boolean sealed, RetentionPolicy retention);

    /** One task uses it. */
    interface Writer {
        /** Returns the number of appends of this writer id that had been applied when it was opened. */
        long getAppliedCount();

        /** Starts an append that applies only at {@code offset}. */
        void appendAt(long offset, byte[] bytes);

        /** Waits for all appends, and throws if one has failed. */
        void flush();

        /** Deletes the segment's record of this writer. */
        void remove();
    }
}
