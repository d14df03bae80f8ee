package io.epochstore.core.container;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Remembers the most recent keys that got a 404. A later successful GET does not undo the failure that it caused. Thread-safe.
 *
 * <p>The key of a failure does not identify them: it may be one of several copies, a lost slot that a seal has replaced, or
 * a record whose loss follows from the absence of another object.
 */
final class AbsenceTracker extends ForwardingObjectStore {
    private static final int MAX_KEYS = 1024;

    @GuardedBy("this")
    private final SequencedSet<String> absentKeys = new LinkedHashSet<>();

    AbsenceTracker(ObjectStore delegate) {
        super(delegate);
    }

    synchronized List<String> getAbsentKeys() {
        return List.copyOf(absentKeys);
    }

    /** Returns the absent copies of the log chunk {@code missingKey}, or any other key itself. */
    List<String> findAbsentCopies(String missingKey) {
        Optional<LogKey> slot = parseLogSlot(missingKey);
        List<String> copies = slot.isEmpty()
                ? List.of()
                : getAbsentKeys().stream()
                        .filter(key -> parseLogSlot(key).equals(slot))
                        .toList();
        return copies.isEmpty() ? List.of(missingKey) : copies;
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        CreateResult result = delegate.create(key, content);
        recordCreate(key, result);
        return result;
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        CompletableFuture<CreateResult> response = delegate.createAsync(key, content, scheduler);
        Futures.addCallback(response, result -> recordCreate(key, result), _ -> {});
        return response;
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        Optional<ObjectContent> content = delegate.read(key, range);
        recordAnswer(key, content.isPresent());
        return content;
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        CompletableFuture<Optional<ObjectContent>> response = delegate.readAsync(key, range, scheduler);
        Futures.addCallback(response, content -> recordAnswer(key, content.isPresent()), _ -> {});
        return response;
    }

    /** Only a successful create proves that an earlier 404 was correct. */
    private synchronized void recordCreate(String key, CreateResult result) {
        if (result == CreateResult.CREATED) {
            absentKeys.remove(key);
        }
    }

    synchronized void recordAnswer(String key, boolean isPresent) {
        if (isPresent) {
            return;
        }
        absentKeys.addLast(key);
        if (absentKeys.size() > MAX_KEYS) {
            absentKeys.removeFirst();
        }
    }

    private static Optional<LogKey> parseLogSlot(String key) {
        return ChunkKey.parse(key).orElse(null) instanceof LogKey copy
                ? Optional.of(copy.inBucket(ChunkKey.HASHED))
                : Optional.empty();
    }
}
