package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.knownbug.KnownBug;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadWindowTest {
    private static final long TIMEOUT_MILLIS = 120_000;

    /** An append of 256 KiB takes 210 ms on 10 Mbit/s. */
    @ParameterizedTest
    @ValueSource(longs = {21, 210, 2100})
    void noAppendWaitsForItsTimeoutOnASlowLink(long transferMillis) {
        var window = new UploadWindow();
        Queue<Long> submissionMillis = new ArrayDeque<>();
        long nowMillis = 0;
        for (int index = 0; index < 20_000; index++) {
            while (window.hasRoom(submissionMillis.size())) {
                submissionMillis.add(nowMillis);
            }
            nowMillis += transferMillis;
            int unacknowledgedCount = submissionMillis.size();
            long latencyMillis = nowMillis - submissionMillis.remove();

            assertThat(latencyMillis).isLessThan(TIMEOUT_MILLIS * 2 / 3);
            window.recordAcknowledgement(
                    unacknowledgedCount, latencyMillis > TIMEOUT_MILLIS / UploadWindow.TIMEOUT_DIVISOR);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 50, 300})
    void noAppendOfConcurrentUploadsWaitsForItsTimeout(int uploadCount) {
        assertNoAppendTimesOut(new SharedUploadWindow(), uploadCount);
    }

    @Test
    void noAppendOfConcurrentUploadsWaitsForItsTimeoutAfterAnUploadOfSmallAppends() {
        var sharedWindow = new SharedUploadWindow();
        var earlier = sharedWindow.addUpload();
        int unacknowledgedCount = 0;
        for (int index = 0; index < 20_000; index++) {
            while (earlier.hasRoom()) {
                earlier.setUnacknowledgedCount(++unacknowledgedCount);
            }
            earlier.recordAcknowledgement(/* late= */ false);
            earlier.setUnacknowledgedCount(--unacknowledgedCount);
        }
        earlier.setUnacknowledgedCount(0);

        KnownBug.expectFailure(
                "bug-concurrent-uploads-time-out", () -> assertNoAppendTimesOut(sharedWindow, /* uploadCount= */ 50));
    }

    private static void assertNoAppendTimesOut(SharedUploadWindow sharedWindow, int uploadCount) {
        record SentAppend(int uploadIndex, long submissionMillis) {}
        var uploads =
                Stream.generate(sharedWindow::addUpload).limit(uploadCount).toList();
        int[] unacknowledgedCounts = new int[uploadCount];
        Queue<SentAppend> sentAppends = new ArrayDeque<>();
        for (long nowMillis = 0; nowMillis < 10 * TIMEOUT_MILLIS; nowMillis += 210) {
            for (int index = 0; index < uploadCount; index++) {
                while (uploads.get(index).hasRoom()) {
                    sentAppends.add(new SentAppend(index, nowMillis));
                    uploads.get(index).setUnacknowledgedCount(++unacknowledgedCounts[index]);
                }
            }
            SentAppend oldest = sentAppends.remove();
            long latencyMillis = nowMillis - oldest.submissionMillis();

            assertThat(latencyMillis).isLessThan(TIMEOUT_MILLIS);
            var upload = uploads.get(oldest.uploadIndex());
            upload.recordAcknowledgement(latencyMillis > TIMEOUT_MILLIS / UploadWindow.TIMEOUT_DIVISOR);
            upload.setUnacknowledgedCount(--unacknowledgedCounts[oldest.uploadIndex()]);
        }
    }

    @Test
    void stalledUploadDoesNotBlockAnother() {
        var sharedWindow = new SharedUploadWindow();
        var stalled = sharedWindow.addUpload();
        stalled.setUnacknowledgedCount(16);
        var healthy = sharedWindow.addUpload();
        assertThat(healthy.hasRoom()).isTrue();

        for (int count = 1; count <= 100; count++) {
            healthy.setUnacknowledgedCount(count);
            healthy.recordAcknowledgement(/* late= */ false);
            healthy.setUnacknowledgedCount(count - 1);

            assertThat(healthy.hasRoom()).isTrue();
            assertThat(stalled.hasRoom()).isFalse();
        }
    }
}
