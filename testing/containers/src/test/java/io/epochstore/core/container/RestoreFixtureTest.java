package io.epochstore.core.container;

import static io.epochstore.core.container.SegmentImportTest.TOKEN;
import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.PositionReports;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.repair.fsck.Problem;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Like {@link FixtureBucketTest}, for the origins of copies in the tables and in the live log, the pin of an unproved import, ancestor
 * links, the counter of unproved rules, and a position report.
 */
class RestoreFixtureTest {
    private static final String FILE_NAME = "restore.txt";
    private static final List<String> COPY_NAMES = List.of("tables/copy", "log/copy");
    private static final long REPAIR_PIN_ID = 1000;
    private static final Attribute ORIGIN = new Attribute(
            new AttributeKey(-4, TOKEN),
            AttributeValue.wrap(Bytes.concat(Longs.toByteArray(4), "source".getBytes(UTF_8))),
            Attribute.NEVER_EXPIRES);

    @ParameterizedTest
    @ValueSource(ints = {10, 11, 12})
    void storedRestoreKeepsItsRecords(int formatVersion) {
        runScenario(cluster -> {
            cluster.getObjects().putAll(ObjectArchive.readObjects(formatVersion, FILE_NAME));

            assertContent(cluster);
        });
    }

    @Test
    void currentCodeWritesAnEquivalentBucket() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            writeBucket(cluster);
            ObjectArchive.writeCandidate(FILE_NAME, cluster.getObjects());

            assertContent(cluster);
        });
    }

    private static void writeBucket(TestCluster cluster) {
        Container original = cluster.openContainer("original");
        createCopy(cluster, original, COPY_NAMES.getFirst());
        original.close();

        HistoryFixture.acceptRestore(cluster);
        Container imported = HistoryFixture.importAndStartOpening(cluster, "imported");
        cluster.await(imported.checkpointNow());
        cluster.await(imported.handOff());
        restoreTables(cluster);

        Container restored = cluster.openContainer("restored");
        createCopy(cluster, restored, COPY_NAMES.getLast());
        restored.close();
        cluster.sleepMillis(1000);
        new PositionReports(HistoryFixture.openStore(cluster), cluster.environment)
                .createReport(readEpochStart(cluster));
    }

    private static void createCopy(TestCluster cluster, Container container, String name) {
        long segmentId =
                SegmentImportTest.beginImport(cluster, container, name, 0).segmentId();
        cluster.append(
                container,
                cluster.openWriter(container, segmentId, SegmentImportTest.IMPORT_ID)
                        .newAppend(1, "text"));
        SegmentImports imports = container.getImports();
        cluster.await(
                imports.importMetadata(segmentId, TOKEN, new SegmentImports.Metadata(List.of(ORIGIN), 0, List.of())));
        cluster.await(imports.finishImport(segmentId, TOKEN, /* seal= */ false, RetentionPolicy.KEEP_ALL));
    }

    /** Continues the tables in a store that has only their chunks, and adds the rows of a repair that may have lost a hold. */
    private static void restoreTables(TestCluster cluster) {
        JournalState journal = readJournal(cluster);
        cluster.sleepMillis(1000);
        cluster.getObjects().keySet().removeIf(key -> !key.matches(".*/(table|pack|segment)/.*"));
        NewHistory history =
                NewHistory.begin(HistoryFixture.openStore(cluster), cluster.environment, "tool", journal.epoch());
        var _ = history.commit(journal.tables(), journal.epoch(), IdRenewal.ALL, rows -> {
            rows.putCounter(Counter.RULES_UNPROVED, 1);
            rows.putPin(PinRow.of(
                    REPAIR_PIN_ID,
                    PinRow.Holder.REPAIR,
                    new PinSelector.EarlierEpochs(history.getFirstEpoch() + 1),
                    "objects from before a repair",
                    cluster.environment.clock().currentTimeMillis()));
        });
    }

    private static JournalState readJournal(TestCluster cluster) {
        return new Takeover(HistoryFixture.openStore(cluster), cluster.environment)
                .recoverReadOnly(TakeoverHint.NONE)
                .orElseThrow()
                .journal();
    }

    /** Returns the position at which the latest epoch began. */
    private static TakeoverHint readEpochStart(TestCluster cluster) {
        long epoch = readJournal(cluster).epoch();
        EpochRecord record =
                EpochRecord.read(HistoryFixture.openStore(cluster), epoch).orElseThrow();
        return new TakeoverHint(epoch, 0, 0, record.attemptId());
    }

    private static void assertContent(TestCluster cluster) {
        ContainerStore store = HistoryFixture.openStore(cluster);
        TakeoverHint position = readEpochStart(cluster);
        assertThat(PositionReports.readPosition(
                        store, FenceKey.ofPositionReport(store.containerId(), position.epoch())))
                .contains(position);
        EpochRecord firstRecord = EpochRecord.read(store, position.epoch() - 1).orElseThrow();
        assertThat(firstRecord.historyLink().inheritance().orElseThrow().ancestorLinks())
                .singleElement()
                .satisfies(link -> assertThat(link.forkLengths().values()).containsExactly(4L));

        Container container = cluster.openContainer("new");
        for (String name : COPY_NAMES) {
            long segmentId = cluster.await(container.getSegmentInfo(name)).segmentId();
            assertThat(cluster.readText(container, segmentId, 0, Long.MAX_VALUE))
                    .isEqualTo("text");
            cluster.await(container.checkpointNow());
            assertThat(cluster.await(container.getRemovals().exportAttributes(segmentId, 4, Optional.empty())))
                    .containsExactly(ORIGIN);
            assertThat(cluster.assertFailure(ErrorCode.SEGMENT_HELD, container.deleteSegment(segmentId)))
                    .hasMessageContaining("may have lost a hold");
        }
        assertThat(cluster.runFsck().problems()).extracting(Problem::type).containsExactly(Problem.Type.UNPROVED);
        HistoryFixture.acceptUnprovedCopy(cluster, container);
        assertThat(cluster.runFsck().problems()).isEmpty();
    }
}
