package io.epochstore.core.state.epoch;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.Damage.DamagedObject;
import io.epochstore.core.api.Damage.DamagedRange;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that one epoch found unreadable in spite of rereads, until they are readable or no longer referenced.
 * Thread-safe.
 *
 * <p>An entry never fails a read, which always asks the store. It spares that read its backoff, keeps merges and compaction
 * away from the object, and shows it to operators.
 */
public final class DamageRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(DamageRegistry.class);

    /** Table chunks are exempt, since the journal bounds their number. */
    private static final int MAX_OBJECTS = 1024;

    private static final int MAX_RANGES = 1024;

    /** {@code DATA_CORRUPTED} ends a writer, so mutations get it only for damage that outlasts a store's restart. It still arrives before the default timeout of a client. */
    private static final Duration RETRYABLE_DURATION = Duration.ofSeconds(90);

    private final int containerId;
    private final Clock clock;
    private final Map<String, Entry> objects = new LinkedHashMap<>();
    private final SetMultimap<String, DamagedRange> ranges = LinkedHashMultimap.create();

    /** The objects of which a range was dropped for {@link #MAX_RANGES}, so that any of their bytes may be damaged. */
    private final Set<String> keysWithDroppedRanges = new HashSet<>();

    private CompletableFuture<Void> nextFailure = new CompletableFuture<>();

    private record Entry(DamagedObject object, CorruptObjectException failure, long detectionNanos) {}

    public DamageRegistry(int containerId, Clock clock) {
        this.containerId = containerId;
        this.clock = clock;
    }

    /** Returns the error for a query that failed with {@code failure}. */
    public static ContainerException toQueryError(CorruptObjectException failure) {
        return new ContainerException(
                failure.isRetryable()
                        ? ErrorCode.UNAVAILABLE
                        : failure.isRefused() ? ErrorCode.INTERNAL : ErrorCode.DATA_CORRUPTED,
                String.valueOf(failure.getMessage()));
    }

    /** Returns the error for a mutation that needs an object which has been damaged for {@code duration}. */
    public static ContainerException toMutationError(CorruptObjectException failure, Duration duration) {
        boolean retryable = failure.isRefused() || failure.isRetryable() || duration.compareTo(RETRYABLE_DURATION) < 0;
        return new ContainerException(
                retryable ? ErrorCode.UNAVAILABLE : ErrorCode.DATA_CORRUPTED, String.valueOf(failure.getMessage()));
    }

    /** Returns the error for a mutation that needs the object of {@code failure}. */
    public synchronized ContainerException toMutationError(CorruptObjectException failure) {
        Entry entry = objects.get(failure.getKey());
        return toMutationError(
                failure, Duration.ofNanos(entry == null ? 0 : clock.nanoTime() - entry.detectionNanos()));
    }

    /** Records the object of {@code failure}, and its range if it states one. */
    public void addFailure(CorruptObjectException failure) {
        putFailure(failure).complete(null);
    }

    /** Returns a future that completes once this registry has an object. */
    public synchronized CompletableFuture<Void> whenDamaged() {
        return objects.isEmpty() ? nextFailure : CompletableFuture.completedFuture(null);
    }

    /** Returns the future to complete outside the lock. */
    private synchronized CompletableFuture<Void> putFailure(CorruptObjectException failure) {
        String key = failure.getKey();
        // Of the metadata that a served epoch needs, only the tables are not in memory.
        // The failure of an invalid row has no chunk key.
        boolean metadata = ChunkKey.parse(key).map(TableKey.class::isInstance).orElse(true);
        if (!objects.containsKey(key) && (metadata || objects.size() < MAX_OBJECTS)) {
            LOG.error("Container {} found damage: {}", containerId, failure.getMessage());
            var object = new DamagedObject(key, String.valueOf(failure.getMessage()), metadata);
            objects.put(key, new Entry(object, failure, clock.nanoTime()));
        }
        if (failure instanceof UnreadableRangeException unreadable && objects.containsKey(key)) {
            var range = new DamagedRange(
                    unreadable.getSegmentId(), unreadable.getStartOffset(), unreadable.getEndOffset(), key);
            if (ranges.size() < MAX_RANGES || !ranges.containsKey(key)) {
                ranges.put(key, range);
            } else if (!ranges.containsEntry(key, range)) {
                keysWithDroppedRanges.add(key);
            }
        }
        CompletableFuture<Void> added = nextFailure;
        nextFailure = new CompletableFuture<>();
        return added;
    }

    public synchronized void removeRange(DamagedRange range) {
        ranges.remove(range.key(), range);
    }

    /** Removes {@code key}, unless it still has a range. */
    public synchronized void removeObject(String key) {
        if (!ranges.containsKey(key) && objects.remove(key) != null) {
            keysWithDroppedRanges.remove(key);
            LOG.info("Container {}: the damaged object {} is readable again or no longer referenced", containerId, key);
        }
    }

    public synchronized boolean containsObject(String key) {
        return objects.containsKey(key);
    }

    /** Returns the first failure of {@code key}, if it is damaged. */
    public synchronized Optional<CorruptObjectException> findFailure(ChunkKey key) {
        return Optional.ofNullable(objects.get(key.format())).map(Entry::failure);
    }

    /** Returns whether a read of these bytes from {@code chunk} is expected to fail. */
    public synchronized boolean overlapsDamage(ChunkKey chunk, long segmentId, long startOffset, long endOffset) {
        Entry entry = objects.isEmpty() ? null : objects.get(chunk.format());
        return entry != null
                && (entry.failure().isMissing()
                        || entry.failure().isRefused()
                        || keysWithDroppedRanges.contains(entry.object().key())
                        || ranges.get(entry.object().key()).stream()
                                .anyMatch(range -> range.segmentId() == segmentId
                                        && range.startOffset() < endOffset
                                        && startOffset < range.endOffset()));
    }

    public synchronized List<DamagedRange> getRanges(String key) {
        return List.copyOf(ranges.get(key));
    }

    public synchronized Damage getDamage() {
        return objects.isEmpty()
                ? Damage.NONE
                : new Damage(objects.values().stream().map(Entry::object).toList(), List.copyOf(ranges.values()));
    }
}
