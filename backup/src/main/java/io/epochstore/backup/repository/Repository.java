package io.epochstore.backup.repository;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.core.format.layout.NumberedRecords;
import io.epochstore.core.format.layout.ObjectKind;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.format.table.TableView;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The backups of one cluster, in one bucket or prefix. Thread-safe; methods that make a request block. */
public final class Repository {
    private static final String IDENTITY_KEY = "repository";

    /** Every operation needs the identity, and a restore cannot get it from the cluster. */
    private static final String IDENTITY_COPY_KEY = "repository-copy";

    private static final String CATALOG_PREFIX = "catalog/V";
    private static final String CATALOG_COPY_PREFIX = "catalog-copy/V";
    private static final String MANIFEST_PREFIX = "manifests/";
    private static final String CHUNK_PREFIX = "chunks/";
    private static final String SPARE_MARKER = "used";
    private static final String HISTORY_PREFIX = "histories/c";
    private static final String READER_PREFIX = "readers/";
    private static final String SOURCE_PREFIX = "sources/V";
    private static final Pattern HISTORY_PATTERN = Pattern.compile(HISTORY_PREFIX + "[0-9]+/E([0-9]{1,19})");
    private static final Pattern READER_PATTERN =
            Pattern.compile(READER_PREFIX + "B([0-9]{1,18})/([0-9a-f]+)/T([0-9]{1,18})");
    private static final Pattern MANIFEST_PATTERN = Pattern.compile(MANIFEST_PREFIX + "A([0-9]{1,9})/c[0-9]+");
    private static final Pattern CHUNK_PATTERN =
            Pattern.compile(CHUNK_PREFIX + "G([0-9]{1,9})/(?:damaged/)?(?:spare/)?b[0-9]+/(.+)");
    private static final long BLOCK_CACHE_BYTES = 64 << 20;

    private final ObjectStore bucket;
    private final Identity identity;
    private final Environment environment;
    private final Rereader rereader;
    private final NumberedRecords catalogs;

    /** The creator of a catalog stores its copy before it acts on it. The commands of format 10 and earlier store none. */
    private final NumberedRecords catalogCopies;

    private final SourceRecords sources;

    /** Wrong 404s can end a search early, but not below a catalog with which an update has collided. */
    private final AtomicInteger highestReadCatalogNumber = new AtomicInteger();

    /** By generation, since a store that was rolled back reuses keys. */
    private final Map<Integer, BlockCache> blockCaches = new ConcurrentHashMap<>();

    /** The cluster whose backups a repository holds. A restored cluster has the identity of its original. */
    public record Identity(UUID clusterId, int containerCount, int formatBucketCount) {
        public static Identity of(ClusterRecord cluster) {
            return new Identity(
                    cluster.clusterId(),
                    cluster.containerCount(),
                    cluster.bucketNames().size());
        }
    }

    /** A listed chunk. {@code path} is its key in the repository's bucket. */
    public record StoredChunk(String path, int generation, ChunkKey key) {
        /** Returns the prefix of {@code path} that has the layout of one bucket. */
        public String getBucketPrefix() {
            return path.substring(0, path.indexOf('/', path.indexOf("/b") + 1) + 1);
        }
    }

    /** A listed manifest. */
    public record StoredManifest(String path, int attemptNumber) {}

    /** A command that reads the backup {@code backupId}, which a prune keeps until {@code expiryTimeMillis}. */
    public record ReaderMarker(long backupId, String readerId, long expiryTimeMillis) {
        public String formatPath() {
            return READER_PREFIX + "B" + backupId + "/" + readerId + "/T" + expiryTimeMillis;
        }
    }

    private Repository(ObjectStore bucket, Identity identity, Environment environment) {
        this.bucket = bucket;
        this.identity = identity;
        this.environment = environment;
        rereader = Rereader.withBackoff(environment);
        catalogs = new NumberedRecords(bucket, identity.clusterId(), ObjectKind.BACKUP_CATALOG, CATALOG_PREFIX);
        catalogCopies =
                new NumberedRecords(bucket, identity.clusterId(), ObjectKind.BACKUP_CATALOG, CATALOG_COPY_PREFIX);
        sources = new SourceRecords(
                new NumberedRecords(bucket, identity.clusterId(), ObjectKind.BACKUP_REPOSITORY, SOURCE_PREFIX),
                rereader);
    }

    /** Opens the repository in {@code bucket}, which retries its requests, or returns empty if there is none. */
    public static Optional<Repository> open(ObjectStore bucket, Environment environment) {
        Rereader rereader = Rereader.withBackoff(environment);
        Function<String, Optional<Identity>> readIdentity = key -> rereader.rereadOnFailure(
                () -> bucket.readBytes(key, ByteRange.all()).map(bytes -> decodeIdentity(key, bytes)));
        Optional<Identity> identity;
        try {
            identity = readIdentity.apply(IDENTITY_KEY);
        } catch (CorruptObjectException failure) {
            identity = Optional.of(readIdentity.apply(IDENTITY_COPY_KEY).orElseThrow(() -> failure));
        }
        return identity.or(() -> readIdentity.apply(IDENTITY_COPY_KEY))
                .map(found -> new Repository(bucket, found, environment));
    }

    /**
     * Opens the repository of {@code cluster} in {@code bucket}, and first creates it if the bucket is empty.
     *
     * @param verifyBucket runs before the creation, and throws to refuse the bucket
     */
    public static Repository openOrCreate(
            ObjectStore bucket, ClusterRecord cluster, Environment environment, Runnable verifyBucket) {
        Identity expected = Identity.of(cluster);
        Repository repository = open(bucket, environment).orElseGet(() -> {
            Optional<String> foreignKey = KeyListing.streamKeys(bucket, "")
                    .filter(key -> !ProbeObjects.isProbeKey(key))
                    .findFirst();
            // Another process may have created the repository since the first read.
            checkArgument(
                    foreignKey.isEmpty() || bucket.exists(IDENTITY_KEY),
                    "%s is neither empty nor a backup repository: it has the object '%s'",
                    bucket.getName(),
                    foreignKey.orElse(""));
            verifyBucket.run();
            createIdentity(bucket, IDENTITY_KEY, expected);
            return Rereader.withBackoff(environment)
                    .rereadOnFailure(() -> open(bucket, environment)
                            .orElseThrow(() ->
                                    CorruptObjectException.forMissingObject(IDENTITY_KEY, "it was just created")));
        });
        repository.verifyCluster(cluster);
        if (!bucket.exists(IDENTITY_COPY_KEY)) {
            createIdentity(bucket, IDENTITY_COPY_KEY, expected);
        }
        return repository;
    }

    /** Throws {@link IllegalArgumentException} unless this repository holds the backups of {@code cluster}. */
    public void verifyCluster(ClusterRecord cluster) {
        checkArgument(
                identity.equals(Identity.of(cluster)),
                "%s holds the backups of cluster %s, not of cluster %s",
                bucket.getName(),
                identity.clusterId(),
                cluster.clusterId());
    }

    public Identity getIdentity() {
        return identity;
    }

    public Environment getEnvironment() {
        return environment;
    }

    public List<Integer> listContainerIds() {
        return IntStream.range(0, identity.containerCount()).boxed().toList();
    }

    /** Returns a catalog that was the latest at some time during the call. */
    public Catalog readCatalog() {
        int number = findLatestCatalogNumber();
        return number == 0 ? Catalog.EMPTY : readCatalog(number).catalog();
    }

    /** Like {@link #readCatalog}, but passes over corrupt catalogs, for an operation that changes nothing. The result may lack the latest backups. */
    public Catalog readIntactCatalog() {
        for (int number = findLatestCatalogNumber(); number > 0; number--) {
            try {
                return readCatalog(number).catalog();
            } catch (CorruptObjectException failure) {
                LoggerFactory.getLogger(Repository.class)
                        .warn("Using the previous catalog, which may lack the latest backup: {}", failure.getMessage());
            }
        }
        return Catalog.EMPTY;
    }

    /**
     * Stores the successor that {@code change} derives from the latest catalog, and returns it. Calls {@code change} again if another
     * process was first. Returns empty if {@code change} does.
     */
    public Optional<Catalog> updateCatalog(Function<Catalog, Optional<Catalog>> change) {
        Catalog current = readCatalog();
        while (true) {
            Optional<Catalog> next = change.apply(current);
            if (next.isEmpty()) {
                return next;
            }
            // Two processes can propose equal catalogs, and a retried create finds its own object.
            var proposed = new StoredCatalog(environment.random().nextLong(), next.get());
            proposed.createIn(catalogs);
            if (readCatalog(current.number() + 1).token() == proposed.token()) {
                proposed.createIn(catalogCopies);
                return next;
            }
            current = readCatalog();
        }
    }

    /** Creates an equal successor of the latest catalog unless that is final. Unlike a read, this proves which one is the latest. */
    public Catalog renewCatalog() {
        return updateCatalog(
                        catalog -> catalog.isPromoted() ? Optional.empty() : Optional.of(catalog.incrementNumber()))
                .orElseGet(this::readCatalog);
    }

    /** Stores the copy of the catalog {@code number}, which its creator may have been killed before. */
    public void copyCatalog(int number) {
        readCatalog(number).createIn(catalogCopies);
    }

    private record StoredCatalog(long token, Catalog catalog) {
        void createIn(NumberedRecords records) {
            var body = new BinaryWriter().writeLong(token);
            catalog.writeTo(body);
            records.createIfAbsent(catalog.number(), body);
        }
    }

    private int findLatestCatalogNumber() {
        int number = catalogs.findLatestNumber(highestReadCatalogNumber.get());
        while (bucket.exists(catalogCopies.formatKey(number + 1))) {
            number = catalogs.findLatestNumber(number + 1);
        }
        return number;
    }

    private StoredCatalog readCatalog(int number) {
        try {
            return readCatalog(catalogs, number);
        } catch (CorruptObjectException failure) {
            if (!bucket.exists(catalogCopies.formatKey(number))) {
                throw failure;
            }
            LoggerFactory.getLogger(Repository.class).warn("Using the copy of a catalog: {}", failure.getMessage());
            return readCatalog(catalogCopies, number);
        }
    }

    private StoredCatalog readCatalog(NumberedRecords records, int number) {
        String key = records.formatKey(number);
        return rereader.rereadOnFailure(() -> {
            BinaryReader body = records.readBody(key)
                    .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "catalogs are permanent"));
            highestReadCatalogNumber.accumulateAndGet(number, Math::max);
            return new StoredCatalog(body.readLong(), Catalog.readFrom(body, number));
        });
    }

    public void createManifest(int attemptNumber, Manifest manifest) {
        var body = new BinaryWriter();
        manifest.writeTo(body);
        createRecord(
                bucket,
                ObjectKind.BACKUP_MANIFEST,
                identity.clusterId(),
                formatManifestKey(attemptNumber, manifest.containerId()),
                body);
    }

    public Manifest readManifest(Backup backup, int containerId) {
        String key = formatManifestKey(backup.attemptNumber(), containerId);
        return rereader.rereadOnFailure(() -> {
            byte[] bytes = bucket.readBytes(key, ByteRange.all())
                    .orElseThrow(() -> CorruptObjectException.forMissingObject(
                            key, "backup " + backup.backupId() + " needs it, unless it was just pruned"));
            return Manifest.readFrom(
                    Envelope.decode(ObjectKind.BACKUP_MANIFEST, identity.clusterId(), key, bytes), containerId);
        });
    }

    public static String formatManifestKey(int attemptNumber, int containerId) {
        return MANIFEST_PREFIX + "A" + attemptNumber + "/c" + containerId;
    }

    /** Records that an attempt may upload chunks of the history {@code firstEpoch} of {@code containerId}. */
    public void createHistoryMarker(int containerId, long firstEpoch) {
        createMarker(HISTORY_PREFIX + containerId + "/E" + firstEpoch);
    }

    /** Returns the first epochs that {@link #createHistoryMarker} has recorded for {@code containerId}. */
    public LongStream listHistoryEpochs(int containerId) {
        return matchKeys(HISTORY_PREFIX + containerId + "/", HISTORY_PATTERN)
                .mapToLong(path -> Long.parseLong(path.group(1)));
    }

    public SourceRecords getSources() {
        return sources;
    }

    public void createReaderMarker(ReaderMarker marker) {
        createMarker(marker.formatPath());
    }

    public List<ReaderMarker> listReaderMarkers() {
        return matchKeys(READER_PREFIX, READER_PATTERN)
                .map(path ->
                        new ReaderMarker(Long.parseLong(path.group(1)), path.group(2), Long.parseLong(path.group(3))))
                .toList();
    }

    private void createMarker(String path) {
        bucket.create(path, Unpooled.wrappedBuffer(new byte[1]));
    }

    /** Returns the verified chunks of {@code generation}. */
    public ChunkDirectory openChunks(int generation) {
        return openDirectory(CHUNK_PREFIX + "G" + generation + "/", openSpareChunks(generation));
    }

    public boolean hasObject(String path) {
        return bucket.exists(path);
    }

    /** Returns the second copies of the chunks that {@link #replaceChunk(int, ChunkKey, ByteBuf)} has stored. */
    public ChunkDirectory openSpareChunks(int generation) {
        return openDirectory(formatSparePrefix(generation), null);
    }

    /** Returns false if {@code generation} has never had a spare chunk. */
    public boolean mayHaveSpareChunks(int generation) {
        return bucket.exists(formatSparePrefix(generation) + SPARE_MARKER);
    }

    public Stream<ChunkKey> listSpareChunks(int generation) {
        return matchKeys(formatSparePrefix(generation), CHUNK_PATTERN)
                .flatMap(path -> ChunkKey.parse(path.group(2)).stream());
    }

    /** Replaces a corrupt or absent chunk of {@link #openChunks} with {@code content}. */
    public void replaceChunk(int generation, ChunkKey key, ByteBuf content) {
        createMarker(formatSparePrefix(generation) + SPARE_MARKER);
        replaceChunk(openChunks(generation), openSpareChunks(generation), key, content);
    }

    /** Replaces a corrupt or absent chunk of {@link #openDamagedChunks} with {@code content}. */
    public void replaceDamagedChunk(int generation, ChunkKey key, ByteBuf content) {
        replaceChunk(openDamagedChunks(generation), openSpareDamagedChunks(generation), key, content);
    }

    /** A duplicate of the DELETE can execute at any later time, so this first stores a spare copy. */
    private void replaceChunk(ChunkDirectory directory, ChunkDirectory spares, ChunkKey key, ByteBuf content) {
        spares.create(key.format(), content);
        deleteObjects(List.of(directory.formatPath(key.format())));
        directory.create(key.format(), content);
    }

    private static String formatSparePrefix(int generation) {
        return CHUNK_PREFIX + "G" + generation + "/spare/";
    }

    /** Returns the chunks of {@code generation} that failed verification in the source or are in its lost+found, as they were there. */
    public ChunkDirectory openDamagedChunks(int generation) {
        return openDirectory(CHUNK_PREFIX + "G" + generation + "/damaged/", openSpareDamagedChunks(generation));
    }

    /** Returns the second copies of the chunks that {@link #replaceDamagedChunk} has stored. */
    public ChunkDirectory openSpareDamagedChunks(int generation) {
        return openDirectory(CHUNK_PREFIX + "G" + generation + "/damaged/spare/", null);
    }

    /** Returns the store in which the chunks of {@code manifest} have their original keys. A damaged one has its intact blocks. */
    public ContainerStore openContainer(Manifest manifest) {
        ObjectStore chunks = new ForwardingObjectStore(openChunks(manifest.generation())) {
            @Override
            public Optional<ObjectContent> read(String key, ByteRange range) {
                return delegate.read(key, range)
                        .or(() -> ChunkKey.parse(key)
                                .filter(manifest.damagedKeys()::contains)
                                .flatMap(_ ->
                                        openDamagedChunks(manifest.generation()).read(key, range)));
            }
        };
        return new ContainerStore(chunks, identity.clusterId(), manifest.containerId(), rereader);
    }

    /** Returns the tables of {@code manifest}. Makes no request. */
    public TableView openTables(Manifest manifest) {
        ContainerStore store = openContainer(manifest);
        // The table reader leaves an absence to its caller, since an owner may have collected the chunk.
        ObjectStore rereading = new ForwardingObjectStore(store.objects()) {
            @Override
            public Optional<ObjectContent> read(String key, ByteRange range) {
                return Optional.of(rereader.rereadOnFailure(() -> delegate.read(key, range)
                        .orElseThrow(() -> CorruptObjectException.forMissingObject(
                                key, "a manifest in the repository lists it"))));
            }
        };
        BlockCache cache = blockCaches.computeIfAbsent(manifest.generation(), _ -> new BlockCache(BLOCK_CACHE_BYTES));
        return new TableStore(store.withObjects(rereading), environment.scheduler(), cache, TableSettings.DEFAULT)
                .openView(manifest.version().tables());
    }

    /** Lists the chunks of all generations, one page at a time. */
    public Stream<StoredChunk> listChunks() {
        return matchKeys(CHUNK_PREFIX, CHUNK_PATTERN)
                .flatMap(path -> ChunkKey.parse(path.group(2))
                        .filter(key -> key.containerId() < identity.containerCount())
                        .map(key -> new StoredChunk(path.group(), Integer.parseInt(path.group(1)), key))
                        .stream());
    }

    public Stream<StoredManifest> listManifests() {
        return matchKeys(MANIFEST_PREFIX, MANIFEST_PATTERN)
                .map(path -> new StoredManifest(path.group(), Integer.parseInt(path.group(1))));
    }

    /** Deletes the objects at {@code paths}, or throws {@link ObjectStoreException} if one may remain. */
    public void deleteObjects(List<String> paths) {
        for (List<String> batch : Lists.partition(paths, ObjectStore.MAX_DELETE_KEYS)) {
            Set<String> remaining = new LinkedHashSet<>(batch);
            while (!remaining.isEmpty()) {
                RetryPolicy.BOUNDED
                        .callWithRetries(environment, _ -> deleteAtLeastOne(List.copyOf(remaining)))
                        .forEach(remaining::remove);
            }
        }
    }

    /** Returns the deleted paths. Unlike its other requests, the bucket does not repeat a deletion that has failed entirely. */
    private List<String> deleteAtLeastOne(List<String> paths) {
        DeleteResult result = bucket.delete(paths);
        if (result.deletedKeys().isEmpty()) {
            DeleteResult.Failure failure = result.failures().getFirst();
            throw new ObjectStoreException(failure.kind(), "cannot delete " + failure.key() + ": " + failure.message());
        }
        return result.deletedKeys();
    }

    private Stream<Matcher> matchKeys(String prefix, Pattern pattern) {
        return KeyListing.streamKeys(bucket, prefix).map(pattern::matcher).filter(Matcher::matches);
    }

    private ChunkDirectory openDirectory(String prefix, @Nullable ChunkDirectory spares) {
        return new ChunkDirectory(bucket, prefix, BucketLayout.of(identity.formatBucketCount()), spares);
    }

    private static void createRecord(
            ObjectStore bucket, ObjectKind kind, UUID clusterId, String key, BinaryWriter body) {
        bucket.create(key, Unpooled.wrappedBuffer(Envelope.encode(kind, clusterId, key, body.toByteArray())));
    }

    private static void createIdentity(ObjectStore bucket, String key, Identity identity) {
        var body = new BinaryWriter().writeVarInt(identity.containerCount()).writeVarInt(identity.formatBucketCount());
        createRecord(bucket, ObjectKind.BACKUP_REPOSITORY, identity.clusterId(), key, body);
    }

    private static Identity decodeIdentity(String key, byte[] bytes) {
        UUID clusterId = Envelope.parse(key, bytes).clusterId();
        BinaryReader body = Envelope.decode(ObjectKind.BACKUP_REPOSITORY, clusterId, key, bytes);
        var identity = new Identity(clusterId, body.readVarInt(), body.readVarInt());
        var _ = TaggedFields.readFrom(body);
        return identity;
    }
}
