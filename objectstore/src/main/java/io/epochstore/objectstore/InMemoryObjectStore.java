package io.epochstore.objectstore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A store with no latency and no faults. Its calls do not block, so any thread may make them. Thread-safe. */
public final class InMemoryObjectStore implements ObjectStore {
    /** Small, so that most listings take several pages. */
    private static final int PAGE_SIZE = 50;

    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    private final Map<String, Long> creationTimesMillis = new ConcurrentHashMap<>();
    private final LongSupplier timeMillis;

    /** Creates a store that follows the system clock. */
    public InMemoryObjectStore() {
        this(System::currentTimeMillis);
    }

    public InMemoryObjectStore(LongSupplier timeMillis) {
        this.timeMillis = timeMillis;
    }

    /** Returns the live, mutable map of objects, through which a test inspects or damages the store. */
    public NavigableMap<String, byte[]> getObjects() {
        return objects;
    }

    /** Adds the objects of {@code source} with their creation times, as a disk snapshot does. */
    public void loadSnapshot(InMemoryObjectStore source) {
        objects.putAll(source.objects);
        creationTimesMillis.putAll(source.creationTimesMillis);
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        checkArgument(content.isReadable(), "content of %s is empty", key);
        byte[] bytes = ByteBufUtil.getBytes(content);
        checkArgument(
                !(content instanceof ChecksummedBuffer checksummed)
                        || checksummed.getCrc32c()
                                == Hashing.crc32c().hashBytes(bytes).asInt(),
                "content of %s does not have its stated CRC32C",
                key);
        if (objects.putIfAbsent(key, bytes) != null) {
            return CreateResult.ALREADY_EXISTS;
        }
        creationTimesMillis.put(key, timeMillis.getAsLong());
        return CreateResult.CREATED;
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return Optional.ofNullable(objects.get(key)).map(bytes -> {
            int startOffset = (int) range.getStartOffset(bytes.length);
            int endOffset = (int) range.getEndOffset(bytes.length);
            return new ObjectContent(
                    Unpooled.copiedBuffer(bytes, startOffset, endOffset - startOffset),
                    bytes.length,
                    creationTimesMillis.getOrDefault(key, 0L));
        });
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        checkArgument(keys.size() <= MAX_DELETE_KEYS, "cannot delete %s keys in one request", keys.size());
        keys.forEach(objects::remove);
        keys.forEach(creationTimesMillis::remove);
        return new DeleteResult(keys, List.of());
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        checkArgument(prefix.isEmpty() || prefix.endsWith("/"), "prefix %s does not end in /", prefix);
        List<ListPage.Entry> entries =
                objects.tailMap(cursor == null ? prefix : cursor, cursor == null).entrySet().stream()
                        .takeWhile(object -> object.getKey().startsWith(prefix))
                        .limit(PAGE_SIZE)
                        .map(object -> new ListPage.Entry(object.getKey(), object.getValue().length))
                        .toList();
        // Reversed, because callers must not depend on the order.
        return new ListPage(
                entries.reversed(),
                entries.size() == PAGE_SIZE ? entries.getLast().key() : null);
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return OptionalLong.of(timeMillis.getAsLong());
    }
}
