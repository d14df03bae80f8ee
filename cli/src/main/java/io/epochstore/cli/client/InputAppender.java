package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.annotations.VisibleForTesting;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.client.AppendOptions;
import io.epochstore.client.AppendResult;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.EpochstoreException;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentWriter;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorReason;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Appends an input stream to a segment, with memory bounded by the client's append buffer. For one use.
 *
 * <p>An append can reach the node after this process has exited and another has continued the upload. Appends are therefore
 * conditional until a refusal proves that the segment has a concurrent writer.
 */
final class InputAppender {
    private static final long WRITER_REMOVAL_TIMEOUT_SECONDS = 1;

    private final EpochstoreClient client;
    private final boolean interleavingAllowed;
    private final @Nullable Instant eventTime;
    private final AtomicLong acknowledgedBytes = new AtomicLong();
    private final AtomicLong firstOffset = new AtomicLong(Long.MAX_VALUE);
    private final Queue<ByteString> unacknowledgedPayloads = new ConcurrentLinkedQueue<>();

    private SegmentWriter writer;

    /** The expected offset of the next append, or null if appends are unconditional. */
    private @Nullable Long nextOffset;

    /** Completes with the exception of the first failed append of {@link #writer}. */
    @VisibleForTesting
    CompletableFuture<Throwable> writerFailure = new CompletableFuture<>();

    private CompletableFuture<?> lastCallback = CompletableFuture.completedFuture(null);

    /** If {@code expectedOffset} is set, the input must be stored contiguously from that offset. Each append gets {@code eventTime}. */
    InputAppender(
            EpochstoreClient client, SegmentInfo segment, @Nullable Long expectedOffset, @Nullable Instant eventTime) {
        this.eventTime = eventTime;
        this.client = client;
        this.interleavingAllowed = expectedOffset == null;
        this.nextOffset = requireNonNullElse(expectedOffset, segment.length());
        this.writer = client.openWriter(segment.segmentId()).join();
    }

    /** Sends each payload at once, so that a slow pipe is not buffered. */
    Summary appendStream(PayloadReader input) throws IOException {
        // A read can block indefinitely, and must delay neither a resend nor the report of a failed append.
        ExecutorService reader = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name("input-reader").factory());
        try {
            while (true) {
                var read = CompletableFuture.supplyAsync(() -> readPayload(input), reader);
                awaitPayload(read);
                if (read.join().isEmpty()) {
                    break;
                }
                writer.awaitUploadWindow();
                submitAppend(read.join());
            }
        } catch (CompletionException readFailure) {
            var _ = awaitSummary();
            throw createFailure(requireNonNull(readFailure.getCause()));
        } finally {
            reader.shutdown();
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

    /** Waits for {@code read}, and throws if an append fails permanently first. */
    private void awaitPayload(CompletableFuture<ByteString> read) throws IOException {
        CompletableFuture.anyOf(writerFailure, read).join();
        Throwable failure = writerFailure.getNow(null);
        if (failure == null) {
            return;
        }
        if (!resendAfterMismatch()) {
            var _ = awaitSummary();
            throw createFailure(failure);
        }
        awaitPayload(read);
    }

    private static ByteString readPayload(PayloadReader input) {
        try {
            return input.readPayload();
        } catch (IOException failure) {
            throw new CompletionException(failure);
        }
    }

    private void submitAppend(ByteString payload) {
        unacknowledgedPayloads.add(payload);
        sendAppend(payload);
    }

    private void sendAppend(ByteString payload) {
        var options = new AppendOptions();
        if (eventTime != null) {
            options.setEventTime(eventTime);
        }
        if (nextOffset != null) {
            options.setExpectedOffset(nextOffset);
            nextOffset += payload.size();
        }
        CompletableFuture<AppendResult> append = writer.append(payload, options);
        CompletableFuture<Throwable> firstFailure = writerFailure;
        // A failed writer returns a failed future at once, which must not overtake the results of earlier appends.
        lastCallback = lastCallback.thenCompose(_ -> append.handle((result, failure) -> {
            if (failure == null) {
                firstOffset.accumulateAndGet(result.offset(), Math::min);
                acknowledgedBytes.addAndGet(unacknowledgedPayloads.remove().size());
            } else {
                firstFailure.complete(failure);
            }
            return null;
        }));
    }

    /** If a concurrent writer has caused a refusal, resends the refused payloads unconditionally and returns true. */
    private boolean resendAfterMismatch() throws IOException {
        if (!interleavingAllowed
                || !(writerFailure.getNow(null) instanceof RequestRefusedException refusal)
                || refusal.getReason() != ErrorReason.OFFSET_MISMATCH) {
            return false;
        }
        try {
            writer = client.openWriter(writer.getSegmentId(), writer.getWriterId())
                    .join();
        } catch (CompletionException failure) {
            throw createFailure(requireNonNull(failure.getCause()));
        }
        writerFailure = new CompletableFuture<>();
        nextOffset = null;
        List.copyOf(unacknowledgedPayloads).forEach(this::sendAppend);
        return true;
    }

    private Summary awaitSummary() throws IOException {
        do {
            lastCallback.join();
        } while (resendAfterMismatch());
        try {
            // A failed removal only leaves a row of metadata.
            writer.closeAndRemove()
                    .exceptionally(_ -> null)
                    .completeOnTimeout(null, WRITER_REMOVAL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (EpochstoreException failure) {
            throw createFailure(failure);
        }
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
