package io.epochstore.core.layout;

import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import io.netty.buffer.Unpooled;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * The object store, with the identity of one container in it. Thread-safe.
 *
 * @param objects retries each create and read until the outcome is definite
 */
public record ContainerStore(ObjectStore objects, UUID clusterId, int containerId, Rereader rereader) {
    /** Creates a store with {@link Rereader#NONE}. */
    public ContainerStore(ObjectStore objects, UUID clusterId, int containerId) {
        this(objects, clusterId, containerId, Rereader.NONE);
    }

    /** See {@link Rereader#rereadOnFailure(Supplier)}. */
    public <T> T rereadOnFailure(Supplier<T> read) {
        return rereader.rereadOnFailure(read);
    }

    /** Creates {@code key} with {@code content}, unless it exists. Blocks. */
    public CreateResult createObject(ChunkKey key, byte[] content) {
        return objects.create(key.format(), Unpooled.wrappedBuffer(content));
    }

    /** Returns the store's time, or that of {@code nodeClock} before the first response. Never a basis for expiry. */
    public long getTimeMillis(Clock nodeClock) {
        return objects.estimateTimeMillis().orElseGet(nodeClock::currentTimeMillis);
    }

    /** Returns whether the epoch after {@code epoch} has been claimed. Blocks for one GET. */
    public boolean isSuperseded(long epoch) {
        return objects.exists(new EpochKey(containerId, epoch + 1).format());
    }

    /**
     * Returns the exception for an unexpectedly absent {@code key}: a {@link FencedException} if an epoch after {@code
     * ownEpoch} exists and so may have collected it, or else a {@link CorruptObjectException}. Blocks for one GET.
     */
    public RuntimeException diagnoseMissingObject(ChunkKey key, long ownEpoch, String detail) {
        return isSuperseded(ownEpoch)
                ? new FencedException(key, "the object is absent and epoch " + ownEpoch + " is superseded")
                : CorruptObjectException.forMissingObject(key, detail);
    }
}
