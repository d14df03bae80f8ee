package io.epochstore.core.layout;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The object store, with the identity of one container in it. Thread-safe.
 *
 * @param objects retries each create and read until the outcome is definite
 */
public record ContainerStore(ObjectStore objects, UUID clusterId, int containerId, Rereader rereader) {
    /** The store has just confirmed the object, and a failure stops the epoch, so this outlasts a restart of the store. */
    private static final Duration CREATED_OBJECT_TIMEOUT = Duration.ofMinutes(2);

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
     * Like {@link #rereadOnFailure}, for the owner of {@code ownEpoch}.
     *
     * @throws FencedException if an object is absent, and a later epoch exists that may have collected it
     */
    public <T> T rereadAsOwner(long ownEpoch, Supplier<T> read) {
        Set<String> missingKeys = new HashSet<>();
        return rereadOnFailure(() -> {
            try {
                return read.get();
            } catch (CorruptObjectException failure) {
                // The first absence of a key usually means that this owner has collected it, which needs no probe.
                if (failure.isMissing() && !missingKeys.add(failure.getKey())) {
                    throwIfSuperseded(ownEpoch);
                }
                throw failure;
            }
        });
    }

    /**
     * Passes {@code range} of {@code key}, which its owner's create found present, to {@code verifyContent}, and fails as
     * {@link #rereadAsOwner} does. Blocks.
     */
    public void verifyExistingObject(ChunkKey key, ByteRange range, Consumer<byte[]> verifyContent) {
        rereader.rereadOnFailure(CREATED_OBJECT_TIMEOUT, () -> {
            Optional<byte[]> stored = objects.readBytes(key.format(), range);
            if (stored.isEmpty()) {
                throwIfSuperseded(key.epoch());
                throw CorruptObjectException.forMissingObject(key, "a create found it present");
            }
            verifyContent.accept(stored.get());
            return stored;
        });
    }

    /** Blocks for one GET, and throws {@link FencedException} if the epoch after {@code epoch} exists. */
    public void throwIfSuperseded(long epoch) {
        if (isSuperseded(epoch)) {
            throw new FencedException(new EpochKey(containerId, epoch + 1), "a later epoch exists");
        }
    }
}
