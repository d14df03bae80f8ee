package io.epochstore.repair;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the surviving chunks of retired chunk buckets to what a rebuild reads, so that it can copy them. It sends those buckets
 * only GETs and listings. Their seals, fences and journals stay absent, so they never decide where a journal or log ends.
 * Thread-safe; methods block.
 */
final class RetiredChunks extends ForwardingObjectStore {
    private final ContainerStore store;
    private final IntFunction<Optional<ObjectStore>> retiredBuckets;
    private final Set<ChunkKey> referencedKeys = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Scope scope;

    private record Scope(long latestEpoch, List<LogRange> inheritedLog, List<Integer> listedBuckets) {}

    /** {@code retiredBuckets} has a constant result for each index, which is empty if that bucket cannot be used. */
    RetiredChunks(ContainerStore store, IntFunction<Optional<ObjectStore>> retiredBuckets) {
        super(store.objects());
        this.store = store;
        this.retiredBuckets = retiredBuckets;
    }

    /**
     * Makes the chunks readable for a rebuild of {@code latestEpoch}. A retired bucket may never answer, so it is listed only
     * while it is referenced, or if a damaged table chunk may hide a reference.
     */
    void includeChunks(long latestEpoch, Set<ChunkKey> damagedKeys, Optional<EpochRecord> latestRecord) {
        List<Integer> retired = listRetiredBuckets();
        if (retired.isEmpty()) {
            return;
        }
        Optional<JournalState> firstVersion = latestRecord.map(EpochRecord::snapshot);
        boolean isReferenced = damagedKeys.stream().anyMatch(key -> isRetired(key.bucket()) || key instanceof TableKey)
                || firstVersion
                        .filter(state -> state.placement().isJournalRetired(store.buckets()))
                        .isPresent();
        scope = new Scope(
                latestEpoch,
                firstVersion.map(JournalState::inheritedLog).orElse(List.of()),
                isReferenced ? retired : List.of());
    }

    /** Makes {@code key} readable too. An extent row references it, which proves the commit of a log chunk of any epoch. */
    void includeReferencedChunk(ChunkKey key) {
        referencedKeys.add(key);
    }

    /** Returns the indexes of the retired chunk buckets. */
    List<Integer> listRetiredBuckets() {
        return IntStream.range(0, store.buckets().getRecord().getBucketCount())
                .filter(this::isRetired)
                .boxed()
                .toList();
    }

    /** Returns whether {@code bucket} is a retired chunk bucket. */
    boolean isRetired(int bucket) {
        BucketRecord buckets = store.buckets().getRecord();
        return buckets.isRetired(bucket) && buckets.getRole(bucket) == BucketRecord.Role.CHUNK;
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        Scope current = scope;
        int index = BucketLayout.parseBucket(key);
        if (current == null || !isRetired(index)) {
            return delegate.read(key, range);
        }
        Optional<ChunkKey> chunk =
                ChunkKey.parse(key).filter(parsed -> isIncluded(current, parsed) || referencedKeys.contains(parsed));
        Optional<ObjectContent> content =
                chunk.flatMap(_ -> sendRequest(index, key, bucket -> bucket.read(key, range)));
        if (content.isPresent() && isSeal(chunk.orElseThrow(), content.get().objectSize())) {
            content.get().close();
            return Optional.empty();
        }
        return content;
    }

    /** Passes each included chunk under {@code prefix} to {@code action}, with its size. {@link #list} omits them. */
    void listChunks(String prefix, ObjLongConsumer<ChunkKey> action) {
        Scope current = scope;
        if (current == null) {
            return;
        }
        for (int index : current.listedBuckets()) {
            Optional<ListPage> page = listPage(index, prefix, null);
            while (page.isPresent()) {
                for (ListPage.Entry entry : page.get().objects()) {
                    ChunkKey.parse(entry.key())
                            .filter(key -> key.bucket() == index
                                    && isIncluded(current, key)
                                    && !isSeal(key, entry.sizeBytes()))
                            .ifPresent(key -> action.accept(key, entry.sizeBytes()));
                }
                page = page.map(ListPage::nextCursor).flatMap(cursor -> listPage(index, prefix, cursor));
            }
        }
    }

    private Optional<ListPage> listPage(int index, String prefix, @Nullable String cursor) {
        return sendRequest(index, prefix, bucket -> Optional.of(bucket.list(prefix, cursor)));
    }

    /** Any other log chunk may follow a lost seal, and hold the bytes of a fenced owner. */
    private static boolean isIncluded(Scope scope, ChunkKey key) {
        return key instanceof LogKey slot
                ? slot.epoch() == scope.latestEpoch()
                        || scope.inheritedLog().stream().anyMatch(range -> range.contains(slot))
                : key instanceof PackKey || key instanceof SegmentChunkKey || key instanceof TableKey;
    }

    /** Any log chunk is longer than a seal. */
    private boolean isSeal(ChunkKey key, long sizeBytes) {
        return key instanceof LogKey slot && sizeBytes == Envelope.encodeSeal(store.clusterId(), slot).length;
    }

    private <T> Optional<T> sendRequest(int index, String key, Function<ObjectStore, Optional<T>> request) {
        Optional<ObjectStore> bucket = retiredBuckets.apply(index);
        try {
            return bucket.flatMap(request);
        } catch (ObjectStoreException failure) {
            throw new IllegalStateException(
                    ("container %d was not repaired: the retired bucket %d has answered, but fails for %s: %s. Repeat the repair."
                                    + " To give up one chunk, delete its key first; to give up all, deny every request to that bucket")
                            .formatted(store.containerId(), index, key, failure.getMessage()),
                    failure);
        }
    }
}
