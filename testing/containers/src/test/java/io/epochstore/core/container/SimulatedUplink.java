package io.epochstore.core.container;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.http.UploadPacing;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A link to the store with one FIFO queue, in which each connection keeps a window of frames, as TCP does. Responses are not limited. */
final class SimulatedUplink {
    private static final int FRAME_BYTES = 64 << 10;
    private static final int HEAD_BYTES = 600;

    private final Simulation simulation;
    private final double bytesPerSecond;
    private final int windowBytes;
    private final Set<String> sentKeys = new HashSet<>();
    private long busyUntilNanos;
    private long sentBytes;
    private long repeatedBytes;

    SimulatedUplink(Simulation simulation, double bytesPerSecond, int windowBytes) {
        this.simulation = simulation;
        this.bytesPerSecond = bytesPerSecond;
        this.windowBytes = windowBytes;
    }

    /** Returns the share of the uploaded bytes that repeated a key. */
    double getRepeatedFraction() {
        return (double) repeatedBytes / sentBytes;
    }

    /** Returns a view of {@code bucket} whose asynchronous requests cross this link. */
    ObjectStore connect(ObjectStore bucket) {
        return new ForwardingObjectStore(bucket) {
            @Override
            public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
                sentBytes += content.readableBytes();
                repeatedBytes += sentKeys.add(key) ? 0 : content.readableBytes();
                return new Transfer(HEAD_BYTES + content.readableBytes())
                        .start()
                        .thenCompose(_ -> bucket.createAsync(key, content, scheduler));
            }

            @Override
            public CompletableFuture<Optional<ObjectContent>> readAsync(
                    String key, ByteRange range, Scheduler scheduler) {
                return new Transfer(HEAD_BYTES).start().thenCompose(_ -> bucket.readAsync(key, range, scheduler));
            }
        };
    }

    private long getNowNanos() {
        return simulation.getElapsedTime().toNanos();
    }

    private final class Transfer {
        private final CompletableFuture<Void> delivered = new CompletableFuture<>();
        private final long startNanos = getNowNanos();
        private final UploadPacing pacing = UploadPacing.getCurrent();
        private final long sizeBytes;
        private long writtenBytes;
        private long deliveredBytes;
        private boolean isPaused;

        Transfer(long sizeBytes) {
            this.sizeBytes = sizeBytes;
        }

        CompletableFuture<Void> start() {
            writeFrames();
            return delivered;
        }

        private void writeFrames() {
            while (!isPaused && writtenBytes < sizeBytes && writtenBytes - deliveredBytes < windowBytes) {
                long frameBytes = Math.min(FRAME_BYTES, sizeBytes - writtenBytes);
                writeFrame(frameBytes);
                long pauseNanos = pacing.reservePauseNanos(
                        frameBytes, (double) writtenBytes / sizeBytes, getNowNanos() - startNanos);
                if (pauseNanos > 0) {
                    isPaused = true;
                    simulation.schedule(Duration.ofNanos(pauseNanos), () -> {
                        isPaused = false;
                        writeFrames();
                    });
                }
            }
        }

        private void writeFrame(long frameBytes) {
            writtenBytes += frameBytes;
            busyUntilNanos = Math.max(busyUntilNanos, getNowNanos()) + (long) (1e9 * frameBytes / bytesPerSecond);
            simulation.schedule(Duration.ofNanos(busyUntilNanos - getNowNanos()), () -> {
                deliveredBytes += frameBytes;
                if (deliveredBytes == sizeBytes) {
                    delivered.complete(null);
                } else {
                    writeFrames();
                }
            });
        }
    }
}
