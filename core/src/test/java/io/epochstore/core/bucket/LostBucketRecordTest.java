package io.epochstore.core.bucket;

import static io.epochstore.core.bucket.BucketFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.core.recovery.Takeover;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups that have copied the numbered records earlier than the other objects. */
class LostBucketRecordTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relocationRecordsAChunkBucketThatWasAddedDuringTheBackup(boolean restoresInPlace) {
        runScenario(1, fixture -> {
            backUpDuringAddition(fixture);
            String store = restoresInPlace ? "format0" : "copy";
            String uri = restoresInPlace ? "added" : "added-copy";
            if (restoresInPlace) {
                fixture.getObjects("format0").clear();
                fixture.copyBucket("copy", "format0");
            }
            BucketEditor editor = fixture.createEditor(List.of(store));
            assertThatThrownBy(editor::verifyNoRecordLost).hasMessageContaining("bucket relocate 1 URI");
            assertThatThrownBy(() -> editor.relocateBucket(1, "empty", false, () -> {}))
                    .hasMessageContaining("nor a copy");
            if (!restoresInPlace) {
                assertThatThrownBy(() -> editor.relocateBucket(1, "added", false, () -> {}))
                        .hasMessageContaining("belongs to another store");
            }

            assertThat(editor.relocateBucket(1, uri, false, () -> {}).listActive(Role.CHUNK))
                    .containsExactly(0, 1);

            editor.verifyNoRecordLost();
            assertThat(claimEpoch(fixture, store).bucketRecordNumber()).isOne();
        });
    }

    @Test
    void unlistedBucketWithoutABackupIsRetiredAsLost() {
        runScenario(1, fixture -> {
            backUpDuringAddition(fixture);
            assertThatThrownBy(() -> fixture.editor.retireLostChunkBuckets(List.of(2)))
                    .hasMessageContaining("no bucket 2");
            BucketEditor editor = fixture.createEditor(List.of("copy"));

            editor.retireLostChunkBuckets(List.of(1));

            editor.verifyNoRecordLost();
            assertThat(editor.changeBuckets(Role.CHUNK, List.of("new"), List.of())
                            .listInUse())
                    .containsExactly(0, 2);
            assertThatThrownBy(() -> claimEpoch(fixture, "copy")).hasMessageContaining("retired as lost");
        });
    }

    @Test
    void relocationRecordsTheLogBucketsOfReplacementsDuringTheBackup() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("log1"), List.of());
            for (int index = 2; index <= 3; index++) {
                fixture.editor.changeBuckets(Role.LOG, List.of("log" + index), List.of(index - 1));
                fixture.editor.completeRetirement(index - 1);
            }
            var _ = claimEpoch(fixture, "format0");
            assertThat(claimEpoch(fixture, "format0").bucketRecordNumber()).isEqualTo(5);
            copyStoreWithoutRecords(fixture, "[2-5]");
            List.of("log1", "log2", "log3").forEach(uri -> fixture.copyBucket(uri, uri + "-copy"));
            BucketEditor editor = fixture.createEditor(List.of("copy"));

            editor.relocateBucket(1, "log1-copy", false, () -> {});
            assertThatThrownBy(() -> editor.relocateBucket(2, "log3-copy", false, () -> {}))
                    .hasMessageContaining("neither bucket 2");
            editor.relocateBucket(2, "log2-copy", false, () -> {});
            assertThat(editor.relocateBucket(3, "log3-copy", false, () -> {}).getState(3))
                    .isEqualTo(State.RETIRING);

            assertThat(claimEpoch(fixture, "copy").logBuckets()).containsExactly(1);
        });
    }

    @Test
    void relocationFindsTheRecordAfterAGap() {
        runScenario(1, fixture -> {
            List.of("a", "b", "c", "d", "e")
                    .forEach(uri -> fixture.editor.changeBuckets(Role.CHUNK, List.of(uri), List.of()));
            copyStoreWithoutRecords(fixture, "[2-4]");
            fixture.copyBucket("a", "a-copy");
            BucketEditor editor = fixture.createEditor(List.of("copy"));
            assertThatThrownBy(editor::verifyNoRecordLost).hasMessageContaining("buckets/V2");

            BucketRecord relocated = editor.relocateBucket(1, "a-copy", false, () -> {});

            assertThat(relocated.number()).isEqualTo(6);
            assertThat(relocated.addedBuckets()).hasSize(5);
        });
    }

    @Test
    void retentionPauseAfterAGapAppliesOnceTheGapIsFilled() {
        runScenario(1, fixture -> {
            var records = new RetentionPauseRecords(fixture.openBucket("format0"), fixture.cluster.clusterId());
            for (int number = 1; number <= 5; number++) {
                records.writeIfNewer(new RetentionPause(number % 2 == 1, number));
            }
            fixture.getObjects("format0").keySet().removeIf(key -> key.matches("retention-pause/V[34]"));

            records.fillGaps(Rereader.NONE);

            assertThat(records.readLatest()).isEqualTo(new RetentionPause(true, 5));
        });
    }

    private static void backUpDuringAddition(BucketFixture fixture) {
        fixture.editor.changeBuckets(Role.CHUNK, List.of("added"), List.of());
        EpochPlacement placement;
        do {
            placement = claimEpoch(fixture, "format0");
        } while (placement.journalBucket() != 1);
        copyStoreWithoutRecords(fixture, "1");
        fixture.copyBucket("added", "added-copy");
    }

    private static void copyStoreWithoutRecords(BucketFixture fixture, String numberPattern) {
        fixture.copyBucket("format0", "copy");
        fixture.getObjects("copy").keySet().removeIf(key -> key.matches("buckets/(copy/)?V" + numberPattern));
    }

    private static EpochPlacement claimEpoch(BucketFixture fixture, String formatBucket) {
        MonitoredBuckets buckets = fixture.startWriter(formatBucket);
        fixture.runTicks(buckets, 2);
        var store =
                new ContainerStore(buckets.openRetryingStore(), buckets, fixture.cluster.clusterId(), 0, Rereader.NONE);
        return new Takeover(store, fixture.environment)
                .claim("node", TakeoverHint.NONE)
                .journal()
                .placement();
    }
}
