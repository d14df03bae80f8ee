package io.epochstore.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.http.HttpTransport;
import io.epochstore.objectstore.http.Origins;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/**
 * The connections to a cluster's buckets. Thread-safe.
 *
 * <p>Credentials come from the AWS SDK's default provider chain, which also refreshes them, or else from {@link
 * LoopbackCredentials}.
 */
public final class S3Stores implements AutoCloseable {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_EVENT_LOOP_COUNT = 4;

    private final RenewingCredentials credentials;
    private final Runnable closeAction;
    private final List<BucketClient> clients;
    private final List<ObjectStore> buckets;
    private final ObjectStore store;
    private final Environment environment;
    private final Map<BucketClient, S3Stores> views = new ConcurrentHashMap<>();
    private final Function<StoreUri, BucketClient> clientFactory;
    private final Map<StoreUri, BucketClient> addedClients = new ConcurrentHashMap<>();

    private S3Stores(
            List<StoreUri> uris,
            Environment environment,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator,
            String clientName,
            Runnable closeAction) {
        this.environment = environment;
        this.closeAction = closeAction;
        credentials = new RenewingCredentials(
                () -> DefaultCredentialsProvider.builder()
                        .asyncCredentialUpdateEnabled(true)
                        .build(),
                environment.clock());
        clientFactory = uri -> {
            BucketEndpoint endpoint = BucketEndpoint.resolve(uri);
            return new BucketClient(
                    uri,
                    endpoint,
                    Origins.isLoopback(endpoint.url())
                            ? new RenewingCredentials(LoopbackCredentials::new, environment.clock())
                            : credentials,
                    new HttpTransport(endpoint.url(), STALL_TIMEOUT, environment, eventLoops, allocator),
                    environment.clock(),
                    clientName);
        };
        clients = uris.stream().map(clientFactory).toList();
        buckets = clients.stream()
                .<ObjectStore>map(client -> new MinioWriteBarrier(client))
                .toList();
        store = BucketRouter.of(buckets, environment.scheduler());
    }

    private S3Stores(S3Stores parent, BucketClient client) {
        environment = parent.environment;
        closeAction = () -> {};
        credentials = parent.credentials;
        clientFactory = parent.clientFactory;
        clients = List.of(client);
        store = new MinioWriteBarrier(client);
        buckets = List.of(store);
    }

    /**
     * Prepares a client for each of {@code uris}, without making a request.
     *
     * @param allocator allocates the results of reads
     * @param clientName sent as {@code app/<clientName>} in the User-Agent header
     */
    public static S3Stores open(
            List<StoreUri> uris, Environment environment, ByteBufAllocator allocator, String clientName) {
        var eventLoops = new EventLoopPool(
                "store", Math.min(MAX_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()));
        return new S3Stores(uris, environment, eventLoops, allocator, clientName, eventLoops::close);
    }

    /** Like {@link #open(List, Environment, ByteBufAllocator, String)}, on {@code eventLoops}, which the caller closes. */
    public static S3Stores open(
            List<StoreUri> uris,
            Environment environment,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator,
            String clientName) {
        return new S3Stores(uris, environment, eventLoops, allocator, clientName, () -> {});
    }

    /** Returns the store that spreads keys over all buckets. It makes a single attempt for each call. */
    public ObjectStore getStore() {
        return store;
    }

    /** Returns each bucket by itself, in the order of the URIs. Each makes a single attempt for each call. */
    public List<ObjectStore> getBuckets() {
        return buckets;
    }

    /** Returns a further bucket, which is closed with the others. Makes no request. */
    public ObjectStore openBucket(String uri) {
        return selectBucket(uri).getStore();
    }

    /** Like {@link #openBucket}, as a view that can be inspected. The caller must not close it. */
    public S3Stores selectBucket(String uri) {
        return views.computeIfAbsent(
                addedClients.computeIfAbsent(StoreUri.parse(uri), clientFactory), client -> new S3Stores(this, client));
    }

    /** Like {@link #getStore}, with the bounded retries that suit a command. */
    public ObjectStore getRetryingStore() {
        return addRetries(store);
    }

    /** Like {@link #getBuckets}, with the bounded retries that suit a command. */
    public List<ObjectStore> getRetryingBuckets() {
        return buckets.stream().map(this::addRetries).toList();
    }

    /**
     * Returns a message for each bucket setting that loses data, leaks space or cannot be read.
     *
     * @param existingKey a small object that every bucket has
     * @throws ObjectStoreException if a request fails for a reason that may be temporary
     */
    public List<String> findUnsafeSettings(String existingKey) {
        return inspectBuckets(client -> new BucketInspector(client, environment).findUnsafeSettings(existingKey));
    }

    /** Returns those messages of {@link #findUnsafeSettings} that name a lifecycle rule. Throws if the rules are unreadable. */
    public List<String> findExpiringRules() {
        return inspectBuckets(client -> new BucketInspector(client, environment).findExpiringRules());
    }

    /** Returns a message for each configuration that would archive objects created in {@code storageClass}. Throws if it is unreadable. */
    public List<String> findArchiveTiers(StorageClass storageClass) {
        return storageClass == StorageClass.INTELLIGENT_TIERING
                ? inspectBuckets(client -> new BucketInspector(client, environment).findArchiveTiers())
                : List.of();
    }

    /** Like {@link #findExpiringRules} and {@link #findArchiveTiers}, but omits what is unreadable. */
    public List<String> findReadableRules(StorageClass storageClass) {
        return inspectBuckets(client -> new BucketInspector(client, environment).findReadableRules(storageClass));
    }

    /** Throws {@link IllegalArgumentException} if a bucket refuses a PUT in {@code storageClass}. Blocks. */
    public void verifyStorageClass(StorageClass storageClass) {
        List<String> refusingBuckets = inspectBuckets(client -> storageClass == StorageClass.STANDARD
                        || new StorageClassProbe(client, environment).isClassAccepted(storageClass)
                ? List.of()
                : List.of(client.getUri().bucket()));
        checkArgument(
                refusingBuckets.isEmpty(),
                "storage-class %s is not supported by bucket %s",
                storageClass,
                String.join(", ", refusingBuckets));
    }

    /** Returns a message for each bucket whose server is known to lose data. The buckets may be empty. */
    public List<String> findUnsafeServers() {
        return inspectBuckets(client -> new BucketInspector(client, environment).findUnsafeServer());
    }

    /** Returns a message for each bucket that accepts a PUT with a wrong checksum. Throws if one is unavailable. */
    public List<String> findIgnoredChecksums() {
        return inspectBuckets(client -> new ChecksumProbe(client, environment).isChecksumVerified()
                ? List.of()
                : List.of("bucket " + client.getUri().bucket()
                        + ": it accepts a PUT with a wrong checksum, so corruption in transit would lose data"));
    }

    /** Throws {@link IllegalArgumentException} if a bucket accepts several overlapping creates of one key. Blocks. */
    public void verifyAtomicCreate() {
        List<String> findings = inspectBuckets(client -> {
            List<String> violations = new AtomicCreateProbe(new S3ObjectStore(client), environment).findViolations();
            return violations.isEmpty()
                    ? List.of()
                    : List.of("bucket " + client.getUri().bucket() + " failed with "
                            + String.join(" and with ", violations));
        });
        checkArgument(
                findings.isEmpty(),
                "the store does not enforce create-if-absent (If-None-Match: *) atomically, so it would lose acknowledged appends: %s",
                String.join("; ", findings));
    }

    @Override
    public void close() {
        clients.forEach(BucketClient::close);
        addedClients.values().forEach(BucketClient::close);
        closeAction.run();
        credentials.close();
    }

    private ObjectStore addRetries(ObjectStore delegate) {
        return StoreSession.openStandalone(delegate, environment, RetryPolicy.BOUNDED);
    }

    private List<String> inspectBuckets(Function<BucketClient, List<String>> inspection) {
        return Parallel.map(environment.scheduler(), "inspect-bucket", clients.size(), clients, inspection).stream()
                .flatMap(List::stream)
                .toList();
    }
}
