package io.epochstore.core.container;

import static io.epochstore.core.container.SegmentImportTest.TOKEN;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports.CommitTime;
import io.epochstore.core.api.SegmentImports.Metadata;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.core.format.metadata.WriterRow;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Like {@link FixtureBucketTest}, for open imports, imported writers and renewed grace periods, each in the tables and in the live log, and a split append. */
class ImportFixtureTest {
    private static final String FILE_NAME = "imports.txt";
    private static final List<String> PREFIXES = List.of("tables/", "log/");
    private static final WriterProgress WRITER = new WriterProgress(
            new UUID(1, 2),
            7,
            new AppendDigest(6, -5),
            ImmutableLongArray.of(200),
            ImmutableLongArray.of(WriterRow.computeFingerprint(4, -3)));

    @ParameterizedTest
    @ValueSource(ints = {9, 10, 11, 12})
    void storedImportsContinue(int formatVersion) {
        runScenario(UndoTest.CONFIG, cluster -> {
            cluster.getObjects().putAll(ObjectArchive.readObjects(formatVersion, FILE_NAME));

            assertContent(cluster);
        });
    }

    @Test
    void currentCodeWritesAnEquivalentBucket() {
        runScenario(UndoTest.CONFIG, 1, cluster -> {
            Container container = cluster.openContainer("a");
            changeSegments(cluster, container, PREFIXES.getFirst());
            Writer copy = SegmentImportTest.beginCopy(cluster, container);
            SegmentImportTest.appendExtents(cluster, container, copy, 2);
            SegmentImportTest.finishCopy(
                    cluster, container, copy, List.of(new CommitTime(8, 1)), RetentionPolicy.KEEP_ALL);
            changeSegments(cluster, container, PREFIXES.getLast());
            container.close();
            ObjectArchive.writeCandidate(FILE_NAME, cluster.getObjects());

            assertContent(cluster);
        });
    }

    private static void changeSegments(TestCluster cluster, Container container, String prefix) {
        long segmentId = SegmentImportTest.beginImport(cluster, container, prefix + "exclusive", 200)
                .segmentId();
        cluster.append(
                container,
                cluster.openWriter(container, segmentId, SegmentImportTest.IMPORT_ID)
                        .newAppend(1, "text"));
        cluster.await(container.getImports().importMetadata(segmentId, TOKEN, Metadata.ofWriters(List.of(WRITER))));
        cluster.await(container
                .getImports()
                .beginImport(prefix + "shared", 0, TOKEN, /* exclusive= */ false, OptionalLong.empty()));
        long deletedId = cluster.createSegment(container, prefix + "deleted").segmentId();
        cluster.await(container.deleteSegment(deletedId));
        cluster.await(container.getRemovals().renewGracePeriods(deletedId));
    }

    private static void assertContent(TestCluster cluster) {
        Container container = cluster.openContainer("new");
        long copyId = cluster.await(container.getSegmentInfo("copy")).segmentId();
        assertThat(cluster.await(container.getRemovals().listCommitTimes(copyId, 0)))
                .extracting(CommitTime::endOffset)
                .containsExactly(8L);
        for (String prefix : PREFIXES) {
            SegmentInfo exclusive = cluster.await(container.getSegmentInfo(prefix + "exclusive"));
            cluster.assertFailure(ErrorCode.SEGMENT_SUSPENDED, container.sealSegment(exclusive.segmentId()));
            assertThat(cluster.readText(container, exclusive.segmentId(), 200, 4))
                    .isEqualTo("text");
            assertThat(cluster.await(
                            container.getRemovals().exportWriters(exclusive.segmentId(), 204, Optional.empty())))
                    .contains(WRITER);
            long sharedId =
                    cluster.await(container.getSegmentInfo(prefix + "shared")).segmentId();
            assertThat(cluster.await(container.sealSegment(sharedId)).importOpen())
                    .isTrue();
            assertThat(cluster.await(container.getRemovals().listRecoverable(prefix, 0))
                            .items())
                    .singleElement()
                    .satisfies(segment -> assertThat(
                                    segment.removals().getFirst().graceMillis())
                            .isGreaterThan(UndoTest.CONFIG.gc().gracePeriod().toMillis()));
        }
        assertThat(cluster.runFsck().problems()).isEmpty();
    }
}
