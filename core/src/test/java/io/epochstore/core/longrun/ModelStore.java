package io.epochstore.core.longrun;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** A simulated store with the emulator's s3-standard latency and 1,000-key pages. It does not retain pages of zero bytes. */
final class ModelStore implements ObjectStore {
    private static final int PAGE_BYTES = 1024;
    private static final byte[] ZERO_BYTES = new byte[1 << 16];

    /** Exactly one of {@code dense} and {@code pages} is null. */
    record StoredObject(int size, ByteBuffer dense, TreeMap<Integer, byte[]> pages, long timeMillis) {}

    final TreeMap<String, StoredObject> objects = new TreeMap<>();
    /** Request count, bytes and largest size, by "OPERATION kind". */
    final TreeMap<String, long[]> counters = new TreeMap<>();

    boolean hasLatency = true;
    /** The number of keys without content that precede the stored keys in a listing of the whole container. */
    long syntheticKeyCount;

    LongFunction<String> formatSyntheticKey;
    private final Environment environment;
    private final ByteBufAllocator allocator;
    private final Random random = new Random(1);
    private final byte[] scratch = new byte[1 << 16];

    ModelStore(Environment environment, ByteBufAllocator allocator) {
        this.environment = environment;
        this.allocator = allocator;
    }

    static String parseKind(String key) {
        for (String kind : List.of("/log/", "/table/", "/pack/", "/segment/", "/journal/", "/epoch/")) {
            if (key.contains(kind)) return kind.substring(1, kind.length() - 1);
        }
        return "container";
    }

    long[] getCounter(String name) {
        return counters.computeIfAbsent(name, _ -> new long[3]);
    }

    private void countRequest(String operation, String key, long bytes) {
        long[] counter = getCounter(operation + " " + parseKind(key));
        counter[0]++;
        counter[1] += bytes;
        counter[2] = Math.max(counter[2], bytes);
    }

    private void delayRequest(double medianMillis, double sigma, long bytes) {
        if (hasLatency) {
            double nanos = medianMillis * 1e6 * Math.exp(sigma * random.nextGaussian()) + bytes * 1e9 / 90e6;
            environment.scheduler().sleep(Duration.ofNanos((long) nanos));
        }
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        int size = content.readableBytes();
        ByteBuffer dense = null;
        TreeMap<Integer, byte[]> pages = null;
        if (key.contains("/table/") || key.contains("/journal/")) {
            dense = ByteBuffer.wrap(ByteBufUtil.getBytes(content));
        } else {
            pages = new TreeMap<>();
            for (int offset = 0; offset < size; offset += scratch.length) {
                int length = Math.min(scratch.length, size - offset);
                content.getBytes(content.readerIndex() + offset, scratch, 0, length);
                for (int index = 0; index < length; ) {
                    int mismatch = Arrays.mismatch(scratch, index, length, ZERO_BYTES, index, length);
                    if (mismatch < 0) break;
                    int start = index + mismatch;
                    index = Math.min(length, start + PAGE_BYTES);
                    pages.put(offset + start, Arrays.copyOfRange(scratch, start, index));
                }
            }
        }
        countRequest("PUT", key, size);
        double log = Math.log(Math.clamp(size, 4096, 4 << 20)) / Math.log(2);
        delayRequest(log <= 17 ? 28 + (log - 12) * 3.4 : 45 + (log - 17) * 10, 0.37, size);
        var object = new StoredObject(size, dense, pages, environment.clock().currentTimeMillis());
        return objects.putIfAbsent(key, object) == null ? CreateResult.CREATED : CreateResult.ALREADY_EXISTS;
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        StoredObject object = objects.get(key);
        int start = object == null ? 0 : (int) range.getStartOffset(object.size);
        int end = object == null ? 0 : (int) range.getEndOffset(object.size);
        countRequest("GET", key, end - start);
        delayRequest(26, 0.5, end - start);
        if (object == null) return Optional.empty();
        ByteBuf bytes;
        if (object.dense != null) {
            bytes = Unpooled.wrappedBuffer(object.dense.slice(start, end - start));
        } else {
            bytes = allocator.buffer(end - start);
            while (bytes.writerIndex() < end - start) {
                bytes.writeBytes(ZERO_BYTES, 0, Math.min(ZERO_BYTES.length, end - start - bytes.writerIndex()));
            }
            object.pages.subMap(start - PAGE_BYTES, end).forEach((offset, page) -> {
                int from = Math.max(start, offset);
                int to = Math.min(end, offset + page.length);
                if (from < to) bytes.setBytes(from - start, page, from - offset, to - from);
            });
        }
        return Optional.of(new ObjectContent(bytes, object.size, object.timeMillis));
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        countRequest("DELETE", "", keys.size());
        delayRequest(28 + 0.3 * keys.size(), 0.37, 0);
        keys.forEach(objects::remove);
        return new DeleteResult(keys, List.of());
    }

    @Override
    public ListPage list(String prefix, String cursor) {
        List<ListPage.Entry> entries = new ArrayList<>();
        if (syntheticKeyCount > 0 && prefix.equals("c0/") && (cursor == null || cursor.startsWith("#"))) {
            long index = cursor == null ? 0 : Long.parseLong(cursor.substring(1));
            while (entries.size() < 1000 && index < syntheticKeyCount)
                entries.add(new ListPage.Entry(formatSyntheticKey.apply(index++), 1));
            countRequest("LIST", prefix, entries.size());
            delayRequest(300 + 0.2 * entries.size(), 0.25, 0);
            return new ListPage(entries, index < syntheticKeyCount ? "#" + index : prefix);
        }
        for (var entry : objects.tailMap(cursor == null ? prefix : cursor, cursor == null)
                .entrySet()) {
            if (entries.size() == 1000 || !entry.getKey().startsWith(prefix)) break;
            entries.add(new ListPage.Entry(entry.getKey(), entry.getValue().size));
        }
        countRequest("LIST", prefix, entries.size());
        delayRequest(300 + 0.2 * entries.size(), 0.25, 0);
        return new ListPage(entries, entries.size() == 1000 ? entries.getLast().key() : null);
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return OptionalLong.of(environment.clock().currentTimeMillis());
    }

    /** Prints the counters, scaled from {@code seconds} to one day. */
    void printDailyCounters(double seconds) {
        counters.forEach((name, counter) -> {
            double dailyCount = counter[0] * 86400 / seconds;
            double price = name.startsWith("GET") ? 4e-7 : name.startsWith("DELETE") ? 0 : 5e-6;
            System.out.printf(
                    "  %-18s %,11.0f requests/day %,12.1f MB/day $%.4f/day, largest %,d%n",
                    name, dailyCount, counter[1] * 86400 / seconds / 1e6, dailyCount * price, counter[2]);
        });
    }
}
