package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.ObjectKind;
import io.epochstore.repair.fsck.Problem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies each kind of damage to each object of one container of the {@link FixtureBucket}. */
class DamagedObjectTest {
    private static final NavigableMap<String, byte[]> INTACT = FixtureBucket.readObjects(1);

    enum Damage {
        FIRST_BYTE_CHANGED,
        MIDDLE_BYTE_CHANGED,
        LAST_BYTE_CHANGED,
        EMPTIED,
        HALVED,
        LAST_BYTE_REMOVED,
        REPLACED_BY_ANOTHER_OBJECT,
        MISSING
    }

    @ParameterizedTest
    @EnumSource
    void everyRequestIsAnsweredCorrectlyOrFailsWithTheKey(Damage damage) {
        Set<ObjectKind> reportedKinds = new TreeSet<>();
        for (String key : INTACT.subMap("c3/", "c30").keySet()) {
            try {
                runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
                    if (checkDamagedObject(cluster, key, damage)) {
                        reportedKinds.add(getKind(key));
                    }
                });
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError(damage + " in " + key + ": " + failure.getMessage(), failure);
            }
        }
        assertThat(reportedKinds)
                .containsExactly(
                        ObjectKind.EPOCH,
                        ObjectKind.JOURNAL,
                        ObjectKind.LOG,
                        ObjectKind.PACK,
                        ObjectKind.TABLE,
                        ObjectKind.SEGMENT);
    }

    @Test
    void requestsDirectlyAfterARestoreSucceed() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "x"));
            String key = "c3/E1/log/O" + (cluster.await(first.handOff()).logOffset() - 1);
            byte[] content = cluster.getObjects().remove(key);
            Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            var _ = second.open(TakeoverHint.NONE);
            // The 90 s in which a mutation gets a retryable error start when the takeover first fails.
            while (second.getStatus().state() != ContainerStatus.State.DAMAGED) {
                cluster.sleepMillis(1000);
            }
            cluster.sleepMillis(100_000 + cluster.environment.random().nextInt(10_000));

            cluster.getObjects().put(key, content);
            var query = second.getSegmentInfo("truck");
            var append = cluster.startAppend(second, writer.newAppend(2, "y"));

            assertThat(cluster.await(query).segmentId()).isEqualTo(writer.segmentId());
            assertThat(cluster.await(append)).isOne();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "journal"})
    void queryAfterARestoreSucceedsInSpiteOfAFailedPrefetch(String kind) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.await(first.checkpointNow());
            cluster.append(first, writer.newAppend(1, "x"));
            TakeoverHint end = cluster.await(first.handOff());
            String key = "c3/E1/" + kind + "/O" + ((kind.equals("log") ? end.logOffset() : end.journalOffset()) - 1);
            byte[] content = cluster.getObjects().put(key, new byte[100]);
            Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            assertThatThrownBy(() -> cluster.await(second.prefetch(end)))
                    .isInstanceOf(CorruptObjectException.class)
                    .hasMessageContaining(key);

            cluster.getObjects().put(key, content);
            var query = second.getSegmentInfo("truck");
            var _ = second.open(end);

            assertThat(cluster.await(query).length()).isOne();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "journal"})
    void lossOfTheLastSlotBeforeAHandoffStopsTheTakeover(String kind) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "first"));
            cluster.await(first.checkpointNow());
            cluster.append(first, writer.newAppend(2, "-last"));
            TakeoverHint end = cluster.await(first.handOff());
            String key = "c3/E1/" + kind + "/O" + ((kind.equals("log") ? end.logOffset() : end.journalOffset()) - 1);
            byte[] content = cluster.getObjects().remove(key);

            Container contender = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            CompletableFuture<ContainerStatus> opened = contender.open(TakeoverHint.NONE);
            assertThat(cluster.assertFailure(ErrorCode.DATA_CORRUPTED, contender.getSegmentInfo("truck")))
                    .hasMessageContaining(key + " is missing");
            cluster.assertFailure(ErrorCode.UNAVAILABLE, contender.sealSegment(writer.segmentId()));
            cluster.sleepMillis(150_000);
            cluster.assertFailure(ErrorCode.DATA_CORRUPTED, contender.sealSegment(writer.segmentId()));
            assertThat(contender.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
            assertThat(contender
                            .getStatus()
                            .damage()
                            .findMetadataObject()
                            .orElseThrow()
                            .key())
                    .isEqualTo(key);

            assertThat(cluster.getObjects().put(key, content))
                    .as("seal in the lost slot")
                    .isNull();
            assertThat(cluster.await(opened).epoch()).isEqualTo(2);
            assertThat(contender.getStatus().isDamaged()).isFalse();
            assertThat(cluster.readAll(contender, writer)).isEqualTo("first-last");
        });
    }

    /** Returns whether fsck reported the damage. It does not if the object is garbage. */
    private static boolean checkDamagedObject(TestCluster cluster, String key, Damage damage) {
        cluster.getObjects().putAll(INTACT);
        byte[] damaged = cluster.getObjects().compute(key, (_, _) -> applyDamage(key, damage));
        List<Problem> problems = cluster.runFsck().problems();
        assertThat(problems)
                .as("fsck findings")
                .allMatch(problem -> problem.subject().equals(key));
        Container other = cluster.createContainer("a", FixtureBucket.OTHER_CONTAINER_ID);
        cluster.await(other.open(TakeoverHint.NONE));

        Container container = cluster.createContainer("a", TestCluster.CONTAINER_ID);
        var _ = container.open(TakeoverHint.NONE);
        for (Runnable request : listRequests(cluster, container)) {
            try {
                request.run();
            } catch (ContainerException failure) {
                assertThat(problems).as("fsck findings after %s", failure).isNotEmpty();
                assertFailureNamesKey(cluster, container, failure, key);
            }
        }
        FixtureBucket.assertOtherContainerServes(cluster, other);
        other.close();
        container.close();
        if (cluster.await(container.getTermination()).reason() == Termination.Reason.FAILED) {
            cluster.assertFailedWith(container, CorruptObjectException.class);
        }

        // A seal that a contender has put in the slot stays, so the checks below fail if it replaced committed content.
        cluster.getObjects().compute(key, (_, stored) -> Arrays.equals(stored, damaged) ? INTACT.get(key) : stored);
        Container restored = cluster.openContainer("a");
        cluster.await(restored.compactNow());
        FixtureBucket.assertContent(cluster, restored);
        return !problems.isEmpty();
    }

    private static List<Runnable> listRequests(TestCluster cluster, Container container) {
        List<Runnable> reads = new ArrayList<>();
        reads.add(() -> FixtureBucket.assertNames(cluster, container));
        FixtureBucket.SEGMENTS.forEach(
                segment -> reads.add(() -> FixtureBucket.assertSegment(cluster, container, segment)));
        List<Runnable> requests = new ArrayList<>();

        requests.addAll(reads);
        requests.add(() -> cluster.await(container.compactNow()));
        requests.add(() -> cluster.await(container.collectNow()));
        requests.add(() -> cluster.await(container.auditNow(0)));
        requests.addAll(reads);
        return requests;
    }

    /** A request that was in progress when the container stopped gets a retryable error, and its retry gets the key. */
    private static void assertFailureNamesKey(
            TestCluster cluster, Container container, ContainerException failure, String key) {
        boolean retryable = failure.getCode() == ErrorCode.NOT_OWNER || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
        ContainerException reported = retryable
                ? cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.getSegmentInfo("truck"))
                : failure;
        assertThat(reported.getCode()).as(reported.getMessage()).isEqualTo(ErrorCode.DATA_CORRUPTED);
        assertThat(reported).hasMessageStartingWith("object " + key + " is ");
    }

    private static byte @Nullable [] applyDamage(String key, Damage damage) {
        byte[] content = INTACT.get(key);
        return switch (damage) {
            case FIRST_BYTE_CHANGED -> flipBit(content, 0);
            case MIDDLE_BYTE_CHANGED -> flipBit(content, content.length / 2);
            case LAST_BYTE_CHANGED -> flipBit(content, content.length - 1);
            case EMPTIED -> new byte[0];
            case HALVED -> Arrays.copyOf(content, content.length / 2);
            case LAST_BYTE_REMOVED -> Arrays.copyOf(content, content.length - 1);
            case REPLACED_BY_ANOTHER_OBJECT ->
                INTACT.keySet().stream()
                        .filter(other -> !other.equals(key))
                        .min(Comparator.comparing((String other) -> getKind(other) != getKind(key))
                                .thenComparingInt(other -> Math.abs(INTACT.get(other).length - content.length)))
                        .map(INTACT::get)
                        .orElseThrow();
            case MISSING -> null;
        };
    }

    private static byte[] flipBit(byte[] content, int index) {
        byte[] changed = content.clone();
        changed[index] ^= 1;
        return changed;
    }

    private static ObjectKind getKind(String key) {
        return ChunkKey.parse(key).orElseThrow().kind();
    }
}
