package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.SegmentImports.CommitTime;
import io.epochstore.core.api.SegmentImports.Metadata;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    static SegmentInfo beginImport(TestCluster cluster, Container container, String name, long startOffset) {
        return cluster.await(container
                .getImports()
                .beginImport(name, startOffset, TOKEN, /* exclusive= */ true, OptionalLong.empty()));
    }
}
