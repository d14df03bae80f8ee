package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What Epochstore needs from the S3 adapter and a server together. Each subclass supplies a server. */
abstract class ObjectStoreContract {
    final Environment environment = SystemEnvironment.create();
    ObjectStore store;

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final String prefix = "contract-" + UUID.randomUUID() + "/";
    private S3Stores stores;
    private ObjectStore retryingStore;

    /** Returns existing buckets. */
    abstract List<StoreUri> getBuckets();

    @BeforeEach
    void openStore() {
        stores = open(getBuckets().stream().map(uri -> uri.appendPrefix(prefix)).toList());
        store = stores.getStore();
        retryingStore = StoreSession.openStandalone(store, environment, RetryPolicy.BOUNDED);
    }

    @AfterEach
    void closeStore() {
        stores.close();
        assertThat(allocator.metric().usedDirectMemory()).as("unreleased bytes").isZero();
    }

    @Test
    void secondCreateKeepsFirstContent() {
        assertThat(create("key", createBytes(10))).isEqualTo(CreateResult.CREATED);
        assertThat(create("key", createBytes(20))).isEqualTo(CreateResult.ALREADY_EXISTS);
        assertThat(retryingStore.readBytes("key", ByteRange.all()).orElseThrow())
                .isEqualTo(createBytes(10));
    }

    /** A server may answer, and close the connection, before it has read the body. */
    @Test
    void repeatedLargeCreateHasDefiniteOutcome() {
        byte[] bytes = createBytes(30_000_000);
        create("key", bytes);
        assertThat(retryingStore.create("key", Unpooled.wrappedBuffer(bytes))).isEqualTo(CreateResult.ALREADY_EXISTS);
        assertThat(retryingStore.readBytes("key", ByteRange.all()).orElseThrow())
                .isEqualTo(bytes);
    }

    @Test
    void exactlyOneConcurrentCreateWins() {
        List<CompletableFuture<CreateResult>> creates = IntStream.range(0, 16)
                .mapToObj(index -> environment
                        .scheduler()
                        .fork(
                                "create",
                                () -> retryingStore.create("key", Unpooled.wrappedBuffer(createBytes(1000 + index)))))
                .toList();
        List<CreateResult> results =
                creates.stream().map(environment.scheduler()::await).toList();
        assertThat(results).containsOnlyOnce(CreateResult.CREATED);
        assertThat(retryingStore.readBytes("key", ByteRange.all()).orElseThrow())
                .isEqualTo(createBytes(1000 + results.indexOf(CreateResult.CREATED)));
    }

    @Test
    void createBorrowsCompositeBuffer() {
        byte[] bytes = createBytes(300_000);
        ByteBuf content = Unpooled.wrappedBuffer(IntStream.range(0, 3000)
                        .mapToObj(index -> Unpooled.directBuffer(100).writeBytes(bytes, index * 100, 100))
                        .toArray(ByteBuf[]::new))
                .skipBytes(7);
        store.create("key", content);
        assertThat(content.readerIndex()).isEqualTo(7);
        assertThat(retryingStore.readBytes("key", ByteRange.all()).orElseThrow())
                .isEqualTo(Arrays.copyOfRange(bytes, 7, bytes.length));
        assertThat(content.release()).isTrue();
    }

    @Test
    void rangesAreClampedToObject() {
        byte[] bytes = createBytes(100);
        create("key", bytes);
        assertRange(ByteRange.of(10, 20), Arrays.copyOfRange(bytes, 10, 30));
        assertRange(ByteRange.of(90, 20), Arrays.copyOfRange(bytes, 90, 100));
        assertRange(ByteRange.of(100, 1), new byte[0]);
        assertRange(ByteRange.of(1L << 33, 1), new byte[0]);
        assertRange(ByteRange.ofSuffix(5), Arrays.copyOfRange(bytes, 95, 100));
        assertRange(ByteRange.ofSuffix(500), bytes);
    }

    @Test
    void deletedKeyIsAbsentAndCanBeCreatedAgain() {
        create("key", createBytes(1));
        DeleteResult result = store.delete(List.of("key", "absent"));
        assertThat(result.deletedKeys()).containsExactlyInAnyOrder("key", "absent");
        assertThat(result.failures()).isEmpty();
        assertThat(store.exists("key")).isFalse();
        assertThat(create("key", createBytes(1))).isEqualTo(CreateResult.CREATED);
    }

    @Test
    void listingReturnsEveryPage() {
        List<ListPage.Entry> expectedEntries = IntStream.range(0, 1010)
                .mapToObj(index -> new ListPage.Entry("c1/O" + index, 3))
                .toList();
        expectedEntries.parallelStream().forEach(entry -> create(entry.key(), createBytes(3)));
        create("c10/O0", createBytes(3));
        List<ListPage.Entry> entries = new ArrayList<>();
        String cursor = null;
        do {
            ListPage page = store.list("c1/", cursor);
            entries.addAll(page.objects());
            cursor = page.nextCursor();
        } while (cursor != null);
        assertThat(entries).containsExactlyInAnyOrderElementsOf(expectedEntries);
    }

    @Test
    void missingBucketIsRejectedAndNotAbsent() {
        StoreUri uri = getBuckets().getFirst();
        String bucket = "missing-" + UUID.randomUUID();
        try (S3Stores missing = open(List.of(new StoreUri(bucket, "", uri.endpoint(), uri.region())))) {
            assertFailure(() -> missing.getStore().exists("key"), Kind.REJECTED, bucket);
        }
    }

    @Test
    void clockIsKnownAfterFirstResponseOfAnyBucket() {
        assertThat(store.estimateTimeMillis()).isEmpty();
        assertThat(stores.getBuckets().getLast().exists("absent")).isFalse();
        assertThat(store.estimateTimeMillis().orElseThrow())
                .isCloseTo(System.currentTimeMillis(), Offset.offset(900_000L));
    }

    @Test
    void readReportsTheCreationTime() {
        create("dated", new byte[1]);
        try (ObjectContent content = store.read("dated", ByteRange.of(0, 1)).orElseThrow()) {
            assertThat(content.creationTimeMillis()).isCloseTo(System.currentTimeMillis(), Offset.offset(900_000L));
        }
    }

    S3Stores open(List<StoreUri> uris) {
        return S3Stores.open(uris, environment, allocator, "contract");
    }

    CreateResult create(String key, byte[] bytes) {
        return store.create(key, Unpooled.wrappedBuffer(bytes));
    }

    static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    static void assertFailure(ThrowingCallable request, Kind expectedKind, String expectedText) {
        assertThatThrownBy(request)
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        ObjectStoreException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(expectedKind));
    }

    private void assertRange(ByteRange range, byte[] expectedBytes) {
        try (ObjectContent content = store.read("key", range).orElseThrow();
                ObjectContent asyncContent = store.readAsync("key", range, environment.scheduler())
                        .join()
                        .orElseThrow()) {
            assertThat(List.of(content, asyncContent)).allSatisfy(actual -> {
                assertThat(actual.toByteArray()).as("%s", range).isEqualTo(expectedBytes);
                assertThat(actual.objectSize()).isEqualTo(100);
            });
        }
    }
}
