package io.epochstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which bucket holds a key. A key that ends in {@code .b<index>} is in that bucket. Any other is hashed over the
 * <em>format buckets</em>, with which the cluster was formatted. Both rules are part of the stored format. Thread-safe.
 */
public interface BucketLayout {
    /** In place of a bucket index, for a key that names no bucket. */
    int HASHED = -1;

    /** Bucket indexes are below this. */
    int MAX_BUCKETS = 4096;

    /** Precedes the bucket index in a key. */
    String BUCKET_SEPARATOR = ".b";

    /** Returns the number of format buckets, which have the lowest indexes. */
    int getFormatBucketCount();

    /** Returns the ascending indexes of the buckets that a listing covers. */
    default List<Integer> getListedBuckets() {
        return IntStream.range(0, getFormatBucketCount()).boxed().toList();
    }

    /** Returns the index of the bucket that holds {@code key}. */
    default int locate(String key) {
        int bucket = parseBucket(key);
        if (bucket != HASHED) {
            return bucket;
        }
        int count = getFormatBucketCount();
        return count == 1
                ? 0
                : Integer.remainderUnsigned(
                        Hashing.murmur3_32_fixed().hashString(key, UTF_8).asInt(), count);
    }

    /** Returns the suffix of the keys in {@code bucket}, which is empty for {@link #HASHED}. */
    static String formatSuffix(int bucket) {
        return bucket == HASHED ? "" : BUCKET_SEPARATOR + bucket;
    }

    /** Returns the bucket that {@code key} names, or {@link #HASHED}. */
    static int parseBucket(String key) {
        int separatorIndex = key.lastIndexOf(BUCKET_SEPARATOR);
        Integer bucket =
                separatorIndex < 0 ? null : Ints.tryParse(key.substring(separatorIndex + BUCKET_SEPARATOR.length()));
        return bucket == null || bucket < 0 || bucket >= MAX_BUCKETS ? HASHED : bucket;
    }

    /** Returns the layout of a cluster without added buckets. */
    static BucketLayout of(int formatBucketCount) {
        return () -> formatBucketCount;
    }
}
