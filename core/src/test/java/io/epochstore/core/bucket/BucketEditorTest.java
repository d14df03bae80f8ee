package io.epochstore.core.bucket;

import static io.epochstore.core.bucket.BucketFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.EnsembleRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.runtime.Parallel;
import io.epochstore.simulator.StoreFault;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketEditorTest {
    @Test
    void concurrentAndRepeatedChangesAddEachBucketOnce() {
        runScenario(2, fixture -> {
            Parallel.forEach(
                    fixture.scheduler,
                    "add",
                    4,
                    List.of("a", "b", "c", "a"),
                    uri -> fixture.editor.changeBuckets(Role.CHUNK, List.of(uri), List.of()));

            assertThat(fixture.editor.readRecord().addedBuckets())
                    .extracting(BucketRecord.AddedBucket::uri)
                    .containsExactlyInAnyOrder("a", "b", "c");
            assertThat(fixture.startNode().findUnusableBuckets(Duration.ofSeconds(5)))
                    .isEmpty();
        });
    }

    @Test
    void invalidChangesAreRefusedAndStoreNoRecord() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("a", "b", "c"), List.of());
            fixture.editor.changeBuckets(Role.CHUNK, List.of("chunks"), List.of());
            BucketRecord expected = fixture.editor.changeBuckets(Role.LOG, List.of("d"), List.of(1));
            assertThat(expected.listActive(Role.LOG)).containsExactly(2, 3, 5);
            fixture.copyBucket("b", "copy");
            fixture.getObjects("used").put("photo", new byte[1]);
            fixture.getObjects("a").clear();

            assertRefused(fixture, Role.LOG, List.of("e"), List.of(), "would leave 4");
            assertRefused(fixture, Role.LOG, List.of(), List.of(2), "would leave 2");
            assertRefused(fixture, Role.LOG, List.of(), List.of(0), "format bucket");
            assertRefused(fixture, Role.LOG, List.of(), List.of(4), "holds chunks");
            assertRefused(fixture, Role.LOG, List.of(), List.of(6), "no bucket 6");
            assertRefused(fixture, Role.LOG, List.of("a"), List.of(2), "has been retired");
            assertRefused(fixture, Role.CHUNK, List.of("b"), List.of(), "already a log bucket");
            assertRefused(fixture, Role.CHUNK, List.of("copy"), List.of(), "or a copy");
            assertRefused(fixture, Role.CHUNK, List.of("used"), List.of(), "not empty");
            assertRefused(fixture, Role.CHUNK, List.of("format0"), List.of(), "already belongs");
            assertThatThrownBy(() -> fixture.editor.completeRetirement(2)).hasMessageContaining("active");
            assertThatThrownBy(() -> fixture.editor.relocateBucket(2, "copy", false, () -> {}))
                    .hasMessageContaining("may be using");
            assertThat(fixture.editor.readRecord()).isEqualTo(expected);
        });
    }

    @Test
    void copyOfTheStoreDoesNotUseTheAddedBucketsOfTheOriginal() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("log"), List.of());
            fixture.copyBucket("format0", "format-copy");
            fixture.copyBucket("log", "log-copy");
            assertThatThrownBy(() -> fixture.startNode(List.of("format-copy"))).hasMessageContaining("bucket relocate");

            BucketEditor editor = fixture.createEditor(List.of("format-copy"));
            assertThatThrownBy(() -> editor.relocateBucket(1, "empty", false, () -> {}))
                    .hasMessageContaining("nor a copy");
            editor.relocateBucket(1, "log-copy", false, () -> {});
            fixture.startNode(List.of("format-copy")).getStore().create("key.b1", Unpooled.wrappedBuffer(new byte[1]));
            assertThat(fixture.getObjects("log-copy")).containsKey("key.b1");
            assertThat(fixture.getObjects("log")).doesNotContainKey("key.b1");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void lostOrCorruptRecordIsReadFromItsCopy(int lostNumber) {
        runScenario(1, fixture -> {
            List.of("a", "b", "c", "d", "e")
                    .forEach(uri -> fixture.editor.changeBuckets(Role.CHUNK, List.of(uri), List.of()));
            fixture.getObjects("format0").put(BucketRecords.KEY_PREFIX + lostNumber, new byte[1]);
            assertThat(fixture.editor.readRecord().number()).isEqualTo(5);
            fixture.getObjects("format0").remove(BucketRecords.KEY_PREFIX + lostNumber);

            assertThat(fixture.editor.readRecord().number()).isEqualTo(5);
        });
    }

    @Test
    void repeatedChangeCreatesTheMissingCopyOfItsRecord() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("log"), List.of());
            byte[] expected = fixture.getObjects("format0").remove("buckets/copy/V1");

            fixture.editor.changeBuckets(Role.LOG, List.of("log"), List.of());

            assertThat(fixture.getObjects("format0").get("buckets/copy/V1"))
                    .isNotNull()
                    .isEqualTo(expected);
        });
    }

    @Test
    void objectOnALaterPageOfTheListingMakesABucketNonEmpty() {
        runScenario(1, fixture -> {
            for (int index = 0; index < 100; index++) {
                fixture.getObjects("used").put("probe/T" + index + "-0123456789abcdef", new byte[1]);
            }
            fixture.getObjects("used").put("video", new byte[1]);

            assertRefused(fixture, Role.CHUNK, List.of("used"), List.of(), "not empty");
        });
    }

    @Test
    void nodeRereadsARecordAndItsCopyAfterCorruptResponses() {
        runScenario(1, fixture -> {
            BucketRecord expected = fixture.editor.changeBuckets(Role.LOG, List.of("log"), List.of());
            var corruptCount = new AtomicInteger();
            fixture.getStore("format0")
                    .setFaultInjector(
                            request -> request.key().matches("buckets/(copy/)?V1") && corruptCount.getAndIncrement() < 5
                                    ? new StoreFault.CorruptResponse()
                                    : new StoreFault.None());

            assertThat(fixture.startNode().getRecord()).isEqualTo(expected);
        });
    }

    @Test
    void noSingleWrong404HidesTheLastNumberedRecord() {
        runScenario(1, fixture -> {
            var records = new EnsembleRecords(fixture.openBucket("format0"), fixture.cluster.clusterId());
            for (int number = 1; number <= 9; number++) {
                records.createIfAbsent(number, new EnsembleRecord(1, /* granted= */ true, "node"));
                for (int readIndex = 0; readIndex < 12; readIndex++) {
                    fixture.answerReadWith404("format0", readIndex);
                    assertThat(records.findLatestNumber()).isEqualTo(number);
                }
            }
        });
    }

    @Test
    void onlyLogBucketIsRetiredAsLostIfAndOnlyIfItIsUnreachable() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("log"), List.of());
            fixture.editor.verifyRetirement(List.of(1), /* lost= */ false);
            assertThatThrownBy(() -> fixture.editor.verifyRetirement(List.of(1), /* lost= */ true))
                    .hasMessageContaining("answers");

            fixture.setFailing("log", true);
            fixture.editor.verifyRetirement(List.of(1), /* lost= */ true);
            assertThatThrownBy(() -> fixture.editor.verifyRetirement(List.of(1), /* lost= */ false))
                    .hasMessageContaining("pass --lost");

            fixture.editor.changeBuckets(Role.LOG, List.of("b", "c"), List.of());
            fixture.editor.verifyRetirement(List.of(1), /* lost= */ false);
            assertThatThrownBy(() -> fixture.editor.verifyRetirement(List.of(1), /* lost= */ true))
                    .hasMessageContaining("one of three");
            assertThatThrownBy(() -> fixture.editor.verifyRetirement(List.of(1, 2), /* lost= */ true))
                    .hasMessageContaining("bucket 2 answers");

            fixture.setFailing("b", true);
            fixture.editor.verifyRetirement(List.of(1, 2), /* lost= */ true);
        });
    }

    @Test
    void chunkBucketIsRetiredAsLostOnlyIfItIsUnusable() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.CHUNK, List.of("added"), List.of());
            assertThatThrownBy(() -> fixture.editor.retireLostChunkBuckets(List.of(0)))
                    .hasMessageContaining("format bucket");
            assertThatThrownBy(() -> fixture.editor.retireLostChunkBuckets(List.of(1)))
                    .hasMessageContaining("answers");
            fixture.getObjects("added").clear();
            assertRefused(fixture, Role.CHUNK, List.of("added"), List.of(), "lacks its identity");

            fixture.editor.retireLostChunkBuckets(List.of(1));

            assertThat(fixture.editor.readRecord().listInUse()).containsExactly(0);
            assertRefused(fixture, Role.CHUNK, List.of("added"), List.of(), "has been retired");
        });
    }

    @Test
    void takeOverRecordsANewEndpointOfTheSameBucketIfThePreviousOneIsGone() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.CHUNK, List.of("added@old"), List.of());
            fixture.scheduler.sleep(Duration.ofSeconds(10));
            fixture.snapshotBucket("added@old", "added@new");
            fixture.copyBucket("added@old", "added@copy");
            assertThatThrownBy(() -> fixture.editor.relocateBucket(1, "added@new", true, () -> {}))
                    .hasMessageContaining("may be using");
            fixture.setFailing("added@old", true);
            assertThatThrownBy(() -> fixture.editor.relocateBucket(1, "added@new", false, () -> {}))
                    .hasMessageContaining("may be using");
            assertThatThrownBy(() -> fixture.editor.relocateBucket(1, "added@copy", true, () -> {}))
                    .hasMessageContaining("may be using");

            // A running node refuses the command's request for the store.
            var ensembles = new EnsembleRecords(fixture.openBucket("format0"), fixture.cluster.clusterId());
            ensembles.createIfAbsent(1, new EnsembleRecord(1, /* granted= */ true, "node"));
            var _ = fixture.scheduler.forkAction("node", () -> {
                while (ensembles.readRecord(2).isEmpty()) {
                    fixture.scheduler.sleep(Duration.ofSeconds(2));
                }
                ensembles.createIfAbsent(3, new EnsembleRecord(1, /* granted= */ true, "node"));
            });
            assertThatThrownBy(() -> fixture.editor.relocateBucket(1, "added@new", true, () -> {}))
                    .hasMessageContaining("may be using");

            fixture.editor.relocateBucket(1, "added@new", true, () -> {});
            fixture.editor.relocateBucket(1, "added@new", true, () -> {});

            MonitoredBuckets node = fixture.startNode();
            assertThat(node.getRecord().findAddedBucket(1).orElseThrow().uri()).isEqualTo("added@new");
            // It may be an outdated snapshot.
            assertThat(node.findRestores().restored()).containsExactly(1);
            node.acceptRestoredBucket(1);
            assertThat(node.findRestores().restored()).isEmpty();
        });
    }

    private static void assertRefused(
            BucketFixture fixture, Role role, List<String> uris, List<Integer> retiringIndexes, String reason) {
        assertThatThrownBy(() -> fixture.editor.changeBuckets(role, uris, retiringIndexes))
                .hasMessageContaining(reason);
    }
}
