package io.epochstore.core.format.layout;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The stored sequence of {@link BucketRecord}s, and the identity objects of added buckets. Thread-safe; every call blocks. */
public final class BucketRecords {
    /** A record's key is this prefix and its number. */
    public static final String KEY_PREFIX = "buckets/V";

    private static final Pattern KEY_PATTERN = Pattern.compile("buckets/(copy/)?V([1-9][0-9]{0,8})");

    // The index of a value is its stored code.
    private static final List<Role> ROLES = List.of(Role.CHUNK, Role.LOG);
    private static final List<State> STATES = List.of(State.ACTIVE, State.RETIRING, State.RETIRED);

    private static final int STORE_IDS_TAG = 1;
    private static final int UNSAFE_ACCEPTED_TAG = 2;

    private final ClusterRecord cluster;
    private final NumberedRecords records;

    /** Every container needs the last record, and its loss would let bucket indexes be reused. */
    private final NumberedRecords copies;

    public BucketRecords(ObjectStore objects, ClusterRecord cluster) {
        this.cluster = cluster;
        this.records = new NumberedRecords(objects, cluster.clusterId(), ObjectKind.BUCKET_RECORD, KEY_PREFIX);
        this.copies = new NumberedRecords(objects, cluster.clusterId(), ObjectKind.BUCKET_RECORD, "buckets/copy/V");
    }

    public BucketRecord readLatest() {
        return readLatestFrom(requireRecord(records.findLatestNumber()));
    }

    /** Returns the last record, which may be {@code known}. */
    public BucketRecord readLatestFrom(BucketRecord known) {
        return readRecord(known.number() + 1).map(this::readLatestFrom).orElse(known);
    }

    /** Like {@link #readRecord}, but throws {@link CorruptObjectException} if the record is absent. */
    public BucketRecord requireRecord(int number) {
        return readRecord(number)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(
                        records.formatKey(number), "bucket records are permanent"));
    }

    /** Reads and verifies a record or else its copy, or returns empty if both are absent. */
    public Optional<BucketRecord> readRecord(int number) {
        if (number == 0) {
            return Optional.of(BucketRecord.createInitial(cluster.bucketNames().size()));
        }
        try {
            return readObject(records, number).or(() -> readObject(copies, number));
        } catch (CorruptObjectException failure) {
            return Optional.of(readObject(copies, number).orElseThrow(() -> failure));
        }
    }

    /** Returns whether {@code key} is that of a record or of its copy. */
    public static boolean isRecordKey(String key) {
        return KEY_PATTERN.matcher(key).matches();
    }

    /** Reads and verifies only the object at {@code key}, or returns empty if it is absent. */
    public Optional<BucketRecord> readRecordAtKey(String key) {
        Matcher matcher = KEY_PATTERN.matcher(key);
        checkArgument(matcher.matches(), "%s is not the key of a bucket record", key);
        return readObject(matcher.group(1) == null ? records : copies, Integer.parseInt(matcher.group(2)));
    }

    /** Returns the highest number of a listed record or copy, or 0. */
    public int findHighestListedNumber() {
        return Math.max(records.findHighestListedNumber(), copies.findHighestListedNumber());
    }

    /** Stores the last listed record under each absent number that hides it from {@link #readLatest}, as in a backup. */
    public void fillGaps() {
        BucketRecord last = requireRecord(findHighestListedNumber());
        for (int number = last.number() - 1, latestNumber = readLatest().number(); number > latestNumber; number--) {
            var _ = tryCreate(new BucketRecord(number, last.formatBucketCount(), last.addedBuckets()));
        }
    }

    /** Stores {@code proposal}, and returns false if another record has its number. */
    public boolean tryCreate(BucketRecord proposal) {
        createObject(records, proposal);
        BucketRecord stored = requireRecord(proposal.number());
        createObject(copies, stored);
        return stored.equals(proposal);
    }

    /** Gives {@code bucket} the identity {@code id}, unless it has one. It takes the cluster record's key, so {@code format} refuses the bucket. */
    public void createIdentity(ObjectStore bucket, UUID id) {
        byte[] body = new BinaryWriter().writeUuid(id).toByteArray();
        bucket.create(
                ClusterRecord.KEY,
                Unpooled.wrappedBuffer(
                        Envelope.encode(ObjectKind.BUCKET_IDENTITY, cluster.clusterId(), ClusterRecord.KEY, body)));
    }

    /**
     * Returns the id of {@code bucket}, or empty if it has none.
     *
     * @throws IncompatibleStoreException if it is a format bucket, or belongs to another cluster
     */
    public Optional<UUID> readIdentity(ObjectStore bucket) {
        return bucket.readBytes(ClusterRecord.KEY, ByteRange.all()).map(bytes -> {
            Envelope envelope = Envelope.parse(ClusterRecord.KEY, bytes);
            if (envelope.kind() != ObjectKind.BUCKET_IDENTITY
                    || !envelope.clusterId().equals(cluster.clusterId())) {
                throw new IncompatibleStoreException(
                        "bucket %s already belongs to cluster %s".formatted(bucket.getName(), envelope.clusterId()));
            }
            UUID id = envelope.body().readUuid();
            var _ = TaggedFields.readFrom(envelope.body());
            return id;
        });
    }

    private Optional<BucketRecord> readObject(NumberedRecords source, int number) {
        return source.readBody(source.formatKey(number)).map(body -> {
            List<AddedBucket> buckets = body.readList(BucketRecords::readBucket);
            TaggedFields fields = TaggedFields.readFrom(body, STORE_IDS_TAG, UNSAFE_ACCEPTED_TAG);
            List<AddedBucket> withStoreIds = readAttributes(fields, STORE_IDS_TAG, buckets, BucketRecords::readStoreId);
            return new BucketRecord(
                    number,
                    cluster.bucketNames().size(),
                    readAttributes(
                            fields,
                            UNSAFE_ACCEPTED_TAG,
                            withStoreIds,
                            (bucket, field) -> bucket.withUnsafeAccepted(field.readBoolean())));
        });
    }

    /** Applies the field {@code tag}, which has one value for each of {@code buckets}, if it is present. */
    private static List<AddedBucket> readAttributes(
            TaggedFields fields,
            int tag,
            List<AddedBucket> buckets,
            BiFunction<AddedBucket, BinaryReader, AddedBucket> readValue) {
        return fields.readField(
                        tag,
                        field -> buckets.stream()
                                .map(bucket -> readValue.apply(bucket, field))
                                .toList())
                .orElse(buckets);
    }

    private static void createObject(NumberedRecords target, BucketRecord content) {
        List<AddedBucket> buckets = content.addedBuckets();
        BinaryWriter body = new BinaryWriter().writeList(buckets, BucketRecords::writeBucket);
        // The tag is all that makes a reader of format 3 refuse a record without buckets.
        if (buckets.isEmpty() || buckets.stream().anyMatch(bucket -> bucket.storeId() != null)) {
            TaggedFields.writeField(
                    body, STORE_IDS_TAG, field -> buckets.forEach(bucket -> writeStoreId(bucket, field)));
        }
        if (buckets.stream().anyMatch(AddedBucket::unsafeAccepted)) {
            TaggedFields.writeField(
                    body,
                    UNSAFE_ACCEPTED_TAG,
                    field -> buckets.forEach(bucket -> field.writeBoolean(bucket.unsafeAccepted())));
        }
        target.createIfAbsent(content.number(), body);
    }

    private static void writeStoreId(AddedBucket bucket, BinaryWriter writer) {
        UUID storeId = bucket.storeId();
        writer.writeBoolean(storeId != null);
        if (storeId != null) {
            writer.writeUuid(storeId);
        }
    }

    private static AddedBucket readStoreId(AddedBucket bucket, BinaryReader reader) {
        return bucket.withStoreId(reader.readBoolean() ? reader.readUuid() : null);
    }

    private static void writeBucket(AddedBucket bucket, BinaryWriter writer) {
        writer.writeUuid(bucket.id())
                .writeByte(ROLES.indexOf(bucket.role()))
                .writeByte(STATES.indexOf(bucket.state()))
                .writeString(bucket.uri());
        bucket.origin().writeTo(writer);
    }

    private static AddedBucket readBucket(BinaryReader reader) {
        return new AddedBucket(
                reader.readUuid(),
                readCode(reader, ROLES, "bucket role"),
                readCode(reader, STATES, "bucket state"),
                reader.readString(),
                Origin.readFrom(reader),
                null,
                /* unsafeAccepted= */ false);
    }

    static <T> T readCode(BinaryReader reader, List<T> values, String description) {
        int code = reader.readByte();
        if (code >= values.size()) {
            throw reader.newUnknownTag(description, code);
        }
        return values.get(code);
    }
}
