package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.gc.GcSettings;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriterExpiryTest {

    @Test
    void idleWriterExpiresOnlyAfterItsLastAppendIsTruncated() {
        GcSettings defaults = GcSettings.DEFAULT;
        var settings = new GcSettings(
                defaults.interval(),
                1,
                defaults.maxClockSkew(),
                Duration.ofMinutes(1),
                defaults.fencedEpochAuditDelays(),
                defaults.auditRotationInterval());
        runScenario(ContainerConfig.DEFAULT.withGc(settings), cluster -> {
            Container first = cluster.openContainer("a");
            Writer truncated = cluster.createSegment(first, "truck");
            Writer retained = cluster.openWriter(first, truncated.segmentId(), new UUID(0, 2));
            cluster.append(first, truncated.newAppend(1, "one"));
            cluster.append(first, retained.newAppend(1, "two"));
            cluster.await(first.truncateSegment(truncated.segmentId(), 5));
            cluster.sleepMillis(180_000);

            Container second = cluster.openContainer("b");
            cluster.assertFailure(
                    ErrorCode.WRITER_NOT_FOUND, cluster.startAppend(second, truncated.newAppend(1, "one")));
            assertThat(cluster.append(second, retained.newAppend(1, "two"))).isEqualTo(3);
        });
    }

    @Test
    void writersExpireAlthoughEveryEpochIsShorterThanTheSweepInterval() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            // Generations share the serials of segment ids, so nearly every random start of a sweep is now past the
            // end.
            cluster.await(container.openWriters(IntStream.range(0, 1000)
                    .mapToObj(index -> new WriterKey(writer.segmentId(), new UUID(1, index)))
                    .toList()));
            cluster.await(container.checkpointNow());
            container.close();
            cluster.sleepMillis(
                    GcSettings.DEFAULT.writerIdleTimeout().plusMinutes(1).toMillis());

            Container successor = cluster.openContainer("b");
            cluster.sleepMillis(60_000);

            cluster.assertFailure(
                    ErrorCode.WRITER_NOT_FOUND, cluster.startAppend(successor, writer.newAppend(1, "data")));
        });
    }
}
