package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The object store, with the identity of one container in it. Thread-safe.
 *
 * @param objects routes each key to its bucket, and retries each create and read until the outcome is definite
 */
public record ContainerStore(
        ObjectStore objects, BucketDirectory buckets, UUID clusterId, int containerId, Rereader rereader) {
    /** The store has just confirmed the object, and a failure stops the epoch, so this outlasts a restart of the store. */
    private static final Duration CREATED_OBJECT_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration STALL_CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);
    private static final String FOREIGN_CONTENT_DETAIL = "it exists with content that this owner did not write";

    /** Creates the store of a cluster whose only bucket is {@code objects}. */
    public ContainerStore(ObjectStore objects, UUID clusterId, int containerId, Rereader rereader) {
        this(objects, BucketDirectory.ofSingleBucket(objects), clusterId, containerId, rereader);
    }

    /** Creates the store of a cluster whose only bucket is {@code objects}, with {@link Rereader#NONE}. */
    public ContainerStore(ObjectStore objects, UUID clusterId, int containerId) {
        this(objects, clusterId, containerId, Rereader.NONE);
    }

    public ContainerStore withObjects(ObjectStore newObjects) {
        return new ContainerStore(newObjects, buckets, clusterId, containerId, rereader);
    }

    /** See {@link Rereader#rereadOnFailure(Supplier)}. */
    public <T> T rereadOnFailure(Supplier<T> read) {
        return rereader.rereadOnFailure(read);
    }

    /** Blocks until a GET of {@code key} is not refused, and returns whether the key exists. */
    boolean probeKey(ChunkKey key) {
        return rereader.rereadOnFailure(NO_TIMEOUT, () -> objects.exists(key.format()));
    }

    /** Creates {@code key} with {@code content}, unless it exists. Blocks. */
    public CreateResult createObject(ChunkKey key, byte[] content) {
        return objects.create(key.format(), Unpooled.wrappedBuffer(content));
    }

    /**
     * Like {@link #createObject}, for a chunk that its owner can write again under another key.
     *
     * @throws UploadAbandonedException if the upload stalls in an unhealthy bucket, and there is a healthy one
     */
    public CreateResult createChunk(ChunkKey key, byte[] content, Scheduler scheduler) {
        CompletableFuture<CreateResult> upload =
                objects.createAsync(key.format(), Unpooled.wrappedBuffer(content), scheduler);
        while (!scheduler.awaitCompletion(upload, STALL_CHECK_INTERVAL)) {
            if (buckets.hasBetterAlternative(buckets.locate(key.format())) && upload.cancel(false)) {
                throw new UploadAbandonedException(key);
            }
        }
        return scheduler.await(upload);
    }

    /** Returns the store's time, or that of {@code nodeClock} before the first response. Never a basis for expiry. */
    public long getTimeMillis(Clock nodeClock) {
        return objects.estimateTimeMillis().orElseGet(nodeClock::currentTimeMillis);
    }

    /** Returns the bucket of the record of {@code epoch}, as a key names it. It also holds that epoch's journal slot 1. */
    public int locateEpochRecord(long epoch) {
        return buckets.getFormatBucketCount() == 1
                ? ChunkKey.HASHED
                : buckets.locate(new EpochKey(containerId, epoch).format());
    }

    /**
     * Returns the keys to read, in any order, of which none exists unless the epoch after {@code epoch} has been claimed. The
     * record occurs twice, since one 404 may be wrong. Journal slot 1 shows a successor that serves although its record is lost.
     */
    public List<ChunkKey> listSuccessorProbes(long epoch) {
        var nextRecord = new EpochKey(containerId, epoch + 1);
        return List.of(nextRecord, new JournalKey(containerId, epoch + 1, 1, locateEpochRecord(epoch + 1)), nextRecord);
    }

    /** Returns whether the epoch after {@code epoch} has been claimed. Blocks for up to three GETs. */
    public boolean isSuperseded(long epoch) {
        return listSuccessorProbes(epoch).stream().anyMatch(key -> objects.exists(key.format()));
    }

    /**
     * Like {@link #rereadOnFailure}, for the owner of {@code ownEpoch}.
     *
     * @throws FencedException if an object is absent, and a later epoch exists that may have collected it
     */
    public <T> T rereadAsOwner(long ownEpoch, Supplier<T> read) {
        Set<String> failedKeys = new HashSet<>();
        return rereadOnFailure(() -> {
            try {
                return read.get();
            } catch (CorruptObjectException failure) {
                // The first absence of a key usually means that this owner has collected it, which needs no probe.
                // After any earlier failure of the key, however, the rereader may confirm this one.
                if (!failedKeys.add(failure.getKey()) && failure.isMissing()) {
                    throwIfSuperseded(ownEpoch);
                }
                throw failure;
            }
        });
    }

    /**
     * Confirms that {@code key}, which its owner's create found present, has that owner's content. Blocks. A corrupt or refused
     * response is repeated without limit, as in a store outage. Absence has a timeout, since only a takeover recovers from a
     * lost slot.
     *
     * @param isOwnContent receives {@code range} of the object, and throws {@link CorruptObjectException} if it is invalid
     * @throws FencedException if the object is unreadable, and a later epoch exists
     */
    public void verifyExistingObject(ChunkKey key, ByteRange range, Predicate<byte[]> isOwnContent) {
        boolean matches = rereader.rereadOnFailure(
                CREATED_OBJECT_TIMEOUT,
                () -> rereader.rereadOnFailure(NO_TIMEOUT, () -> compareContent(key, range, isOwnContent))
                        .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "a create found it present")));
        if (!matches) {
            throw new CorruptObjectException(key, FOREIGN_CONTENT_DETAIL);
        }
    }

    /** Makes one attempt, and returns empty if the object is absent. */
    private Optional<Boolean> compareContent(ChunkKey key, ByteRange range, Predicate<byte[]> isOwnContent) {
        Optional<Boolean> matches;
        try {
            matches = objects.readBytes(key.format(), range).map(isOwnContent::test);
        } catch (CorruptObjectException failure) {
            probeNextEpoch(key.epoch());
            throw failure.isRefused()
                    ? failure
                    : new CorruptObjectException(key, FOREIGN_CONTENT_DETAIL + ": " + failure.getDetail());
        }
        if (matches.isEmpty()) {
            probeNextEpoch(key.epoch());
        }
        return matches;
    }

    private void probeNextEpoch(long epoch) {
        try {
            throwIfSuperseded(epoch);
        } catch (CorruptObjectException _) {
            // A refused probe proves nothing, and the next attempt repeats it.
        }
    }

    /** Blocks for up to three GETs, and throws {@link FencedException} if the epoch after {@code epoch} exists. */
    public void throwIfSuperseded(long epoch) {
        if (isSuperseded(epoch)) {
            throw new FencedException(new EpochKey(containerId, epoch + 1), "a later epoch exists");
        }
    }
}
