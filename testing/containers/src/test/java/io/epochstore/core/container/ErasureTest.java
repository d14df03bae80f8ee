package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test searches every stored object, and also the decompressed extents and decoded rows. */
class ErasureTest {
    private static final String NAME = "customer-4711";
    private static final String SECRET = "confidential";
    private static final ContainerConfig CONFIG = UndoTest.CONFIG.withTable(TableFixture.SMALL_SETTINGS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureLeavesNoByteOrNameInAnyObject(boolean isDeleted) {
        runScenario(CONFIG, cluster -> {
            Container first = cluster.openContainer("a");
            Writer neighbor = cluster.createSegment(first, "neighbor");
            Writer writer = writeEverywhere(cluster, first, neighbor);
            cluster.await(first.deleteSegment(
                    HoldTest.createWithText(cluster, first, "recoverable").segmentId()));
            if (isDeleted) {
                cluster.await(first.deleteSegment(writer.segmentId()));
            }
            assertThat(findKeysWith(cluster, SECRET))
                    .extracting(key -> Splitter.on('/').splitToList(key).get(2))
                    .contains("log", "pack", "segment", "table");

            Container container = cluster.openContainer("b");
            erase(cluster, container, writer);

            assertErased(cluster);
            assertThat(cluster.readAll(container, neighbor)).isEqualTo("nnn");
            assertThat(cluster.await(container.getRemovals().listRecoverable("", 0))
                            .items())
                    .singleElement()
                    .satisfies(
                            segment -> assertThat(UndoTest.readRecoverable(cluster, container, segment.segmentId(), 0))
                                    .isEqualTo("text"));
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    /** The former owner has sent the PUT of its checkpoint's pack before the takeover. */
    @Test
    void erasureLeavesNoObjectThatADelayedRequestCreates() {
        runScenario(CONFIG, cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, NAME);
            cluster.append(first, writer.newAppend(1, SECRET));
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().startsWith("c3/E1/pack/"),
                    new StoreFault.Hold(release));
            var _ = first.checkpointNow();
            cluster.sleepMillis(500);
            Container container = cluster.openContainer("b");
            erase(cluster, container, writer);
            assertErased(cluster);

            release.complete(null);
            cluster.sleepMillis(1000);

            List<String> remainingKeys = findKeysWith(cluster, SECRET);
            cluster.await(container.auditNow(0));
            cluster.await(container.collectNow());
            assertErased(cluster);
            KnownBug.expectFailure(
                    "bug-erasure-misses-copies", () -> assertThat(remainingKeys).isEmpty());
        });
    }

    /** The attribute is the last row of a chunk, whose bounds are in the next epoch's permanent record. */
    @Test
    void erasureLeavesNoAttributeKey() {
        runScenario(CONFIG, cluster -> {
            String indexText = "phone123";
            // A row key has the index with all bits but the sign inverted.
            long index = Longs.fromByteArray(indexText.getBytes(UTF_8)) ^ Long.MAX_VALUE;
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, NAME);
            var put = new AttributeUpdate.Put(new AttributeKey(1, index), AttributeValue.wrap(new byte[1]));
            cluster.await(first.updateAttributes(
                    writer.segmentId(), new AttributeUpdate(List.of(), List.of(), List.of(put))));
            cluster.await(first.checkpointNow());
            assertThat(findKeysWith(cluster, indexText)).isNotEmpty();

            erase(cluster, cluster.openContainer("b"), writer);

            assertThat(findKeysWith(cluster, indexText)).isEmpty();
        });
    }

    /** The archive has the store of {@link #erasureLeavesNoAttributeKey} before its erasure. */
    @Test
    void erasureLeavesNoAttributeKeyThatFormat8Stored() {
        runScenario(CONFIG, cluster -> {
            cluster.getObjects().putAll(ObjectArchive.readObjects(8, "defects.txt"));
            Container container = cluster.openContainer("new");
            long segmentId = cluster.await(container.getSegmentInfo(NAME)).segmentId();

            cluster.await(container.getRemovals().discardSegment(segmentId));
            cluster.await(container.getRemovals().scrubObjects(3));

            List<String> keys = findKeysWith(cluster, "phone123");
            assertThat(keys).allMatch(key -> key.contains("/epoch/") || key.contains("/journal/"));
            KnownBug.expectFailure(
                    "bug-attribute-key-in-epoch-record", () -> assertThat(keys).isEmpty());
        });
    }

    @Test
    void erasureLeavesNoBoundOfAPendingDeletion() {
        runScenario(CONFIG.withTable(CONFIG.table().withDeletionBudgetBytes(0)), cluster -> {
            String indexText = "phone123";
            long index = Longs.fromByteArray(indexText.getBytes(UTF_8)) ^ Long.MAX_VALUE;
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, NAME);
            var put = new AttributeUpdate.Put(new AttributeKey(1, index + 1), AttributeValue.wrap(new byte[1]));
            // The checkpoint of the put ends with the lower part of the deletion.
            for (AttributeUpdate update : List.of(
                    new AttributeUpdate(List.of(), List.of(new AttributeRange(1, index, index + 2)), List.of()),
                    AttributeUpdate.ofPuts(List.of(put)))) {
                cluster.await(first.updateAttributes(writer.segmentId(), update));
                cluster.await(first.checkpointNow());
            }
            assertThat(findKeysWith(cluster, indexText)).isNotEmpty();

            erase(cluster, cluster.openContainer("b"), writer);

            assertThat(findKeysWith(cluster, indexText)).isEmpty();
        });
    }

    /** The audit omits an unreachable log bucket. The orphan is a copy whose PUT arrived after its deletion. */
    @Test
    void scrubFailsUntilItHasListedEveryLogBucket() {
        runScenario(CONFIG, cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, NAME);
            cluster.append(container, writer.newAppend(1, SECRET));
            cluster.sleepMillis(1000);
            String orphanKey = findKeysWith(cluster, SECRET).stream()
                    .filter(key -> key.endsWith(".b3"))
                    .findFirst()
                    .orElseThrow();
            byte[] orphan = cluster.getObjects().get(orphanKey);
            erase(cluster, container, writer);
            cluster.getObjects().put(orphanKey, orphan);

            buckets.loseBucket(3);
            cluster.injectFault(request -> request.key().endsWith(".b3"), TestCluster.TRANSIENT_FAILURE);
            cluster.sleepMillis(30_000);
            CompletableFuture<?> scrub = container.getRemovals().scrubObjects(3);
            cluster.sleepMillis(600_000);
            assertThat(scrub).isCompletedExceptionally();

            buckets.restoreBucket();
            cluster.clearFaults();
            cluster.sleepMillis(30_000);
            cluster.await(container.getRemovals().scrubObjects(3));
            assertErased(cluster);
        });
    }

    @Test
    void scrubIsRepeatedByTheNextOwnerAndContinuesAcrossRenewals() {
        runScenario(CONFIG.withJournalRecordsPerEpoch(16), 20, cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = writeEverywhere(cluster, first, cluster.createSegment(first, "neighbor"));
            cluster.await(first.getRemovals().discardSegment(writer.segmentId()));
            var _ = first.getRemovals().scrubObjects(1);
            cluster.sleepMillis(cluster.environment.random().nextInt(2000));
            first.close();

            erase(cluster, cluster.openContainer("b"), writer);

            assertErased(cluster);
        });
    }

    @Test
    void erasureFindsAnOrphanAndWaitsForThePinOfABackup() {
        runScenario(CONFIG, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeEverywhere(cluster, container, cluster.createSegment(container, "neighbor"));
            String logKey = findKeysWith(cluster, SECRET).stream()
                    .filter(key -> key.contains("/log/"))
                    .findFirst()
                    .orElseThrow();
            byte[] logChunk = requireNonNull(cluster.getObjects().get(logKey));
            cluster.await(container.collectNow());
            cluster.getObjects().put(logKey, logChunk);
            cluster.await(container.getPins().createPin(7, Duration.ofHours(1), "backup"));

            cluster.await(container.getRemovals().discardSegment(writer.segmentId()));
            CompletableFuture<Void> scrub = container.getRemovals().scrubObjects(1);
            cluster.sleepMillis(30_000);
            assertThat(scrub).isNotDone();
            cluster.await(container.getPins().createPin(8, Duration.ofHours(1), "later backup"));
            cluster.await(container.getPins().releasePin(7));

            cluster.await(scrub);
            assertErased(cluster);
        });
    }

    @Test
    void erasureFailsWhileARepairPinsTheOldObjects() {
        runScenario(CONFIG, cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container first = cluster.openContainer("a");
            Writer writer = writeEverywhere(cluster, first, cluster.createSegment(first, "neighbor"));
            first.close();
            cluster.interruptRepair(buckets);
            cluster.repairContainer(buckets);
            Container pinned = cluster.openContainer("b");

            cluster.await(pinned.getRemovals().discardSegment(writer.segmentId()));
            assertThat(cluster.assertFailure(
                            ErrorCode.SEGMENT_HELD, pinned.getRemovals().scrubObjects(1)))
                    .hasMessageContaining("repair release");
            pinned.close();
            cluster.releaseRepairPin(buckets);

            erase(cluster, cluster.openContainer("c"), writer);
            assertErased(cluster);
        });
    }

    /** Leaves the secret in a compressed segment chunk, a shared pack, the live log, and a deep table level. */
    private static Writer writeEverywhere(TestCluster cluster, Container container, Writer neighbor) {
        Writer writer = cluster.createSegment(container, NAME);
        var put = new AttributeUpdate.Put(new AttributeKey(1, 1), AttributeValue.wrap(SECRET.getBytes(UTF_8)));
        cluster.await(container.updateAttributes(
                writer.segmentId(), new AttributeUpdate(List.of(), List.of(), List.of(put))));
        for (int index = 0; index < 60; index++) {
            cluster.createSegment(container, "other/" + index);
            runAcrossRenewals(cluster, container::checkpointNow);
        }
        for (int sequence = 1; sequence <= 3; sequence++) {
            cluster.append(container, writer.newAppend(sequence, SECRET.repeat(1000)));
            cluster.append(container, neighbor.newAppend(sequence, "n"));
            if (sequence < 3) {
                runAcrossRenewals(cluster, sequence == 1 ? container::compactNow : container::checkpointNow);
            }
        }
        return writer;
    }

    private static void runAcrossRenewals(TestCluster cluster, Supplier<CompletableFuture<Void>> maintenance) {
        while (true) {
            try {
                cluster.await(maintenance.get());
                return;
            } catch (ContainerException refusal) {
                assertThat(refusal.getCode()).isEqualTo(ErrorCode.NOT_OWNER);
            }
        }
    }

    private static void erase(TestCluster cluster, Container container, Writer writer) {
        cluster.await(container.getRemovals().discardSegment(writer.segmentId()));
        cluster.await(container.getRemovals().scrubObjects(2));
    }

    private static void assertErased(TestCluster cluster) {
        assertThat(findKeysWith(cluster, SECRET)).isEmpty();
        assertThat(findKeysWith(cluster, NAME)).isEmpty();
    }

    private static List<String> findKeysWith(TestCluster cluster, String text) {
        var copy = new InMemoryObjectStore(() -> 0);
        copy.getObjects().putAll(cluster.getObjects());
        return copy.getObjects().entrySet().stream()
                .filter(object -> (new String(object.getValue(), StandardCharsets.ISO_8859_1)
                                + decodeObject(cluster, copy, object.getKey()))
                        .contains(text))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Undoes the compression of extents, and the prefix compression of row keys. */
    private static String decodeObject(TestCluster cluster, InMemoryObjectStore objects, String key) {
        Scheduler scheduler = cluster.environment.scheduler();
        Optional<Record> content =
                ChunkKey.parse(key).flatMap(new ObjectDecoder(objects, TestCluster.CLUSTER, scheduler)::decodeMetadata);
        var text = new StringBuilder(content.toString());
        if (content.orElse(null) instanceof ObjectDecoder.ChunkContent chunk) {
            var reader = new ChunkReader(
                    new ContainerStore(objects, TestCluster.CLUSTER.clusterId(), TestCluster.CONTAINER_ID), scheduler);
            for (ChunkExtent extent : chunk.extents()) {
                ByteBuf bytes = reader.readRange(extent, extent.startOffset(), extent.length());
                text.append(bytes.toString(StandardCharsets.ISO_8859_1));
                bytes.release();
            }
        }
        return text.toString();
    }
}
