package io.epochstore.emulator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.emulator.s3.Request;
import io.epochstore.emulator.s3.RequestHead;
import io.epochstore.emulator.s3.S3Error;
import io.epochstore.emulator.s3.S3Exception;
import io.epochstore.emulator.storage.ContentBuffer;
import io.epochstore.emulator.storage.Storage;
import io.epochstore.emulator.storage.StorageFullException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayOutputStream;

/** Accumulates the body of one request on its connection's event loop. */
final class RequestAssembler {
    private static final long MAX_OBJECT_BYTES = 5L << 30;
    private static final long MAX_DOCUMENT_BYTES = 2 << 20;

    private final long firstByteNanos = System.nanoTime();
    private final RequestHead head;
    private final boolean isUpload;
    private final ContentBuffer content;
    private final ByteArrayOutputStream document = new ByteArrayOutputStream();

    RequestAssembler(HttpRequest request, Storage storage) {
        head = RequestHead.parse(request);
        isUpload = head.method().equals(HttpMethod.PUT)
                && !head.key().isEmpty()
                && !ControlEndpoint.isControlRequest(head);
        checkBodySize(HttpUtil.getContentLength(request, 0L));
        content = storage.allocateContent();
    }

    String getClient() {
        return head.client();
    }

    void appendBytes(ByteBuf bytes) throws StorageFullException {
        checkBodySize(content.getSizeBytes() + document.size() + bytes.readableBytes());
        if (isUpload) {
            content.appendBytes(bytes);
        } else {
            document.writeBytes(ByteBufUtil.getBytes(bytes));
        }
    }

    /** Ends the request and transfers the ownership of its content. */
    Exchange createExchange(Channel channel) {
        return new Exchange(channel, new Request(head, content, document.toString(UTF_8)), firstByteNanos);
    }

    void discardContent() {
        content.release();
    }

    private void checkBodySize(long sizeBytes) {
        long limitBytes = isUpload ? MAX_OBJECT_BYTES : MAX_DOCUMENT_BYTES;
        if (sizeBytes > limitBytes) {
            throw new S3Exception(
                    S3Error.ENTITY_TOO_LARGE,
                    "the body has at least " + sizeBytes + " bytes; the limit is " + limitBytes);
        }
    }
}
