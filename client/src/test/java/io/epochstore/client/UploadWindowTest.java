package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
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
}
