package io.epochstore.emulator.s3;

import com.google.common.base.Utf8;
import io.epochstore.emulator.control.StoreEvent;
import io.epochstore.emulator.statistics.EventLog;
import io.epochstore.emulator.storage.Bucket;
import io.epochstore.emulator.storage.ContentBuffer;
import io.epochstore.emulator.storage.ObjectInfo;
import io.epochstore.emulator.storage.Storage;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;

/** PutObject. Nothing is reserved before the body is complete, so a stalled upload blocks no other request. */
final class PutObject {
    private static final int MAX_KEY_BYTES = 1024;

    private final Storage storage;
    private final EventLog events;

    PutObject(Storage storage, EventLog events) {
        this.storage = storage;
        this.events = events;
    }

    Response execute(Bucket bucket, Request request) throws IOException {
        RequestHead head = request.head();
        validateHead(head);
        if (!AwsChunkedDecoder.isEncoded(head.headers())) {
            return createObject(bucket, head, request.content());
        }
        ContentBuffer decoded = storage.allocateContent();
        try {
            new AwsChunkedDecoder(request.content()).decodeBody(decoded, head.headers());
            return createObject(bucket, head, decoded);
        } finally {
            decoded.release();
        }
    }

    private static void validateHead(RequestHead head) {
        HttpHeaders headers = head.headers();
        if (headers.contains("x-amz-copy-source")
                || headers.contains(HttpHeaderNames.IF_MATCH)
                || !headers.get(HttpHeaderNames.IF_NONE_MATCH, "*").equals("*")) {
            throw new S3Exception(
                    S3Error.NOT_IMPLEMENTED, "PUT supports no copy source, and no condition but If-None-Match: *");
        }
        int keyBytes = Utf8.encodedLength(head.key());
        if (keyBytes > MAX_KEY_BYTES) {
            throw new S3Exception(
                    S3Error.KEY_TOO_LONG, "the key has " + keyBytes + " bytes; the limit is " + MAX_KEY_BYTES);
        }
    }

    private Response createObject(Bucket bucket, RequestHead head, ContentBuffer content) throws IOException {
        ObjectInfo info = new ObjectInfo(head.key(), content.getSizeBytes(), System.currentTimeMillis());
        ChecksumVerifier.verifyChecksums(head.headers(), visitor -> content.visitRange(0, info.sizeBytes(), visitor));
        if (!bucket.createObject(info, content)) {
            // S3 would overwrite here without the condition. A distinct error exposes a client that omits it.
            S3Error error = head.headers().contains(HttpHeaderNames.IF_NONE_MATCH)
                    ? S3Error.PRECONDITION_FAILED
                    : S3Error.METHOD_NOT_ALLOWED;
            throw new S3Exception(error, "key " + head.key() + " exists, and objects cannot be overwritten");
        }
        events.recordEvent(StoreEvent.Type.CREATED, head.client(), head.bucket(), head.key(), info.sizeBytes());
        Response response = Response.createEmpty(200);
        response.headers().set(HttpHeaderNames.ETAG, Response.formatEntityTag(info));
        return response;
    }
}
