package io.epochstore.objectstore;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Spreads keys over several buckets by hash. The hash and the order of the buckets are part of the stored format. */
public final class StripedObjectStore implements ObjectStore {
    private final List<ObjectStore> buckets;
    private final Scheduler scheduler;

    private StripedObjectStore(List<? extends ObjectStore> buckets, Scheduler scheduler) {
        this.buckets = List.copyOf(buckets);
        this.scheduler = scheduler;
    }

    /** Returns the store that consists of {@code buckets}. A single bucket is returned as it is. */
    public static ObjectStore of(List<? extends ObjectStore> buckets, Scheduler scheduler) {
        checkArgument(!buckets.isEmpty(), "buckets is empty");
        return buckets.size() == 1 ? buckets.getFirst() : new StripedObjectStore(buckets, scheduler);
    }

    /** Returns the index of the bucket that holds {@code key}: unsigned 32-bit MurmurHash3 modulo the count. */
    public static int getBucketIndex(String key, int bucketCount) {
        return Integer.remainderUnsigned(
                Hashing.murmur3_32_fixed().hashString(key, UTF_8).asInt(), bucketCount);
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return getBucket(key).create(key, content);
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return getBucket(key).createAsync(key, content, scheduler);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return getBucket(key).read(key, range);
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        return getBucket(key).readAsync(key, range, scheduler);
    }

    /** Deletes from all buckets in parallel. A bucket that fails does so for its own keys only. */
    @Override
    public DeleteResult delete(List<String> keys) {
        Map<Integer, List<String>> keysByBucket = keys.stream()
                .collect(Collectors.groupingBy(
                        key -> getBucketIndex(key, buckets.size()), TreeMap::new, Collectors.toList()));
        List<DeleteResult> results = Parallel.map(
                scheduler,
                "delete",
                buckets.size(),
                List.copyOf(keysByBucket.entrySet()),
                batch -> deleteFromBucket(buckets.get(batch.getKey()), batch.getValue()));
        return new DeleteResult(
                results.stream()
                        .flatMap(result -> result.deletedKeys().stream())
                        .toList(),
                results.stream().flatMap(result -> result.failures().stream()).toList());
    }

    /** Lists the buckets one after another. */
    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        Cursor position = cursor == null ? new Cursor(0, null) : parseCursor(cursor);
        ListPage page = buckets.get(position.bucketIndex()).list(prefix, position.bucketCursor());
        int nextIndex = position.bucketIndex() + (page.nextCursor() == null ? 1 : 0);
        return new ListPage(
                page.objects(), nextIndex == buckets.size() ? null : new Cursor(nextIndex, page.nextCursor()).format());
    }

    /** Returns the latest estimate, since after a suspension only a bucket that has responded again has a current one. */
    @Override
    public OptionalLong estimateTimeMillis() {
        OptionalLong latestMillis = OptionalLong.empty();
        for (ObjectStore bucket : buckets) {
            OptionalLong timeMillis = bucket.estimateTimeMillis();
            if (timeMillis.orElse(Long.MIN_VALUE) > latestMillis.orElse(Long.MIN_VALUE)) {
                latestMillis = timeMillis;
            }
        }
        return latestMillis;
    }

    private static DeleteResult deleteFromBucket(ObjectStore bucket, List<String> keys) {
        try {
            return bucket.delete(keys);
        } catch (ObjectStoreException failure) {
            return new DeleteResult(
                    List.of(),
                    keys.stream()
                            .map(key -> new DeleteResult.Failure(key, failure.getKind(), failure.toString()))
                            .toList());
        }
    }

    private Cursor parseCursor(String text) {
        String[] parts = text.split(":", 2);
        Integer index = Ints.tryParse(parts[0]);
        if (index == null || index < 0 || index >= buckets.size()) {
            throw new ObjectStoreException(ObjectStoreException.Kind.REJECTED, "invalid list cursor " + text);
        }
        return new Cursor(index, parts.length == 2 ? parts[1] : null);
    }

    private record Cursor(int bucketIndex, @Nullable String bucketCursor) {
        String format() {
            return bucketCursor == null ? Integer.toString(bucketIndex) : bucketIndex + ":" + bucketCursor;
        }
    }

    private ObjectStore getBucket(String key) {
        return buckets.get(getBucketIndex(key, buckets.size()));
    }
}
