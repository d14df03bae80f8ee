package io.epochstore.core.tools.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ListedEpoch;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.tools.fsck.Problem;
import io.epochstore.knownbug.KnownBug;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores a seeded mixture of two backups of one history, as if two buckets differed in age, and repairs it twice.
 * {@code -Depochstore.repair.seeds=N} runs N mixtures, from {@code -Depochstore.repair.firstSeed}.
 */
class MixedBackupSimulationTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("epochstore.repair.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("epochstore.repair.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void repairKeepsEveryStoredByteOfTheOlderBackupAndLaterAddsNone(long seed) {
        RepairCluster.runScenario(
                seed, new RepairCluster.Layout(1, 0), cluster -> new Scenario(cluster, seed).checkRestore());
    }

    @ParameterizedTest
    @ValueSource(longs = {391, 980})
    void repairKeepsEveryStoredByteOfTheOlderBackup(long seed) {
        RepairCluster.runScenario(seed, new RepairCluster.Layout(1, 0), cluster -> {
            var scenario = new Scenario(cluster, seed);
            scenario.restoreAndRepair();
            Map<Long, RangeSet<Long>> readable = scenario.checkContents();

            KnownBug.expectFailure(
                    "bug-repair-drops-restored-bytes", () -> scenario.assertStoredBytesReadable(readable));
        });
    }

    private static final class Scenario {
        private final RepairCluster cluster;
        private final long seed;
        private final SplittableRandom random;
        private final Map<Long, String> contents = new TreeMap<>();
        private Map<Long, String> olderContents = Map.of();
        private List<ChunkExtent> storedExtents = List.of();
        private RepairCluster.Node owner;
        private int operationCount;
        private String description = "";

        Scenario(RepairCluster cluster, long seed) {
            this.cluster = cluster;
            this.seed = seed;
            random = new SplittableRandom(seed);
            owner = cluster.startServingNode();
        }

        void checkRestore() {
            restoreAndRepair();

            Map<Long, RangeSet<Long>> readable = checkContents();
            assertStoredBytesReadable(readable);
            assertThat(listSegments())
                    .as("empty segments of the discarded history in %s", description)
                    .noneMatch(info -> info.length() == 0
                            && !olderContents.containsKey(info.segmentId())
                            && info.name().startsWith("lost+found/"));

            discardUnrestoredContents();
            loseTablesAndRepair();

            Map<Long, RangeSet<Long>> laterReadable = checkContents();
            readable.forEach(
                    (id, ranges) -> ranges.asRanges().forEach(range -> assertReadable(laterReadable, id, range)));
        }

        void restoreAndRepair() {
            appendToSegments(3);
            cluster.await(owner.container().checkpointNow());
            if (random.nextBoolean()) {
                appendToSegments(1);
            }
            cluster.sleepMillis(1000);
            Map<String, byte[]> older = new TreeMap<>(cluster.getObjects());
            olderContents = Map.copyOf(contents);
            int lastEpoch = random.nextInt(1, 5);
            cluster.hasOneHistory = lastEpoch > 2;
            continueHistory(lastEpoch);
            mixBackups(older, new TreeMap<>(cluster.getObjects()));
            storedExtents = listStoredExtents();
            description = "seed " + seed + ", objects " + cluster.getObjects().keySet();

            acceptAndRepair(lastEpoch);
        }

        void assertStoredBytesReadable(Map<Long, RangeSet<Long>> readable) {
            for (ChunkExtent extent : storedExtents) {
                long endOffset = Math.min(
                        olderContents.getOrDefault(extent.segmentId(), "").length(), extent.getEndOffset());
                if (extent.startOffset() < endOffset) {
                    assertReadable(readable, extent.segmentId(), Range.closedOpen(extent.startOffset(), endOffset));
                }
            }
        }

        private void continueHistory(int lastEpoch) {
            for (int epoch = 1; epoch < lastEpoch; epoch++) {
                if (random.nextBoolean()) {
                    appendToSegments(1);
                    cluster.await(owner.container().collectNow());
                }
                replaceOwner(TakeoverHint.NONE);
            }
            appendToSegments(1);
            cluster.await(owner.container().compactNow());
            cluster.await(owner.container().collectNow());
            stopOwner();
        }

        /** The first takeover precedes the repair in half of the runs, and may find damage. */
        private void acceptAndRepair(int lastEpoch) {
            TakeoverHint hint =
                    TakeoverHint.NONE.withListedEpoch(new ListedEpoch(lastEpoch + 1L, /* restoreAccepted= */ true));
            if (random.nextBoolean()) {
                owner = cluster.startNode(hint);
                cluster.sleepMillis(15_000);
                if (owner.container().getStatus().hint().isEvidence()) {
                    hint = TakeoverHint.NONE;
                }
                stopOwner();
            }
            description += ", reports " + cluster.runRepair();
            replaceOwner(hint);
            assertThat(cluster.runFsck().problems())
                    .as("problems in %s", description)
                    .allMatch(problem -> problem.type() == Problem.Type.LEAKED);
        }

        private void discardUnrestoredContents() {
            Map<Long, String> acknowledged = Map.copyOf(contents);
            contents.clear();
            listSegments()
                    .forEach(info -> contents.put(
                            info.segmentId(),
                            acknowledged.getOrDefault(info.segmentId(), "").substring(0, (int) info.length())));
        }

        private void loseTablesAndRepair() {
            appendToSegment(createSegment());
            cluster.await(owner.container().collectNow());
            cluster.await(owner.container().auditNow(Format.FIRST_EPOCH));
            cluster.await(owner.container().collectNow());
            assertThat(cluster.runFsck().problems())
                    .as("problems after the audit in %s", description)
                    .isEmpty();
            stopOwner();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
            description += ", later reports " + cluster.runRepair();
            replaceOwner(TakeoverHint.NONE);
        }

        private void assertReadable(Map<Long, RangeSet<Long>> readable, long segmentId, Range<Long> range) {
            assertThat(readable.getOrDefault(segmentId, TreeRangeSet.create()).encloses(range))
                    .as("whether %s of segment %s is readable in %s", range, segmentId, description)
                    .isTrue();
        }

        private List<SegmentInfo> listSegments() {
            return cluster.await(owner.container().listSegments("", "", 100));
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

        /** Asserts that each stored segment has only bytes of {@code contents}, and returns their readable ranges. */
        private Map<Long, RangeSet<Long>> checkContents() {
            Map<Long, RangeSet<Long>> readable = new TreeMap<>();
            for (SegmentInfo info : listSegments()) {
                RangeSet<Long> ranges = findReadableRanges(info);
                readable.put(info.segmentId(), ranges);
                assertThat(contents)
                        .as("origin of segment %s in %s", info.segmentId(), description)
                        .containsKey(info.segmentId());
                String expected = contents.getOrDefault(info.segmentId(), "");
                assertThat(info.length())
                        .as("length of %s in %s", info.segmentId(), description)
                        .isLessThanOrEqualTo(expected.length());
                for (Range<Long> range : ranges.asRanges()) {
                    assertThat(cluster.readText(
                                    owner.container(), info.segmentId(), range.lowerEndpoint(), range.upperEndpoint()))
                            .as("bytes of %s in %s", info.segmentId(), description)
                            .isEqualTo(expected.substring(
                                    range.lowerEndpoint().intValue(),
                                    range.upperEndpoint().intValue()));
                }
            }
            return readable;
        }

        private RangeSet<Long> findReadableRanges(SegmentInfo info) {
            RangeSet<Long> ranges = TreeRangeSet.create(List.of(Range.closedOpen(info.startOffset(), info.length())));
            cluster.recoverVersion()
                    .metadata()
                    .scanExtents(info.segmentId(), 0)
                    .filter(row -> row.isLost())
                    .forEach(row -> ranges.remove(Range.closedOpen(row.startOffset(), row.getEndOffset())));
            return ranges;
        }

        private void appendToSegments(int newSegmentCount) {
            for (int index = 0; index < newSegmentCount; index++) {
                createSegment();
            }
            List.copyOf(contents.keySet()).forEach(this::appendToSegment);
        }

        private long createSegment() {
            long segmentId = cluster.await(
                            owner.container().createSegment("segment-" + operationCount++, RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            contents.put(segmentId, "");
            return segmentId;
        }

        private void appendToSegment(long segmentId) {
            Container container = owner.container();
            String text = "<" + operationCount++ + ">";
            var writer = new ModelSegment.Writer(new WriterKey(segmentId, new UUID(0, operationCount)));
            long generation = cluster.openWriter(container, writer.key).generation();
            cluster.await(RepairCluster.startAppend(container, writer.newAppend(generation, 1, text)));
            contents.merge(segmentId, text, String::concat);
        }

        private void stopOwner() {
            owner.process().kill();
            cluster.sleepMillis(1000);
        }

        private void replaceOwner(TakeoverHint hint) {
            stopOwner();
            owner = cluster.startNode(hint);
            cluster.waitForState(owner, ContainerStatus.State.SERVING);
        }
    }
}
