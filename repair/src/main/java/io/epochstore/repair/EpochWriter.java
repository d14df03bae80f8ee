package io.epochstore.repair;

import com.google.common.collect.Iterators;
import io.epochstore.core.format.chunk.ChunkBuilder;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.KeyBound;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.format.table.TableView;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Writes the chunks of the epoch that a repair is about to claim. A dry run only reads their sources. Not thread-safe.
 *
 * <p>These chunks have no intent. The epoch is random, and nobody collects its keys before it is claimed.
 */
final class EpochWriter {
    /** Larger copies are written one at a time, which bounds the memory. */
    private static final int MAX_PARALLEL_COPY_BYTES = 16 << 20;

    private record Copy(SegmentChunkKey key, List<ByteSource> parts) {
        boolean isLarge() {
            return parts.getLast().endOffset() - key.startOffset() > MAX_PARALLEL_COPY_BYTES;
        }
    }

    private final RepairContext context;
    private final long epoch;
    private final TableStore tableStore;
    private final List<Copy> copies = new ArrayList<>();
    private final List<TableChunkDescriptor> tables = new ArrayList<>();
    private long nextNumber = Format.MIN_REPAIR_CHUNK_NUMBER;
    private long copiedBytes;

    EpochWriter(RepairContext context, long epoch, TableSettings settings) {
        this.context = context;
        this.epoch = epoch;
        tableStore =
                new TableStore(context.getStore(), context.getEnvironment().scheduler(), new BlockCache(0), settings);
    }

    long getEpoch() {
        return epoch;
    }

    /** Abandons the chunks of any earlier attempt, and returns the changes to an empty tree. */
    MetadataBatch startTables() {
        copies.clear();
        tables.clear();
        copiedBytes = 0;
        return new MetadataView(context.getContainerId(), tableStore.openView(List.of())).newBatch();
    }

    SegmentChunkKey scheduleCopy(long segmentId, List<ByteSource> parts) {
        long startOffset = parts.getFirst().startOffset();
        var key = new SegmentChunkKey(context.getContainerId(), epoch, segmentId, startOffset, nextNumber++);
        copies.add(new Copy(key, parts));
        copiedBytes += parts.getLast().endOffset() - startOffset;
        return key;
    }

    long getCopiedBytes() {
        return copiedBytes;
    }

    /** Consumes {@code extents}, and writes them and the copies that were scheduled meanwhile. Blocks. */
    void writeExtents(Iterator<ExtentRow> extents) {
        writeRows(Iterators.transform(extents, RowCodec::encodeExtent));
        context.forEachPayloadInParallel(
                copies.stream().filter(Predicate.not(Copy::isLarge)).toList(), this::writeCopy);
        copies.stream().filter(Copy::isLarge).forEach(this::writeCopy);
    }

    /** Writes {@code otherRows}, which has no extent, and returns all table chunks as one sorted run. Blocks. */
    List<TableChunkDescriptor> finishTables(MetadataBatch otherRows) {
        TableView rows = tableStore.openView(List.of()).withBatch(otherRows.getChanges());
        byte[] extentPrefix = Table.EXTENTS.encodeKey();
        writeRows(rows.scan(new byte[0], KeyBound.before(extentPrefix)).iterator());
        writeRows(rows.scan(extentPrefix, _ -> true).iterator());
        int level = tables.stream().mapToInt(TableChunkDescriptor::level).max().orElse(0);
        return tables.stream()
                .map(table -> new TableChunkDescriptor(
                        table.key(),
                        level,
                        table.sizeBytes(),
                        table.indexSizeBytes(),
                        table.firstKey(),
                        table.lastKey()))
                .toList();
    }

    private void writeRows(Iterator<Row> rows) {
        if (context.isDryRun()) {
            rows.forEachRemaining(_ -> {});
        } else {
            tables.addAll(tableStore.bulkLoad(rows, () -> new TableKey(context.getContainerId(), epoch, nextNumber++)));
        }
    }

    private void writeCopy(Copy copy) {
        List<ByteBuf> slices =
                context.mapPayloadsInParallel(copy.parts(), part -> Unpooled.wrappedBuffer(context.readSource(part)));
        if (context.isDryRun()) {
            return;
        }
        try (var builder = new ChunkBuilder(context.getStore(), copy.key(), UnpooledByteBufAllocator.DEFAULT)) {
            int length = builder.addExtent(copy.key().segmentId(), copy.key().startOffset(), slices)
                    .length();
            builder.uploadChunk();
            context.getProgress().copiedBytes.addAndGet(length);
        }
    }
}
