package io.epochstore.core.segment;

import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.log.LogChunk;
import io.epochstore.core.log.LogHeader;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A committed log chunk that no published checkpoint covers. An inherited or uploaded chunk has no bytes in memory. Thread-safe. */
public final class LiveChunk {
    private final LogHeader header;
    // Guarded by this.
    private long chargedBytes;
    private @Nullable LogChunk content;

    /** Creates an inherited chunk. */
    LiveChunk(LogHeader header) {
        this.header = header;
    }

    /** Takes ownership of {@code content}. */
    public LiveChunk(LogChunk content, long chargedBytes) {
        this.header = content.header();
        this.chargedBytes = chargedBytes;
        this.content = content;
    }

    public static long sumSizeBytes(List<LiveChunk> chunks) {
        long sizeBytes = 0;
        for (LiveChunk chunk : chunks) {
            sizeBytes += chunk.header.sizeBytes();
        }
        return sizeBytes;
    }

    /** Returns the error for a read that found this chunk absent from the store. */
    public CorruptObjectException newMissingException() {
        return CorruptObjectException.forMissingObject(header.key(), "it is part of the live log");
    }

    public LogHeader getHeader() {
        return header;
    }

    /** Returns what the chunk holds of the append budget. */
    public synchronized long getChargedBytes() {
        return chargedBytes;
    }

    public synchronized boolean hasContent() {
        return content != null;
    }

    /** Returns a reference to the bytes, which the caller closes, or empty if they are not in memory. */
    public synchronized Optional<LogChunk> retainContent() {
        if (content != null) {
            content.bytes().retain();
        }
        return Optional.ofNullable(content);
    }

    /** Releases the bytes. The header stays in memory and charged. */
    void releaseContent(MemoryAccount account) {
        account.release(dropContent(header.getPayloadBytes()));
    }

    void release(MemoryAccount account) {
        account.release(dropContent(Long.MAX_VALUE));
    }

    /** Closes the content, and removes and returns up to {@code maxBytes} of the charge. */
    private synchronized long dropContent(long maxBytes) {
        if (content != null) {
            content.close();
            content = null;
        }
        long releasedBytes = Math.min(chargedBytes, maxBytes);
        chargedBytes -= releasedBytes;
        return releasedBytes;
    }
}
