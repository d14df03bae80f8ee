package io.epochstore.kafka.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.WriterKey;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/**
 * One generation of the writer of a Kafka segment. Its appends have consecutive sequences and expected positions, so one is stored only
 * if all earlier ones are, and nothing else has been. Confined to its executor.
 */
public final class SegmentAppender {
    private static final UUID WRITER_ID = UUID.nameUUIDFromBytes("kafka".getBytes(UTF_8));

    private final Container container;
    private final long segmentId;
    private final Executor executor;
    private final long generation;
    private long lastSequence;
    private long acknowledgedSequence;

    private SegmentAppender(Container container, long segmentId, Executor executor, OpenedWriter writer) {
        this.container = container;
        this.segmentId = segmentId;
        this.executor = executor;
        this.generation = writer.generation();
        this.lastSequence = writer.lastSequence();
        this.acknowledgedSequence = writer.lastSequence();
    }

    /** Fences all earlier appenders of the segment. */
    public static CompletableFuture<SegmentAppender> open(Container container, long segmentId, Executor executor) {
        return container
                .openWriters(List.of(new WriterKey(segmentId, WRITER_ID)))
                .thenApply(outcomes -> new SegmentAppender(
                        container, segmentId, executor, outcomes.getFirst().getOrThrow()));
    }

    /**
     * Appends {@code sizeBytes} of {@code buffer} from {@code index} on, and borrows it for the call. A success completes on the executor.
     *
     * @param reservedBytes see {@link AppendColumns#setReservedBytes}
     * @throws ContainerException with {@code OVERLOADED} if the container has no room. The call has then had no effect
     */
    public CompletableFuture<Void> appendBytes(
            long expectedPosition,
            ByteBuf buffer,
            int index,
            int sizeBytes,
            int crc32c,
            long reservedBytes,
            List<AttributeUpdate.Put> puts) {
        long sequence = lastSequence + 1;
        ByteBuf record =
                Unpooled.wrappedBuffer(new byte[AppendColumns.RECORD_BYTES]).clear();
        AppendColumns.writeRecord(
                record,
                segmentId,
                WRITER_ID.getMostSignificantBits(),
                WRITER_ID.getLeastSignificantBits(),
                generation,
                sequence,
                acknowledgedSequence,
                expectedPosition,
                sizeBytes,
                crc32c);
        var appends = new AppendColumns(record, 0, 1, buffer, index);
        appends.setReservedBytes(reservedBytes);
        appends.setMetadata(0, new AppendMetadata(AttributeUpdate.ofPuts(puts)));
        CompletableFuture<AppendResults> append = container.append(appends);
        if (append.state() == Future.State.FAILED
                && append.exceptionNow() instanceof ContainerException refusal
                && refusal.getCode() == ErrorCode.OVERLOADED) {
            throw refusal;
        }
        lastSequence = sequence;
        return append.thenAcceptAsync(
                results -> {
                    var _ = results.toOutcomes().getFirst().getOrThrow();
                    acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
                },
                executor);
    }
}
