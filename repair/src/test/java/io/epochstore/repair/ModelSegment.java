package io.epochstore.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** What the clients of a {@link RandomHistory} know about one segment. */
final class ModelSegment {
    /** A writer's generations, oldest first, and its last acknowledged sequence. */
    static final class Writer {
        final WriterKey key;
        final List<Long> generations = new ArrayList<>();
        long lastSequence;

        Writer(WriterKey key) {
            this.key = key;
        }

        Append newAppend(long generation, long sequence, String text) {
            byte[] bytes = text.getBytes(UTF_8);
            return new Append(
                    key.segmentId(),
                    key.writerId(),
                    generation,
                    sequence,
                    0,
                    Append.ANY_OFFSET,
                    Checksums.computeCrc32c(bytes, 0, bytes.length),
                    Unpooled.wrappedBuffer(bytes));
        }
    }

    /** An append that was in flight when the last owner stopped. */
    record PendingAppend(Writer writer, String text, CompletableFuture<Long> result) {}

    final long segmentId;
    final String name;
    final StringBuilder content = new StringBuilder();
    final List<Writer> writers = new ArrayList<>();
    RetentionPolicy retention = RetentionPolicy.KEEP_ALL;
    int startOffset;
    boolean sealed;
    boolean deleted;

    @Nullable
    PendingAppend pendingAppend;

    ModelSegment(long segmentId, String name) {
        this.segmentId = segmentId;
        this.name = name;
    }

    void applyAppend(Writer writer, String text) {
        content.append(text);
        writer.lastSequence++;
    }

    /** Applies the pending append if it was acknowledged, or if {@code storedLength} includes it. */
    void resolvePendingAppend(long storedLength) {
        if (pendingAppend != null
                && (pendingAppend.result().state() == Future.State.SUCCESS || storedLength > content.length())) {
            applyAppend(pendingAppend.writer(), pendingAppend.text());
            pendingAppend = null;
        }
    }
}
