package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.PinStore;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinnedVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final long PIN_ID = 7;

    @Test
    void pinKeepsItsVersionThroughCompactionDeletionAuditAndTakeover() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = appendPacks(cluster, container);
            cluster.append(container, writer.newAppend(4, "unchecked"));
            PinnedVersion version = createPin(cluster, container);
            List<String> pinnedKeys = new ArrayList<>(cluster.findKeys("/pack/"));
            assertThat(pinnedKeys).hasSize(4);
            version.tables().forEach(table -> pinnedKeys.add(table.key().format()));

            cluster.await(container.compactNow());
            assertThat(cluster.findKeys("/segment/")).isNotEmpty();
            container.close();
            container = cluster.openContainer("b");
            cluster.await(container.deleteSegment(writer.segmentId()));
            cluster.await(container.collectNow());
            cluster.await(container.auditNow(0));

            assertThat(cluster.getObjects()).containsKeys(pinnedKeys.toArray(String[]::new));
            assertThat(cluster.findKeys("/segment/"))
                    .as("chunks that the version does not reference")
                    .isEmpty();
            assertThat(container.getStatus().backlog().gc().garbageChunks()).isZero();
            assertThat(cluster.runFsck().problems()).isEmpty();
            long packBytes = cluster.findKeys("/pack/").stream()
                    .mapToLong(key -> requireNonNull(cluster.getObjects().get(key)).length)
                    .sum();
            assertThat(cluster.await(container.getPins().listPins()))
                    .singleElement()
                    .satisfies(pin -> assertThat(pin.retainedBytes()).isGreaterThanOrEqualTo(packBytes));

            assertThat(container.getStatus().backlog().gc().pinnedBytes()).isGreaterThanOrEqualTo(packBytes);

            cluster.await(container.getPins().releasePin(PIN_ID));
            cluster.await(container.collectNow());

            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.await(container.getPins().listPins())).isEmpty();
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void pinExpiresWithoutRenewalAndCannotBeRenewedAfterwards() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = appendPacks(cluster, container);
            createPin(cluster, container);
            cluster.await(container.deleteSegment(writer.segmentId()));
            for (int renewalCount = 0; renewalCount < 3; renewalCount++) {
                cluster.sleepMillis(TIMEOUT.toMillis() * 3 / 4);
                assertThat(cluster.await(container.getPins().renewPin(PIN_ID))).isTrue();
            }
            assertThat(cluster.findKeys("/pack/")).hasSize(3);

            cluster.sleepMillis(TIMEOUT.toMillis() + 60_000);

            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.await(container.getPins().renewPin(PIN_ID))).isFalse();
        });
    }

    @Test
    void chunkStaysUntilItsLastPinIsReleased() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = appendPacks(cluster, container);
            createPin(cluster, container);
            cluster.await(container.getPins().createPin(PIN_ID + 1, TIMEOUT, "second"));
            cluster.await(container.deleteSegment(writer.segmentId()));
            cluster.await(container.collectNow());

            cluster.await(container.getPins().releasePin(PIN_ID));
            cluster.await(container.collectNow());
            assertThat(cluster.findKeys("/pack/")).hasSize(3);

            cluster.await(container.getPins().releasePin(PIN_ID + 1));
            cluster.await(container.collectNow());
            assertThat(cluster.findKeys("/pack/")).isEmpty();
        });
    }

    @Test
    void repeatedRequestReturnsTheSameVersion() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = appendPacks(cluster, container);
            PinnedVersion version = createPin(cluster, container);
            cluster.append(container, writer.newAppend(4, "later"));

            assertThat(createPin(cluster, cluster.openContainer("b"))).isEqualTo(version);
        });
    }

    @Test
    void fencedOwnerGrantsNoPin() {
        runScenario(cluster -> {
            Container fenced = cluster.openContainer("a");
            appendPacks(cluster, fenced);
            cluster.openContainer("b");

            cluster.assertFailure(ErrorCode.NOT_OWNER, fenced.getPins().createPin(PIN_ID, TIMEOUT, "late"));
        });
    }

    @Test
    void invalidRequestsAreRefused() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            PinStore pins = cluster.openContainer("a").getPins();
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, pins.createPin(0, TIMEOUT, ""));
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, pins.createPin(1, Duration.ZERO, ""));
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, pins.createPin(1, Duration.ofDays(2), ""));
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, pins.createPin(1, TIMEOUT, "two\nlines"));
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, pins.releasePin(PinRow.QUARANTINE_ID));
            for (long pinId = 1; pinId <= 64; pinId++) {
                cluster.await(pins.createPin(pinId, TIMEOUT, ""));
            }
            cluster.assertFailure(ErrorCode.OVERLOADED, pins.createPin(65, TIMEOUT, ""));
        });
    }

    private static PinnedVersion createPin(TestCluster cluster, Container container) {
        byte[] encoded = cluster.await(container.getPins().createPin(PIN_ID, TIMEOUT, "test"));
        return PinnedVersion.readFrom(new BinaryReader("pin", encoded), TestCluster.CONTAINER_ID);
    }

    private static Writer appendPacks(TestCluster cluster, Container container) {
        Writer writer = cluster.createSegment(container, "truck");
        for (int sequence = 1; sequence <= 3; sequence++) {
            cluster.append(container, writer.newAppend(sequence, "0123456789"));
            cluster.await(container.checkpointNow());
        }
        return writer;
    }
}
