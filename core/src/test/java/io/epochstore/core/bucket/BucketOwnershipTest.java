package io.epochstore.core.bucket;

import static io.epochstore.core.bucket.BucketFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.EnsembleRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.OwnerRecords;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Parallel;
import io.epochstore.simulator.StoreFault;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies, snapshots and restores of a store with added buckets. {@code isFormat3} removes what format 4 has added. */
class BucketOwnershipTest {
    private static final String ORIGINAL = "format0";
    private static final String RENAMED = "renamed";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyCannotRelocateToTheBucketOfTheOriginal(boolean isFormat3) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, isFormat3);
            List.of("copy", "second-copy").forEach(copy -> fixture.copyBucket(ORIGINAL, copy));
            List.of("extra-copy", "extra-corrected").forEach(copy -> fixture.copyBucket("extra", copy));
            fixture.addAlias("extra", "extra@proxy");
            Map<String, byte[]> expected = Map.copyOf(fixture.getObjects("extra"));

            for (String uri : List.of("extra", "extra@proxy")) {
                assertThatThrownBy(() -> relocateBucket(fixture, "copy", uri)).hasMessageContaining("another store");
            }
            relocateBucket(fixture, "copy", "extra-copy");
            relocateBucket(fixture, "copy", "extra-corrected");

            assertThatThrownBy(() -> relocateBucket(fixture, "second-copy", "extra-corrected"))
                    .hasMessageContaining("another store");
            assertWritesTo(fixture, "copy", "extra-corrected");
            assertThatThrownBy(() -> relocateBucket(fixture, "copy", "extra-copy"))
                    .hasMessageContaining("may be using");
            assertThat(fixture.getObjects("extra")).isEqualTo(expected);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyDoesNotReadTheRetiredBucketOfTheOriginal(boolean isFormat3) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, isFormat3);
            fixture.copyBucket(ORIGINAL, "copy");
            fixture.getObjects("extra").clear();
            List.of("copy", ORIGINAL)
                    .forEach(store -> fixture.createEditor(List.of(store)).retireLostChunkBuckets(List.of(1)));

            assertThat(fixture.startNode(List.of("copy")).openRetiredBucket(1)).isEmpty();
            assertThat(fixture.startNode().openRetiredBucket(1)).isPresent();
            assertThat(fixture.getObjects("extra")).isEmpty();
        });
    }

    @Test
    void originalDoesNotReadARetiredBucketThatACopyHasTakenOver() {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, false);
            fixture.copyBucket(ORIGINAL, "copy");
            fixture.createEditor(List.of("copy")).relocateBucket(1, "extra", true, () -> {});
            fixture.getObjects("extra").remove("cluster");
            fixture.editor.retireLostChunkBuckets(List.of(1));

            assertThat(fixture.startNode().openRetiredBucket(1)).isEmpty();
        });
    }

    @Test
    void onlyOneOfTwoStoresAddsABucket() {
        runScenario(1, fixture -> {
            fixture.startWriter(ORIGINAL);
            fixture.copyBucket(ORIGINAL, "copy");

            List<Boolean> added = Parallel.map(fixture.scheduler, "add", 2, List.of("copy", ORIGINAL), store -> {
                try {
                    fixture.createEditor(List.of(store)).changeBuckets(Role.CHUNK, List.of("extra"), List.of());
                    return true;
                } catch (IllegalArgumentException refusal) {
                    assertThat(refusal).hasMessageContaining("added to another store");
                    return false;
                }
            });

            assertThat(added).containsExactlyInAnyOrder(true, false);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSingleWrong404MakesACopyPassForTheOriginal(boolean isFormat3) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, isFormat3);
            fixture.copyBucket(ORIGINAL, "format0@test");

            for (int readIndex = 0; readIndex < 30; readIndex++) {
                fixture.answerReadWith404("format0@test", readIndex);
                assertThatThrownBy(() -> fixture.startNode(List.of("format0@test")))
                        .hasMessageMatching(".*(is still that of the original|buckets/V1).*");
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotDoesNotWriteInTheBucketsOfTheOriginal(boolean isFormat3) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, isFormat3);
            fixture.snapshotBucket(ORIGINAL, "format0@test");

            assertThatThrownBy(() -> fixture.startWriter("format0@test"))
                    .hasMessageContaining("is still that of the original");
            fixture.setFailing(ORIGINAL, true);
            assertThatThrownBy(() -> fixture.startWriter("format0@test")).hasMessageContaining("may be a snapshot");
            assertThatThrownBy(() -> relocateBucket(fixture, "format0@test", "extra"))
                    .hasMessageContaining("may be a snapshot");

            fixture.setFailing(ORIGINAL, false);
            fixture.addAlias(ORIGINAL, "format0@proxy");
            assertWritesTo(fixture, "format0@proxy", "extra");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotOfALostServerIsRelocated(boolean isFormat3) {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.CHUNK, List.of("extra", "other"), List.of());
            addChunkBucket(fixture, isFormat3);
            for (String name : List.of(ORIGINAL, "extra", "other")) {
                fixture.snapshotBucket(name, name + "@new");
            }
            List.of(ORIGINAL, "extra").forEach(name -> fixture.setFailing(name, true));

            relocateBucket(fixture, "format0@new", "extra@new");
            assertThatThrownBy(() -> fixture.startWriter("format0@new")).hasMessageContaining("bucket 2 is still");
            fixture.createEditor(List.of("format0@new")).relocateBucket(2, "other@new", false, () -> {});

            assertWritesTo(fixture, "format0@new", "extra@new");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeThatIsRestoredInPlaceKeepsItsBuckets(boolean isFormat3) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, isFormat3);
            fixture.copyBucket(ORIGINAL, "backup");
            assertWritesTo(fixture, ORIGINAL, "extra");
            fixture.getObjects(ORIGINAL).clear();
            fixture.copyBucket("backup", ORIGINAL);

            relocateBucket(fixture, ORIGINAL, "extra");

            assertWritesTo(fixture, ORIGINAL, "extra");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originalDoesNotUseABucketThatACopyHasTakenOver(boolean isFormat3) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, isFormat3);
            fixture.copyBucket(ORIGINAL, "copy");

            fixture.createEditor(List.of("copy")).relocateBucket(1, "extra", true, () -> {});

            assertWritesTo(fixture, "copy", "extra");
            assertThatThrownBy(() -> createObject(fixture.startNode())).hasMessageContaining("another store");
            fixture.editor.relocateBucket(1, "extra", true, () -> {});
            assertWritesTo(fixture, ORIGINAL, "extra");
        });
    }

    @Test
    void copyReplacesALogBucketThatItLacksWithoutUsingTheOriginal() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("a", "b", "c"), List.of());
            List.of(ORIGINAL, "a", "b").forEach(name -> fixture.copyBucket(name, name + "-copy"));
            BucketEditor editor = fixture.createEditor(List.of("format0-copy"));
            editor.relocateBucket(1, "a-copy", false, () -> {});
            editor.relocateBucket(2, "b-copy", false, () -> {});

            assertThat(editor.changeBuckets(Role.LOG, List.of("d"), List.of(3)).listActive(Role.LOG))
                    .containsExactly(1, 2, 4);

            MonitoredBuckets node = fixture.startWriter("format0-copy");
            assertThat(node.findUnusableBuckets(Duration.ofSeconds(5))).containsExactly(3);
            assertThatThrownBy(() -> node.getStore().create("key.b3", Unpooled.wrappedBuffer(new byte[1])))
                    .isInstanceOf(ObjectStoreException.class);
        });
    }

    @Test
    void copyDoesNotIncludeAFormatBucketOfTheOriginal() {
        runScenario(2, fixture -> {
            fixture.startWriter(ORIGINAL, "format1");
            fixture.copyBucket(ORIGINAL, "copy0");
            fixture.copyBucket("format1", "copy1");

            assertThatThrownBy(() -> fixture.startWriter("copy0", "format1")).hasMessageContaining("bucket 1 is still");
            assertThatThrownBy(() -> fixture.startWriter(ORIGINAL, "copy1")).hasMessageContaining("bucket 0 is still");

            fixture.createEditor(List.of("copy0", "format1")).relocateBucket(1, "format1", true, () -> {});
            fixture.startWriter("copy0", "format1");
            assertThatThrownBy(() -> fixture.startWriter(ORIGINAL, "format1"))
                    .isInstanceOf(BucketOwnershipException.class);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerSurvivesTheDamageOfAnyOneRecord(boolean isLost) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, false);
            fixture.copyBucket(ORIGINAL, "copy");
            fixture.copyBucket("extra", "extra-copy");
            relocateBucket(fixture, "copy", "extra-copy");
            fixture.startWriter("copy");

            for (String bucket : List.of("copy", "extra-copy")) {
                Map<String, byte[]> objects = fixture.getObjects(bucket);
                for (String key : objects.keySet().stream()
                        .filter(BucketOwnershipTest::isOwnerKey)
                        .toList()) {
                    byte[] intact = isLost ? objects.remove(key) : objects.put(key, new byte[1]);
                    assertWritesTo(fixture, "copy", "extra-copy");
                    objects.put(key, intact);
                }
            }
        });
    }

    @Test
    void refusedAdditionWritesNoOwnerRecord() {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, true);
            fixture.snapshotBucket(ORIGINAL, "format0@new");
            BucketEditor editor = fixture.createEditor(List.of("format0@new"));

            assertThatThrownBy(() -> editor.changeBuckets(Role.CHUNK, List.of("other"), List.of()))
                    .hasMessageContaining("is still that of the original");

            assertThat(fixture.getObjects("format0@new").keySet()).noneMatch(BucketOwnershipTest::isOwnerKey);
        });
    }

    @Test
    void snapshotOfARenamedStoreOfFormat3DoesNotWriteInItsBuckets() {
        runScenario(1, fixture -> {
            addChunkBucketToRenamedStore(fixture);
            fixture.snapshotBucket(RENAMED, RENAMED + "@test");

            assertThatThrownBy(() -> fixture.startWriter(RENAMED + "@test")).hasMessageContaining("may be a snapshot");

            assertWritesTo(fixture, RENAMED, "extra");
        });
    }

    @Test
    void renamedStoreOfFormat3ThatIsRestoredInPlaceKeepsItsBuckets() {
        runScenario(1, fixture -> {
            addChunkBucketToRenamedStore(fixture);
            fixture.copyBucket(RENAMED, "backup");
            fixture.getObjects(RENAMED).clear();
            fixture.copyBucket("backup", RENAMED);
            fixture.copyBucket("backup", RENAMED + "@test");

            assertThatThrownBy(() -> relocateBucket(fixture, RENAMED + "@test", "extra"))
                    .hasMessageContaining("another store");
            relocateBucket(fixture, RENAMED, "extra");

            assertWritesTo(fixture, RENAMED, "extra");
        });
    }

    @Test
    void storeOfFormat3OpensAlthoughTheUriOfFormatCannotBeResolved() {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, true);
            fixture.addAlias(ORIGINAL, "format0@store");
            fixture.rejectUri(ORIGINAL);

            assertWritesTo(fixture, "format0@store", "extra");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relocationThroughAPortForwardIsRefusedWhileANodeRuns(boolean takeOver) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, false);
            var ensembles = new EnsembleRecords(fixture.openBucket(ORIGINAL), fixture.cluster.clusterId());
            var grant = new EnsembleRecord(1, /* granted= */ true, "node");
            ensembles.createIfAbsent(1, grant);
            var _ = fixture.scheduler.forkAction("node", () -> {
                while (ensembles.readRecord(2).isEmpty()) {
                    fixture.scheduler.sleep(Duration.ofSeconds(2));
                }
                ensembles.createIfAbsent(3, grant);
            });
            List.of(ORIGINAL, "extra").forEach(name -> fixture.addAlias(name, name + "@forward"));
            BucketEditor editor = fixture.createEditor(List.of("format0@forward"));
            List.of(ORIGINAL, "extra").forEach(fixture::rejectUri);

            assertThatThrownBy(() -> editor.relocateBucket(1, "extra@forward", takeOver, () -> {}))
                    .hasMessageContaining("nodes are using the store");

            fixture.acceptAllUris();
            assertWritesTo(fixture, ORIGINAL, "extra");
        });
    }

    /** With {@code hasOtherBucket}, the operator has stopped before the second relocation. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppedOriginalStartsAfterARelocationThroughAPortForward(boolean hasOtherBucket) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, false);
            List.of(ORIGINAL, "extra").forEach(name -> fixture.addAlias(name, name + "@forward"));
            if (hasOtherBucket) {
                fixture.editor.changeBuckets(Role.CHUNK, List.of("other"), List.of());
            }
            BucketEditor editor = fixture.createEditor(List.of("format0@forward"));
            List.of(ORIGINAL, "extra").forEach(fixture::rejectUri);

            editor.relocateBucket(1, "extra@forward", false, () -> {});

            fixture.acceptAllUris();
            List.of("format0@forward", "extra@forward").forEach(fixture::rejectUri);
            assertWritesTo(fixture, ORIGINAL, "extra");
        });
    }

    @Test
    void relocatedSnapshotThatMovesToTheOriginalUriDoesNotUseTheOriginalsBucket() {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, false);
            List.of(ORIGINAL, "extra").forEach(name -> fixture.snapshotBucket(name, name + "@new"));
            List.of(ORIGINAL, "extra").forEach(fixture::rejectUri);
            relocateBucket(fixture, "format0@new", "extra@new");
            fixture.acceptAllUris();
            fixture.addAlias("format0@new", ORIGINAL);

            assertWritesTo(fixture, ORIGINAL, "extra@new");
        });
    }

    /** No node has run since the snapshot, so it has the same objects as the original. */
    @Test
    void snapshotAtTheUriOfTheOriginalDoesNotWriteInItsBuckets() {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, false);
            fixture.snapshotBucket(ORIGINAL, "snapshot");
            fixture.addAlias("snapshot", ORIGINAL);

            Throwable refusal = catchThrowable(() -> createObject(fixture.startWriter(ORIGINAL)));

            assertThat(refusal)
                    .satisfiesAnyOf(
                            failure -> assertThat(failure).isNull(),
                            failure -> assertThat(failure).isInstanceOf(BucketOwnershipException.class));
            KnownBug.expectFailure(
                    "bug-snapshot-at-original-endpoint",
                    () -> assertThat(refusal).isNotNull());
        });
    }

    @Test
    void upgradeGivesACopyOfFormat3ItsOwnStoreId() {
        runScenario(1, fixture -> {
            fixture.copyBucket(ORIGINAL, "format0@test");
            addChunkBucket(fixture, "format0@test", true);
            MonitoredBuckets node = fixture.startNode(List.of("format0@test"));

            // The ZooKeeper of the copy knows its endpoint.
            var _ = node.createStoreOwnership(List.of(fixture.openBucket("format0@test")), fixture.environment)
                    .establishStoreId(node.getRecord(), _ -> true, _ -> true, _ -> {});

            fixture.editor.changeBuckets(Role.CHUNK, List.of("shared"), List.of());
            assertThatThrownBy(() -> fixture.createEditor(List.of("format0@test"))
                            .changeBuckets(Role.CHUNK, List.of("shared"), List.of()))
                    .hasMessageContaining("added to another store");
            assertWritesTo(fixture, "format0@test", "extra");
        });
    }

    @Test
    void acceptedCopyHasOneBucketRecordThatEditorsOfFormat3Refuse() {
        runScenario(1, fixture -> {
            fixture.startWriter(ORIGINAL);
            fixture.copyBucket(ORIGINAL, "copy");

            fixture.startWriter("copy");
            fixture.startWriter("copy");

            assertThat(fixture.createEditor(List.of("copy")).readRecord()).isEqualTo(new BucketRecord(1, 1, List.of()));
            assertThat(fixture.editor.readRecord().number()).isZero();
            // The checksum follows an empty list and tagged field 1 of length 0.
            byte[] stored = fixture.getObjects("copy").get("buckets/V1");
            assertThat(Arrays.copyOf(stored, stored.length - Integer.BYTES)).endsWith(0, 1, 0);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bucketCountsAsRestoredUntilItIsAccepted(boolean hasOwnerRecords) {
        runScenario(1, fixture -> {
            addChunkBucket(fixture, false);
            fixture.copyBucket("extra", "backup");
            fixture.getObjects("backup").keySet().removeIf(key -> !hasOwnerRecords && isOwnerKey(key));
            fixture.getObjects("extra").clear();
            fixture.scheduler.sleep(Duration.ofMinutes(1));
            fixture.copyBucket("backup", "extra");
            MonitoredBuckets node = fixture.startWriter(ORIGINAL);

            assertThat(node.tryProtectBucket(1)).isEqualTo(hasOwnerRecords);
            assertThat(node.findRestores().restored()).containsExactly(1);

            node.acceptRestoredBucket(1);
            assertThat(node.findRestores()).isEqualTo(new RestoreFindings(List.of(), List.of()));
        });
    }

    @Test
    void timeoutOfASilentBucketOverlapsTheWarmUp() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.CHUNK, List.of("extra", "other"), List.of());
            MonitoredBuckets node = fixture.startNode();
            var release = new CompletableFuture<Void>();
            fixture.getStore("extra").setFaultInjector(_ -> new StoreFault.Hold(release));
            node.startRestoreTimeouts();
            fixture.scheduler.sleep(Duration.ofSeconds(4));

            CompletableFuture<RestoreFindings> findings = fixture.scheduler.fork("find", node::findRestores);
            fixture.scheduler.sleep(Duration.ofSeconds(2));
            assertThat(findings).isCompletedWithValue(new RestoreFindings(List.of(), List.of(1)));

            release.complete(null);
            fixture.scheduler.sleep(Duration.ofSeconds(1));
            assertThat(node.findRestores().unreachable()).isEmpty();
        });
    }

    private static void addChunkBucketToRenamedStore(BucketFixture fixture) {
        fixture.copyBucket(ORIGINAL, RENAMED);
        addChunkBucket(fixture, RENAMED, true);
    }

    private static void addChunkBucket(BucketFixture fixture, boolean isFormat3) {
        addChunkBucket(fixture, ORIGINAL, isFormat3);
    }

    private static void addChunkBucket(BucketFixture fixture, String store, boolean isFormat3) {
        BucketRecord added =
                fixture.createEditor(List.of(store)).changeBuckets(Role.CHUNK, List.of("extra"), List.of());
        if (!isFormat3) {
            return;
        }
        fixture.getObjects(store).keySet().removeIf(key -> isOwnerKey(key) || key.startsWith("buckets/"));
        added.addedBuckets()
                .forEach(entry -> fixture.getObjects(entry.uri()).keySet().removeIf(BucketOwnershipTest::isOwnerKey));
        List<AddedBucket> entries = added.addedBuckets().stream()
                .map(entry -> entry.withStoreId(null))
                .toList();
        assertThat(new BucketRecords(fixture.openBucket(store), fixture.cluster)
                        .tryCreate(new BucketRecord(1, 1, entries)))
                .isTrue();
    }

    private static boolean isOwnerKey(String key) {
        return key.startsWith(OwnerRecords.KEY_PREFIX);
    }

    private static void relocateBucket(BucketFixture fixture, String store, String uri) {
        fixture.createEditor(List.of(store)).relocateBucket(1, uri, false, () -> {});
    }

    private static void createObject(MonitoredBuckets node) {
        node.getStore().create("key.b1", Unpooled.wrappedBuffer(new byte[1]));
    }

    private static void assertWritesTo(BucketFixture fixture, String store, String expectedBucket) {
        MonitoredBuckets node = fixture.startWriter(store);
        assertThat(node.tryProtectBucket(1)).isTrue();
        createObject(node);
        assertThat(fixture.getObjects(expectedBucket)).containsKey("key.b1");
        assertThat(fixture.getObjects(expectedBucket).keySet()).anyMatch(BucketOwnershipTest::isOwnerKey);
        fixture.getObjects(expectedBucket).remove("key.b1");
    }
}
