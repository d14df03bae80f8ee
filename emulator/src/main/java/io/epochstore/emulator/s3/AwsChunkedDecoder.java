package io.epochstore.emulator.s3;

import io.epochstore.emulator.storage.ContentBuffer;
import io.epochstore.emulator.storage.StorageFullException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Removes the {@code aws-chunked} framing, which the AWS SDKs use by default. Chunk signatures are not verified. */
final class AwsChunkedDecoder {
    private static final int MAX_LINE_LENGTH = 1024;
    private static final int MAX_TRAILER_COUNT = 16;
    private static final int COPY_BYTES = 128 << 10;
    private static final Pattern CHUNK_HEADER = Pattern.compile("(\\p{XDigit}{1,12})(;.*)?");
    private static final Pattern TRAILER = Pattern.compile("([\\w-]+): *(\\p{Graph}*)\\s*");

    private final ContentBuffer encoded;
    private long position;

    AwsChunkedDecoder(ContentBuffer encoded) {
        this.encoded = encoded;
    }

    static boolean isEncoded(HttpHeaders headers) {
        return headers.get("x-amz-content-sha256", "").startsWith("STREAMING-");
    }

    /** Appends the payload to {@code decoded} and adds the trailers to {@code headers}. */
    void decodeBody(ContentBuffer decoded, HttpHeaders headers) throws StorageFullException {
        ByteBuf copyBuffer = Unpooled.buffer();
        for (long chunkBytes = readChunkSize(); chunkBytes > 0; chunkBytes = readChunkSize()) {
            long chunkEnd = position + chunkBytes;
            checkFraming(chunkEnd <= encoded.getSizeBytes(), "a complete chunk");
            while (position < chunkEnd) {
                long length = Math.min(COPY_BYTES, chunkEnd - position);
                encoded.visitRange(position, length, copyBuffer.clear()::writeBytes);
                decoded.appendBytes(copyBuffer);
                position += length;
            }
            checkFraming(readLine().isEmpty(), "the end of a chunk");
        }
        int trailerCount = 0;
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            Matcher trailer = TRAILER.matcher(line);
            checkFraming(trailer.matches() && ++trailerCount <= MAX_TRAILER_COUNT, "a trailer or the end of the body");
            headers.set(trailer.group(1), trailer.group(2));
        }
        String declaredLength = headers.get("x-amz-decoded-content-length");
        checkFraming(
                Long.toString(decoded.getSizeBytes()).equals(declaredLength),
                "x-amz-decoded-content-length (" + declaredLength + ") bytes of payload");
    }

    private long readChunkSize() {
        Matcher header = CHUNK_HEADER.matcher(readLine());
        checkFraming(header.matches(), "a chunk size");
        return Long.parseLong(header.group(1), 16);
    }

    private String readLine() {
        StringBuilder line = new StringBuilder();
        while (line.indexOf("\r\n", line.length() - 2) < 0) {
            checkFraming(position < encoded.getSizeBytes() && line.length() < MAX_LINE_LENGTH, "CRLF");
            encoded.visitRange(position++, 1, buffer -> line.append((char) buffer.get()));
        }
        return line.substring(0, line.length() - 2);
    }

    private void checkFraming(boolean isValid, String expected) {
        if (!isValid) {
            throw new S3Exception(
                    S3Error.INCOMPLETE_BODY,
                    "expected " + expected + " at position " + position + " of the aws-chunked body");
        }
    }
}
