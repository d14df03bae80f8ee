package io.epochstore.emulator.s3;

import com.google.common.base.Enums;
import com.google.common.base.Utf8;
import io.epochstore.emulator.control.StoreEvent;
import io.epochstore.emulator.statistics.EventLog;
import io.epochstore.emulator.storage.Bucket;
import io.epochstore.emulator.storage.ContentBuffer;
import io.epochstore.emulator.storage.ObjectInfo;
import io.epochstore.emulator.storage.ObjectInfo.StorageClass;
import io.epochstore.emulator.storage.ObjectReader;
import io.epochstore.emulator.storage.Storage;
import io.epochstore.emulator.storage.StorageFullException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;

/** PutObject. Nothing is reserved before the body is complete, so a stalled upload blocks no other request. */
final class PutObject {
    private static final int MAX_KEY_BYTES = 1024;
    private static final int COMPARISON_BYTES = 128 << 10;

    private final Storage storage;
    private final EventLog events;

    PutObject(Storage storage, EventLog events) {
        this.storage = storage;
        this.events = events;
    }

    Response execute(Bucket bucket, Request request) throws IOException {
        ContentBuffer payload = decodePayload(request);
        try {
            Response response = Response.createEmpty(200);
            response.headers().set(HttpHeaderNames.ETAG, createObject(bucket, request.head(), payload));
            return response;
        } finally {
            payload.release();
        }
    }

    /** Validates a PUT and its checksums, and returns its body without framing. The caller releases the result. */
    ContentBuffer decodePayload(Request request) throws StorageFullException {
        validateHead(request.head());
        HttpHeaders headers = request.head().headers();
        boolean isEncoded = AwsChunkedDecoder.isEncoded(headers);
        ContentBuffer payload = isEncoded ? storage.allocateContent() : ReferenceCountUtil.retain(request.content());
        try {
            if (isEncoded) {
                new AwsChunkedDecoder(request.content()).decodeBody(payload, headers);
            }
            ChecksumVerifier.verifyChecksums(
                    headers, visitor -> payload.visitRange(0, payload.getSizeBytes(), visitor));
            return payload;
        } catch (StorageFullException | RuntimeException e) {
            payload.release();
            throw e;
        }
    }

    static void validateHead(RequestHead head) {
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

    /** Creates the object that {@code head} names, and returns its ETag. */
    String createObject(Bucket bucket, RequestHead head, ContentBuffer content) throws IOException {
        ObjectInfo info =
                new ObjectInfo(head.key(), content.getSizeBytes(), System.currentTimeMillis(), parseStorageClass(head));
        if (!bucket.createObject(info, content)) {
            return Response.formatEntityTag(resolveConflict(bucket, head, content));
        }
        events.recordEvent(StoreEvent.Type.CREATED, head.client(), head.bucket(), head.key(), info.sizeBytes());
        return Response.formatEntityTag(info);
    }

    private static StorageClass parseStorageClass(RequestHead head) {
        String name = head.headers().get("x-amz-storage-class", StorageClass.STANDARD.name());
        return Enums.getIfPresent(StorageClass.class, name)
                .toJavaUtil()
                .orElseThrow(() ->
                        new S3Exception(S3Error.INVALID_STORAGE_CLASS, "storage class " + name + " is not supported"));
    }

    /**
     * Returns the existing object if the request has no condition and repeats its content, as a retry or hedge does.
     * S3 would also overwrite with other content. A distinct error exposes a client that omits the condition.
     */
    private static ObjectInfo resolveConflict(Bucket bucket, RequestHead head, ContentBuffer content)
            throws IOException {
        String message = "key " + head.key() + " exists, and objects cannot be overwritten";
        if (head.headers().contains(HttpHeaderNames.IF_NONE_MATCH)) {
            throw new S3Exception(S3Error.PRECONDITION_FAILED, message);
        }
        try (ObjectReader existing = bucket.openObject(head.key())) {
            if (existing == null || !hasContent(existing, content)) {
                throw new S3Exception(S3Error.METHOD_NOT_ALLOWED, message);
            }
            return existing.getInfo();
        }
    }

    private static boolean hasContent(ObjectReader object, ContentBuffer content) throws IOException {
        long sizeBytes = content.getSizeBytes();
        if (object.getInfo().sizeBytes() != sizeBytes) {
            return false;
        }
        ByteBuf stored = Unpooled.buffer();
        ByteBuf received = Unpooled.buffer();
        for (long position = 0; position < sizeBytes; position += COMPARISON_BYTES) {
            int length = (int) Math.min(COMPARISON_BYTES, sizeBytes - position);
            object.readBytes(position, length, stored.clear());
            content.visitRange(position, length, received.clear()::writeBytes);
            if (!stored.equals(received)) {
                return false;
            }
        }
        return true;
    }
}
