package io.epochstore.emulator.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.emulator.storage.ObjectInfo;
import io.epochstore.emulator.storage.ObjectReader;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/**
 * A response whose body is read while it is sent. Its receiver closes it.
 *
 * @param status the HTTP status
 * @param headers mutable; the sender adds Content-Length and Date
 * @param source what the body is read from
 * @param position where the body starts in {@code source}
 * @param length the size of the body
 * @param keyCount the number of keys listed or deleted, on which the latency depends
 */
public record Response(int status, HttpHeaders headers, ObjectReader source, long position, long length, int keyCount)
        implements Closeable {
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    static Response createEmpty(int status) {
        return new Response(status, new DefaultHttpHeaders(), new TextReader(""), 0, 0, 0);
    }

    public static Response createText(int status, String contentType, String text) {
        ObjectReader reader = new TextReader(text);
        HttpHeaders headers = new DefaultHttpHeaders().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        return new Response(status, headers, reader, 0, reader.getInfo().sizeBytes(), 0);
    }

    /** Formats a time for the Date and Last-Modified headers. */
    public static String formatDate(long timeMillis) {
        return HTTP_DATE.format(Instant.ofEpochMilli(timeMillis));
    }

    /** Returns an opaque ETag. The hyphen tells clients that it is not an MD5, which would be costly to compute. */
    static String formatEntityTag(ObjectInfo info) {
        return "\"" + Long.toHexString(info.createTimeMillis()) + "-" + info.sizeBytes() + "\"";
    }

    Response withKeyCount(int count) {
        return new Response(status, headers, source, position, length, count);
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    private static final class TextReader implements ObjectReader {
        private final byte[] bytes;

        TextReader(String text) {
            bytes = text.getBytes(UTF_8);
        }

        @Override
        public ObjectInfo getInfo() {
            return new ObjectInfo("", bytes.length, 0);
        }

        @Override
        public void readBytes(long position, int length, ByteBuf target) {
            target.writeBytes(bytes, (int) position, length);
        }

        @Override
        public void close() {}
    }
}
