package io.epochstore.client.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.flow.UploadCredits.Upload;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadCreditsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int APPEND_BYTES = 256 << 10;

    private final UploadCredits credits = new UploadCredits(TIMEOUT);
    private long nowNanos;

    /** An append of 256 KiB takes 210 ms on 10 Mbit/s. */
    @ParameterizedTest
    @ValueSource(longs = {21, 210, 2100})
    void noAppendWaitsForItsTimeoutOnASlowLink(long transferMillis) {
        assertThat(measureMaxLatency(/* uploadCount= */ 1, APPEND_BYTES, Duration.ofMillis(transferMillis)))
                .isLessThan(TIMEOUT.multipliedBy(2).dividedBy(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 50, 300})
    void noAppendOfConcurrentUploadsWaitsForItsTimeout(int uploadCount) {
        assertThat(measureMaxLatency(uploadCount, APPEND_BYTES, Duration.ofMillis(210)))
                .isLessThan(TIMEOUT);
    }

    @Test
    void noAppendOfConcurrentUploadsWaitsForItsTimeoutAfterAnUploadOfSmallAppends() {
        var unused = measureMaxLatency(/* uploadCount= */ 1, /* appendBytes= */ 100, Duration.ofNanos(80_000));

        assertThat(measureMaxLatency(/* uploadCount= */ 50, APPEND_BYTES, Duration.ofMillis(210)))
                .isLessThan(TIMEOUT);
    }

    @Test
    void stalledUploadDoesNotBlockAnother() {
        Upload stalled = credits.addUpload();
        stalled.setUnacknowledged(16, 16L * APPEND_BYTES);
        Upload healthy = credits.addUpload();
        assertThat(healthy.hasRoom(nowNanos)).isTrue();

        for (int count = 1; count <= 100; count++) {
            healthy.recordAcknowledgement(APPEND_BYTES, nowNanos);
            healthy.setUnacknowledged(count - 1, (count - 1L) * APPEND_BYTES);
            assertThat(healthy.hasRoom(nowNanos)).isTrue();
            assertThat(stalled.hasRoom(nowNanos)).isFalse();
        }
    }

    /** Sends 20,000 appends through a link that takes {@code transferTime} for each. */
    private Duration measureMaxLatency(int uploadCount, int appendBytes, Duration transferTime) {
        record SentAppend(int uploadIndex, long submissionNanos) {}
        List<Upload> uploads =
                Stream.generate(credits::addUpload).limit(uploadCount).toList();
        long[] counts = new long[uploadCount];
        Queue<SentAppend> sentAppends = new ArrayDeque<>();
        long maxLatencyNanos = 0;
        for (int step = 0; step < 20_000; step++) {
            for (int index = 0; index < uploadCount; index++) {
                while (uploads.get(index).hasRoom(nowNanos)) {
                    sentAppends.add(new SentAppend(index, nowNanos));
                    counts[index]++;
                    uploads.get(index).setUnacknowledged(counts[index], counts[index] * appendBytes);
                }
            }
            nowNanos += transferTime.toNanos();
            SentAppend oldest = sentAppends.remove();
            maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - oldest.submissionNanos());
            long count = --counts[oldest.uploadIndex()];
            uploads.get(oldest.uploadIndex()).recordAcknowledgement(appendBytes, nowNanos);
            uploads.get(oldest.uploadIndex()).setUnacknowledged(count, count * appendBytes);
        }
        uploads.forEach(upload -> upload.setUnacknowledged(0, 0));
        return Duration.ofNanos(maxLatencyNanos);
    }
}
