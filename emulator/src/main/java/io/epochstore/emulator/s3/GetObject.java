package io.epochstore.emulator.s3;

import com.google.common.primitives.Longs;
import io.epochstore.emulator.storage.Bucket;
import io.epochstore.emulator.storage.ObjectInfo;
import io.epochstore.emulator.storage.ObjectReader;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** GetObject and HeadObject, which differ only in whether the body is sent. */
final class GetObject {
    private static final Pattern RANGE = Pattern.compile("bytes=(?:(?<first>\\d+)-(?<last>\\d+)?|-(?<suffix>\\d+))");

    private GetObject() {}

    static Response execute(Bucket bucket, RequestHead head) throws IOException {
        ObjectReader reader = bucket.openObject(head.key());
        if (reader == null) {
            throw new S3Exception(S3Error.NO_SUCH_KEY, "key " + head.key() + " does not exist");
        }
        try {
            return createResponse(reader, head.headers().get(HttpHeaderNames.RANGE, ""));
        } catch (RuntimeException e) {
            reader.close();
            throw e;
        }
    }

    private static Response createResponse(ObjectReader reader, String rangeHeader) {
        ObjectInfo info = reader.getInfo();
        HttpHeaders headers = new DefaultHttpHeaders()
                .set(HttpHeaderNames.CONTENT_TYPE, "application/octet-stream")
                .set(HttpHeaderNames.ACCEPT_RANGES, "bytes")
                .set(HttpHeaderNames.ETAG, Response.formatEntityTag(info))
                .set(HttpHeaderNames.LAST_MODIFIED, Response.formatDate(info.createTimeMillis()));
        if (info.storageClass() != ObjectInfo.StorageClass.STANDARD) {
            headers.set("x-amz-storage-class", info.storageClass().name());
        }
        Range range = parseRange(rangeHeader, info.sizeBytes());
        if (range == null) {
            return new Response(200, headers, reader, 0, info.sizeBytes(), 0);
        }
        if (range.first() > range.last()) {
            throw new S3Exception(
                    S3Error.INVALID_RANGE,
                    rangeHeader + " is outside the " + info.sizeBytes() + " bytes of key " + info.key());
        }
        headers.set(
                HttpHeaderNames.CONTENT_RANGE, "bytes " + range.first() + "-" + range.last() + "/" + info.sizeBytes());
        return new Response(206, headers, reader, range.first(), range.last() - range.first() + 1, 0);
    }

    /** Returns the range clamped to the object, or null for a malformed or multi-range header, which S3 ignores. */
    private static @Nullable Range parseRange(String header, long sizeBytes) {
        Matcher matcher = RANGE.matcher(header);
        if (!matcher.matches()) {
            return null;
        }
        if (matcher.group("suffix") != null) {
            return new Range(Math.max(0, sizeBytes - parseBound(matcher.group("suffix"))), sizeBytes - 1);
        }
        long first = parseBound(matcher.group("first"));
        long last = parseBound(matcher.group("last"));
        return first > last ? null : new Range(first, Math.min(last, sizeBytes - 1));
    }

    /** A bound that is absent, or too large for a long, lies beyond every object. */
    private static long parseBound(@Nullable String digits) {
        Long bound = digits == null ? null : Longs.tryParse(digits);
        return bound == null ? Long.MAX_VALUE : bound;
    }

    private record Range(long first, long last) {}
}
