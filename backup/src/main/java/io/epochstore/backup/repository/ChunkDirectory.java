package io.epochstore.backup.repository;

import static java.util.Objects.requireNonNull;

import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The chunks below one prefix of a repository, under their original keys. Each bucket index has a directory of its own, which
 * therefore has the layout of that bucket. Thread-safe.
 */
public final class ChunkDirectory implements ObjectStore {
    private final ObjectStore bucket;
    private final String prefix;
    private final BucketLayout layout;
    private final @Nullable ChunkDirectory spares;

    /** A read of an absent chunk returns its copy in {@code spares}. */
    ChunkDirectory(ObjectStore bucket, String prefix, BucketLayout layout, @Nullable ChunkDirectory spares) {
        this.spares = spares;
        this.bucket = bucket;
        this.prefix = prefix;
        this.layout = layout;
    }

    /** Returns the key that the chunk {@code key} has in the repository's bucket. */
    public String formatPath(String key) {
        return formatBucketPrefix(layout.locate(key)) + key;
    }

    public String formatBucketPrefix(int bucketIndex) {
        return prefix + "b" + bucketIndex + "/";
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return bucket.create(formatPath(key), content);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        Optional<ObjectContent> content = bucket.read(formatPath(key), range);
        return content.isPresent() || spares == null ? content : spares.read(key, range);
    }

    /** Ignores the spare copies. */
    @Override
    public boolean exists(String key) {
        return bucket.exists(formatPath(key));
    }

    @Override
    public CompletableFuture<?> syncObject(String key, Scheduler scheduler) {
        return bucket.syncObject(formatPath(key), scheduler);
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        Map<String, String> keysByPath =
                keys.stream().distinct().collect(Collectors.toMap(this::formatPath, key -> key));
        DeleteResult result =
                bucket.delete(keys.stream().distinct().map(this::formatPath).toList());
        return new DeleteResult(
                result.deletedKeys().stream()
                        .map(path -> requireNonNull(keysByPath.get(path)))
                        .toList(),
                result.failures().stream()
                        .map(failure -> new DeleteResult.Failure(
                                requireNonNull(keysByPath.get(failure.key())), failure.kind(), failure.message()))
                        .toList());
    }

    /** Always throws: {@link Repository#listChunks} lists all directories at once. */
    @Override
    public ListPage list(String keyPrefix, @Nullable String cursor) {
        throw new UnsupportedOperationException("the directory " + prefix + " cannot list keyPrefix " + keyPrefix);
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return bucket.estimateTimeMillis();
    }
}
