package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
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
    private final int startPosition;
    private final CompletableFuture<Optional<ObjectContent>> response;

    /** Sends the request for {@code extents}, which are in ascending order of position. */
    public ExtentFetch(ContainerStore store, Scheduler scheduler, List<ChunkExtent> extents) {
        clusterId = store.clusterId();
        startPosition = extents.getFirst().position();
        ByteRange range = ByteRange.of(startPosition, extents.getLast().getEndPosition() - startPosition);
        response = store.objects().readAsync(extents.getFirst().chunk().format(), range, scheduler);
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
        int[] blockCrc32cs = joiner.addInput(bytes.slice(index, extent.length()));
        ByteBuf entries = bytes.slice(index + extent.length(), blockCrc32cs.length * Integer.BYTES);
        return new BlockChecksums(clusterId, extent).findMismatch(0, blockCrc32cs, entries) < 0;
    }

    /** Cancels the request, or releases its response. */
    @Override
    public void close() {
        if (!response.cancel(false) && response.state() == Future.State.SUCCESS) {
            response.resultNow().ifPresent(ObjectContent::close);
        }
    }
}
