package io.epochstore.core.read.query;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import java.util.List;
import java.util.Optional;

/** Decides why a public segment id names no segment in one snapshot. Methods block. */
record ForkQueries(Snapshot snapshot, Lineage lineage, NameScope scope) {
    /** Returns {@code HISTORY_DIVERGED}, or else the error that the id would get without a restore. */
    ContainerException explainAbsence(long publicId) {
        Optional<Lineage.Fork> fork = lineage.findFork(publicId, snapshot.tables());
        if (fork.isEmpty()) {
            return lineage.isIssued(publicId, snapshot.loadCounters().nextSerial(), snapshot.tables())
                            && lineage.toStoredId(publicId) != Lineage.NO_SEGMENT_ID
                    ? new ContainerException(ErrorCode.SEGMENT_NOT_FOUND, "segment " + publicId + " does not exist")
                    : newDivergence(publicId, "the restored data has no such segment", 0, 0);
        }
        long storedId = fork.get().storedId();
        SegmentState segment = snapshot.loadSegments(List.of(storedId)).get(storedId);
        if (segment == null || segment.isDeleted()) {
            return newDivergence(publicId, "its successor has been deleted", 0, 0);
        }
        if (!scope.contains(segment.getName())) {
            return new ContainerException(
                    ErrorCode.ACCESS_DENIED, "no grant of the caller permits this request on segment " + publicId);
        }
        long newId = lineage.toPublicId(storedId);
        return newDivergence(
                publicId,
                "its bytes below offset %d continue as segment %d, and any later ones are lost"
                        .formatted(fork.get().length(), newId),
                fork.get().length(),
                newId);
    }

    private static ContainerException newDivergence(long publicId, String detail, long forkLength, long newId) {
        return new ContainerException(
                ErrorCode.HISTORY_DIVERGED,
                "segment " + publicId + " is from a history that a restore or repair has ended: " + detail,
                forkLength,
                newId);
    }
}
