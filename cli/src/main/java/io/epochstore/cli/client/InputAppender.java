package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.client.AppendResult;
import io.epochstore.client.EpochstoreException;
import io.epochstore.client.SegmentWriter;
import io.epochstore.protocol.ProtocolLimits;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Appends an input stream to a segment, with memory bounded by the client's append buffer. For one use. */
final class InputAppender {
    private static final int STREAMING_APPEND_BYTES = 256 << 10;
    private static final long WRITER_REMOVAL_TIMEOUT_SECONDS = 1;

    private final SegmentWriter writer;
    private final @Nullable Long expectedOffset;
    private final AtomicLong acknowledgedBytes = new AtomicLong();
    private final AtomicLong firstOffset = new AtomicLong(Long.MAX_VALUE);

    /** Completes when the input has ended or an append has failed, and fails if the input cannot be submitted. */
    private final CompletableFuture<Void> submission = new CompletableFuture<>();

    private long submittedBytes;
    private volatile CompletableFuture<?> lastCallback = CompletableFuture.completedFuture(null);

    /** If {@code expectedOffset} is set, the input must be stored contiguously from that offset. */
    InputAppender(SegmentWriter writer, @Nullable Long expectedOffset) {
        this.writer = writer;
        this.expectedOffset = expectedOffset;
    }

    /** Sends the bytes of each read at once, so that a slow pipe is not buffered. */
    Summary appendStream(InputStream input) throws IOException {
        // A read can block indefinitely, and must not delay the report of a failed append.
        Thread.ofPlatform().daemon().name("input-reader").start(() -> submitStream(input));
        try {
            submission.join();
        } catch (CompletionException failure) {
            var _ = awaitSummary();
            throw createFailure(requireNonNull(failure.getCause()));
        }
        return awaitSummary();
    }

    Summary appendAtomically(InputStream input) throws IOException {
        byte[] payload = input.readNBytes(ProtocolLimits.MAX_APPEND_BYTES + 1);
        checkArgument(
                payload.length <= ProtocolLimits.MAX_APPEND_BYTES,
                "input exceeds the limit of %s bytes for --atomic; nothing was appended",
                ProtocolLimits.MAX_APPEND_BYTES);
        if (payload.length > 0) {
            submitAppend(UnsafeByteOperations.unsafeWrap(payload));
        }
        return awaitSummary();
    }

    /** Thread-safe. */
    String formatProgress() {
        return acknowledgedBytes + " bytes acknowledged";
    }

    private void submitStream(InputStream input) {
        try {
            byte[] buffer = new byte[STREAMING_APPEND_BYTES];
            for (int length = input.read(buffer); length > 0 && !submission.isDone(); length = input.read(buffer)) {
                submitAppend(ByteString.copyFrom(buffer, 0, length));
            }
            submission.complete(null);
        } catch (IOException | RuntimeException | Error failure) {
            submission.completeExceptionally(failure);
        }
    }

    private void submitAppend(ByteString payload) {
        int sizeBytes = payload.size();
        CompletableFuture<AppendResult> append = expectedOffset == null
                ? writer.append(payload)
                : writer.appendAt(expectedOffset + submittedBytes, payload);
        submittedBytes += sizeBytes;
        lastCallback = append.whenComplete((result, failure) -> {
            if (failure == null) {
                firstOffset.accumulateAndGet(result.offset(), Math::min);
                acknowledgedBytes.addAndGet(sizeBytes);
            } else {
                submission.complete(null);
            }
        });
    }

    private Summary awaitSummary() throws IOException {
        try {
            // A failed removal only leaves a row of metadata.
            writer.closeAndRemove()
                    .exceptionally(_ -> null)
                    .completeOnTimeout(null, WRITER_REMOVAL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (EpochstoreException failure) {
            throw createFailure(failure);
        }
        lastCallback.exceptionally(_ -> null).join();
        return new Summary(acknowledgedBytes.get() == 0 ? null : firstOffset.get(), acknowledgedBytes.get());
    }

    private IOException createFailure(Throwable cause) {
        return new IOException(
                "%s (%s bytes of the input were acknowledged)".formatted(cause.getMessage(), acknowledgedBytes), cause);
    }

    /**
     * What was appended.
     *
     * @param offset the segment offset of the input's first byte, or null for an empty input
     */
    record Summary(@Nullable Long offset, long appendedBytes) {}
}
