package io.epochstore.core.longrun;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ConsumableBuffer;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A simulated store with the emulator's {@code s3-standard} latency and page size. It counts its requests. */
final class ModelStore implements ObjectStore {
    private static final int PAGE_SIZE = 1000;
    private static final double BYTES_PER_SECOND = 90e6;
    private static final String CONTAINER_PREFIX = ChunkKey.formatContainerPrefix(LongRunFixture.CONTAINER_ID);
    private static final String SYNTHETIC_CURSOR_PREFIX = "#";
    private static final List<String> KIND_INFIXES =
            List.of("/log/", "/table/", "/pack/", "/segment/", "/journal/", "/epoch/");

    /** Totals of requests. {@code size} counts the keys of a LIST or DELETE, and otherwise bytes. */
    record Traffic(long requestCount, long size) {
        static final Traffic NONE = new Traffic(0, 0);

        Traffic add(Traffic other) {
            return new Traffic(requestCount + other.requestCount, size + other.size);
        }
    }

    private record StoredObject(SparseContent content, long timeMillis) {}

    private final Environment environment;
    private final ByteBufAllocator allocator;
    private final Random random = new Random(1);
    private final NavigableMap<String, StoredObject> objects = new TreeMap<>();

    /** By operation and kind of object, such as {@code GET table}. */
    private final Map<String, Traffic> counters = new TreeMap<>();

    private long syntheticKeyCount;
    private LongFunction<String> formatSyntheticKey = Long::toString;

    ModelStore(Environment environment, ByteBufAllocator allocator) {
        this.environment = environment;
        this.allocator = allocator;
    }

    /** Adds keys without content, which precede the stored ones in a listing of the whole container. */
    void setSyntheticKeys(long keyCount, LongFunction<String> formatKey) {
        syntheticKeyCount = keyCount;
        formatSyntheticKey = formatKey;
    }

    /** Returns the stored keys. Removing one deletes its object without a request. */
    Set<String> getKeys() {
        return objects.keySet();
    }

    /** Returns the sum of the counters whose names start with {@code prefix}. */
    Traffic getTraffic(String prefix) {
        return counters.entrySet().stream()
                .filter(counter -> counter.getKey().startsWith(prefix))
                .map(Map.Entry::getValue)
                .reduce(Traffic.NONE, Traffic::add);
    }

    void resetCounters() {
        counters.clear();
    }

    /** Prints the counters, scaled from {@code durationMillis} to one day. */
    void printDailyTraffic(long durationMillis) {
        double factor = (double) LongRunFixture.DAY_MILLIS / durationMillis;
        counters.forEach((name, traffic) -> System.out.printf(
                "  %-18s %,11.0f requests and %,17.0f bytes or keys a day%n",
                name, traffic.requestCount() * factor, traffic.size() * factor));
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        int sizeBytes = content.readableBytes();
        if (content instanceof ConsumableBuffer consumable) {
            consumable.startUpload(key);
        }
        var copy = new SparseContent(content, /* dense= */ key.contains("/table/") || key.contains("/journal/"));
        // The emulator receives a body at once, and adds the time of its transfer to that of the response.
        if (content instanceof ConsumableBuffer consumable) {
            consumable.releaseSentBytes(sizeBytes);
        }
        countRequest("PUT", key, sizeBytes);
        double sizeLog2 = Math.log(Math.clamp(sizeBytes, 4096, 4 << 20)) / Math.log(2);
        delayRequest(sizeLog2 <= 17 ? 28 + (sizeLog2 - 12) * 3.4 : 45 + (sizeLog2 - 17) * 10, 0.37, sizeBytes);
        var object = new StoredObject(copy, environment.clock().currentTimeMillis());
        return objects.putIfAbsent(key, object) == null ? CreateResult.CREATED : CreateResult.ALREADY_EXISTS;
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        Optional<StoredObject> object = Optional.ofNullable(objects.get(key));
        int sizeBytes = object.map(found -> found.content().getSizeBytes()).orElse(0);
        int startOffset = (int) range.getStartOffset(sizeBytes);
        int endOffset = (int) range.getEndOffset(sizeBytes);
        countRequest("GET", key, endOffset - startOffset);
        delayRequest(26, 0.5, endOffset - startOffset);
        return object.map(found -> new ObjectContent(
                found.content().readRange(startOffset, endOffset, allocator), sizeBytes, found.timeMillis()));
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        countRequest("DELETE", CONTAINER_PREFIX, keys.size());
        delayRequest(28 + 0.3 * keys.size(), 0.37, 0);
        keys.forEach(objects::remove);
        return new DeleteResult(keys, List.of());
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        boolean synthetic = syntheticKeyCount > 0
                && prefix.equals(CONTAINER_PREFIX)
                && (cursor == null || cursor.startsWith(SYNTHETIC_CURSOR_PREFIX));
        ListPage page = synthetic ? listSyntheticKeys(cursor) : listStoredKeys(prefix, cursor);
        countRequest("LIST", prefix, page.objects().size());
        delayRequest(300 + 0.2 * page.objects().size(), 0.25, 0);
        return page;
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return OptionalLong.of(environment.clock().currentTimeMillis());
    }

    private ListPage listSyntheticKeys(@Nullable String cursor) {
        long startIndex = cursor == null ? 0 : Long.parseLong(cursor.substring(SYNTHETIC_CURSOR_PREFIX.length()));
        long endIndex = Math.min(syntheticKeyCount, startIndex + PAGE_SIZE);
        return new ListPage(
                LongStream.range(startIndex, endIndex)
                        .mapToObj(index -> new ListPage.Entry(formatSyntheticKey.apply(index), 1))
                        .toList(),
                endIndex < syntheticKeyCount ? SYNTHETIC_CURSOR_PREFIX + endIndex : CONTAINER_PREFIX);
    }

    private ListPage listStoredKeys(String prefix, @Nullable String cursor) {
        List<ListPage.Entry> entries = new ArrayList<>();
        for (var entry :
                objects.tailMap(cursor == null ? prefix : cursor, false).entrySet()) {
            if (entries.size() == PAGE_SIZE || !entry.getKey().startsWith(prefix)) {
                break;
            }
            entries.add(new ListPage.Entry(
                    entry.getKey(), entry.getValue().content().getSizeBytes()));
        }
        return new ListPage(
                entries, entries.size() == PAGE_SIZE ? entries.getLast().key() : null);
    }

    private void countRequest(String operation, String key, long size) {
        String infix = KIND_INFIXES.stream().filter(key::contains).findFirst().orElse("/container/");
        counters.merge(operation + " " + infix.substring(1, infix.length() - 1), new Traffic(1, size), Traffic::add);
    }

    private void delayRequest(double medianMillis, double sigma, long sizeBytes) {
        double nanos =
                medianMillis * 1e6 * Math.exp(sigma * random.nextGaussian()) + sizeBytes * 1e9 / BYTES_PER_SECOND;
        environment.scheduler().sleep(Duration.ofNanos((long) nanos));
    }
}
