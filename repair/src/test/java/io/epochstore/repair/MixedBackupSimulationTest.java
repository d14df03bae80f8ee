package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.repair.fsck.Problem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Imports a seeded mixture of two backups of one history, as if two buckets differed in age, and repairs it twice.
 * {@code -Depochstore.repair.seeds=N} runs N mixtures, from {@code -Depochstore.repair.firstSeed}.
 */
class MixedBackupSimulationTest {
    /** An earlier repair dropped stored bytes for the last two. */
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("epochstore.repair.firstSeed", 0);
        return LongStream.concat(
                LongStream.range(firstSeed, firstSeed + Long.getLong("epochstore.repair.seeds", 100)),
                LongStream.of(391, 980));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void repairKeepsEveryStoredByteAndLaterAddsNone(long seed) {
        RepairCluster.runScenario(
                seed, new RepairCluster.Layout(1, 0), cluster -> new Scenario(cluster, seed).checkRestore());
    }

    private static final class Scenario {
        private final RepairCluster cluster;
        private final SplittableRandom random;

        /** By stored id. */
        private final Map<Long, String> contents = new TreeMap<>();

        private RepairCluster.Node owner;
        private Lineage lineage = Lineage.ROOT;
        private int operationCount;
        private String description;

        Scenario(RepairCluster cluster, long seed) {
            this.cluster = cluster;
            description = "seed " + seed;
            random = new SplittableRandom(seed);
            owner = cluster.startServingNode();
        }

        void checkRestore() {
            Set<Long> olderIds = restoreMixture();
            List<ChunkExtent> storedExtents = listStoredExtents();
            cluster.beginImport();
            repairAndAdopt();

            Map<Long, RangeSet<Long>> readable = checkContents();
            storedExtents.forEach(extent -> assertReadable(
                    readable, extent.segmentId(), Range.closedOpen(extent.startOffset(), extent.getEndOffset())));
            assertThat(listSegments())
                    .as("segments that keep an id of the original in %s", description)
                    .noneMatch(info -> contents.containsKey(info.segmentId()));
            assertThat(listSegments())
                    .as("empty segments without a name in %s", description)
                    .noneMatch(info -> info.length() == 0
                            && !olderIds.contains(toStoredId(info))
                            && info.name().startsWith("lost+found/"));

            continueRestoredHistory();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
            repairAndAdopt();

            Map<Long, RangeSet<Long>> laterReadable = checkContents();
            readable.forEach(
                    (id, ranges) -> ranges.asRanges().forEach(range -> assertReadable(laterReadable, id, range)));
        }

        /** Returns the ids in the older backup. */
        private Set<Long> restoreMixture() {
            appendToSegments(3);
            cluster.await(owner.container().checkpointNow());
            if (random.nextBoolean()) {
                appendToSegments(1);
            }
            cluster.sleepMillis(1000);
            Map<String, byte[]> older = new TreeMap<>(cluster.getObjects());
            Set<Long> olderIds = Set.copyOf(contents.keySet());
            continueHistory(random.nextInt(1, 5));
            mixBackups(older, new TreeMap<>(cluster.getObjects()));
            description += ", objects " + cluster.getObjects().keySet();
            return olderIds;
        }

        private void continueHistory(int lastEpoch) {
            for (int epoch = 1; epoch < lastEpoch; epoch++) {
                if (random.nextBoolean()) {
                    appendToSegments(1);
                    cluster.await(owner.container().collectNow());
                }
                replaceOwner();
            }
            appendToSegments(1);
            cluster.await(owner.container().compactNow());
            cluster.await(owner.container().collectNow());
            stopOwner();
        }

        private void repairAndAdopt() {
            var conservation = new ByteConservation(cluster);
            description += ", reports " + cluster.runRepair();
            conservation.checkStore(_ -> false);
            description += cluster.commitDecision(new Decision.Adopt(_ -> true));
            conservation.checkStore(_ -> false);
            replaceOwner();
            assertThat(cluster.runFsck().problems())
                    .as("problems in %s", description)
                    .allMatch(problem -> problem.type() == Problem.Type.UNPROVED);
            cluster.await(owner.container().getPins().releasePin(PinRow.UNPROVED_COPY_ID));
        }

        /** Appends other bytes at the offsets that the copy lacks. */
        private void continueRestoredHistory() {
            cluster.commitDecision(
                    new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false));
            replaceOwner();
            Map<Long, String> acknowledged = Map.copyOf(contents);
            contents.clear();
            for (SegmentInfo info : listSegments()) {
                contents.put(
                        toStoredId(info),
                        acknowledged.getOrDefault(toStoredId(info), "").substring(0, (int) info.length()));
            }
            appendToSegments(1);
            cluster.await(owner.container().collectNow());
            cluster.await(owner.container().auditNow(Format.FIRST_EPOCH));
            cluster.await(owner.container().collectNow());
            assertThat(cluster.runFsck().problems())
                    .as("problems after the audit in %s", description)
                    .isEmpty();
            stopOwner();
        }

        private void assertReadable(Map<Long, RangeSet<Long>> readable, long storedId, Range<Long> range) {
            assertThat(readable.getOrDefault(storedId, TreeRangeSet.create()).encloses(range))
                    .as("whether %s of segment %s is readable in %s", range, storedId, description)
                    .isTrue();
        }

        private List<SegmentInfo> listSegments() {
            return cluster.await(owner.container().listSegments("", "", 100));
        }

        private long toStoredId(SegmentInfo info) {
            return lineage.toStoredId(info.segmentId());
        }

        /** Each chunk has its own bucket. An epoch's record shares one with its first journal slot, and its other slots share one. */
        private void mixBackups(Map<String, byte[]> older, Map<String, byte[]> newer) {
            Map<Object, Boolean> isOlderByGroup = new HashMap<>();
            for (String text : Sets.union(older.keySet(), newer.keySet())) {
                ChunkKey key = ChunkKey.parse(text).orElseThrow();
                Object group = switch (key) {
                    case PackKey _, SegmentChunkKey _, TableKey _, EpochKey _ -> key;
                    case JournalKey slot
                    when slot.offset() == JournalState.FIRST_SLOT -> new EpochKey(key.containerId(), key.epoch());
                    default -> key.epoch();
                };
                boolean isOlder = isOlderByGroup.computeIfAbsent(group, _ -> random.nextBoolean());
                cluster.getObjects().compute(text, (_, _) -> (isOlder ? older : newer).get(text));
            }
        }

        private List<ChunkExtent> listStoredExtents() {
            var reader = new ChunkReader(cluster.openStore(), cluster.environment.scheduler());
            return cluster.getObjects().keySet().stream()
                    .flatMap(text -> ChunkKey.parse(text).stream())
                    .filter(key -> key instanceof PackKey || key instanceof SegmentChunkKey)
                    .flatMap(key -> reader.readFooter(key).stream())
                    .toList();
        }

        /** Asserts that each stored segment has only bytes of {@code contents}, and returns their readable ranges by stored id. */
        private Map<Long, RangeSet<Long>> checkContents() {
            Map<Long, RangeSet<Long>> readable = new TreeMap<>();
            MetadataView rows = cluster.recoverVersion().metadata();
            for (SegmentInfo info : listSegments()) {
                long storedId = toStoredId(info);
                RangeSet<Long> ranges =
                        TreeRangeSet.create(List.of(Range.closedOpen(info.startOffset(), info.length())));
                rows.scanExtents(storedId, 0)
                        .filter(ExtentRow::isLost)
                        .forEach(row -> ranges.remove(Range.closedOpen(row.startOffset(), row.getEndOffset())));
                readable.put(storedId, ranges);
                assertThat(contents)
                        .as("origin of segment %s in %s", storedId, description)
                        .containsKey(storedId);
                String expected = contents.getOrDefault(storedId, "");
                assertThat(info.length())
                        .as("length of %s in %s", storedId, description)
                        .isLessThanOrEqualTo(expected.length());
                for (Range<Long> range : ranges.asRanges()) {
                    assertThat(cluster.readText(
                                    owner.container(), info.segmentId(), range.lowerEndpoint(), range.upperEndpoint()))
                            .as("bytes of %s in %s", storedId, description)
                            .isEqualTo(expected.substring(
                                    range.lowerEndpoint().intValue(),
                                    range.upperEndpoint().intValue()));
                }
            }
            return readable;
        }

        private void appendToSegments(int newSegmentCount) {
            for (int index = 0; index < newSegmentCount; index++) {
                contents.put(
                        toStoredId(cluster.await(owner.container()
                                .createSegment("segment-" + operationCount++, RetentionPolicy.KEEP_ALL, 0))),
                        "");
            }
            List.copyOf(contents.keySet()).forEach(this::appendToSegment);
        }

        private void appendToSegment(long storedId) {
            Container container = owner.container();
            String text = "<" + operationCount++ + ">";
            var writer =
                    new ModelSegment.Writer(new WriterKey(lineage.toPublicId(storedId), new UUID(0, operationCount)));
            long generation = cluster.openWriter(container, writer.key).generation();
            cluster.await(RepairCluster.startAppend(container, writer.newAppend(generation, 1, text)));
            contents.merge(storedId, text, String::concat);
        }

        private void stopOwner() {
            owner.process().kill();
            cluster.sleepMillis(1000);
        }

        private void replaceOwner() {
            stopOwner();
            if (cluster.getObjects().keySet().stream().anyMatch(key -> key.startsWith(HistoryRecords.KEY_PREFIX))) {
                lineage = Lineage.load(cluster.recoverVersion().metadata());
            }
            owner = cluster.startServingNode();
        }
    }
}
