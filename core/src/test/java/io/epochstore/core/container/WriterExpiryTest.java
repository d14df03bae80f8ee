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

    private static final GcSettings DEFAULT = GcSettings.DEFAULT;
    private static final ContainerConfig ONE_MINUTE_TIMEOUT = ContainerConfig.DEFAULT.withGc(new GcSettings(
            DEFAULT.interval(),
            /* batchSize= */ 1,
            DEFAULT.maxClockSkew(),
            Duration.ofMinutes(1),
            DEFAULT.fencedEpochAuditDelays(),
            DEFAULT.auditRotationInterval()));

    @Test
    void idleWriterExpiresOnlyAfterItsLastAppendIsTruncated() {
        runScenario(ONE_MINUTE_TIMEOUT, cluster -> {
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
    void retryOfACachedWriterWhoseRowHasExpiredIsNotAppliedAgain() {
        runScenario(ONE_MINUTE_TIMEOUT, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.await(container.truncateSegment(writer.segmentId(), 3));
            cluster.sleepMillis(180_000);

            Writer reopened = cluster.openWriter(container, writer.segmentId(), writer.writerId());
            cluster.assertFailure(
                    ErrorCode.SEQUENCE_TOO_OLD, cluster.startAppend(container, reopened.newAppend(1, "one")));
            assertThat(cluster.append(container, reopened.newAppend(2, "two"))).isEqualTo(3);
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
