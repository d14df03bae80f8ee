package io.epochstore.backup;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import java.util.OptionalLong;
import java.util.UUID;

/** The running cluster into which single segments are restored. Methods block, and retry through takeovers. */
public interface SegmentTarget {
    /** Returns the id of the new segment, or of the one that {@code creationToken} has created. Throws if the name has another. */
    long beginImport(String name, long startOffset, long creationToken);

    /** Returns the length of the segment {@code name}, if it exists. */
    OptionalLong findLength(String name);

    /** Returns false once the segment's retention policy has been set. */
    boolean isImportOpen(long segmentId);

    /** See {@link SegmentImports#importMetadata}. */
    void importMetadata(long segmentId, SegmentImports.Metadata metadata);

    /** Opens {@code writerId}, which fences any earlier process that uses it. */
    Writer openWriter(long segmentId, UUID writerId);

    /** Seals the segment if {@code sealed}, and then sets its policy, which ends the import. */
    void finishImport(long segmentId, boolean sealed, RetentionPolicy retention);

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
