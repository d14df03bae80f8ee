package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Compresses with the zstd library at {@code level}. Thread-safe. */
public record ZstdCompressor(int level) implements BlockCompressor {
    /** Within 5% of the ratio of level 2, for four fifths of its CPU time (journal/decisions/compression-level.md). */
    public static final int DEFAULT_LEVEL = 1;

    /** Higher levels compress under 30 MB a second on a core, which is less than a node ingests. */
    public static final int MAX_LEVEL = 9;

    // At level 1, the library would choose 6 and 14 for a block, which is slower and compresses records less.
    private static final int FAST_MIN_MATCH_BYTES = 7;
    private static final int FAST_HASH_LOG = 15;

    /** Lets the library derive a parameter from the level. */
    private static final int LEVEL_DEFAULT = 0;

    private static final Deque<ZstdCompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedDeque<>();

    public ZstdCompressor {
        checkArgument(1 <= level && level <= MAX_LEVEL, "level %s is outside 1 to %s", level, MAX_LEVEL);
    }

    @Override
    public void compressBlock(ByteBuffer block, ByteBuffer frame) {
        ZstdCompressCtx idle = IDLE_CONTEXTS.pollFirst();
        ZstdCompressCtx context = idle == null ? new ZstdCompressCtx() : idle;
        var _ = context.setLevel(level)
                .setMinMatch(level == 1 ? FAST_MIN_MATCH_BYTES : LEVEL_DEFAULT)
                .setHashLog(level == 1 ? FAST_HASH_LOG : LEVEL_DEFAULT)
                .compress(frame, block);
        IDLE_CONTEXTS.addFirst(context);
    }
}
