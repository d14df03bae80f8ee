package io.epochstore.kafka.topic;

import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.SegmentDescription;
import io.grpc.Deadline;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.errors.PolicyViolationException;

/** Adds the calls with which a node creates and deletes segments. */
public interface NodeSegmentAccess extends SegmentAccess {
    /** Like {@link #findSegment}, but states the retention version even if the owner is an earlier build whose lookups omit it. */
    default Optional<SegmentDescription> findSegmentForUpdate(String name, Deadline deadline) {
        return findSegment(name, deadline);
    }

    /** Returns a version that any later deletion of {@code name} outdates, or empty if the segment exists. */
    OptionalLong readNameVersion(String name, Deadline deadline);

    /** Returns empty if the segment exists or {@code nameVersion} is outdated. */
    Optional<SegmentDescription> createSegment(
            String name, RetentionLimits retention, long nameVersion, Deadline deadline);

    /** Returns false if the segment exists with another retention version than {@code segment}. */
    boolean deleteSegment(SegmentDescription segment, Deadline deadline);

    /** Throws {@link PolicyViolationException} if a legal hold selects any of the segments. */
    void checkNotHeld(List<String> names, Deadline deadline);

    /** Returns whether the container of the segment {@code name} has had a repair that is not released. */
    boolean hasRepairPin(String name, Deadline deadline);

    /** Returns the name of any partition in the cluster that has had records. */
    Optional<String> findWrittenPartition(Deadline deadline);
}
