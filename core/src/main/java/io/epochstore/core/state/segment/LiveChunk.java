package io.epochstore.core.state.segment;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A committed log chunk that no published checkpoint covers. An inherited, evicted or uploaded chunk has no bytes in memory. Thread-safe. */
public final class LiveChunk {
    private final LogHeader header;
    private final long committedByMillis;
    // Guarded by this.
    private long chargedBytes;
    private @Nullable LogChunk content;

    /** Creates a stored chunk for a tool that does not use its effective commit time. */
    public LiveChunk(StoredLogHeader stored) {
        this(stored, stored.creationTimeMillis());
    }

    /** Creates an inherited chunk that had committed by {@code committedByMillis}. */
    public LiveChunk(StoredLogHeader stored, long committedByMillis) {
        this.header = stored.header();
        this.committedByMillis = committedByMillis;
    }

    /** Takes ownership of {@code content}, which had committed by {@code committedByMillis}. */
    public LiveChunk(LogChunk content, long chargedBytes, long committedByMillis) {
        this.header = content.header();
        this.committedByMillis = committedByMillis;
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
    public CorruptObjectException newMissingException(List<LogKey> copies) {
        return CorruptObjectException.forMissingCopies(header.key(), copies, "it is part of the live log");
    }

    public StoredLogHeader toStoredHeader() {
        return new StoredLogHeader(header, committedByMillis);
    }

    public LogHeader getHeader() {
        return header;
    }

    /** Returns the header's commit time, or the end of the suspect interval that it needs. See {@link CommitTimeBound}. */
    public long getEffectiveCommitTimeMillis() {
        return committedByMillis - header.commitTimeMillis() > CommitTimeBound.MAX_DELAY_MILLIS
                ? committedByMillis + ObjectStore.TIME_RESOLUTION_MILLIS
                : header.commitTimeMillis();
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
