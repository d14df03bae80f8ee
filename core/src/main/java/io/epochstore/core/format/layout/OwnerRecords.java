package io.epochstore.core.format.layout;

import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.OwnerRecord.Lineage;
import io.epochstore.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The sequence of {@link OwnerRecord}s in one bucket, of which the last applies. Thread-safe; every call blocks. */
public final class OwnerRecords {
    /** A record's key is this prefix and its number. */
    public static final String KEY_PREFIX = "cluster-owner/V";

    // The index of a value is its stored code.
    private static final List<Lineage> LINEAGES =
            List.of(Lineage.ORIGINAL, Lineage.UNACCEPTED_COPY, Lineage.ACCEPTED_COPY);

    private final NumberedRecords records;

    public OwnerRecords(ObjectStore bucket, UUID clusterId) {
        this.records = new NumberedRecords(bucket, clusterId, ObjectKind.OWNER, KEY_PREFIX);
    }

    /** Returns 0 if there is no record. */
    public int findLatestNumber() {
        return records.findLatestNumber();
    }

    public void createIfAbsent(int number, OwnerRecord content) {
        BinaryWriter body =
                new BinaryWriter().writeUuid(content.storeId()).writeByte(LINEAGES.indexOf(content.lineage()));
        content.origin().writeTo(body);
        records.createIfAbsent(number, body.writeList(content.uris(), (uri, list) -> list.writeString(uri)));
    }

    /** Like {@link #readRecord}, but throws {@link CorruptObjectException} if the record is absent. */
    public OwnerRecord requireRecord(int number) {
        String key = records.formatKey(number);
        return readRecord(key)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "owner records are permanent"));
    }

    /** Reads and verifies the record at {@code key}, or returns empty if it is absent. */
    public Optional<OwnerRecord> readRecord(String key) {
        return records.readBody(key).map(body -> {
            var content = new OwnerRecord(
                    body.readUuid(),
                    BucketRecords.readCode(body, LINEAGES, "lineage"),
                    Origin.readFrom(body),
                    body.readList(BinaryReader::readString));
            var _ = TaggedFields.readFrom(body);
            return content;
        });
    }
}
