package io.epochstore.backup.copy;

import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.table.TableChunkDecoder;
import io.epochstore.core.tools.inspect.ChunkVerifier;
import io.epochstore.core.tools.inspect.LostAndFoundReader;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A store whose only object is one chunk in memory, so that the ordinary readers can verify it. Closing it releases {@code bytes}. */
record LoadedChunk(ChunkKey key, ByteBuf bytes) implements ObjectStore, AutoCloseable {
    /** Throws {@link CorruptObjectException} unless every byte matches its checksum. */
    void verifyContent(UUID clusterId, Scheduler scheduler) {
        switch (key) {
            case TableKey table -> TableChunkDecoder.decodeRows(clusterId, table, ByteBufUtil.getBytes(bytes));
            case LogKey _ -> throw new CorruptObjectException(key, "a checkpoint could not verify appends in it");
            default -> {
                var reader = new ChunkReader(new ContainerStore(this, clusterId, key.containerId()), scheduler);
                new ChunkVerifier(this, clusterId, scheduler)
                        .verifyChunk(key, reader.readFooter(key), /* includePayload= */ true);
            }
        }
    }

    /** Throws {@link CorruptObjectException} unless the bytes of {@code entries} can be exported from this chunk. */
    void verifyEntries(List<LostAndFoundRow> entries, UUID clusterId, Scheduler scheduler) {
        var reader = new LostAndFoundReader(new ContainerStore(this, clusterId, key.containerId()), scheduler);
        entries.forEach(entry -> reader.readEntry(key, entry.segmentId(), entry.startOffset(), entry.endOffset())
                .forEachRemaining(_ -> {}));
    }

    @Override
    public Optional<ObjectContent> read(String readKey, ByteRange range) {
        int sizeBytes = bytes.readableBytes();
        int startOffset = (int) range.getStartOffset(sizeBytes);
        int length = (int) range.getEndOffset(sizeBytes) - startOffset;
        return Optional.of(
                new ObjectContent(bytes.retainedSlice(bytes.readerIndex() + startOffset, length), sizeBytes, 0));
    }

    @Override
    public CreateResult create(String newKey, ByteBuf content) {
        throw newRefusal();
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        throw newRefusal();
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        throw newRefusal();
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return OptionalLong.empty();
    }

    @Override
    public void close() {
        bytes.release();
    }

    private UnsupportedOperationException newRefusal() {
        return new UnsupportedOperationException("the loaded chunk " + key + " only supports reads");
    }
}
