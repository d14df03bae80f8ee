package io.epochstore.core.format.layout;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One version of a cluster's list of buckets. The format buckets have the first indexes, hold chunks, and are never
 * retired. An added bucket keeps its index for good.
 *
 * @param number 0 for the version without added buckets, which is not stored
 */
public record BucketRecord(int number, int formatBucketCount, List<AddedBucket> addedBuckets) {
    /** What owners place in a bucket. */
    public enum Role {
        /** Chunks and journals, and logs unless there are log buckets. */
        CHUNK,
        LOG
    }

    /** A bucket passes through these in order. */
    public enum State {
        ACTIVE,
        /** Nothing new is placed in it. */
        RETIRING,
        /** Nothing references it, or it is lost. Only a repair still reads it. */
        RETIRED
    }

    /**
     * A bucket that is not a format bucket.
     *
     * @param id random; also in the bucket's identity object
     * @param origin the first format bucket for which {@code uri} is valid
     * @param storeId the store for which {@code uri} is valid; null in an entry of format 3
     * @param unsafeAccepted whether the operator has waived the safety checks of the bucket at {@code uri}, except that of its readable rules
     */
    public record AddedBucket(
            UUID id,
            Role role,
            State state,
            String uri,
            Origin origin,
            @Nullable UUID storeId,
            boolean unsafeAccepted) {
        public AddedBucket withState(State newState) {
            return new AddedBucket(id, role, newState, uri, origin, storeId, unsafeAccepted);
        }

        public AddedBucket withStoreId(@Nullable UUID newStoreId) {
            return new AddedBucket(id, role, state, uri, origin, newStoreId, unsafeAccepted);
        }

        public AddedBucket withUnsafeAccepted(boolean accepted) {
            return new AddedBucket(id, role, state, uri, origin, storeId, accepted);
        }
    }

    /**
     * Tells a bucket from its copies, so that a cluster on a copy does not use the added buckets of the original.
     *
     * @param creationTimesMillis of permanent objects: a copy changes all, and the restore of one object does not
     */
    public record Origin(String name, List<Long> creationTimesMillis) {
        static Origin readFrom(BinaryReader reader) {
            return new Origin(reader.readString(), reader.readList(BinaryReader::readLong));
        }

        void writeTo(BinaryWriter writer) {
            writer.writeString(name).writeList(creationTimesMillis, (time, list) -> list.writeLong(time));
        }
    }

    public BucketRecord {
        addedBuckets = List.copyOf(addedBuckets);
    }

    public static BucketRecord createInitial(int formatBucketCount) {
        return new BucketRecord(0, formatBucketCount, List.of());
    }

    public int getBucketCount() {
        return formatBucketCount + addedBuckets.size();
    }

    /** Returns empty for a format bucket, and for an index that this version does not have. */
    public Optional<AddedBucket> findAddedBucket(int index) {
        return index >= formatBucketCount && index < getBucketCount()
                ? Optional.of(addedBuckets.get(index - formatBucketCount))
                : Optional.empty();
    }

    public Role getRole(int index) {
        return findAddedBucket(index).map(AddedBucket::role).orElse(Role.CHUNK);
    }

    public State getState(int index) {
        return findAddedBucket(index).map(AddedBucket::state).orElse(State.ACTIVE);
    }

    public boolean isRetired(int index) {
        return getState(index) == State.RETIRED;
    }

    /** Returns the ascending indexes of the active buckets of {@code role}. There are 0, 1 or 3 active log buckets. */
    public List<Integer> listActive(Role role) {
        return listIndexes(index -> getRole(index) == role && getState(index) == State.ACTIVE);
    }

    /** Returns the ascending indexes of the buckets that are not retired. */
    public List<Integer> listInUse() {
        return listIndexes(index -> !isRetired(index));
    }

    private List<Integer> listIndexes(IntPredicate filter) {
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < getBucketCount(); index++) {
            if (filter.test(index)) {
                indexes.add(index);
            }
        }
        return indexes;
    }
}
