package io.epochstore.kafka.topic;

import io.epochstore.protocol.v1.AttributeEntry;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.grpc.Deadline;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.errors.KafkaStorageException;

/** The linearizable calls with which a node or a command reads and changes existing segments. Methods block. Thread-safe. */
public interface SegmentAccess {
    Optional<SegmentDescription> findSegment(String name, Deadline deadline);

    /** Returns whether a deleted segment of that name is within its grace period. */
    boolean isRecoverable(String name, Deadline deadline);

    /**
     * Sets the limits, which advances the retention version even if they are unchanged. Returns false if the segment is deleted or has
     * another version than {@code segment}.
     */
    boolean setRetention(SegmentDescription segment, RetentionLimits retention, Deadline deadline);

    /** Throws if the segment is an unfinished copy. */
    List<AttributeEntry> scanAttributes(String name, ScanAttributesRequest request, Deadline deadline);

    /** Returns false if a condition does not hold, which may be the effect of an earlier attempt of this call. */
    boolean updateAttributes(String name, UpdateAttributesRequest request, Deadline deadline);

    /** Throws a retriable error if {@code importOpen}: an unfinished copy may lack bytes and attributes. */
    static void checkImportFinished(String name, boolean importOpen) {
        if (importOpen) {
            throw new KafkaStorageException("the restore or recovery of segment " + name + " has not finished");
        }
    }
}
