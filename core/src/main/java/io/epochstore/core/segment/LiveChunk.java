package io.epochstore.core.segment;

import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.log.LogChunk;
import io.epochstore.core.log.LogHeader;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A committed log chunk that no published checkpoint covers. An inherited chunk has no bytes in memory. Thread-safe. */
public final class LiveChunk {
    private final LogHeader header;
    private final long chargedBytes;
    private @Nullable LogChunk content;

    /** Creates an inherited chunk. */
    LiveChunk(LogHeader header) {
        this.header = header;
        this.chargedBytes = 0;
    }

    /** Takes ownership of {@code content}. */
    LiveChunk(LogChunk content, long chargedBytes) {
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

    /** Returns what the chunk holds of the append budget while its bytes are in memory. */
    public long getChargedBytes() {
        return chargedBytes;
    }

    /** Returns a reference to the bytes, which the caller closes, or empty if they are not in memory. */
    public synchronized Optional<LogChunk> retainContent() {
        if (content != null) {
            content.bytes().retain();
        }
        return Optional.ofNullable(content);
    }

    void release(MemoryAccount account) {
        synchronized (this) {
            if (content == null) {
                return;
            }
            content.close();
            content = null;
        }
        account.release(chargedBytes);
    }
}
