package io.epochstore.core.format.layout;

import io.epochstore.core.format.layout.BucketRecord.Origin;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * States which store may write in the bucket that holds this record. It also describes that bucket, so a copy of the
 * record does not apply to a copy of the bucket.
 *
 * @param storeId the same in all buckets of one store; unlike the cluster id, it differs in a copy
 * @param origin the name and creation times of this bucket
 * @param uris the URIs that are known to reach this bucket, oldest first
 */
public record OwnerRecord(UUID storeId, Lineage lineage, Origin origin, List<String> uris) {
    /** How a store got its content. Only the value in a format bucket is used. */
    public enum Lineage {
        /** The first store that wrote owner records. */
        ORIGINAL,
        /** A copy or a restore, which may lack acknowledged appends, and from which no node has served. */
        UNACCEPTED_COPY,
        /** A copy or a restore that nodes have verified, or that an operator has accepted. */
        ACCEPTED_COPY
    }

    public OwnerRecord {
        uris = List.copyOf(uris);
    }

    /** Returns whether {@code expectedId} names this store. Null, which format 3 implies, names the original. */
    public boolean matchesStoreId(@Nullable UUID expectedId) {
        return expectedId == null ? lineage == Lineage.ORIGINAL : expectedId.equals(storeId);
    }
}
