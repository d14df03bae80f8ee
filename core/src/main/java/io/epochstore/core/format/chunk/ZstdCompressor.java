package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Compresses with the zstd library at {@code level}. Thread-safe. */
public record ZstdCompressor(int level) implements BlockCompressor {
    /** The ratio of telemetry at level 3, for less CPU time (journal/decisions/compression.md). */
    public static final int DEFAULT_LEVEL = 2;

    /** Higher levels compress under 30 MB a second on a core, which is less than a node ingests. */
    public static final int MAX_LEVEL = 9;

    private static final Deque<ZstdCompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedDeque<>();

    public ZstdCompressor {
        checkArgument(1 <= level && level <= MAX_LEVEL, "level %s is outside 1 to %s", level, MAX_LEVEL);
    }

    @Override
    public void compressBlock(ByteBuffer block, ByteBuffer frame) {
        ZstdCompressCtx idle = IDLE_CONTEXTS.pollFirst();
        ZstdCompressCtx context = idle == null ? new ZstdCompressCtx() : idle;
        var _ = context.setLevel(level).compress(frame, block);
        IDLE_CONTEXTS.addFirst(context);
    }
}
