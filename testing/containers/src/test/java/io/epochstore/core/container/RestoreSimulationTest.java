package io.epochstore.core.container;

import static io.epochstore.core.container.HistoryFixture.copyObjects;
import static io.epochstore.core.container.HistoryFixture.restoreObjects;
import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.repair.fsck.Problem;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Restores copies of a busy container at random, also copies of earlier restores and of discarded histories. Imports are
 * interrupted and run concurrently, and no takeover has a hint.
 *
 * <ul>
 *   <li>No chunk key ever has two contents, and no id names two segments.
 *   <li>Every id that a client has ever had returns only bytes that were acknowledged under it, or {@code HISTORY_DIVERGED}.
 *   <li>An atomic copy needs no repair, and has every append that was acknowledged before it.
 * </ul>
 */
class RestoreSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("epochstore.restore.seeds", 25);
    private static final int RESTORE_COUNT = 4;

    @Test
    void restoresShareNoKeyOrPosition() {
        TestCluster.runScenario(ContainerConfig.DEFAULT, SEED_COUNT, cluster -> new Run(cluster).runRestores());
    }

    /** What a client has recorded under one public id. */
    private record Segment(String name, StringBuilder text) {}

    /** {@code textByName} is present for an atomic copy. */
    private record Copy(Map<String, byte[]> objects, Optional<Map<String, String>> textByName) {}

    private static final class Run {
        private final TestCluster cluster;
        private final RandomGenerator random;
        private final SimulatedBuckets buckets;
        private final Map<Long, Segment> segmentsById = new LinkedHashMap<>();
        private final List<Long> currentIds = new ArrayList<>();
        private final Map<String, byte[]> chunksByKey = new HashMap<>();
        private final List<Copy> copies = new ArrayList<>();
        private Map<String, String> restoredTextByName = Map.of();
        private Container owner;
        private int serial;

        Run(TestCluster cluster) {
            this.cluster = cluster;
            random = cluster.environment.random();
            buckets = cluster.useBuckets(1 + random.nextInt(2), List.of(0, 1, 3).get(random.nextInt(3)));
            owner = cluster.openContainer("node");
        }

        void runRestores() {
            for (int index = 0; index < RESTORE_COUNT; index++) {
                runOperations(random.nextInt(12));
                copies.add(
                        switch (random.nextInt(3)) {
                            case 0 -> copyAtomically();
                            case 1 -> copyBesideOperations();
                            default -> copyInTwoPasses();
                        });
                runOperations(random.nextInt(12));
                restoreCopy(copies.get(random.nextInt(copies.size())));
                verifyPositions();
            }
            cluster.await(owner.auditNow(0));
            cluster.await(owner.collectNow());
            verifyPositions();
        }

        private void runOperations(int count) {
            for (int index = 0; index < count; index++) {
                switch (currentIds.isEmpty() ? 0 : random.nextInt(12)) {
                    case 0 -> createSegment();
                    case 1, 2 -> cluster.await(owner.checkpointNow());
                    case 3 -> cluster.await(owner.compactNow());
                    case 4 -> cluster.await(owner.collectNow());
                    case 5 -> moveContainer();
                    default -> appendText(currentIds.get(random.nextInt(currentIds.size())));
                }
                verifyKeys();
            }
        }

        private void createSegment() {
            String name = "truck-" + serial++;
            long segmentId = cluster.createSegment(owner, name).segmentId();
            addSegment(segmentId, name, "");
            currentIds.add(segmentId);
        }

        private void addSegment(long segmentId, String name, String text) {
            assertThat(segmentsById.put(segmentId, new Segment(name, new StringBuilder(text))))
                    .as("the earlier segment with id %s", segmentId)
                    .isNull();
        }

        private void appendText(long segmentId) {
            String text = serial++ + ";";
            TestCluster.Writer writer = cluster.openWriter(owner, segmentId, new UUID(1, serial));
            StringBuilder recorded = getSegment(segmentId).text;
            assertThat(cluster.append(owner, writer.newAppend(1, text))).isEqualTo(recorded.length());
            recorded.append(text);
        }

        private void moveContainer() {
            Container target = cluster.createContainer("node", CONTAINER_ID);
            if (random.nextBoolean()) {
                HandoffOffer offer =
                        cluster.await(target.createOffer(owner.getStatus().epoch()));
                cluster.await(target.acceptHandoff(
                        cluster.await(owner.handOffTo(offer)).orElseThrow()));
            } else {
                owner.close();
                cluster.await(target.open(TakeoverHint.NONE));
            }
            owner = target;
        }

        private Copy copyAtomically() {
            Map<String, String> textByName = new TreeMap<>(restoredTextByName);
            currentIds.stream()
                    .map(this::getSegment)
                    .forEach(segment -> textByName.put(segment.name, segment.text.toString()));
            return new Copy(copyObjects(cluster), Optional.of(textByName));
        }

        /** Copies the keys of one listing in several parts, in order or not, and skips those that are deleted meanwhile. */
        private Copy copyBesideOperations() {
            Map<String, byte[]> objects = new TreeMap<>();
            List<String> keys = new ArrayList<>(cluster.getObjects().keySet());
            if (random.nextBoolean()) {
                Collections.shuffle(keys, random);
            }
            for (List<String> part : Lists.partition(keys, keys.size() / 3 + 1)) {
                Map<String, byte[]> stored = copyObjects(cluster);
                part.forEach(key -> objects.compute(key, (_, _) -> stored.get(key)));
                runOperations(random.nextInt(4));
            }
            return new Copy(objects, Optional.empty());
        }

        /** Copies the data chunks some operations before or after all other objects. */
        private Copy copyInTwoPasses() {
            boolean areDataChunksFirst = random.nextBoolean();
            Predicate<String> isInFirstPass = key -> key.matches(".*/(pack|segment)/.*") == areDataChunksFirst;
            Map<String, byte[]> objects = new TreeMap<>(Maps.filterKeys(copyObjects(cluster), isInFirstPass::test));
            runOperations(random.nextInt(10));
            objects.putAll(Maps.filterKeys(copyObjects(cluster), isInFirstPass.negate()::test));
            return new Copy(objects, Optional.empty());
        }

        private void restoreCopy(Copy copy) {
            owner.close();
            restoreObjects(cluster, copy.objects);
            HistoryFixture.acceptRestore(cluster);
            for (int count = random.nextInt(3); count > 0; count--) {
                CompletableFuture<?> interrupted = HistoryFixture.startImport(cluster, "interrupted");
                cluster.sleepMillis(random.nextInt(3000));
                interrupted.cancel(false);
            }
            CompletableFuture<?> concurrent = random.nextBoolean()
                    ? HistoryFixture.startImport(cluster, "concurrent").exceptionally(_ -> null)
                    : CompletableFuture.allOf();
            cluster.await(HistoryFixture.startImport(cluster, "node").exceptionally(_ -> null));
            cluster.await(concurrent);
            owner = HistoryFixture.importAndStartOpening(cluster, "node");
            cluster.sleepMillis(20_000);
            boolean needsRepair = owner.getStatus().state() != ContainerStatus.State.SERVING;
            if (needsRepair) {
                assertThat(copy.textByName)
                        .as("an atomic copy that needs a repair")
                        .isEmpty();
                cluster.repairContainer(buckets);
                cluster.sleepMillis(20_000);
            } else {
                HistoryFixture.acceptUnprovedCopy(cluster, owner);
                assertThat(cluster.runFsck().problems()).allMatch(problem -> problem.type() == Problem.Type.LEAKED);
            }
            if (!needsRepair && random.nextBoolean()) {
                // Terminal records lead to the history too.
                String firstRecord = HistoryRecords.KEY_PREFIX + "c" + CONTAINER_ID + "/V1";
                byte[] content = cluster.getObjects().remove(firstRecord);
                moveContainer();
                cluster.getObjects().put(firstRecord, content);
            }
            restoredTextByName = adoptNewIds();
            copy.textByName.ifPresent(expected -> assertThat(restoredTextByName).isEqualTo(expected));
        }

        /** Returns the text of each segment. After a repair, one may be suspended or have an unknown range. */
        private Map<String, String> adoptNewIds() {
            currentIds.clear();
            Map<String, String> textByName = new TreeMap<>();
            for (SegmentInfo info : cluster.await(owner.listSegments("", "", 1000))) {
                String text = readUntilFailure(info.segmentId()).text;
                textByName.put(info.name(), text);
                addSegment(info.segmentId(), info.name(), text);

                if (!info.suspended() && !info.sealed() && text.length() == info.length()) {
                    currentIds.add(info.segmentId());
                }
            }
            return textByName;
        }

        private void verifyKeys() {
            cluster.getObjects().forEach((key, content) -> {
                if (key.matches(".*/(log|pack|segment|table)/.*") && !isSeal(key, content)) {
                    assertThat(chunksByKey.computeIfAbsent(key, _ -> content))
                            .as(key)
                            .isEqualTo(content);
                }
            });
        }

        private static boolean isSeal(String key, byte[] content) {
            return ChunkKey.parse(key).orElseThrow() instanceof LogKey slot
                    && Envelope.isSeal(TestCluster.CLUSTER.clusterId(), slot, content);
        }

        private void verifyPositions() {
            segmentsById.forEach((segmentId, segment) -> {
                ReadResult result = readUntilFailure(segmentId);
                assertThat(segment.text.toString()).as("segment %s", segmentId).startsWith(result.text);
                if (currentIds.contains(segmentId)) {
                    assertThat(result).isEqualTo(new ReadResult(segment.text.toString(), Optional.empty()));
                } else if (result.failure.isEmpty()) {
                    assertThat(cluster.await(owner.getSegmentInfo(segment.name)).segmentId())
                            .isEqualTo(segmentId);
                } else if (result.failure.get().getCode() == ErrorCode.HISTORY_DIVERGED) {
                    assertThat(result.failure.get().getOffset()).isEqualTo(result.text.length());
                } else {
                    assertThat(result.failure.get().getCode())
                            .isIn(ErrorCode.DATA_CORRUPTED, ErrorCode.SEGMENT_SUSPENDED);
                }
            });
        }

        private record ReadResult(String text, Optional<ContainerException> failure) {}

        private ReadResult readUntilFailure(long segmentId) {
            var text = new StringBuilder();
            try (RangeRead read = cluster.await(owner.openRead(segmentId, 0, Long.MAX_VALUE))) {
                for (Optional<ByteBuf> next = cluster.await(read.readNext());
                        next.isPresent();
                        next = cluster.await(read.readNext())) {
                    text.append(next.get().toString(UTF_8));
                    next.get().release();
                }
                return new ReadResult(text.toString(), Optional.empty());
            } catch (ContainerException failure) {
                return new ReadResult(text.toString(), Optional.of(failure));
            }
        }

        private Segment getSegment(long segmentId) {
            return requireNonNull(segmentsById.get(segmentId));
        }
    }
}
