package io.epochstore.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.cli.RunningCluster;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class InputAppenderTest {
    /** Completes just after the first poll that follows the refusal. */
    private static final class LateFailure extends CompletableFuture<Throwable> {
        final CompletableFuture<Throwable> refusal = new CompletableFuture<>();

        @CanIgnoreReturnValue
        @Override
        public boolean complete(Throwable failure) {
            return refusal.complete(failure);
        }

        @Override
        public Throwable getNow(Throwable fallback) {
            Throwable result = super.getNow(fallback);
            if (refusal.isDone()) {
                super.complete(refusal.join());
            }
            return result;
        }
    }

    @Test
    void refusalBetweenTwoPollsDropsNoInput(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            SegmentInfo segment = cluster.client()
                    .createSegment("truck", RetentionPolicy.KEEP_ALL)
                    .join();
            var appender = new InputAppender(cluster.client(), segment, null, null);
            var failure = new LateFailure();
            appender.writerFailure = failure;
            cluster.client()
                    .openWriter(segment.segmentId())
                    .join()
                    .append(new byte[1])
                    .join();
            var input = new ByteArrayInputStream(new byte[5]) {
                @Override
                public synchronized int read(byte[] buffer, int index, int length) {
                    if (pos == 1) {
                        failure.refusal.join();
                    }
                    return super.read(buffer, index, 1);
                }
            };

            assertThat(appender.appendStream(PayloadReader.ofBytes(input)).appendedBytes())
                    .isEqualTo(5);
            assertThat(cluster.client().getSegmentInfo("truck").join().length()).isEqualTo(6);
        }
    }
}
