package io.epochstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a log destination that stops reading, such as a full pipe, from blocking the threads that log. Thread-safe.
 *
 * <p>While the destination keeps up, a write waits for it, so a crash loses no line. After one timeout, writes are
 * buffered up to a limit and then dropped, until the destination has caught up.
 */
final class NonBlockingOutputStream extends OutputStream {
    static final int MAX_BUFFERED_BYTES = 1 << 20;

    private static final Duration WRITE_TIMEOUT = Duration.ofMillis(20);

    private final PrintStream destination;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-writer").daemon().factory());
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final AtomicLong droppedBytes = new AtomicLong();

    NonBlockingOutputStream(PrintStream destination) {
        this.destination = destination;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (bufferedBytes.get() >= MAX_BUFFERED_BYTES) {
            droppedBytes.addAndGet(length);
            return;
        }
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        boolean caughtUp = bufferedBytes.getAndAdd(length) == 0;
        var written = new CountDownLatch(1);
        writer.execute(() -> {
            writeToDestination(copy);
            written.countDown();
        });
        if (caughtUp) {
            var _ = Uninterruptibles.awaitUninterruptibly(written, WRITE_TIMEOUT);
        }
    }

    /** Blocks until the destination has accepted the buffered bytes. */
    @Override
    public void close() {
        writer.close();
    }

    private void writeToDestination(byte[] bytes) {
        destination.writeBytes(bytes);
        if (bufferedBytes.addAndGet(-bytes.length) == 0 && droppedBytes.get() > 0) {
            destination.writeBytes("WARN Dropped %d bytes of log output, because standard error was blocked%n"
                    .formatted(droppedBytes.getAndSet(0))
                    .getBytes(UTF_8));
        }
        destination.flush();
    }
}
