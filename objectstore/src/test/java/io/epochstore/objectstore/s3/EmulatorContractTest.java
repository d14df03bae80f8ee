package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.reflect.Reflection;
import io.epochstore.emulator.Emulator;
import io.epochstore.emulator.EmulatorOptions;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.ConsumableBuffer;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the contract on one emulator bucket and on three, and checks how the adapter reports injected faults. */
@ParameterizedClass
@ValueSource(ints = {1, 3})
class EmulatorContractTest extends ObjectStoreContract {
    private final List<String> bucketNames;

    @AutoClose
    private final Emulator emulator;

    EmulatorContractTest(int bucketCount) throws Exception {
        bucketNames = IntStream.range(0, bucketCount)
                .mapToObj(index -> "bucket-" + index)
                .toList();
        emulator = Emulator.start(EmulatorOptions.inMemory().withBuckets(bucketNames));
    }

    @Override
    List<StoreUri> getBuckets() {
        return bucketNames.stream()
                .map(name -> new StoreUri(name, "", emulator.getEndpoint(), null))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"409, TRANSIENT", "500, TRANSIENT", "503, THROTTLED"})
    void errorIsNeverReportedAsAbsentKey(int status, Kind expectedKind) {
        injectOnce(new FaultAction.Fail(status));
        assertFailure(() -> store.exists("c0/key"), expectedKind, "c0/key");
    }

    @Test
    void lostResponseIsTransientAndNotRetried() {
        injectOnce(new FaultAction.LoseResponse());
        assertFailure(() -> create("c0/key", createBytes(10)), Kind.TRANSIENT, "c0/key");
        assertThat(create("c0/key", createBytes(10))).isEqualTo(CreateResult.ALREADY_EXISTS);
    }

    @Test
    void asyncCreateNeedsNoTaskAfterFirstRequest() {
        assertThat(createAsync(store, environment.scheduler())).isEqualTo(CreateResult.CREATED);
        Scheduler unusable = Reflection.newProxy(Scheduler.class, (_, method, _) -> {
            throw new AssertionError("unexpected call of " + method.getName());
        });
        assertThat(createAsync(store, unusable)).isEqualTo(CreateResult.ALREADY_EXISTS);
        injectOnce(new FaultAction.Fail(503));
        assertFailure(() -> createAsync(store, unusable), Kind.THROTTLED, "c0/key");
    }

    @Test
    void asyncCreateIsRetriedAfterLostResponse() {
        assertThat(store.exists("c0/key")).isFalse();
        injectOnce(new FaultAction.LoseResponse());
        var retrying = StoreSession.openStandalone(store, environment, RetryPolicy.BOUNDED);
        assertThat(createAsync(retrying, environment.scheduler())).isEqualTo(CreateResult.ALREADY_EXISTS);
    }

    @Test
    void consumableContentIsReleasedOnlyAfterItIsSent() {
        byte[] bytes = createBytes(20_000_000);
        ByteBuf memory = Unpooled.directBuffer(bytes.length).writeBytes(bytes);
        List<ByteBuf> components = IntStream.range(0, 200)
                .mapToObj(index -> memory.retainedSlice(index * 100_000, 100_000))
                .toList();
        var releasedBytes = new AtomicInteger();
        var content = new ConsumableBuffer(
                ByteBufAllocator.DEFAULT,
                components,
                Hashing.crc32c().hashBytes(bytes).asInt(),
                StorageClass.STANDARD,
                sizeBytes -> memory.setZero(releasedBytes.getAndAdd(sizeBytes), sizeBytes));

        assertThat(store.create("c0/key", content)).isEqualTo(CreateResult.CREATED);

        assertThat(releasedBytes).hasValue(bytes.length);
        assertThat(store.readBytes("c0/key", ByteRange.all()).orElseThrow()).isEqualTo(bytes);
        assertFailure(() -> store.create("c0/key", content), Kind.REJECTED, "c0/key");
        content.release();
        assertThat(memory.release()).isTrue();
    }

    @Test
    void objectIsCreatedInTheStorageClassOfItsContent() {
        byte[] bytes = createBytes(10);
        var content = new ChecksummedBuffer(
                ByteBufAllocator.DEFAULT,
                List.of(Unpooled.wrappedBuffer(bytes)),
                Hashing.crc32c().hashBytes(bytes).asInt(),
                StorageClass.GLACIER_IR);

        store.create("c0/cold", content);
        content.release();
        create("c0/standard", bytes);

        assertThat(listEntries("c0/"))
                .containsExactlyInAnyOrder(
                        new ListPage.Entry("c0/cold", 10, "GLACIER_IR"),
                        new ListPage.Entry("c0/standard", 10, "STANDARD"));
    }

    private List<ListPage.Entry> listEntries(String prefix) {
        List<ListPage.Entry> entries = new ArrayList<>();
        String cursor = null;
        do {
            ListPage page = store.list(prefix, cursor);
            entries.addAll(page.objects());
            cursor = page.nextCursor();
        } while (cursor != null);
        return entries;
    }

    @Test
    void shortResponseIsNeverReturned() {
        create("c0/key", createBytes(1_000_000));
        injectOnce(new FaultAction.ShortRead());
        assertFailure(() -> store.read("c0/key", ByteRange.all()), Kind.TRANSIENT, "c0/key");
    }

    @Test
    void deleteReportsEachFailedKey() {
        create("kept", createBytes(1));
        create("deleted", createBytes(1));
        emulator.getControl()
                .addFault(FaultRule.of(new FaultAction.FailKeyDeletion()).withKeyPattern(".*kept"));
        DeleteResult result = store.delete(List.of("kept", "deleted"));
        assertThat(result.deletedKeys()).containsExactly("deleted");
        assertThat(result.failures()).map(DeleteResult.Failure::key).containsExactly("kept");
    }

    private CreateResult createAsync(ObjectStore target, Scheduler scheduler) {
        return environment
                .scheduler()
                .await(target.createAsync("c0/key", Unpooled.wrappedBuffer(createBytes(10)), scheduler));
    }

    private void injectOnce(FaultAction action) {
        emulator.getControl()
                .addFault(FaultRule.of(action).withClients(List.of("contract")).withMaxCount(1));
    }
}
