package io.epochstore.core.maintenance.compaction;

import com.google.common.collect.Lists;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.chunk.CompressionBuffers;
import io.epochstore.core.format.chunk.ExtentContent;
import io.epochstore.core.format.chunk.SegmentChunkEncoder;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import java.util.HashMap;
import java.util.Map;

/** Compresses the outputs of one batch, owns their buffers, and chooses their storage class. Confined to the batch's task. */
final class BatchEncoder implements AutoCloseable {
    private final SegmentChunkEncoder encoder;
    private final CompressionBuffers buffers;
    private final Map<Long, RetentionPolicy> policiesBySegmentId = new HashMap<>();
    private int compressedInputBytes;

    /** Blocks on table reads. */
    BatchEncoder(MaintenanceContext context, CompactionBatch batch, MemoryBudget budget) {
        encoder = context.chunkEncoder();
        buffers = encoder.openCompactionBuffers(budget, context.getScheduler());
        if (encoder.usesColdClass()) {
            context.host()
                    .readDurable(version ->
                            version.metadata().getSegments(Lists.transform(batch.jobs(), CompactionJob::getSegmentId)))
                    .forEach(
                            found -> found.ifPresent(row -> policiesBySegmentId.put(row.segmentId(), row.retention())));
        }
    }

    /** Returns the content of the chunk of {@code job}. Blocks while other batches use the memory for compression. */
    ExtentContent encodeOutput(CompactionJob job, ExtentContent raw) {
        ExtentContent content = raw;
        if (encoder.isCompressible(raw)) {
            buffers.reserveBytes(raw.getLength());
            content = buffers.compressExtent(raw);
            compressedInputBytes += content.isCompressed() ? raw.getLength() : 0;
        }
        RetentionPolicy retention = policiesBySegmentId.get(job.getSegmentId());
        return retention == null ? content : encoder.assignStorageClass(content, retention, job.getTimeSpanMillis());
    }

    /** Returns the size of the inputs that no output borrows. */
    int getCompressedInputBytes() {
        return compressedInputBytes;
    }

    @Override
    public void close() {
        buffers.close();
    }
}
