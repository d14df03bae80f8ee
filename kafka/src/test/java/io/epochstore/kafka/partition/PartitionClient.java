package io.epochstore.kafka.partition;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.kafka.batch.BatchView;
import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.kafka.topic.CatalogedPartition;
import io.epochstore.runtime.Environment;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.simulator.TrackingAllocator;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Produces to and consumes from one instance of a real {@link Partition}. A record's timestamp identifies it. Methods block. */
public final class PartitionClient {
    private final Partition partition;
    private final Environment environment;
    private final ChargedMemory memory;

    public PartitionClient(
            Container container, String segmentName, CatalogedPartition listing, Environment environment) {
        this.partition = new Partition(
                container,
                segmentName,
                listing,
                environment,
                new ProducerCache(1 << 20),
                new LoadLimiter(MemoryBudget.createStandalone(1 << 30), 0, environment.scheduler()));
        this.environment = environment;
        var budget = new EvictingBudget("deliveries", MemoryBudget.createStandalone(1 << 30), Duration.ZERO, () -> 0);
        this.memory = new ChargedMemory(
                new TrackingAllocator(), budget.openAccount("tenant", MemoryBudget.Urgency.CONTROL, () -> {}));
    }

    public static byte[] createBatch(long recordId, byte[] value) {
        ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(recordId, value))
                .buffer();
        var bytes = new byte[batch.remaining()];
        batch.get(bytes);
        return bytes;
    }

    /** Returns the record's offset. */
    @CanIgnoreReturnValue
    public long produceRecord(long recordId, byte[] value) {
        var batch = new BatchView(Unpooled.wrappedBuffer(createBatch(recordId, value)), 0);
        return environment
                .scheduler()
                .await(partition.getWriter().appendBatch(batch, /* isOldest= */ false, () -> {}))
                .baseOffset();
    }

    public long findEndOffset() {
        return createReader().findEndOffset();
    }

    /** Returns the ids of the retained records by their offsets. */
    public Map<Long, Long> consumeRecords() {
        PartitionReader reader = createReader();
        long startOffset = reader.findStartOffset();
        Partition.State state = environment.scheduler().await(partition.readState());
        Map<Long, Long> records = new TreeMap<>();
        if (startOffset < state.tail().endOffset()) {
            ByteBuf bytes = reader.readBatches(state, startOffset, 16 << 20, /* mayExceedLimit= */ true)
                    .bytes();
            for (int index = 0; index < bytes.writerIndex(); index += new BatchView(bytes, index).getSizeBytes()) {
                var batch = new BatchView(bytes, index);
                records.put(batch.getBaseOffset(), batch.getMaxTimestamp());
            }
            memory.releaseBuffer(bytes);
        }
        return records;
    }

    private PartitionReader createReader() {
        return new PartitionReader(
                partition,
                "tenant",
                memory,
                new ReadAhead(memory, "tenant", environment),
                environment.scheduler(),
                Deadline.after(1, TimeUnit.DAYS));
    }
}
