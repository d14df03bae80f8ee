package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.OwnerRecord;
import io.epochstore.core.format.layout.OwnerRecord.Lineage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reverts a relocation that took the original behind another endpoint for a snapshot. The command gave that "snapshot" a random store id.
 * If the id then appears at the previous URIs of all relocated buckets, they are the same buckets. Methods block.
 */
final class RelocationReversal {
    private static final Logger LOG = LoggerFactory.getLogger(RelocationReversal.class);

    private final BucketEditSession session;
    private final List<ObjectStore> formatBuckets;

    RelocationReversal(BucketEditSession session, List<ObjectStore> formatBuckets) {
        this.session = session;
        this.formatBuckets = formatBuckets;
    }

    /** Implements {@link StoreOwnership#revertFalseRelocation}. The first bucket changes last, so an interrupted call is repeated. */
    void revertIfSameBuckets() {
        BucketOwner first = session.addedOwnership.readOwner(formatBuckets.getFirst());
        String uri = formatBuckets.getFirst().getUri();
        OwnerRecord relocated = first.latest().orElse(null);
        if (relocated == null
                || relocated.lineage() != Lineage.UNACCEPTED_COPY
                || relocated.uris().contains(uri)) {
            return;
        }
        // A store that has served under its new id has a record of that, which this search finds instead.
        OwnerRecord previous = first.findRecord(owner ->
                        !owner.storeId().equals(relocated.storeId()) || owner.lineage() != Lineage.UNACCEPTED_COPY)
                .filter(owner -> !owner.storeId().equals(relocated.storeId())
                        && owner.uris().contains(uri)
                        && first.check().hasOrigin(owner.origin()))
                .orElse(null);
        if (previous == null) {
            return;
        }
        findPreviousEntries(relocated.storeId(), previous.storeId())
                .ifPresent(entries -> revertRecords(entries, relocated.storeId(), previous.storeId()));
    }

    /** Returns, by index, the entries from before the relocation, or empty unless each names the same bucket as its successor. */
    private Optional<Map<Integer, AddedBucket>> findPreviousEntries(UUID relocatedId, UUID previousId) {
        BucketRecord latest = session.readRecord();
        Map<Integer, AddedBucket> entries = new HashMap<>();
        for (int index : latest.listInUse()) {
            AddedBucket entry = latest.findAddedBucket(index).orElse(null);
            if (entry == null || !relocatedId.equals(entry.storeId())) {
                continue;
            }
            Optional<AddedBucket> previous = findPreviousEntry(latest, index, relocatedId)
                    .filter(found -> !found.uri().equals(entry.uri()) && isSameBucket(found, relocatedId, previousId));
            if (previous.isEmpty()) {
                return Optional.empty();
            }
            entries.put(index, previous.get().withState(entry.state()));
        }
        return Optional.of(entries);
    }

    private Optional<AddedBucket> findPreviousEntry(BucketRecord latest, int index, UUID relocatedId) {
        for (int number = latest.number() - 1; number > 0; number--) {
            Optional<AddedBucket> entry = session.records
                    .readRecord(number)
                    .filter(buckets -> index < buckets.getBucketCount())
                    .flatMap(buckets -> buckets.findAddedBucket(index));
            if (entry.isEmpty() || !relocatedId.equals(entry.get().storeId())) {
                return entry;
            }
        }
        return Optional.empty();
    }

    private boolean isSameBucket(AddedBucket previous, UUID relocatedId, UUID previousId) {
        try {
            BucketOwner owner = session.addedOwnership.readOwner(session.openBucket(previous.uri()));
            return (owner.belongsTo(relocatedId) || owner.belongsTo(previousId))
                    && owner.findRecord(found -> found.storeId().equals(relocatedId))
                            .isPresent();
        } catch (ObjectStoreException | CorruptObjectException | IllegalArgumentException _) {
            return false;
        }
    }

    private void revertRecords(Map<Integer, AddedBucket> entries, UUID relocatedId, UUID previousId) {
        entries.values()
                .forEach(entry ->
                        revertOwner(session.openBucket(entry.uri()), relocatedId, previousId, Lineage.ORIGINAL));
        var _ = session.updateRecord((base, buckets) -> {
            entries.forEach((index, entry) -> buckets.set(index - base.formatBucketCount(), entry));
            // An entry without a store id names a store whose lineage is ORIGINAL, which this one no longer has.
            buckets.replaceAll(entry -> entry.storeId() == null ? entry.withStoreId(previousId) : entry);
        });
        // A real snapshot may have moved to the original's URIs since, so the store must still prove that it is
        // complete.
        formatBuckets
                .reversed()
                .forEach(bucket -> revertOwner(bucket, relocatedId, previousId, Lineage.UNACCEPTED_COPY));
        LOG.warn(
                "Reverted a relocation of the buckets {}: it had reached this store through another endpoint",
                entries.keySet());
    }

    private void revertOwner(ObjectStore bucket, UUID relocatedId, UUID previousId, Lineage lineage) {
        while (true) {
            BucketOwner owner = session.addedOwnership.readOwner(bucket);
            List<String> uris = owner.findRecord(found -> found.storeId().equals(previousId))
                    .map(OwnerRecord::uris)
                    .orElse(List.of());
            if (!owner.belongsTo(relocatedId) || owner.tryRecord(previousId, lineage, uris)) {
                return;
            }
        }
    }
}
