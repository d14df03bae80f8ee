package io.epochstore.client.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.knownbug.KnownBug;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A default buffer, and one container that acknowledges a sixth of the offered appends, in their order. */
final class OverloadedContainerTest {
    private static final int REQUEST_TIMEOUT_SECONDS = 120;
    private static final int PAYLOAD_BYTES = 128;
    private static final int OFFERED_RATE = 15_000;
    private static final int ACKNOWLEDGEMENT_RATE = 2500;

    @Test
    void writersAreSlowedBeforeTheirAppendsTimeOut() {
        var buffer = new AppendBuffer(512 << 20);
        AppendBuffer.Account writer = buffer.openAccount(0);
        Queue<Integer> submissionSeconds = new ArrayDeque<>();
        int durationSeconds = 300;

        for (int second = 0; second < durationSeconds; second++) {
            for (int count = 0; count < ACKNOWLEDGEMENT_RATE && submissionSeconds.poll() != null; count++) {
                buffer.release(writer, PAYLOAD_BYTES);
            }
            for (int count = 0; count < OFFERED_RATE && buffer.tryReserve(writer, PAYLOAD_BYTES); count++) {
                submissionSeconds.add(second);
            }
        }

        int oldestAgeSeconds = durationSeconds - submissionSeconds.element();
        KnownBug.expectFailure(
                "bug-small-appends-time-out-in-buffer",
                () -> assertThat(oldestAgeSeconds).isLessThan(REQUEST_TIMEOUT_SECONDS));
    }
}
