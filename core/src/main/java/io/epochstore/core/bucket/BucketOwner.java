package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.OwnerRecord;
import io.epochstore.core.format.layout.OwnerRecord.Lineage;
import io.epochstore.core.format.layout.OwnerRecords;
import io.epochstore.core.format.layout.Rereader;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The owner of one bucket at the time of a read, and the compare-and-set that changes it. Methods block.
 *
 * @param latestNumber 0 if the bucket has no record
 * @param latest the last intact record
 */
record BucketOwner(OriginCheck check, OwnerRecords records, int latestNumber, Optional<OwnerRecord> latest) {
    private static final int MAX_URI_COUNT = 128;

    static BucketOwner readOwner(OriginCheck check, UUID clusterId) {
        var records = new OwnerRecords(check.bucket(), clusterId);
        int latestNumber = records.findLatestNumber();
        for (int number = latestNumber; number > 0; number--) {
            try {
                return new BucketOwner(check, records, latestNumber, Optional.of(readRecord(check, records, number)));
            } catch (CorruptObjectException failure) {
                LoggerFactory.getLogger(BucketOwner.class)
                        .warn(
                                "Using the previous owner record of {}: {}",
                                check.bucket().getName(),
                                failure.getMessage());
            }
        }
        return new BucketOwner(check, records, latestNumber, Optional.empty());
    }

    /** Returns the last intact record that satisfies {@code condition}. */
    Optional<OwnerRecord> findRecord(Predicate<OwnerRecord> condition) {
        for (int number = latestNumber; number > 0; number--) {
            try {
                OwnerRecord owner = readRecord(check, records, number);
                if (condition.test(owner)) {
                    return Optional.of(owner);
                }
            } catch (CorruptObjectException _) {
                // Each record is stored twice.
            }
        }
        return Optional.empty();
    }

    boolean belongsTo(UUID storeId) {
        return latest.isPresent() && latest.get().storeId().equals(storeId);
    }

    /**
     * Records that the bucket, as it is now, belongs to {@code storeId}. Returns false if another process has changed the
     * owner since the read.
     *
     * @param knownUris the URIs that reach this bucket, other than the one in use
     */
    boolean tryRecord(UUID storeId, Lineage lineage, List<String> knownUris) {
        return tryRecord(storeId, lineage, knownUris, check::readOrigin);
    }

    /** Like {@link #tryRecord}, but makes the bucket count as restored: the record has a creation time that no object has. */
    boolean tryRecordAsRestored(UUID storeId) {
        return tryRecord(storeId, Lineage.ORIGINAL, List.of(), this::getUnverifiedOrigin);
    }

    /** Returns whether the bucket is the one that its record describes, or a disk snapshot of it. */
    boolean hasRecordedOrigin() {
        return latest.map(OwnerRecord::origin)
                .filter(origin -> origin.equals(getUnverifiedOrigin()) || check.hasOrigin(origin))
                .isPresent();
    }

    private Origin getUnverifiedOrigin() {
        return new Origin(check.bucket().getName(), List.of(0L));
    }

    private boolean tryRecord(UUID storeId, Lineage lineage, List<String> knownUris, Supplier<Origin> readOrigin) {
        List<String> allUris = Stream.concat(
                        knownUris.stream(), Stream.of(check.bucket().getUri()))
                .distinct()
                .toList();
        List<String> uris = allUris.subList(Math.max(0, allUris.size() - MAX_URI_COUNT), allUris.size());
        records.createIfAbsent(latestNumber + 1, new OwnerRecord(storeId, lineage, readOrigin.get(), uris));
        OwnerRecord stored = readRecord(check, records, latestNumber + 1);
        if (!stored.equals(new OwnerRecord(storeId, lineage, stored.origin(), uris))) {
            return false;
        }
        // The second record outlasts the loss of the first, and has the creation time of record 1.
        Origin origin = readOrigin.get();
        records.createIfAbsent(latestNumber + 2, new OwnerRecord(storeId, lineage, origin, uris));
        return true;
    }

    private static OwnerRecord readRecord(OriginCheck check, OwnerRecords records, int number) {
        return Rereader.withBackoff(check.environment()).rereadOnFailure(() -> records.requireRecord(number));
    }
}
