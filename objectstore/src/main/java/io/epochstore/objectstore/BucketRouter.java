package io.epochstore.objectstore;

import static com.google.common.base.Preconditions.checkArgument;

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
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The store that consists of all buckets of a {@link BucketLayout}. Stateless. */
public final class BucketRouter implements ObjectStore {
    private final BucketLayout layout;
    private final IntFunction<? extends ObjectStore> buckets;
    private final Scheduler scheduler;

    /** Creates a router that calls {@code buckets}, which must not block, with a bucket index for each request. */
    public BucketRouter(BucketLayout layout, IntFunction<? extends ObjectStore> buckets, Scheduler scheduler) {
        this.layout = layout;
        this.buckets = buckets;
        this.scheduler = scheduler;
    }

    /** Returns the store that consists of {@code formatBuckets} alone. A single bucket is returned as it is. */
    public static ObjectStore of(List<? extends ObjectStore> formatBuckets, Scheduler scheduler) {
        checkArgument(!formatBuckets.isEmpty(), "formatBuckets is empty");
        return formatBuckets.size() == 1
                ? formatBuckets.getFirst()
                : new BucketRouter(formatBuckets::size, formatBuckets::get, scheduler);
    }

    @Override
    public CompletableFuture<Void> acquireCreatePermit(String key) {
        return getBucket(key).acquireCreatePermit(key);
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

    @Override
    public CompletableFuture<?> syncObject(String key, Scheduler scheduler) {
        return getBucket(key).syncObject(key, scheduler);
    }

    /** Deletes from all buckets in parallel. A bucket that fails does so for its own keys only. */
    @Override
    public DeleteResult delete(List<String> keys) {
        Map<Integer, List<String>> keysByBucket =
                keys.stream().collect(Collectors.groupingBy(layout::locate, TreeMap::new, Collectors.toList()));
        List<DeleteResult> results = Parallel.map(
                scheduler,
                "delete",
                BucketLayout.MAX_BUCKETS,
                List.copyOf(keysByBucket.entrySet()),
                batch -> deleteFromBucket(buckets.apply(batch.getKey()), batch.getValue()));
        return new DeleteResult(
                results.stream()
                        .flatMap(result -> result.deletedKeys().stream())
                        .toList(),
                results.stream().flatMap(result -> result.failures().stream()).toList());
    }

    /** Lists the buckets one after another. */
    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        Cursor position = cursor == null
                ? new Cursor(0, null)
                : parseCursor(cursor)
                        .orElseThrow(() -> new ObjectStoreException(
                                ObjectStoreException.Kind.REJECTED, "invalid list cursor " + cursor));
        int index = position.bucketIndex();
        List<Integer> listed = layout.getListedBuckets();
        ListPage page = listed.contains(index)
                ? buckets.apply(index).list(prefix, position.bucketCursor())
                : new ListPage(List.of(), null);
        Optional<Cursor> next = page.nextCursor() != null
                ? Optional.of(new Cursor(index, page.nextCursor()))
                : listed.stream().filter(other -> other > index).findFirst().map(other -> new Cursor(other, null));
        return new ListPage(page.objects(), next.map(Cursor::format).orElse(null));
    }

    /** Returns the index of the bucket that has the page at {@code cursor}, or 0 for an invalid cursor. */
    public static int locateCursor(@Nullable String cursor) {
        return Optional.ofNullable(cursor)
                .flatMap(BucketRouter::parseCursor)
                .map(Cursor::bucketIndex)
                .orElse(0);
    }

    /** Returns the cursor of the first page of bucket {@code index}, which need not exist. */
    public static String formatFirstCursor(int index) {
        return new Cursor(index, null).format();
    }

    /** Returns the latest estimate, since after a suspension only a bucket that has responded again has a current one. */
    @Override
    public OptionalLong estimateTimeMillis() {
        OptionalLong latestMillis = OptionalLong.empty();
        for (int index = 0; index < layout.getFormatBucketCount(); index++) {
            OptionalLong timeMillis = buckets.apply(index).estimateTimeMillis();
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

    private static Optional<Cursor> parseCursor(String text) {
        String[] parts = text.split(":", 2);
        Integer index = Ints.tryParse(parts[0]);
        if (index == null || index < 0 || index >= BucketLayout.MAX_BUCKETS) {
            return Optional.empty();
        }
        return Optional.of(new Cursor(index, parts.length == 2 ? parts[1] : null));
    }

    private record Cursor(int bucketIndex, @Nullable String bucketCursor) {
        String format() {
            return bucketCursor == null ? Integer.toString(bucketIndex) : bucketIndex + ":" + bucketCursor;
        }
    }

    private ObjectStore getBucket(String key) {
        return buckets.apply(layout.locate(key));
    }
}
