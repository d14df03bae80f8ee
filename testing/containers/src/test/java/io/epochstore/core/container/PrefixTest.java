package io.epochstore.core.container;

import static io.epochstore.core.container.HistoryFixture.copyObjects;
import static io.epochstore.core.container.HistoryFixture.restoreObjects;
import static io.epochstore.core.container.HistoryFixture.startHistory;
import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixSession;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscriptions to a prefix in one container. */
class PrefixTest {
    /** Orders the scans of consumers by their first charge. */
    private static final AtomicLong CHARGE_COUNT = new AtomicLong();

    /** Keeps a position, and describes each event by one line. */
    private static final class Consumer implements PrefixListener {
        final Map<Long, Long> offsets = new TreeMap<>();
        final CompletableFuture<Void> failure = new CompletableFuture<>();
        private final Map<Long, String> names = new HashMap<>();
        private final List<String> lines = new ArrayList<>();
        private final TestCluster cluster;
        private final String prefix;
        boolean atEnd;
        long maxStateBytes = Long.MAX_VALUE;
        long stateBytes;
        long scanIndex = Long.MAX_VALUE;
        private PrefixSession session;
        private long discoveryMark;
        private boolean receiving;

        Consumer(TestCluster cluster, String prefix) {
            this.cluster = cluster;
            this.prefix = prefix;
        }

        Consumer connect(Container container) {
            session = container.openPrefixSession(
                    new PrefixStart(
                            prefix,
                            ImmutableLongArray.copyOf(offsets.keySet()),
                            ImmutableLongArray.copyOf(offsets.values()),
                            discoveryMark,
                            atEnd,
                            /* omitKnown= */ true),
                    this);
            return this;
        }

        /** Returns the events since the last call, after receiving for 20 s. One batch stays requested. */
        List<String> receive() {
            receiving = true;
            session.requestBatch(1 << 20);
            cluster.sleepMillis(20_000);
            receiving = false;
            List<String> received = List.copyOf(lines);
            lines.clear();
            return received;
        }

        void disconnect() {
            session.close();
        }

        @Override
        public boolean tryResizeState(long totalBytes) {
            scanIndex = Math.min(scanIndex, CHARGE_COUNT.incrementAndGet());
            stateBytes = totalBytes;
            return totalBytes <= maxStateBytes;
        }

        @Override
        public boolean tryChargeBatch(int bytes) {
            return true;
        }

        @Override
        public void onBatch(PrefixBatch batch) {
            for (PrefixBatch.Discovery discovery : batch.discoveries()) {
                names.put(discovery.segmentId(), discovery.name());
                record(discovery.segmentId(), discovery.offset(), "from " + discovery.offset());
            }
            discoveryMark = Math.max(discoveryMark, batch.discoveryMark());
            String payload =
                    batch.payload().stream().map(part -> part.toString(UTF_8)).collect(Collectors.joining());
            for (int index = 0, start = 0; index < batch.lengths().length(); index++) {
                int length = batch.lengths().get(index);
                long offset = batch.offsets().get(index);
                record(
                        batch.segmentIds().get(index),
                        offset + length,
                        offset + " " + payload.substring(start, start + length));
                start += length;
            }
            for (PrefixBatch.Event event : batch.events()) {
                String error = event.error().map(found -> " " + found.getCode()).orElse("");
                record(event.segmentId(), event.offset(), event.kind() + " " + event.offset() + error);
                if (event.kind() == PrefixBatch.Kind.REMOVED) {
                    offsets.remove(event.segmentId());
                }
            }
            if (receiving) {
                session.requestBatch(1 << 20);
            }
        }

        @Override
        public void onFailure(ContainerException error) {
            failure.completeExceptionally(error);
        }

        private void record(long segmentId, long nextOffset, String text) {
            offsets.put(segmentId, nextOffset);
            lines.add(names.get(segmentId) + ": " + text);
        }
    }

    private static Writer createWithText(TestCluster cluster, Container container, String name, String text) {
        Writer writer = cluster.createSegment(container, name);
        cluster.append(container, writer.newAppend(1, text));
        return writer;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumedConsumerStartsACopyAtItsFirstByte(boolean checkpointed) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Consumer consumer = new Consumer(cluster, "trucks/").connect(container);
            consumer.receive();
            consumer.disconnect();
            long segmentId = SegmentImportTest.beginImport(cluster, container, "trucks/1", 200)
                    .segmentId();
            cluster.append(
                    container,
                    cluster.openWriter(container, segmentId, SegmentImportTest.IMPORT_ID)
                            .newAppend(1, "text"));
            if (checkpointed) {
                cluster.await(container.checkpointNow());
            }

            assertThat(consumer.connect(container).receive())
                    .containsExactly("trucks/1: from 200", "trucks/1: 200 text");
            consumer.disconnect();
        });
    }

    /** The copy in the archive starts at offset 200, and was created after the other segment. */
    @Test
    void resumedConsumerStartsACopyOfFormat8AtItsFirstByte() {
        runScenario(cluster -> {
            cluster.getObjects().putAll(ObjectArchive.readObjects(8, "defects.txt"));
            Container container = cluster.openContainer("new");
            var consumer = new Consumer(cluster, "trucks/");
            consumer.discoveryMark =
                    cluster.await(container.getSegmentInfo("customer-4711")).segmentId() + 1;

            List<String> events = consumer.connect(container).receive();
            consumer.disconnect();

            assertThat(events).endsWith("trucks/1: 200 text");
            KnownBug.expectFailure(
                    "bug-false-truncation-of-copy",
                    () -> assertThat(events).noneMatch(event -> event.contains("OFFSET_TRUNCATED")));
        });
    }

    @Test
    void followsCreationsSealsAndDeletionsOfMatchingSegments() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer old = createWithText(cluster, container, "t/old", "abc");
            cluster.await(container.truncateSegment(old.segmentId(), 1));
            var fromStart = new Consumer(cluster, "t/").connect(container);
            var fromEnd = new Consumer(cluster, "t/");
            fromEnd.atEnd = true;
            assertThat(fromStart.receive()).containsExactly("t/old: from 1", "t/old: 1 bc");
            assertThat(fromEnd.connect(container).receive()).containsExactly("t/old: from 3");

            createWithText(cluster, container, "other", "x");
            Writer added = createWithText(cluster, container, "t/new", "de");
            cluster.await(container.sealSegment(added.segmentId()));
            cluster.await(container.deleteSegment(old.segmentId()));

            for (Consumer consumer : List.of(fromStart, fromEnd)) {
                assertThat(consumer.receive())
                        .containsSubsequence("t/new: from 0", "t/new: 0 de", "t/new: SEALED 2")
                        .contains("t/old: REMOVED 3")
                        .hasSize(4);
            }
        });
    }

    @Test
    void resumesExactlyAfterCompactionAndATakeover() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = createWithText(cluster, first, "t/1", "abc");
            var consumer = new Consumer(cluster, "t/").connect(first);
            consumer.receive();
            consumer.disconnect();
            cluster.append(first, writer.newAppend(2, "def"));
            createWithText(cluster, first, "t/2", "gh");
            cluster.await(first.checkpointNow());
            cluster.await(first.compactNow());

            consumer.connect(cluster.openContainer("b"));

            assertThat(consumer.receive()).containsExactlyInAnyOrder("t/2: from 0", "t/1: 3 def", "t/2: 0 gh");
        });
    }

    @Test
    void reportsBytesThatWereRemovedWhileTheConsumerStalled() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer truncated = cluster.createSegment(container, "t/truncated");
            var consumer = new Consumer(cluster, "t/").connect(container);
            consumer.receive();
            // This uses up the requested batch.
            Writer deleted = createWithText(cluster, container, "t/deleted", "abcd");
            cluster.append(container, truncated.newAppend(1, "abcd"));
            cluster.await(container.truncateSegment(truncated.segmentId(), 3));
            cluster.await(container.deleteSegment(deleted.segmentId()));
            cluster.await(container.checkpointNow());
            cluster.await(container.collectNow());

            assertThat(consumer.receive())
                    .containsSubsequence(
                            "t/deleted: from 0", "t/deleted: SKIPPED 4 SEGMENT_NOT_FOUND", "t/deleted: REMOVED 4")
                    .containsSubsequence("t/truncated: SKIPPED 3 OFFSET_TRUNCATED", "t/truncated: 3 d")
                    .hasSize(5);
        });
    }

    @Test
    void reportsBytesThatWereRemovedWhileTheConsumerWasDisconnected() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer collected = createWithText(cluster, container, "t/collected", "ab");
            var consumer = new Consumer(cluster, "t/").connect(container);
            consumer.receive();
            consumer.disconnect();
            cluster.await(container.deleteSegment(collected.segmentId()));
            cluster.await(container.checkpointNow());
            cluster.await(container.collectNow());
            cluster.await(container.truncateSegment(
                    createWithText(cluster, container, "t/truncated", "abc").segmentId(), 2));
            cluster.await(container.deleteSegment(
                    createWithText(cluster, container, "t/deleted", "abc").segmentId()));

            assertThat(consumer.connect(cluster.openContainer("b")).receive())
                    .contains("t/collected: REMOVED 2 SEGMENT_NOT_FOUND")
                    .containsSubsequence(
                            "t/truncated: from 0", "t/truncated: SKIPPED 2 OFFSET_TRUNCATED", "t/truncated: 2 c")
                    .containsSubsequence(
                            "t/deleted: from 0", "t/deleted: SKIPPED 3 SEGMENT_NOT_FOUND", "t/deleted: REMOVED 3")
                    .hasSize(7);
        });
    }

    @Test
    void damageBlocksOnlyItsSegmentAndOnlyWhileItLasts() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            createWithText(cluster, container, "t/damaged", "first");
            cluster.await(container.checkpointNow());
            String key = cluster.findKeys("/pack/").getFirst();
            createWithText(cluster, container, "t/intact", "second");
            byte[] original = DamageAssertions.corruptText(cluster, key, "first");
            var consumer = new Consumer(cluster, "t/").connect(container);

            assertThat(consumer.receive())
                    .containsExactly(
                            "t/damaged: from 0",
                            "t/intact: from 0",
                            "t/intact: 0 second",
                            "t/damaged: BLOCKED 0 DATA_CORRUPTED");
            cluster.getObjects().put(key, original);
            assertThat(consumer.receive()).containsExactly("t/damaged: 0 first");
        });
    }

    /** The pack has the first bytes of more segments than a subscription reads at once, and they precede the intact one. */
    @ParameterizedTest
    @CsvSource({"FAILING, UNAVAILABLE, 2", "HANGING, UNAVAILABLE, 4", "ABSENT, UNAVAILABLE, 2"})
    void unreadablePackBlocksOnlyItsSegments(String fault, ErrorCode expectedCode, int reportRoundCount) {
        int segmentCount = 600;
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container first = cluster.openContainer("a");
            List<Writer> writers = IntStream.range(0, segmentCount)
                    .mapToObj(index -> cluster.createSegment(first, "t/" + index))
                    .toList();
            cluster.await(first.append(
                    writers.stream()
                            .map(writer -> writer.newAppend(1, "x".repeat(4000)))
                            .toList(),
                    () -> {}));
            cluster.await(first.checkpointNow());
            List<String> packKeys = cluster.findKeys("/pack/");
            createWithText(cluster, first, "t/intact", "second");
            cluster.await(first.checkpointNow());
            first.close();
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> packKeys.contains(request.key()) && !release.isDone(),
                    switch (fault) {
                        case "FAILING" -> new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT);
                        case "HANGING" -> new StoreFault.Hold(release);
                        default -> new StoreFault.ReportAbsent();
                    });
            var consumer = new Consumer(cluster, "t/").connect(cluster.openContainer("b"));

            List<String> events = new ArrayList<>(consumer.receive());
            assertThat(events).contains("t/intact: 0 second");
            IntStream.range(1, reportRoundCount).forEach(_ -> events.addAll(consumer.receive()));
            assertThat(events)
                    .filteredOn(event -> event.endsWith("BLOCKED 0 " + expectedCode))
                    .hasSize(segmentCount)
                    .doesNotHaveDuplicates();

            release.complete(null);
            consumer.receive();
            assertThat(writers).allMatch(writer -> consumer.offsets.get(writer.segmentId()) == 4000);
        });
    }

    @Test
    void briefAbsenceOfAPackIsNoErrorOfASegment() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            createWithText(cluster, container, "t/1", "first");
            cluster.await(container.checkpointNow());
            long endMillis = cluster.environment.clock().currentTimeMillis() + 10_000;
            cluster.injectFault(
                    request -> request.key().contains("/pack/")
                            && cluster.environment.clock().currentTimeMillis() < endMillis,
                    new StoreFault.ReportAbsent());

            assertThat(new Consumer(cluster, "t/").connect(container).receive())
                    .containsExactly("t/1: from 0", "t/1: 0 first");
        });
    }

    @Test
    void outageOfTheStoreIsNoErrorOfASegment() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            createWithText(cluster, container, "t/1", "first");
            cluster.await(container.checkpointNow());
            var consumer = new Consumer(cluster, "t/").connect(container);
            cluster.await(consumer.session.whenLoaded());
            var release = new CompletableFuture<Void>();
            cluster.injectFault(_ -> true, new StoreFault.Hold(release));
            List<String> events = new ArrayList<>();

            IntStream.range(0, 5).forEach(_ -> events.addAll(consumer.receive()));
            assertThat(events).containsExactly("t/1: from 0");
            release.complete(null);

            assertThat(consumer.receive()).containsExactly("t/1: 0 first");
        });
    }

    @Test
    void restoreIsReportedBeforeTheSuccessorContinuesAtTheFork() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            Writer ahead = createWithText(cluster, owner, "t/ahead", "kept");
            var consumer = new Consumer(cluster, "t/").connect(owner);
            Writer behind = createWithText(cluster, owner, "t/behind", "ab");
            Map<String, byte[]> copy = copyObjects(cluster);
            cluster.append(owner, ahead.newAppend(2, "lost"));
            createWithText(cluster, owner, "t/discarded", "x");
            consumer.receive();
            consumer.offsets.put(behind.segmentId(), 1L);
            consumer.disconnect();
            owner.close();
            restoreObjects(cluster, copy);
            var _ = startHistory(cluster, IdRenewal.ALL);

            assertThat(consumer.connect(cluster.openContainer("restored")).receive())
                    .containsExactly(
                            "t/ahead: from 4",
                            "t/behind: from 1",
                            "t/ahead: REMOVED 8 HISTORY_DIVERGED",
                            "t/behind: REMOVED 1 HISTORY_DIVERGED",
                            "t/discarded: REMOVED 1 HISTORY_DIVERGED",
                            "t/behind: 1 b");
        });
    }

    @Test
    void secondRestoreOfOneCopyRepeatsNoByte() {
        runScenario(cluster -> {
            Container original = cluster.openContainer("a");
            createWithText(cluster, original, "t/1", "ab");
            original.close();
            Map<String, byte[]> copy = copyObjects(cluster);
            var _ = startHistory(cluster, IdRenewal.ALL);
            Container first = cluster.openContainer("first");
            var consumer = new Consumer(cluster, "t/");
            assertThat(consumer.connect(first).receive()).contains("t/1: 0 ab");
            consumer.disconnect();
            first.close();
            restoreObjects(cluster, copy);
            var _ = startHistory(cluster, IdRenewal.ALL);

            List<String> events =
                    consumer.connect(cluster.openContainer("second")).receive();
            consumer.disconnect();

            assertThat(events).contains("t/1: REMOVED 2 HISTORY_DIVERGED");
            KnownBug.expectFailure(
                    "bug-second-restore-repeats-prefix",
                    () -> assertThat(events).doesNotContain("t/1: 0 ab"));
        });
    }

    /** The restore renews the ids of both deleted segments. Only the one that it revives has bytes that the consumer lacks. */
    @Test
    void restoreDoesNotReportTheDeliveredBytesOfADeletedSegment() {
        runScenario(UndoTest.CONFIG, cluster -> {
            Container owner = cluster.openContainer("original");
            var consumer = new Consumer(cluster, "t/").connect(owner);
            Writer finished = createWithText(cluster, owner, "t/finished", "ab");
            Writer revived = createWithText(cluster, owner, "t/revived", "cd");
            consumer.receive();
            cluster.await(owner.deleteSegment(finished.segmentId()));
            Map<String, byte[]> copy = copyObjects(cluster);
            cluster.await(owner.deleteSegment(revived.segmentId()));
            consumer.receive();
            consumer.disconnect();
            owner.close();
            restoreObjects(cluster, copy);
            var _ = startHistory(cluster, IdRenewal.ALL);
            Container restored = cluster.openContainer("restored");
            long revivedId = cluster.await(restored.getSegmentInfo("t/revived")).segmentId();
            cluster.await(restored.deleteSegment(revivedId));

            assertThat(consumer.connect(restored).receive())
                    .containsExactly(
                            "t/revived: from 0", "t/revived: SKIPPED 2 SEGMENT_NOT_FOUND", "t/revived: REMOVED 2");
        });
    }

    @Test
    void consumerLearnsOfASegmentThatExpiredWhileItWasDisconnected() {
        runScenario(UndoTest.CONFIG, cluster -> {
            Container owner = cluster.openContainer("a");
            HoldTest.setRules(
                    cluster,
                    owner,
                    new SegmentRule.Defaults("t/", RetentionPolicy.KEEP_ALL, /* deletesEmptySegments= */ true));
            var consumer = new Consumer(cluster, "t/").connect(owner);
            consumer.receive();
            consumer.disconnect();
            Writer missed = cluster.openWriter(
                    owner,
                    cluster.await(owner.createSegment("t/missed", new RetentionPolicy(1000, 0), 0))
                            .segmentId(),
                    new UUID(0, 1));
            cluster.append(owner, missed.newAppend(1, "ab"));
            cluster.await(owner.sealSegment(missed.segmentId()));
            cluster.sleepMillis(120_000);
            cluster.await(owner.collectNow());
            assertThat(cluster.await(owner.listSegments("t/", "", 1))).isEmpty();

            assertThat(consumer.connect(owner).receive())
                    .containsExactly(
                            "t/missed: from 0", "t/missed: SKIPPED 2 SEGMENT_NOT_FOUND", "t/missed: REMOVED 2");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void consumerLearnsOfASegmentWhoseGracePeriodEndedWhileItWasDisconnected(boolean afterTakeover) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            List<Consumer> affected = connectBriefly(cluster, first, "", "t", "t/", "t/m", "t/missed");
            List<Consumer> unaffected = connectBriefly(cluster, first, "u", "t/n", "t/missed/");
            Container owner = afterTakeover ? cluster.openContainer("b") : first;
            createAndCollect(cluster, owner, "t/missed", "ab");

            for (Consumer consumer : affected) {
                assertThat(consumer.connect(owner).receive())
                        .containsExactly(": from 0", ": REMOVED 0 SEGMENT_NOT_FOUND");
                consumer.disconnect();
            }
            for (Consumer consumer : Iterables.concat(affected, unaffected)) {
                assertThat(consumer.connect(owner).receive()).isEmpty();
            }
        });
    }

    @Test
    void collectedSegmentIsNotReportedIfItWasDeliveredEmptyEarlierOrOutsideTheScope() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            Container restricted = owner.withScope(new NameScope(List.of(""), /* includesInternal= */ false));
            createAndCollect(cluster, owner, "kafka/earlier", "ab");
            var consumer = new Consumer(cluster, "kafka").connect(restricted);
            assertThat(consumer.receive()).isEmpty();
            createAndCollect(cluster, owner, "kafka/delivered", "ab");
            assertThat(consumer.receive()).contains("kafka/delivered: from 0");
            consumer.disconnect();
            createAndCollect(cluster, owner, NameScope.INTERNAL_PREFIX + "1", "ab");
            cluster.await(owner.deleteSegment(
                    cluster.createSegment(owner, "kafka/empty").segmentId()));
            cluster.await(owner.collectNow());

            assertThat(consumer.connect(restricted).receive()).isEmpty();
        });
    }

    @Test
    void consumersThatStartTogetherGetNoErrorForASegmentOfAnotherPrefix() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().contains("/table/"),
                    new StoreFault.Hold(release));
            List<Consumer> consumers = IntStream.range(0, 1100)
                    .mapToObj(index -> new Consumer(cluster, "t/" + index + "/").connect(owner))
                    .toList();
            cluster.sleepMillis(1000);
            release.complete(null);
            cluster.sleepMillis(10_000);
            Consumer last = consumers.getLast();
            assertThat(last.receive()).isEmpty();
            consumers.forEach(Consumer::disconnect);

            createAndCollect(cluster, owner, "other", "ab");

            assertThat(last.connect(owner).receive()).isEmpty();
        });
    }

    @Test
    void prefixesOfManyBriefSessionsAreWatched() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container owner = cluster.openContainer("a");
                    CompletableFuture<Void> release = cluster.holdCreates("a", "/table/");
                    List<Consumer> consumers = new ArrayList<>();
                    for (int index = 0; index < 1500; index++) {
                        consumers.add(new Consumer(cluster, "t/" + index + "/").connect(owner));
                    }
                    Consumer last = consumers.getLast();
                    assertThat(last.receive()).isEmpty();
                    consumers.forEach(Consumer::disconnect);
                    cluster.sleepMillis(1000);
                    release.complete(null);
                    cluster.sleepMillis(10_000);
                    createAndCollect(cluster, owner, "other", "ab");

                    assertThat(last.discoveryMark).isPositive();
                    assertThat(last.connect(owner).receive()).isEmpty();
                    last.disconnect();
                });
    }

    /** An owner of format 10 or earlier has issued the mark. */
    @Test
    void consumerWhosePrefixIsNotWatchedLearnsOfACollectedSegment() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            var consumer = new Consumer(cluster, "t/");
            consumer.discoveryMark = cluster.createSegment(owner, "other").segmentId() + 1;
            createAndCollect(cluster, owner, "t/missed", "ab");

            assertThat(consumer.connect(owner).receive()).contains(": REMOVED 0 SEGMENT_NOT_FOUND");
        });
    }

    @Test
    void consumerLearnsOfACollectedSegmentAfterARepairHasLostItsRecord() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container owner = cluster.openContainer("a");
            Consumer consumer = connectBriefly(cluster, owner, "t/").getFirst();
            List<String> earlierKeys = cluster.findKeys("/table/");
            createAndCollect(cluster, owner, "t/missed", "ab");
            owner.close();
            cluster.findKeys("/table/").stream()
                    .filter(key -> !earlierKeys.contains(key))
                    .forEach(cluster.getObjects()::remove);
            cluster.repairContainer(buckets);
            Container repaired = cluster.openContainer("b");

            assertThat(consumer.connect(repaired).receive()).contains(": REMOVED 0 SEGMENT_NOT_FOUND");
            consumer.disconnect();
            assertThat(consumer.connect(repaired).receive()).isEmpty();
        });
    }

    private static List<Consumer> connectBriefly(TestCluster cluster, Container owner, String... prefixes) {
        List<Consumer> consumers = new ArrayList<>();
        for (String prefix : prefixes) {
            consumers.add(new Consumer(cluster, prefix).connect(owner));
            assertThat(consumers.getLast().receive()).isEmpty();
            consumers.getLast().disconnect();
        }
        return consumers;
    }

    private static void createAndCollect(TestCluster cluster, Container owner, String name, String text) {
        cluster.await(
                owner.deleteSegment(createWithText(cluster, owner, name, text).segmentId()));
        cluster.await(owner.collectNow());
    }

    @Test
    void segmentThatARepairHasRenamedIsReportedAndTheOthersContinue() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            createWithText(cluster, owner, "t/1", "a");
            long renamedId = createWithText(cluster, owner, NameScope.SUBSTITUTE_PREFIX + "1-0", "b")
                    .segmentId();
            var consumer = new Consumer(cluster, "t/");
            consumer.offsets.put(renamedId, 0L);

            assertThat(consumer.connect(owner).receive())
                    .contains("t/1: 0 a")
                    .anyMatch(line -> line.endsWith("REMOVED 0 SEGMENT_NOT_FOUND"));
        });
    }

    /** Two restores of one copy have unrelated ids, so the mark of the first can be above every id of the second. */
    @Test
    void discoveryMarkOfADiscardedHistoryHidesNoDeletedSegment() {
        runScenario(UndoTest.CONFIG, cluster -> {
            Container owner = cluster.openContainer("a");
            Writer missed = createWithText(cluster, owner, "t/missed", "ab");
            cluster.await(owner.deleteSegment(missed.segmentId()));
            var consumer = new Consumer(cluster, "t/");
            consumer.discoveryMark = 1L << 53;

            assertThat(consumer.connect(owner).receive()).contains("t/missed: from 0", "t/missed: REMOVED 2");
        });
    }

    @Test
    void scopeLimitsThePrefixTheMatchesAndThePosition() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            createWithText(cluster, container, "kafka/1", "a");
            Writer internal = createWithText(cluster, container, NameScope.INTERNAL_PREFIX + "1", "b");
            Container restricted = container.withScope(new NameScope(List.of("kafka"), false));

            cluster.assertFailure(ErrorCode.ACCESS_DENIED, new Consumer(cluster, "k").connect(restricted).failure);
            var consumer = new Consumer(cluster, "kafka").connect(restricted);
            assertThat(consumer.receive()).containsExactly("kafka/1: from 0", "kafka/1: 0 a");
            createWithText(cluster, container, NameScope.INTERNAL_PREFIX + "2", "c");
            assertThat(consumer.receive()).isEmpty();
            consumer.disconnect();
            consumer.offsets.put(internal.segmentId(), 0L);
            cluster.assertFailure(ErrorCode.ACCESS_DENIED, consumer.connect(restricted).failure);
        });
    }

    @Test
    void refusesAPositionThatDoesNotFit() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            long segmentId = createWithText(cluster, container, "t/1", "abc").segmentId();
            record Case(String prefix, long segmentId, long offset, ErrorCode expectedCode) {}

            for (Case invalid : List.of(
                    new Case("t/", segmentId, 4, ErrorCode.OFFSET_OUT_OF_RANGE),
                    new Case("t/", segmentId, -1, ErrorCode.INVALID_ARGUMENT),
                    new Case("t/", segmentId + 1, 0, ErrorCode.INVALID_ARGUMENT),
                    new Case("u/", segmentId, 0, ErrorCode.INVALID_ARGUMENT))) {
                var consumer = new Consumer(cluster, invalid.prefix());
                consumer.offsets.put(invalid.segmentId(), invalid.offset());
                cluster.assertFailure(invalid.expectedCode(), consumer.connect(container).failure);
            }
        });
    }

    /**
     * A scan charges its state when it starts.
     * Without caches each scan takes time, so the order in which scans start is that of their permits.
     */
    @Test
    void scansAreLimitedAndSharedBetweenTenants() {
        runScenario(TestConfigs.WITHOUT_CACHES, cluster -> {
            Container first = cluster.openContainer("a");
            createWithText(cluster, first, "t/1", "abc");
            cluster.sleepMillis(60_000);
            first.close();
            var release = new CompletableFuture<Void>();
            cluster.injectFault(request -> request.key().contains("/table/"), new StoreFault.Hold(release));
            Container container = cluster.openContainer("b");
            List<Consumer> heavy = IntStream.range(0, 100)
                    .mapToObj(_ -> new Consumer(cluster, "t/").connect(container.withTenant("heavy")))
                    .toList();
            var cancelled = new Consumer(cluster, "t/").connect(container.withTenant("heavy"));
            cluster.sleepMillis(500);
            assertThat(heavy.stream().filter(consumer -> consumer.stateBytes > 0))
                    .hasSizeBetween(1, 4);

            cancelled.disconnect();
            cluster.await(cancelled.session.whenLoaded());
            var light = new Consumer(cluster, "t/").connect(container.withTenant("light"));
            cluster.sleepMillis(500);
            release.complete(null);

            assertThat(heavy.getLast().receive()).containsExactly("t/1: from 0", "t/1: 0 abc");
            assertThat(heavy)
                    .allMatch(consumer -> consumer.session.whenLoaded().isDone() && !consumer.failure.isDone());
            assertThat(light.scanIndex).isLessThan(heavy.get(25).scanIndex);
            assertThat(cancelled.stateBytes).isZero();
        });
    }

    @Test
    void stateIsChargedAndSmall() {
        int segmentCount = 4000;
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("a");
            IntStream.range(0, segmentCount)
                    .mapToObj(index -> container.createSegment("t/" + index, RetentionPolicy.KEEP_ALL, 0))
                    .toList()
                    .forEach(cluster::await);
            var admitted = new Consumer(cluster, "t/").connect(container);
            var refused = new Consumer(cluster, "t/");
            refused.maxStateBytes = 20L * segmentCount;

            assertThat(admitted.receive()).hasSize(segmentCount);
            assertThat(admitted.stateBytes).isBetween(24L * segmentCount, 56L * segmentCount);
            cluster.assertFailure(ErrorCode.OVERLOADED, refused.connect(container).failure);
        });
    }
}
