package io.epochstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NonBlockingOutputStreamTest {
    @Test
    void blockedDestinationLosesOnlyWhatExceedsBufferAndIsToldHowMuch() {
        var unblocked = new CompletableFuture<Boolean>();
        var received = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                unblocked.join();
                super.write(bytes, offset, length);
            }
        };
        String line = "x".repeat(1023) + "\n";
        int bufferedLineCount = NonBlockingOutputStream.MAX_BUFFERED_BYTES / line.length();

        try (var log =
                new PrintStream(new NonBlockingOutputStream(new PrintStream(received, false, UTF_8)), false, UTF_8)) {
            for (int index = 0; index < bufferedLineCount + 3; index++) {
                log.print(line);
            }
            unblocked.complete(true);
        }

        assertThat(received.toString(UTF_8)).startsWith(line.repeat(bufferedLineCount) + "WARN Dropped 3072 bytes");
    }
}
