package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.client.AppendResult;
import io.epochstore.client.SegmentWriter;
import io.epochstore.protocol.ProtocolLimits;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Appends an input stream to a segment, with memory bounded by the client's append buffer. For one use. */
final class InputAppender {
    private static final int STREAMING_APPEND_BYTES = 256 << 10;

    private final SegmentWriter writer;
    private final @Nullable Long expectedOffset;
    private final Queue<SubmittedAppend> pending = new ArrayDeque<>();
    private long submittedBytes;
    private final AtomicLong acknowledgedBytes = new AtomicLong();
    private @Nullable Long firstOffset;

    /** If {@code expectedOffset} is set, the input must be stored contiguously from that offset. */
    InputAppender(SegmentWriter writer, @Nullable Long expectedOffset) {
        this.writer = writer;
        this.expectedOffset = expectedOffset;
    }

    /** Sends the bytes of each read at once, so that a slow pipe is not buffered. */
    Summary appendStream(InputStream input) throws IOException {
        byte[] buffer = new byte[STREAMING_APPEND_BYTES];
        for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
            submitAppend(ByteString.copyFrom(buffer, 0, length));
            while (!pending.isEmpty() && pending.element().result().isDone()) {
                awaitOldest();
            }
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

    private void submitAppend(ByteString payload) {
        pending.add(new SubmittedAppend(
                payload.size(),
                expectedOffset == null
                        ? writer.append(payload)
                        : writer.appendAt(expectedOffset + submittedBytes, payload)));
        submittedBytes += payload.size();
    }

    private Summary awaitSummary() throws IOException {
        while (!pending.isEmpty()) {
            awaitOldest();
        }
        return new Summary(firstOffset, acknowledgedBytes.get());
    }

    private void awaitOldest() throws IOException {
        SubmittedAppend append = pending.remove();
        try {
            firstOffset = Objects.requireNonNullElse(
                    firstOffset, append.result().join().offset());
            acknowledgedBytes.addAndGet(append.sizeBytes());
        } catch (CompletionException failure) {
            Throwable cause = requireNonNull(failure.getCause());
            throw new IOException(
                    "%s (%s bytes of the input were acknowledged)".formatted(cause.getMessage(), acknowledgedBytes),
                    cause);
        }
    }

    /**
     * What was appended.
     *
     * @param offset the segment offset of the input's first byte, or null for an empty input
     */
    record Summary(@Nullable Long offset, long appendedBytes) {}

    private record SubmittedAppend(int sizeBytes, CompletableFuture<AppendResult> result) {}
}
