package io.epochstore.harness.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.harness.workload.Shard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceFileTest {
    @Test
    void preservesTheTraceAndItsViolations(@TempDir Path directory) throws IOException {
        TraceFixture fixture = new TraceFixture();
        TailTrace tail = new TailTrace(fixture.trace, fixture.violations);
        tail.recordDelivery(0, ByteBuffer.wrap(fixture.acknowledgeAppend(1, 1, 0)), 5);
        fixture.acknowledgeAppend(1, 2, 150);
        fixture.trace.checkReadEnd(100, 0);
        LoadSummary summary = new LoadSummary(new Shard(1, 2), new Interval(1, 2), 200, 3, 4, 5, 6, 7);
        List<ReadSample> reads = List.of(new ReadSample(0, 1, 2, 3));
        Path file = directory.resolve("trace");

        TraceFile.writeTrace(
                new ShardTrace(
                        summary,
                        List.of(fixture.trace),
                        List.of(tail),
                        reads,
                        List.of(),
                        List.of(),
                        fixture.violations),
                file);
        ShardTrace copy = TraceFile.readTrace(file, PreloadedBytes.NONE);
        copy.segments().getFirst().checkCompleteness();

        assertThat(copy.summary()).isEqualTo(summary);
        assertThat(copy.randomReads()).isEqualTo(reads);
        assertThat(copy.segments().getFirst().getAppends()).isEqualTo(fixture.trace.getAppends());
        assertThat(copy.tails().getFirst().getNextOffset()).isEqualTo(100);
        assertThat(copy.violations().toSummary().counts())
                .containsOnlyKeys(ViolationKind.STALE_READ, ViolationKind.STRAY_BYTES);
    }
}
