package io.epochstore.repair;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Iterables;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.BackoffRereader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.tools.inspect.RangeReader;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The store of one container, and the damage that is known in it. Thread-safe; methods that use the store block. */
final class RepairContext {
    private static final int MAX_CONCURRENT_REQUESTS = 64;
    private static final int MAX_CONCURRENT_PAYLOADS = 16;
    private static final long MAX_BYTES_IN_FLIGHT = 64 << 20;
    private static final int MAX_KEYS_IN_MESSAGE = 10;

    private final RetiredChunks retiredChunks;
    private final AbsenceRecorder absences;
    private final ListingPrefetcher listings;
    private final ContainerStore store;
    private final Environment environment;
    private final boolean dryRun;
    private final RepairProgress progress;
    private final Predicate<String> routesToContainer;
    private final MemoryBudget readBudget = MemoryBudget.createStandalone(MAX_BYTES_IN_FLIGHT);
    private final Map<ChunkKey, CorruptObjectException> damage = new ConcurrentHashMap<>();

    private final List<SystemChunkKey> lostEnds = new CopyOnWriteArrayList<>();

    /** Each object gets the full time of rereads once, however many of its parts are read. */
    private final Set<String> confirmedKeys = ConcurrentHashMap.newKeySet();

    RepairContext(
            ContainerStore store,
            IntFunction<Optional<ObjectStore>> retiredBuckets,
            Environment environment,
            boolean dryRun,
            RepairProgress progress,
            Predicate<String> routesToContainer) {
        retiredChunks = new RetiredChunks(store, retiredBuckets);
        absences = new AbsenceRecorder(retiredChunks);
        listings = new ListingPrefetcher(absences, environment.scheduler());
        var rereader = new BackoffRereader(environment, confirmedKeys::contains, failure -> {
            confirmedKeys.add(failure.getKey());
            absences.confirmAbsence(failure.getKey());
        });
        this.store = new ContainerStore(listings, store.buckets(), store.clusterId(), store.containerId(), rereader);
        this.environment = environment;
        this.dryRun = dryRun;
        this.progress = progress;
        this.routesToContainer = routesToContainer;
    }

    ContainerStore getStore() {
        return store;
    }

    int getContainerId() {
        return store.containerId();
    }

    Environment getEnvironment() {
        return environment;
    }

    boolean isDryRun() {
        return dryRun;
    }

    RepairProgress getProgress() {
        return progress;
    }

    boolean routesToContainer(String name) {
        return routesToContainer.test(name);
    }

    long getTimeMillis() {
        return store.getTimeMillis(environment.clock());
    }

    /** Records {@code failure}. Throws it if the object may be intact, or if it names no single object that a repair could isolate. */
    void addDamage(CorruptObjectException failure) {
        if (failure.isRefused()) {
            throw failure;
        }
        damage.putIfAbsent(ChunkKey.parse(failure.getKey()).orElseThrow(() -> failure), failure);
    }

    /** Records that the owner of a superseded epoch had committed {@code end}, at which its successor ends the slots. */
    void addLostEnd(SystemChunkKey end) {
        lostEnds.add(end);
    }

    List<SystemChunkKey> getLostEnds() {
        return lostEnds;
    }

    /** Shortens the rereads of {@code key}, whose damage a check has confirmed. */
    void confirmDamage(String key) {
        confirmedKeys.add(key);
    }

    boolean isDamaged(ChunkKey key) {
        return damage.containsKey(key);
    }

    /** Returns a copy, in the order of the keys' text. */
    Map<ChunkKey, CorruptObjectException> getDamage() {
        Map<ChunkKey, CorruptObjectException> sorted = new TreeMap<>(Comparator.comparing(ChunkKey::format));
        sorted.putAll(damage);
        return sorted;
    }

    /** Returns the result of {@code read}, or records its damage and returns empty if it still fails after rereads. */
    <T> Optional<T> tryRead(Supplier<T> read) {
        try {
            return Optional.of(store.rereadOnFailure(read));
        } catch (CorruptObjectException failure) {
            addDamage(failure);
            return Optional.empty();
        }
    }

    /** Like {@link #tryRead}, for an object that nothing needs, so that its damage is not recorded. */
    <T> Optional<T> readUnlessDamaged(Supplier<T> read) {
        try {
            return Optional.of(store.rereadOnFailure(read));
        } catch (CorruptObjectException failure) {
            if (failure.isRefused()) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /**
     * Returns the verified bytes of {@code source}.
     *
     * @throws SourceChangedException if they are damaged or absent
     */
    byte[] readSource(ByteSource source) {
        var reader = new RangeReader(store, environment.scheduler());
        int length = Math.toIntExact(source.endOffset() - source.startOffset());
        readBudget.acquireBlocking(length, environment.scheduler());
        try {
            return store.rereadOnFailure(() -> reader.readBytes(source.range(), source.startOffset(), length));
        } catch (CorruptObjectException failure) {
            throw new SourceChangedException(failure);
        } finally {
            readBudget.release(length);
        }
    }

    /** Records the damage of the record of {@code epoch}, which must have been claimed. */
    void verifyEpochRecord(long epoch) {
        var _ = tryRead(() -> EpochRecord.read(store, epoch)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(
                        new EpochKey(getContainerId(), epoch), "epoch records are permanent")));
    }

    /** Returns whether the listed object is a seal, possibly a corrupt one. Any content of a slot is longer. */
    boolean isSeal(ChunkKey key, long sizeBytes) {
        return LossProof.asSlot(key)
                .filter(slot -> sizeBytes == Envelope.encodeSeal(store.clusterId(), slot).length)
                .isPresent();
    }

    /** Creates an invalid epoch record at {@code key}. Has no effect if the key exists, or in a dry run. */
    void createPlaceholder(ChunkKey key) {
        if (!dryRun) {
            var _ = store.createObject(key, Envelope.encode(store.clusterId(), key, new byte[0]));
        }
    }

    /** Passes each key of the layout under {@code prefix} to {@code action}, with the size of its object. */
    void listKeys(String prefix, ObjLongConsumer<ChunkKey> action) {
        String cursor = null;
        do {
            ListPage page = store.objects().list(prefix, cursor);
            progress.listedObjects.addAndGet(page.objects().size());
            for (ListPage.Entry entry : page.objects()) {
                ChunkKey.parse(entry.key()).ifPresent(key -> action.accept(key, entry.sizeBytes()));
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        retiredChunks.listChunks(prefix, action);
    }

    /** Adds the {@link RetiredChunks} to all later GETs and listings. */
    void includeRetiredChunks(long latestEpoch, Optional<EpochRecord> latestRecord) {
        retiredChunks.includeChunks(latestEpoch, damage.keySet(), latestRecord);
    }

    /** See {@link RetiredChunks#includeReferencedChunk}. */
    void includeReferencedChunk(ChunkKey key) {
        retiredChunks.includeReferencedChunk(key);
    }

    /** Returns whether {@code key} is in a retired chunk bucket, where no node reads it. */
    boolean isRetired(ChunkKey key) {
        return retiredChunks.isRetired(key.bucket());
    }

    /**
     * Returns whether a paused owner may delete {@code source}, which no exact row references, although no mark and no duplicate
     * survives. A lost chunk bucket can have held both.
     */
    boolean mayHaveLostMark(ByteSource source) {
        return source.isRewritable() && !retiredChunks.listRetiredBuckets().isEmpty();
    }

    /** Lists the keys that differ from {@code key} only in their last component. */
    void listSiblingKeys(ChunkKey key, ObjLongConsumer<ChunkKey> action) {
        listKeys(getParentPrefix(key.format()), action);
    }

    /** See {@link ListingPrefetcher#runWithPrefetch}. */
    <T> T runWithListings(List<String> prefixes, Supplier<T> step) {
        return listings.runWithPrefetch(prefixes, step);
    }

    /** Excludes all earlier GETs from {@link #verifyAbsences}. */
    void clearAbsences() {
        absences.clearKeys();
    }

    /**
     * Returns whether a listing omits every object that a GET has reported as absent. If not, such an object is readable
     * by now, and whatever was derived from its absence is invalid.
     *
     * @throws IllegalStateException if a listed object is still reported as absent
     */
    boolean verifyAbsences() {
        return findListedKeys(absences.getAbsentKeys()).isEmpty();
    }

    /** Throws {@link IllegalStateException} if a listing shows a damaged object that GETs report as absent. */
    void checkMissingObjects() {
        var _ = findListedKeys(getDamage().values().stream()
                .filter(CorruptObjectException::isMissing)
                .map(CorruptObjectException::getKey)
                .collect(toImmutableSet()));
    }

    /** Returns those of {@code keys} that a listing shows, and throws if GETs report one of them as absent. */
    private Set<String> findListedKeys(Set<String> keys) {
        Set<String> listedKeys = selectListedKeys(keys);
        // The second listing excludes the objects that an owner has collected since the first.
        Set<String> suspectKeys = selectListedKeys(selectAbsentKeys(listedKeys));
        checkState(
                suspectKeys.isEmpty(),
                "container %s was not repaired: a listing shows %s objects that GETs report as absent, such as %s. Repeat the"
                        + " repair when the store is healthy. If such an object is permanently unreadable, delete its key first",
                getContainerId(),
                suspectKeys.size(),
                Iterables.limit(suspectKeys, MAX_KEYS_IN_MESSAGE));
        return listedKeys;
    }

    private Set<String> selectAbsentKeys(Set<String> keys) {
        Set<String> absentKeys = new ConcurrentSkipListSet<>();
        forEachInParallel(List.copyOf(keys), key -> {
            if (!store.objects().exists(key)) {
                absentKeys.add(key);
            }
        });
        return absentKeys;
    }

    private Set<String> selectListedKeys(Set<String> keys) {
        Set<String> listedKeys = new ConcurrentSkipListSet<>();
        forEachInParallel(
                keys.stream().map(RepairContext::getParentPrefix).distinct().toList(),
                prefix -> listKeys(prefix, (key, _) -> {
                    if (keys.contains(key.format())) {
                        listedKeys.add(key.format());
                    }
                }));
        return listedKeys;
    }

    static String getParentPrefix(String key) {
        return key.substring(0, key.lastIndexOf('/') + 1);
    }

    <T, R> List<R> mapInParallel(List<T> items, Function<T, R> function) {
        return Parallel.map(environment.scheduler(), "repair", MAX_CONCURRENT_REQUESTS, items, function);
    }

    <T> void forEachInParallel(List<T> items, Consumer<T> action) {
        Parallel.forEach(environment.scheduler(), "repair", MAX_CONCURRENT_REQUESTS, items, action);
    }

    /** Like {@link #mapInParallel}, for reads of megabytes. */
    <T, R> List<R> mapPayloadsInParallel(List<T> items, Function<T, R> function) {
        return Parallel.map(environment.scheduler(), "repair", MAX_CONCURRENT_PAYLOADS, items, function);
    }

    <T> void forEachPayloadInParallel(List<T> items, Consumer<T> action) {
        Parallel.forEach(environment.scheduler(), "repair", MAX_CONCURRENT_PAYLOADS, items, action);
    }
}
