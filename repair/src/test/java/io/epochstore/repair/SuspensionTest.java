package io.epochstore.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A segment whose last log chunk is lost, from its suspension to the release of the repair's pin. */
class SuspensionTest {
    private static final RetentionPolicy AGE_LIMIT = new RetentionPolicy(600_000, 0);
    private static final Decision RELEASE = new Decision.Release(/* discardsLostAndFound= */ false);

    /** The segment has "aaa", and has lost "bbb" with {@code lostObjects}. */
    private record Scenario(RepairCluster cluster, RepairTest.Fixture fixture, Map<String, byte[]> lostObjects) {
        Container getContainer() {
            return fixture.owner.container();
        }

        RepairReport resolve(Decision.Action action, boolean keepsRetention) {
            return fixture.commitDecision(new Decision.Resolve("truck"::equals, action, keepsRetention));
        }
    }

    @Test
    void suspendedSegmentIsReadableAndRefusesMutationsAndItsEnd() {
        runScenario(scenario -> {
            RepairTest.Fixture fixture = scenario.fixture;
            Container container = scenario.getContainer();
            long id = fixture.segmentId;

            assertThat(fixture.getInfo())
                    .isEqualTo(new SegmentInfo(
                            id, "truck", 0, 3, false, AGE_LIMIT, /* retentionVersion= */ 2, /* suspended= */ true));
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
            assertThat(List.<ThrowingCallable>of(
                            () -> fixture.appendText("ccc"),
                            () -> scenario.cluster.openWriter(container, fixture.writer.key),
                            () -> scenario.cluster.await(
                                    container.removeWriter(fixture.writer.key, fixture.generation)),
                            () -> scenario.cluster.await(container.sealSegment(id)),
                            () -> scenario.cluster.await(container.truncateSegment(id, 1)),
                            () -> scenario.cluster.await(container.setRetention(id, RetentionPolicy.KEEP_ALL)),
                            () -> scenario.cluster.await(container.deleteSegment(id)),
                            () -> scenario.cluster.await(container.findOffset(id, Long.MAX_VALUE / 2)),
                            () -> fixture.readText(3, 6),
                            () -> fixture.readText(6, 9)))
                    .allSatisfy(request -> assertRefused(request, ErrorCode.SEGMENT_SUSPENDED));

            scenario.cluster.sleepMillis(2 * AGE_LIMIT.maxAgeMillis());
            assertThat(fixture.readText(0, 3)).isEqualTo("aaa");
            assertThat(scenario.cluster.runFsck().problems()).isEmpty();
            assertThat(scenario.cluster.runFsck().suspendedSegments())
                    .extracting(FsckReport.SuspendedSegment::name)
                    .containsExactly("truck");
        });
    }

    @Test
    void sealKeepsTheIdAndAppliesTheRetentionOnRequest() {
        runScenario(scenario -> {
            scenario.resolve(Decision.Action.SEAL, /* keepsRetention= */ true);

            assertThat(scenario.fixture.getInfo())
                    .isEqualTo(new SegmentInfo(
                            scenario.fixture.segmentId, "truck", 0, 3, true, AGE_LIMIT, /* retentionVersion= */ 2));
            scenario.cluster.sleepMillis(2 * AGE_LIMIT.maxAgeMillis());
            assertThat(scenario.fixture.getInfo().startOffset()).isZero();
            scenario.fixture.commitDecision(RELEASE);
            scenario.cluster.sleepMillis(2 * AGE_LIMIT.maxAgeMillis());
            assertThat(scenario.fixture.getInfo().startOffset()).isEqualTo(3);
        });
    }

    @Test
    void sealedLengthStaysWhenTheLostChunkReturns() {
        runScenario(scenario -> {
            scenario.resolve(Decision.Action.SEAL, /* keepsRetention= */ false);
            scenario.cluster.getObjects().putAll(scenario.lostObjects);

            assertThatThrownBy(() -> scenario.cluster.commitDecision(RELEASE)).hasMessageContaining("lost+found");

            scenario.fixture.replaceOwner();
            assertThat(scenario.fixture.getInfo())
                    .returns(3L, SegmentInfo::length)
                    .returns(true, SegmentInfo::sealed);
            assertThat(exportLostAndFound(scenario.cluster)).containsExactly("bbb");
        });
    }

    @Test
    void reopenedSegmentHasANewIdAndTheOldOneEndsAtTheLoss() {
        runScenario(scenario -> {
            RepairTest.Fixture fixture = scenario.fixture;

            long newId = scenario.resolve(Decision.Action.REOPEN, /* keepsRetention= */ false)
                    .renewedSegments()
                    .getFirst()
                    .segmentId();

            assertThat(scenario.cluster.await(scenario.getContainer().getSegmentInfo("truck")))
                    .returns(newId, SegmentInfo::segmentId)
                    .returns(false, SegmentInfo::suspended)
                    .returns(RetentionPolicy.KEEP_ALL, SegmentInfo::retention);
            assertThat(fixture.appendWithNewWriter(newId, "ccc")).isEqualTo(3);
            assertThat(scenario.cluster.readText(scenario.getContainer(), newId, 0, 6))
                    .isEqualTo("aaaccc");
            assertThat(fixture.readText(0, 3)).isEqualTo("aaa");
            assertRefused(() -> fixture.readText(3, 6), ErrorCode.HISTORY_DIVERGED);
            assertRefused(() -> fixture.appendText("ddd"), ErrorCode.HISTORY_DIVERGED);
        });
    }

    @Test
    void deletedSegmentFreesItsNameAndAfterTheReleaseItsChunks() {
        runScenario(scenario -> {
            RepairCluster cluster = scenario.cluster;
            assertThatThrownBy(() -> cluster.commitDecision(RELEASE)).hasMessageContaining("1 segments are suspended");

            scenario.resolve(Decision.Action.DELETE, /* keepsRetention= */ false);
            assertRefused(scenario.fixture::getInfo, ErrorCode.SEGMENT_NOT_FOUND);
            cluster.await(scenario.getContainer().createSegment("truck", RetentionPolicy.KEEP_ALL, 0));
            scenario.fixture.collectGarbage();
            assertThat(cluster.getObjects().keySet()).anyMatch(key -> key.contains("/pack/"));

            scenario.fixture.commitDecision(RELEASE);
            cluster.sleepMillis(60_000);

            assertThat(cluster.getObjects().keySet())
                    .noneMatch(key -> key.contains("/pack/") || key.contains("/segment/"));
            assertThat(cluster.runFsck().problems()).isEmpty();
            assertThat(cluster.commitDecision(RELEASE)).isEmpty();
        });
    }

    @Test
    void laterRepairAppendsTheBytesOfAChunkThatHasReturned() {
        runScenario(scenario -> {
            assertThat(scenario.cluster.runRepair()).isEmpty();
            scenario.cluster.getObjects().putAll(scenario.lostObjects);

            assertThat(scenario.fixture.repairOnce().recoveredBytes()).isEqualTo(3);

            assertThat(scenario.fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
            assertThat(scenario.fixture.getInfo().suspended()).isTrue();
        });
    }

    @Test
    void laterRepairFillsALostRangeFromAChunkThatHasReturned() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            String key = fixture.getFirstChunkKey();
            byte[] content = cluster.getObjects().remove(key);
            assertThat(fixture.repairOnce().lostRanges()).hasSize(1);
            fixture.appendText("bbb");
            cluster.getObjects().put(key, content);

            assertThat(fixture.repairOnce().recoveredBytes()).isEqualTo(3);

            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
            assertThat(cluster.runFsck().lostRanges()).isEmpty();
        });
    }

    /** The second loss must not make complete tables of the first repair pass for a proof of the segment's deletion. */
    @Test
    void lostAndFoundOutlastsFurtherRepairsUntilItIsDiscarded() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            for (int round = 0; round < 2; round++) {
                fixture.owner.process().kill();
                cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
                fixture.repairOnce();
                fixture.collectGarbage();
                assertThat(exportLostAndFound(cluster)).containsExactly("aaa");
            }
            assertThatThrownBy(() -> cluster.commitDecision(RELEASE)).hasMessageContaining("lost+found has 1 entries");

            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ true));
            cluster.sleepMillis(60_000);

            assertThat(UnresolvedItems.read(cluster.openStore(), cluster.environment)
                            .isEmpty())
                    .isTrue();
            assertThat(cluster.getObjects().keySet()).noneMatch(key -> key.contains("/pack/"));
        });
    }

    @Test
    void lostAndFoundOmitsACorruptBlockAndTheAdoptionReportsItsLoss() {
        RepairTest.runScenario((cluster, fixture) -> {
            String text = "a".repeat(3 << 20);
            fixture.appendText(text);
            fixture.collectGarbage();
            fixture.owner.process().kill();
            int blockBytes = fixture.getFirstBlockBytes();
            String key = fixture.getFirstChunkKey();
            fixture.damageObject(key, InjectedDamage.Kind.FLIP_FIRST_BYTE);
            cluster.getObjects().keySet().removeIf(stored -> stored.contains("/table/"));

            assertThat(fixture.repairOnce().damagedObjects())
                    .extracting(Problem::subject)
                    .contains(key);

            assertThat(exportLostAndFound(cluster)).containsExactly(text.substring(blockBytes));
            assertThat(cluster.runRepair()).isEmpty();
            assertThat(fixture.commitDecision(new Decision.Adopt(_ -> true)).lostRanges())
                    .singleElement()
                    .returns((long) blockBytes, FsckReport.LostRange::endOffset)
                    .returns(key, FsckReport.LostRange::key);
            assertThat(fixture.readText(blockBytes, Long.MAX_VALUE)).isEqualTo(text.substring(blockBytes));
        });
    }

    @Test
    void lostAndFoundKeepsTheStartOffsetThatAnObsoleteRowProves() {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            fixture.appendText("aaa");
            cluster.await(container.checkpointNow());
            fixture.appendText("bbb");
            cluster.await(container.truncateSegment(fixture.segmentId, 3));
            // A merge makes the table chunks so far obsolete.
            for (int index = 0; index < TableSettings.DEFAULT.level0MergeThreshold(); index++) {
                cluster.await(container.createSegment("other" + index, RetentionPolicy.KEEP_ALL, 0));
                cluster.await(container.checkpointNow());
            }
            cluster.sleepMillis(500);
            fixture.owner.process().kill();
            cluster.recoverVersion()
                    .journal()
                    .tables()
                    .forEach(table -> cluster.getObjects().remove(table.key().format()));

            fixture.repairOnce();

            assertThat(exportLostAndFound(cluster)).containsOnly("bbb");
            assertThat(cluster.runRepair()).isEmpty();
            fixture.adoptAll();
            assertThat(fixture.getInfo().startOffset()).isEqualTo(3);
        });
    }

    @Test
    void decisionIsNotAppliedToAContainerWithNewDamage() {
        runScenario(scenario -> {
            scenario.fixture.owner.process().kill();
            scenario.fixture.damageObject(scenario.fixture.getFirstChunkKey(), InjectedDamage.Kind.DELETE);

            assertThatThrownBy(() -> scenario.resolve(Decision.Action.SEAL, /* keepsRetention= */ false))
                    .hasMessageContaining("new damage");

            scenario.fixture.replaceOwner();
            assertThat(scenario.fixture.getInfo().suspended()).isTrue();
        });
    }

    @Test
    void repairKeepsAttributesAndThePinsOfOthers() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.owner.process().kill();
            NewHistory history = NewHistory.begin(cluster.openStore(), cluster.environment, "test", 0);
            var attribute = new Attribute(new AttributeKey(1, 2), AttributeValue.ofLongs(3), Attribute.NEVER_EXPIRES);
            PinRow pin = PinRow.of(7, PinRow.Holder.RESTORE, new PinSelector.EarlierEpochs(2), "", 0);
            history.commit(history.recoverEndedEpoch().orElseThrow(), IdRenewal.NONE, rows -> {
                rows.putPin(pin);
                rows.getAttributes().putAttribute(fixture.segmentId, attribute);
            });
            fixture.replaceOwner();
            fixture.collectGarbage();
            fixture.damageObject(fixture.getFirstChunkKey(), InjectedDamage.Kind.DELETE);

            fixture.repairOnce();

            MetadataView rows = cluster.recoverVersion().metadata();
            assertThat(rows.getPin(7).map(PinRow::selector)).contains(pin.selector());
            assertThat(rows.getAttributes()
                            .scanDescending(fixture.segmentId, attribute.key().toRange()))
                    .containsExactly(attribute);
        });
    }

    private static List<String> exportLostAndFound(RepairCluster cluster) {
        ContainerStore store = cluster.openStore();
        return UnresolvedItems.read(store, cluster.environment).lostAndFound().stream()
                .map(entry -> {
                    var output = new ByteArrayOutputStream();
                    assertThatCode(() -> UnresolvedItems.exportEntry(store, cluster.environment, entry, output))
                            .doesNotThrowAnyException();
                    return output.toString(UTF_8);
                })
                .toList();
    }

    private static void assertRefused(ThrowingCallable request, ErrorCode expectedCode) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        ContainerException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
    }

    private static void runScenario(Consumer<Scenario> scenario) {
        RepairTest.runScenario((cluster, fixture) -> {
            cluster.await(fixture.owner.container().setRetention(fixture.segmentId, AGE_LIMIT));
            fixture.appendText("aaa");
            fixture.collectGarbage();
            LogKey lostKey = cluster.recoverVersion().getLogEnd();
            fixture.appendText("bbb");
            fixture.owner.process().kill();
            var lostObjects =
                    Map.of(lostKey.format(), requireNonNull(cluster.getObjects().remove(lostKey.format())));
            assertThat(cluster.runRepair(List.of(lostKey))).hasSize(1);
            fixture.replaceOwner();
            scenario.accept(new Scenario(cluster, fixture, lostObjects));
        });
    }
}
