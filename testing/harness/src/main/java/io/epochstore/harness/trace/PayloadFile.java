package io.epochstore.harness.trace;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPInputStream;

/** Payloads as compressible as real data: 16 unique bytes, and then a file's content from a seeded offset, cyclically. Immutable. */
final class PayloadFile {
    private static final int UNIQUE_BYTES = 16;
    private static final int MAX_CONTENT_BYTES = 1 << 30;

    /** A trace names the file for each segment, and all share one copy. */
    private static final Map<String, PayloadFile> LOADED = new ConcurrentHashMap<>();

    private final byte[] content;

    private PayloadFile(String path) {
        try (InputStream file = Files.newInputStream(Path.of(path));
                InputStream input = new GZIPInputStream(file)) {
            content = input.readNBytes(MAX_CONTENT_BYTES + 1);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read payloadFile " + path + ": " + e, e);
        }
        checkArgument(
                content.length > 0 && content.length <= MAX_CONTENT_BYTES,
                "payloadFile %s must hold 1 to %s bytes",
                path,
                MAX_CONTENT_BYTES);
    }

    static PayloadFile load(String path) {
        return LOADED.computeIfAbsent(path, PayloadFile::new);
    }

    /** Like {@link Payloads#fillBytes}. */
    void fillBytes(long key, int position, byte[] target, int length) {
        int filled = Math.clamp(UNIQUE_BYTES - position, 0, length);
        Payloads.fillBytes(key, position, target, filled);
        long firstOffset = Long.remainderUnsigned(key, content.length);
        while (filled < length) {
            int offset = (int) ((firstOffset + position + filled - UNIQUE_BYTES) % content.length);
            int count = Math.min(length - filled, content.length - offset);
            System.arraycopy(content, offset, target, filled, count);
            filled += count;
        }
    }
}
