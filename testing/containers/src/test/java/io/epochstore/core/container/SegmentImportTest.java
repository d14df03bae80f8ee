package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.SegmentImports.CommitTime;
import io.epochstore.core.api.SegmentImports.Metadata;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.knownbug.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentImportTest {
    static final long TOKEN = 77;
    static final UUID IMPORT_ID = new UUID(5, TOKEN);
    private static final RetentionPolicy LIMIT = new RetentionPolicy(3_600_000, 0);
    private static final Metadata EARLY_TIME = new Metadata(List.of(), 0, List.of(new CommitTime(4, 1)));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exclusiveImportRefusesOtherCallersUntilItsHolderFinishesIt(boolean checkpointed) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            long segmentId = beginImport(cluster, first, "copy", 0).segmentId();
            cluster.append(
                    first, cluster.openWriter(first, segmentId, IMPORT_ID).newAppend(1, "text"));
            if (checkpointed) {
                cluster.await(first.checkpointNow());
            }

            Container container = cluster.openContainer("b");
            SegmentImports imports = container.getImports();
            var put = new AttributeUpdate.Put(new AttributeKey(1, 2), AttributeValue.ofLongs(7));
            List.of(
                            container.setRetention(segmentId, LIMIT),
                            container.sealSegment(segmentId),
                            container.truncateSegment(segmentId, 1),
                            container.updateAttributes(segmentId, AttributeUpdate.ofPuts(List.of(put))),
                            imports.importMetadata(segmentId, TOKEN + 1, EARLY_TIME))
                    .forEach(call -> cluster.assertFailure(ErrorCode.SEGMENT_SUSPENDED, call));
            cluster.assertFailure(
                    ErrorCode.INVALID_ARGUMENT, imports.finishImport(segmentId, TOKEN + 1, /* seal= */ false, LIMIT));
            assertThat(cluster.await(container.openWriters(List.of(new WriterKey(segmentId, new UUID(5, 6))), 1))
                            .getFirst())
                    .isInstanceOfSatisfying(
                            Outcome.Failure.class,
                            failure ->
                                    assertThat(failure.toException().getCode()).isEqualTo(ErrorCode.SEGMENT_SUSPENDED));
            assertThat(cluster.await(container.getSegmentInfo("copy")).importOpen())
                    .isTrue();

            var finished = new SegmentInfo(segmentId, "copy", 0, 4, true, LIMIT, /* retentionVersion= */ 2);
            assertThat(cluster.await(imports.finishImport(segmentId, TOKEN, /* seal= */ true, LIMIT)))
                    .isEqualTo(finished);
            assertThat(cluster.await(
                            imports.finishImport(segmentId, TOKEN, /* seal= */ true, RetentionPolicy.KEEP_ALL)))
                    .isEqualTo(finished);
            assertThat(beginImport(cluster, container, "copy", 0)).isEqualTo(finished);
            cluster.assertFailure(ErrorCode.SEGMENT_EXISTS, imports.importMetadata(segmentId, TOKEN, EARLY_TIME));
            cluster.await(container.truncateSegment(segmentId, 1));
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void ordinarySegmentRefusesMetadataAndOneWithLimitsCannotBecomeAnImport() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            for (RetentionPolicy policy : List.of(RetentionPolicy.KEEP_ALL, LIMIT)) {
                long segmentId = cluster.await(container.createSegment("s" + policy.maxAgeMillis(), policy, TOKEN))
                        .segmentId();
                cluster.assertFailure(
                        ErrorCode.SEGMENT_EXISTS, container.getImports().importMetadata(segmentId, TOKEN, EARLY_TIME));
            }
            assertThat(beginImport(cluster, container, "s" + LIMIT.maxAgeMillis(), 0)
                            .importOpen())
                    .isFalse();
        });
    }

    /** Format 8 stored an import like an ordinary segment, and its clients state no token after the first request. */
    @Test
    void earlierClientContinuesAndFinishesAnImportWithoutAStoredState() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            SegmentImports imports = container.getImports();
            long segmentId = cluster.await(container.createSegment("copy", RetentionPolicy.KEEP_ALL, TOKEN))
                    .segmentId();
            Writer writer = cluster.openWriter(container, segmentId, IMPORT_ID);
            cluster.append(container, writer.newAppend(1, "text"));
            cluster.await(imports.importMetadata(segmentId, 0, Metadata.NONE));

            assertThat(cluster.await(
                                    imports.beginImport("copy", 0, TOKEN, /* exclusive= */ false, OptionalLong.empty()))
                            .importOpen())
                    .isTrue();
            cluster.await(imports.importMetadata(segmentId, 0, EARLY_TIME));
            cluster.await(container.sealSegment(segmentId));

            assertThat(cluster.await(container.setRetention(segmentId, RetentionPolicy.KEEP_ALL))
                            .importOpen())
                    .isFalse();
            cluster.assertFailure(ErrorCode.SEGMENT_EXISTS, imports.importMetadata(segmentId, 0, Metadata.NONE));
            assertThat(cluster.await(container.findOffset(segmentId, 1_000_000)))
                    .isEqualTo(4);
        });
    }

    @Test
    void abandonedImportIsDeletedWithoutItsTokenAndListedAsUnfinished() {
        runScenario(UndoTest.CONFIG, cluster -> {
            Container container = cluster.openContainer("a");

            cluster.await(container.deleteSegment(
                    beginImport(cluster, container, "copy", 9).segmentId()));

            assertThat(cluster.await(container.getRemovals().listRecoverable("", 0))
                            .items())
                    .singleElement()
                    .returns(true, RemovalStore.Recoverable::importOpen);
        });
    }

    @Test
    void retriedCreationReturnsTheLimitsOfItsSegmentAfterTheDefaultsHaveChanged() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            SegmentInfo created = cluster.await(
                    container.getRules().createSegmentWithDefaults("trucks/1", TOKEN, OptionalLong.empty()));
            HoldTest.setRules(
                    cluster, container, new SegmentRule.Defaults("trucks/", LIMIT, /* deletesEmptySegments= */ false));

            assertThat(cluster.await(
                            container.getRules().createSegmentWithDefaults("trucks/1", TOKEN, OptionalLong.empty())))
                    .isEqualTo(created);
        });
    }

    @Test
    void retentionRemovesACopyWhoseBytesHaveAllExpired() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = beginCopy(cluster, container);
            cluster.append(container, writer.newAppend(1, "text"));
            finishCopy(cluster, container, writer, List.of(new CommitTime(4, 1)), LIMIT);

            cluster.sleepMillis(60_000);

            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
        });
    }

    /** The original's appends end at 4 and 12. The copy has a further extent end at 8. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retentionSplitsNoAppendOfTheOriginal(boolean compacted) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = beginCopy(cluster, container);
            appendExtents(cluster, container, writer, 3);
            finishCopy(
                    cluster,
                    container,
                    writer,
                    List.of(new CommitTime(4, 1), new CommitTime(12, 2)),
                    RetentionPolicy.KEEP_ALL);
            if (compacted) {
                cluster.await(container.compactNow());
            }
            assertThat(cluster.await(container.getRemovals().listCommitTimes(writer.segmentId(), 0)))
                    .extracting(CommitTime::endOffset)
                    .containsExactly(4L, 12L);

            cluster.await(container.setRetention(writer.segmentId(), new RetentionPolicy(0, 3)));
            cluster.sleepMillis(60_000);

            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    /** The original has one append. The repair copies the extent that ends at 4 from a damaged pack, or finds it without a row. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retentionSplitsNoAppendOfTheOriginalAfterARepair(boolean losesRows) {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container container = cluster.openContainer("a");
            Writer writer = beginCopy(cluster, container);
            var origin = new Attribute(new AttributeKey(-4, TOKEN), AttributeValue.ofLongs(8), Attribute.NEVER_EXPIRES);
            cluster.await(container
                    .getImports()
                    .importMetadata(writer.segmentId(), TOKEN, new Metadata(List.of(origin), 0, List.of())));
            cluster.await(container.checkpointNow());
            List<String> earlierKeys = cluster.findKeys("/table/");
            cluster.append(container, cluster.createSegment(container, "other").newAppend(1, "damaged"));
            appendExtents(cluster, container, writer, 2);
            if (!losesRows) {
                finishCopy(cluster, container, writer, List.of(new CommitTime(8, 1)), RetentionPolicy.KEEP_ALL);
                cluster.await(container.checkpointNow());
            }
            container.close();
            // The upload of a table merge may be in flight.
            cluster.sleepMillis(1000);
            if (losesRows) {
                cluster.getObjects().keySet().removeIf(key -> key.contains("/table/") && !earlierKeys.contains(key));
            } else {
                byte[] pack = requireNonNull(
                        cluster.getObjects().get(cluster.findKeys("/pack/").getFirst()));
                pack[new String(pack, ISO_8859_1).indexOf("damaged")] ^= 1;
            }
            cluster.repairContainer(buckets);
            cluster.reopenSuspendedSegments(buckets);
            if (losesRows) {
                cluster.adoptLostAndFound(buckets);
                cluster.reopenSuspendedSegments(buckets);
            }
            cluster.releaseRepairPin(buckets);
            Container repaired = cluster.openContainer("b");
            long segmentId = cluster.await(repaired.getSegmentInfo("copy")).segmentId();

            var policy = new RetentionPolicy(0, 3);
            cluster.await(
                    losesRows
                            ? repaired.getImports().finishImport(segmentId, TOKEN, /* seal= */ false, policy)
                            : repaired.setRetention(segmentId, policy));
            cluster.sleepMillis(60_000);

            assertThat(cluster.await(repaired.getSegmentInfo(segmentId)))
                    .returns(0L, SegmentInfo::startOffset)
                    .returns(8L, SegmentInfo::length);
            appendExtents(cluster, repaired, cluster.openWriter(repaired, segmentId, new UUID(0, 9)), 2);
            cluster.sleepMillis(60_000);
            assertThat(cluster.await(repaired.getSegmentInfo(segmentId)).startOffset())
                    .isEqualTo(12);
        });
    }

    /** The original has one append. Without rows and origin, the two extents of its copy equal two appends. */
    @Test
    void retentionSplitsNoAppendOfTheOriginalAfterTheLossOfAllRows() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container container = cluster.openContainer("a");
            Writer writer = beginCopy(cluster, container);
            appendExtents(cluster, container, writer, 2);
            finishCopy(cluster, container, writer, List.of(new CommitTime(8, 1)), RetentionPolicy.KEEP_ALL);
            cluster.await(container.collectNow());
            container.close();
            // The upload of a table merge may be in flight.
            cluster.sleepMillis(1000);
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
            cluster.repairContainer(buckets);
            cluster.adoptLostAndFound(buckets);
            cluster.reopenSuspendedSegments(buckets);
            cluster.releaseRepairPin(buckets);
            Container repaired = cluster.openContainer("b");
            long segmentId =
                    cluster.await(repaired.listSegments("", "", 1)).getFirst().segmentId();

            cluster.await(repaired.setRetention(segmentId, new RetentionPolicy(0, 3)));
            cluster.sleepMillis(60_000);

            SegmentInfo info = cluster.await(repaired.getSegmentInfo(segmentId));
            assertThat(info.length()).isEqualTo(8);
            KnownBug.expectFailure(
                    "bug-retention-splits-restored-append",
                    () -> assertThat(info.startOffset()).isZero());
        });
    }

    @Test
    void lookupByTimeIsExactBeforeTheReplacedRowsAreMerged() {
        int extentCount = 12;
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            // These rows keep the small table of the import from being merged with the older one.
            IntStream.range(0, 2000)
                    .mapToObj(index -> container.createSegment("other/" + index, RetentionPolicy.KEEP_ALL, 0))
                    .toList()
                    .forEach(cluster::await);
            Writer writer = beginCopy(cluster, container);
            appendExtents(cluster, container, writer, extentCount);
            List<CommitTime> times = IntStream.rangeClosed(1, extentCount)
                    .mapToObj(index -> new CommitTime(4L * index, 60_000L * index))
                    .toList();
            finishCopy(cluster, container, writer, times, RetentionPolicy.KEEP_ALL);

            for (CommitTime time : times) {
                assertThat(cluster.await(container.findOffset(writer.segmentId(), time.timeMillis() - 30_000)))
                        .isEqualTo(time.endOffset() - 4);
            }
            assertThat(cluster.await(container.findOffset(writer.segmentId(), 60_000L * (extentCount + 1))))
                    .isEqualTo(4L * extentCount);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyRecognizesTheResendsOfTheWritersOfItsOriginal(boolean checkpointed) {
        runScenario(UndoTest.CONFIG, cluster -> {
            Container first = cluster.openContainer("a");
            Writer original = cluster.createSegment(first, "original");
            cluster.append(first, original.newAppend(1, "te"));
            cluster.append(first, original.newAppend(2, "xt"));
            var key = new WriterKey(original.segmentId(), original.writerId());
            AppendDigest digest = cluster.await(first.openWriters(List.of(key), 9))
                    .getFirst()
                    .getOrThrow()
                    .digest();
            cluster.await(first.deleteSegment(original.segmentId()));
            cluster.await(first.checkpointNow());
            RemovalStore removals = first.getRemovals();
            assertThat(cluster.await(removals.exportWriters(original.segmentId(), 2, Optional.empty())))
                    .isEmpty();
            assertThat(cluster.await(removals.exportWriters(original.segmentId(), 4, Optional.of(key.writerId()))))
                    .isEmpty();
            var writers = Metadata.ofWriters(
                    cluster.await(removals.exportWriters(original.segmentId(), 4, Optional.empty())));

            Writer copy = beginCopy(cluster, first);
            cluster.assertFailure(
                    ErrorCode.OFFSET_OUT_OF_RANGE, first.getImports().importMetadata(copy.segmentId(), TOKEN, writers));
            cluster.append(first, copy.newAppend(1, "text"));
            cluster.await(first.getImports().importMetadata(copy.segmentId(), TOKEN, writers));
            cluster.await(first.getImports().importMetadata(copy.segmentId(), TOKEN, writers));
            finishCopy(cluster, first, copy, List.of(), RetentionPolicy.KEEP_ALL);
            if (checkpointed) {
                cluster.await(first.checkpointNow());
            }

            Container container = cluster.openContainer("b");
            OpenedWriter opened = cluster.await(container.openWriters(List.of(key.withSegmentId(copy.segmentId())), 10))
                    .getFirst()
                    .getOrThrow();
            assertThat(opened.digest()).isEqualTo(digest);
            var resumed = new Writer(copy.segmentId(), key.writerId(), opened.generation());
            assertThat(cluster.append(container, resumed.newAppend(2, "xt"))).isEqualTo(2);
            assertThat(cluster.append(container, resumed.newAppend(3, "more"))).isEqualTo(4);
            cluster.await(container.checkpointNow());
            assertThat(cluster.append(container, resumed.newAppend(1, "te"))).isZero();
            assertThat(cluster.readAll(container, resumed)).isEqualTo("textmore");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void continuedImportReplacesTheWritersOfItsFirstRun(boolean checkpointsFirstRun, boolean checkpointsSecondRun) {
        runScenario(UndoTest.CONFIG, cluster -> {
            Container first = cluster.openContainer("a");
            Writer original = cluster.createSegment(first, "original");
            Writer copy = beginCopy(cluster, first);
            List<Metadata> exports = new ArrayList<>();
            for (int run = 1; run <= 2; run++) {
                cluster.append(first, original.newAppend(run, "ab"));
                cluster.await(first.checkpointNow());
                exports.add(Metadata.ofWriters(cluster.await(
                        first.getRemovals().exportWriters(original.segmentId(), 2L * run, Optional.empty()))));
            }
            for (int run = 1; run <= 2; run++) {
                cluster.append(first, copy.newAppend(run, "ab"));
                cluster.await(first.getImports().importMetadata(copy.segmentId(), TOKEN, exports.get(run - 1)));
                if (run == 1 ? checkpointsFirstRun : checkpointsSecondRun) {
                    cluster.await(first.checkpointNow());
                }
            }
            finishCopy(cluster, first, copy, List.of(), RetentionPolicy.KEEP_ALL);

            Container container = cluster.openContainer("b");
            Writer resumed = cluster.openWriter(container, copy.segmentId(), original.writerId());
            assertThat(cluster.append(container, resumed.newAppend(2, "ab"))).isEqualTo(2);
            assertThat(cluster.append(container, resumed.newAppend(3, "more"))).isEqualTo(4);
            cluster.await(container.checkpointNow());
            assertThat(cluster.append(container, resumed.newAppend(1, "ab"))).isZero();
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void malformedEntryOfTheEventTimeIndexIsRefused() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            var entry = new Attribute(new AttributeKey(-1, 0), AttributeValue.ofLongs(1), Attribute.NEVER_EXPIRES);

            cluster.assertFailure(
                    ErrorCode.INVALID_ARGUMENT,
                    container
                            .getImports()
                            .importMetadata(
                                    beginCopy(cluster, container).segmentId(),
                                    TOKEN,
                                    new Metadata(List.of(entry), 0, List.of())));
        });
    }

    /** Each renewal is still in the log when retention, which reads the tables, finds that the period has elapsed. */
    @Test
    void confirmedRenewalPostponesTheEndOfAGracePeriod() {
        long graceMillis = UndoTest.CONFIG.gc().gracePeriod().toMillis();
        runScenario(UndoTest.CONFIG, cluster -> {
            Container container = cluster.openContainer("a");
            long segmentId =
                    HoldTest.createWithText(cluster, container, "trucks/1").segmentId();
            cluster.await(container.deleteSegment(segmentId));
            for (int round = 0; round < 3; round++) {
                cluster.sleepMillis(graceMillis - 1000);
                assertThat(cluster.await(container.getRemovals().renewGracePeriods(segmentId)))
                        .hasMillis(graceMillis);
            }

            Container successor = cluster.openContainer("b");
            cluster.sleepMillis(graceMillis - 60_000);
            assertThat(UndoTest.readRecoverable(cluster, successor, segmentId, 0))
                    .isEqualTo("text");
            assertThat(cluster.runFsck().problems()).isEmpty();

            cluster.sleepMillis(180_000);
            cluster.assertFailure(
                    ErrorCode.SEGMENT_NOT_FOUND, successor.getRemovals().renewGracePeriods(segmentId));
        });
    }

    static Writer beginCopy(TestCluster cluster, Container container) {
        return cluster.openWriter(
                container, beginImport(cluster, container, "copy", 0).segmentId(), IMPORT_ID);
    }

    static void appendExtents(TestCluster cluster, Container container, Writer writer, int extentCount) {
        for (int sequence = 1; sequence <= extentCount; sequence++) {
            cluster.append(container, writer.newAppend(sequence, "text"));
            cluster.await(container.checkpointNow());
        }
    }

    static void finishCopy(
            TestCluster cluster, Container container, Writer writer, List<CommitTime> times, RetentionPolicy policy) {
        cluster.await(
                container.getImports().importMetadata(writer.segmentId(), TOKEN, new Metadata(List.of(), 0, times)));
        cluster.await(container.getImports().finishImport(writer.segmentId(), TOKEN, /* seal= */ false, policy));
    }

    static SegmentInfo beginImport(TestCluster cluster, Container container, String name, long startOffset) {
        return cluster.await(container
                .getImports()
                .beginImport(name, startOffset, TOKEN, /* exclusive= */ true, OptionalLong.empty()));
    }
}
