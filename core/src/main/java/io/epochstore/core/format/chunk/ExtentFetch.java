package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One asynchronous GET of whole extents of a chunk, with any gaps between them. It owns the response. Not thread-safe. */
public final class ExtentFetch implements AutoCloseable {
    /**
     * The size at which packed extents are split, and up to which they share a request. Its transfer takes three times a
     * request's latency, and ends before the transport's timeout even if the store is a hundred times slower.
     */
    public static final int MAX_REQUEST_BYTES = 6 << 20;

    private final UUID clusterId;
    private final byte[] chunkIdentity;
    private final int startPosition;
    private final CompletableFuture<Optional<ObjectContent>> response;
    private final Map<ChunkExtent, ByteBuf> decompressedInputs = new LinkedHashMap<>();

    /** Sends the request for {@code extents}, which are in ascending order of position. */
    public ExtentFetch(ContainerStore store, Scheduler scheduler, List<ChunkExtent> extents) {
        clusterId = store.clusterId();
        chunkIdentity =
                BlockChecksums.encodeChunkIdentity(clusterId, extents.getFirst().chunk());
        startPosition = extents.getFirst().position();
        ByteRange range = ByteRange.of(startPosition, extents.getLast().getEndPosition() - startPosition);
        response = store.objects().readAsync(extents.getFirst().chunk().format(), range, scheduler);
    }

    /** Returns the memory that {@link #tryAddTo} needs for {@code extent}, in addition to the response. */
    public static int computeDecodingBytes(ChunkExtent extent) {
        return extent.isCompressed() ? extent.length() : 0;
    }

    public CompletableFuture<?> whenAnswered() {
        return response;
    }

    /**
     * Adds the bytes of {@code extent} to {@code joiner}, which borrows them until {@link #close}. Returns false if they have
     * not arrived or fail verification, after which {@code joiner} must be discarded.
     */
    public boolean tryAddTo(ExtentJoiner joiner, ChunkExtent extent) {
        if (response.state() != Future.State.SUCCESS) {
            return false;
        }
        ByteBuf bytes = response.resultNow().map(ObjectContent::bytes).orElse(Unpooled.EMPTY_BUFFER);
        if (bytes.readableBytes() < extent.getEndPosition() - startPosition) {
            return false;
        }
        int index = bytes.readerIndex() + extent.position() - startPosition;
        if (extent.isCompressed()) {
            return tryDecompressTo(joiner, extent, bytes.slice(index, extent.getEndPosition() - extent.position()));
        }
        int[] blockCrc32cs = joiner.addInput(bytes.slice(index, extent.length()));
        ByteBuf entries = bytes.slice(index + extent.length(), blockCrc32cs.length * Integer.BYTES);
        return new BlockChecksums(chunkIdentity, extent).findMismatch(0, blockCrc32cs, entries) < 0;
    }

    private boolean tryDecompressTo(ExtentJoiner joiner, ChunkExtent extent, ByteBuf stored) {
        try {
            joiner.addVerifiedInput(decompressedInputs.computeIfAbsent(
                    extent, _ -> new ExtentDecoder(clusterId, extent).decodeExtent(stored)));
            return true;
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    /** Cancels the request, or releases its response. */
    @Override
    public void close() {
        decompressedInputs.values().forEach(ByteBuf::release);
        if (!response.cancel(false) && response.state() == Future.State.SUCCESS) {
            response.resultNow().ifPresent(ObjectContent::close);
        }
    }
}
