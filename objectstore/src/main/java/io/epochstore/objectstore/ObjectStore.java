package io.epochstore.objectstore;

import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A store of immutable, non-empty objects with read-after-write consistency. Thread-safe.
 *
 * <p>Requests block, so only a task may make them. Each throws {@link ObjectStoreException} when it gets no definite
 * answer; the request may then have taken effect, or may take effect at any later time. An error is never reported
 * as an absent key.
 */
public interface ObjectStore {
    /** The most keys that one {@link #delete} call accepts. */
    int MAX_DELETE_KEYS = 1000;

    /** The store rounds the times that it reports down to a multiple of this. */
    long TIME_RESOLUTION_MILLIS = 1000;

    /**
     * Creates {@code key} with the readable bytes of {@code content}, unless the key exists.
     *
     * @param content borrowed until the call returns; its indexes are not changed; it may be a composite buffer
     */
    CreateResult create(String key, ByteBuf content);

    /**
     * Like {@link #create}, but does not block, so any thread may call it. An implementation that needs no task saves
     * two thread switches, so a decorator should override this method.
     *
     * @param content borrowed until the result completes, which may happen on an I/O thread
     * @param scheduler runs any steps that block
     */
    default CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return scheduler.fork("create", () -> create(key, content));
    }

    /**
     * Completes when a create in the bucket of {@code key} would be sent without waiting, and is already complete if that
     * is now. A log keeps its chunk open until then, so that a store that accepts few PUTs gets larger ones. The permit
     * pays for the caller's next create, and needs no release.
     */
    default CompletableFuture<Void> acquireCreatePermit(String key) {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Reads the part of {@code range} that the object contains, or returns empty if {@code key} is absent. The result
     * is shorter than {@code range} only if the object ends first. The caller closes the result.
     */
    Optional<ObjectContent> read(String key, ByteRange range);

    /** Like {@link #read}, but does not block. The result may complete on an I/O thread. */
    default CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        var result = new CompletableFuture<Optional<ObjectContent>>();
        Futures.addCallback(
                scheduler.fork("read", () -> read(key, range)),
                content -> {
                    if (!result.complete(content)) {
                        content.ifPresent(ObjectContent::close);
                    }
                },
                result::completeExceptionally);
        return result;
    }

    /** Deletes up to {@link #MAX_DELETE_KEYS} keys. An absent key counts as deleted. */
    DeleteResult delete(List<String> keys);

    /**
     * Lists one page of the keys under {@code prefix}, in no particular order. Slow: no regular path may call it.
     *
     * @param prefix empty, or ending in {@code /}
     * @param cursor null for the first page, or else the previous page's {@link ListPage#nextCursor()}
     */
    ListPage list(String prefix, @Nullable String cursor);

    /**
     * Returns a lower bound on the store's wall clock, usually within one second of it, or empty before the first
     * response. It is early by any time that this machine was suspended since the last response, and may be as old as that response after minutes without a request. Makes no request and
     * does not block.
     */
    OptionalLong estimateTimeMillis();

    /** Returns whether a single bucket is known to make all requests for a key wait for an upload of it. Does not block. */
    default boolean locksKeyDuringUpload() {
        return false;
    }

    /** Completes once {@code key}, which a GET has found, is as durable as after a create. Does not block. */
    default CompletableFuture<?> syncObject(String key, Scheduler scheduler) {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns the bucket and prefix of a single bucket, without its endpoint. */
    default String getName() {
        return "unnamed";
    }

    /** Returns the URL through which this process reaches a single bucket, or an empty string. */
    default String getEndpoint() {
        return "";
    }

    /** Returns a URI of a single bucket that includes its endpoint, whichever setting supplied that. */
    default String getUri() {
        return getName();
    }

    /** Returns whether {@code key} exists. Uses GET, since a HEAD response cannot tell a missing key from a missing bucket. */
    default boolean exists(String key) {
        Optional<ObjectContent> content = read(key, ByteRange.of(0, 1));
        content.ifPresent(ObjectContent::close);
        return content.isPresent();
    }

    /** Like {@link #read}, but copies the bytes to the heap. For metadata. */
    default Optional<byte[]> readBytes(String key, ByteRange range) {
        return read(key, range).map(content -> {
            try (content) {
                return content.toByteArray();
            }
        });
    }
}
