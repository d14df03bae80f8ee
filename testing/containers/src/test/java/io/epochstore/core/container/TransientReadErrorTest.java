package io.epochstore.core.container;

import static io.epochstore.core.container.DamageAssertions.assertReadFails;
import static io.epochstore.core.container.DamageAssertions.assertServesEpoch;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.StoreRequest.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong or refused responses for intact objects. */
class TransientReadErrorTest {
    static Stream<StoreFault> listReadFaults() {
        return Stream.of(new StoreFault.CorruptResponse(), new StoreFault.ReportAbsent(), TestCluster.REJECTION);
    }

    @ParameterizedTest
    @MethodSource("listReadFaults")
    void twoFailuresOfEachObjectAreInvisible(StoreFault fault) {
        runScenario(cluster -> {
            Writer writer = writeSegment(cluster);
            Container container = cluster.openContainer("b");
            Multiset<String> readKeys = HashMultiset.create();
            cluster.injectFault(
                    request -> request.operation() == Operation.READ && readKeys.add(request.key(), 1) < 2, fault);

            assertThat(cluster.append(container, writer.newAppend(3, "c"))).isEqualTo(2);
            assertThat(cluster.append(container, writer.newAppend(1, "a"))).isZero();
            assertThat(cluster.readAll(container, writer)).isEqualTo("abc");
            readKeys.clear();
            cluster.await(container.compactNow());

            assertThat(cluster.readAll(container, writer)).isEqualTo("abc");
            assertThat(container.getStatus().damage()).isEqualTo(Damage.NONE);
            assertServesEpoch(container, 2);
        });
    }

    @ParameterizedTest
    @MethodSource("listReadFaults")
    void aMinuteOfFailedReadsEndsNeitherTheEpochNorAWriter(StoreFault fault) {
        runScenario(TestConfigs.WITHOUT_CACHES, cluster -> {
            Writer writer = writeSegment(cluster);
            Container container = cluster.openContainer("b");
            Map<String, byte[]> intactTables = new HashMap<>();
            if (fault instanceof StoreFault.CorruptResponse) {
                // The parity would correct the one wrong byte of each response.
                for (String key : cluster.findKeys("/table/")) {
                    intactTables.put(key, cluster.getObjects().get(key).clone());
                    TableFixture.corruptBeyondParity(cluster.getObjects().get(key), 0);
                }
            }
            cluster.injectFault(
                    request -> request.operation() == Operation.READ
                            // The ownership probe still gets its answers.
                            && !request.key().contains("epoch")
                            && !request.key().equals("c3/E3/journal/O1"),
                    fault);
            List<CompletableFuture<Long>> attempts = new ArrayList<>();
            for (int index = 0; index < 12; index++) {
                attempts.add(cluster.startAppend(container, writer.newAppend(3, "c")));
                cluster.sleepMillis(5000);
            }
            cluster.assertFailure(ErrorCode.UNAVAILABLE, attempts.getFirst());
            cluster.assertFailure(ErrorCode.UNAVAILABLE, attempts.getLast());
            cluster.getObjects().putAll(intactTables);
            cluster.clearFaults();

            assertThat(cluster.append(container, writer.newAppend(3, "c"))).isEqualTo(2);
            assertThat(cluster.readAll(container, writer)).isEqualTo("abc");
            cluster.sleepMillis(90_000);
            assertThat(container.getStatus().damage()).isEqualTo(Damage.NONE);
            assertThat(container.getStatus().backlog().liveLogChunks()).isZero();
            assertThat(cluster.runFsck().problems()).isEmpty();
            assertServesEpoch(container, 2);
        });
    }

    @Test
    void commitWithALostResponseOutlastsAMinuteOfAbsence() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            Set<String> createdKeys = new HashSet<>();
            cluster.store.setFaultInjector(
                    request -> request.operation() == Operation.CREATE && createdKeys.add(request.key())
                            ? new StoreFault.LoseResponse()
                            : new StoreFault.ReportAbsent());
            CompletableFuture<Long> offset = cluster.startAppend(container, writer.newAppend(1, "a"));
            cluster.sleepMillis(60_000);
            cluster.clearFaults();

            assertThat(cluster.await(offset)).isZero();
            cluster.await(container.checkpointNow());
            assertServesEpoch(container, 1);
        });
    }

    @Test
    void corruptResponseAfterAPeriodOfAbsenceIsReadAgain() {
        runScenario(cluster -> {
            Writer writer = writeSegment(cluster);
            String key = cluster.findKeys("/pack/").getFirst();
            Container container = cluster.openContainer("b");
            var readCount = new AtomicInteger();
            byte[] intact = cluster.getObjects().get(key);
            cluster.store.setFaultInjector(request -> {
                if (!request.key().equals(key)) {
                    return new StoreFault.None();
                }
                // Twelve 404s stay within the timeout of an absent object, but exceed that of a corrupt one.
                int readIndex = readCount.getAndIncrement();
                cluster.getObjects().put(key, readIndex == 12 ? new byte[intact.length] : intact);
                return readIndex < 12 ? new StoreFault.ReportAbsent() : new StoreFault.None();
            });

            assertThat(cluster.readAll(container, writer)).isEqualTo("ab");
        });
    }

    @Test
    void refusedProbeOfARetriedCreateDoesNotEndTheEpoch() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.store.setFaultInjector(request ->
                    request.operation() == Operation.READ ? TestCluster.REJECTION : new StoreFault.LoseResponse());
            CompletableFuture<Long> offset = cluster.startAppend(container, writer.newAppend(1, "a"));
            cluster.sleepMillis(60_000);
            cluster.clearFaults();

            assertThat(cluster.await(offset)).isZero();
            assertServesEpoch(container, 1);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/log/", "/journal/", "/pack/", "/table/"})
    void createWithALostResponseOutlastsMinutesOfCorruptAndRefusedReads(String keyPart) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            Set<String> createdKeys = new HashSet<>();
            var readFault = new AtomicReference<StoreFault>(new StoreFault.CorruptResponse());
            cluster.store.setFaultInjector(request -> {
                if (request.operation() == Operation.CREATE
                        && request.key().contains(keyPart)
                        && createdKeys.add(request.key())) {
                    return new StoreFault.LoseResponse();
                }
                return request.operation() == Operation.READ && createdKeys.contains(request.key())
                        ? readFault.get()
                        : new StoreFault.None();
            });
            CompletableFuture<Long> offset = cluster.startAppend(container, writer.newAppend(1, "a"));
            cluster.sleepMillis(180_000);
            readFault.set(TestCluster.REJECTION);
            cluster.sleepMillis(180_000);
            cluster.clearFaults();

            assertThat(createdKeys).isNotEmpty();
            assertThat(cluster.await(offset)).isZero();
            cluster.await(container.checkpointNow());
            assertServesEpoch(container, 1);
        });
    }

    @Test
    void refusedChunkFailsOnlyItsReads() {
        runScenario(cluster -> {
            Writer writer = writeSegment(cluster);
            String key = cluster.findKeys("/pack/").getFirst();
            Container container = cluster.openContainer("b");
            cluster.injectFault(request -> request.key().equals(key), TestCluster.REJECTION);

            assertReadFails(
                    () -> cluster.readAll(container, writer), ErrorCode.INTERNAL, key + " is unreadable", "[0, 1)");
            cluster.append(container, writer.newAppend(3, "c"));
            assertThat(cluster.readText(container, writer.segmentId(), 1, 2)).isEqualTo("bc");
            assertServesEpoch(container, 2);
        });
    }

    @Test
    void exhaustedMemoryFailsOnlyTheRead() {
        runScenario(cluster -> {
            Writer writer = writeSegment(cluster);
            Container container = cluster.openContainer("b");
            injectError(
                    cluster,
                    request -> request.operation() == Operation.READ
                            && request.key().contains("/pack/"));

            assertReadFails(() -> cluster.readAll(container, writer), ErrorCode.OVERLOADED, "injected");
            assertServesEpoch(container, 2);
        });
    }

    @Test
    void errorInABackgroundJobStopsTheEpoch() {
        runScenario(cluster -> {
            writeSegment(cluster);
            injectError(cluster, request -> request.operation() == Operation.DELETE);

            cluster.assertFailedWith(cluster.openContainer("b"), OutOfMemoryError.class);
        });
    }

    private static void injectError(TestCluster cluster, Predicate<StoreRequest> matcher) {
        cluster.store.setFaultInjector(request -> {
            if (matcher.test(request)) {
                throw new OutOfMemoryError("injected");
            }
            return new StoreFault.None();
        });
    }

    /** Leaves "a" in a pack and "b" in the log of a stopped owner. */
    @CanIgnoreReturnValue
    private static Writer writeSegment(TestCluster cluster) {
        Container container = cluster.openContainer("a");
        Writer writer = cluster.createSegment(container, "truck");
        cluster.append(container, writer.newAppend(1, "a"));
        cluster.await(container.checkpointNow());
        cluster.append(container, writer.newAppend(2, "b"));
        container.close();
        return writer;
    }
}
