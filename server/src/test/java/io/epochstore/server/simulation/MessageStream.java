package io.epochstore.server.simulation;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One direction of a gRPC call: serialized messages under a flow-control window, delivered as the receiver requests them. */
final class MessageStream {
    private static final int WINDOW_BYTES = 1 << 20;
    private static final int DEFAULT_READY_THRESHOLD_BYTES = 32 << 10;

    private final Connection.Socket sender;
    private final Connection.Socket receiver;
    private final Runnable onReady;
    private final Consumer<InputStream> onMessage;

    // The sender's state.
    private int readyThresholdBytes = DEFAULT_READY_THRESHOLD_BYTES;
    private long unconsumedBytes;

    // The receiver's state.
    private final Queue<byte[]> receivedMessages = new ArrayDeque<>();
    private long requestedCount;
    private long unreportedBytes;
    private @Nullable Runnable endOfStream;
    private boolean discarding;

    /** {@code onReady} runs in the sender's process, and {@code onMessage} in the receiver's. */
    MessageStream(
            Connection.Socket sender, Connection.Socket receiver, Runnable onReady, Consumer<InputStream> onMessage) {
        this.sender = sender;
        this.receiver = receiver;
        this.onReady = onReady;
        this.onMessage = onMessage;
    }

    static byte[] serializeMessage(InputStream message) {
        try (message) {
            if (message instanceof Drainable drainable) {
                var output = new ByteArrayOutputStream(message.available());
                drainable.drainTo(output);
                return output.toByteArray();
            }
            return message.readAllBytes();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    void setReadyThreshold(int thresholdBytes) {
        readyThresholdBytes = thresholdBytes;
    }

    boolean isReady() {
        return unconsumedBytes - WINDOW_BYTES < readyThresholdBytes;
    }

    void sendMessage(byte[] message) {
        unconsumedBytes += message.length;
        sender.send(() -> {
            receivedMessages.add(message);
            deliverMessages();
        });
    }

    /** Runs {@code onEnd} in the receiver's process, after the delivery of all earlier messages. */
    void sendEnd(Runnable onEnd) {
        sender.send(() -> {
            endOfStream = onEnd;
            deliverMessages();
        });
    }

    void requestMessages(int count) {
        requestedCount += count;
        if (!receivedMessages.isEmpty()) {
            receiver.execute(this::deliverMessages);
        }
    }

    void discardMessages() {
        discarding = true;
    }

    private void deliverMessages() {
        while (!discarding && requestedCount > 0 && !receivedMessages.isEmpty()) {
            requestedCount--;
            byte[] message = receivedMessages.remove();
            updateWindow(message.length);
            onMessage.accept(new ReceivedMessage(message));
        }
        if (!discarding && endOfStream != null && receivedMessages.isEmpty()) {
            discarding = true;
            endOfStream.run();
        }
    }

    private void updateWindow(int consumedBytes) {
        unreportedBytes += consumedBytes;
        if (unreportedBytes < WINDOW_BYTES / 2) {
            return;
        }
        long increment = unreportedBytes;
        unreportedBytes = 0;
        receiver.send(() -> {
            boolean wasReady = isReady();
            unconsumedBytes -= increment;
            if (!wasReady && isReady()) {
                onReady.run();
            }
        });
    }

    private static final class ReceivedMessage extends ByteArrayInputStream implements KnownLength {
        ReceivedMessage(byte[] message) {
            super(message);
        }
    }
}
