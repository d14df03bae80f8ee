package io.epochstore.core.container;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reports a refused GET as a failure of that one object, so that an owner contains it like any other damage. A takeover
 * does not use this store: a refusal may be particular to its node, and another node may succeed.
 *
 * <p>The same applies to a chunk whose GETs keep failing while its bucket answers, as MinIO's do for a corrupt object.
 */
final class OwnerObjectStore extends ForwardingObjectStore {
    /** With their backoff, these attempts take about 3 s. */
    private static final long ATTEMPTS_PER_ROUND = 10;

    private static final int ROUND_COUNT = 3;

    private final AbsenceTracker absences;
    private final Function<String, StoreSession> sessionForKey;

    OwnerObjectStore(AbsenceTracker delegate, Function<String, StoreSession> sessionForKey) {
        super(delegate);
        absences = delegate;
        this.sessionForKey = sessionForKey;
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return delegate.createAsync(key, content, scheduler);
    }

    /** Not translated, so that the caller can cancel the request. The read of a probe key fails after one round. */
    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        ChunkKey chunk = ChunkKey.parse(key).orElse(null);
        if (chunk instanceof FenceKey fence && fence.isProbe()) {
            return sessionForKey.apply(key).startRead(key, range, ATTEMPTS_PER_ROUND);
        }
        return hasAttemptLimit(chunk)
                ? sessionForKey.apply(key).startRead(key, range, ROUND_COUNT * ATTEMPTS_PER_ROUND)
                : delegate.readAsync(key, range, scheduler);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        ChunkKey chunk = ChunkKey.parse(key).orElse(null);
        try {
            // Only a single copy of a log chunk is read with a blocking call. A quorum abandons the GET of a copy that
            // it does not need.
            return hasAttemptLimit(chunk) || chunk instanceof LogKey
                    ? readChunk(key, range)
                    : delegate.read(key, range);
        } catch (ObjectStoreException refusal) {
            throw CorruptObjectException.forRefusedRead(key, refusal);
        }
    }

    private Optional<ObjectContent> readChunk(String key, ByteRange range) {
        StoreSession session = sessionForKey.apply(key);
        for (int round = 1; ; round++) {
            try {
                Optional<ObjectContent> content = session.read(key, range, ATTEMPTS_PER_ROUND);
                absences.recordAnswer(key, content.isPresent());
                return content;
            } catch (ObjectStoreException failure) {
                if (!failure.isRetryable()) {
                    throw failure;
                }
                if (round == ROUND_COUNT) {
                    throw CorruptObjectException.forFailedReads(key, failure);
                }
            }
            // Blocks throughout an outage of the bucket, which therefore fails only one round.
            ChunkKey chunk = ChunkKey.parse(key).orElseThrow();
            var _ = session.exists(
                    FenceKey.ofProbe(chunk.containerId(), chunk.bucket()).format());
        }
    }

    /** Excludes the records that decide fencing and commits. */
    private static boolean hasAttemptLimit(@Nullable ChunkKey chunk) {
        return chunk instanceof SegmentChunkKey || chunk instanceof PackKey || chunk instanceof TableKey;
    }
}
