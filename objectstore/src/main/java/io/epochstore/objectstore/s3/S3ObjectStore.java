package io.epochstore.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.ConsumableBuffer;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.http.UploadPause;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.utils.Md5Utils;

/** The object operations on one prefix of one S3 bucket. Each call makes a single attempt. Thread-safe. */
final class S3ObjectStore implements ObjectStore {
    /** The object size of a read that got status 416, whose response need not state it. */
    private static final long UNKNOWN_SIZE = -1;

    private final BucketClient client;
    private final String keyPrefix;

    S3ObjectStore(BucketClient client) {
        this.client = client;
        this.keyPrefix = client.getUri().prefix();
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return client.executeCall(newCreateCall(key, content));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return client.startCall(newCreateCall(key, content), scheduler);
    }

    CreateResult createWithPause(String key, ByteBuf content, UploadPause pause) {
        return client.executeWithPause(newCreateCall(key, content), pause);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        Optional<ObjectContent> content = client.executeCall(newReadCall(key, range));
        return isPastEnd(content) ? readPastEnd(key, range) : content;
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        return client.startCall(newReadCall(key, range), scheduler)
                .thenCompose(content -> isPastEnd(content)
                        ? scheduler.fork("read-size", () -> readPastEnd(key, range))
                        : CompletableFuture.completedFuture(content));
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        checkArgument(keys.size() <= MAX_DELETE_KEYS, "cannot delete %s keys in one request", keys.size());
        if (keys.isEmpty()) {
            return new DeleteResult(List.of(), List.of());
        }
        byte[] body =
                S3Xml.formatDeleteRequest(keys.stream().map(keyPrefix::concat).toList());
        // DeleteObjects requires a checksum, and Content-MD5 is the one that every compatible server accepts.
        S3Request request = client.newBucketRequest(HttpMethod.POST)
                .putParameter("delete", "")
                .putHeader("content-type", "application/xml")
                .putHeader("content-md5", Md5Utils.md5AsBase64(body));
        return client.executeCall(new S3Call<>(
                "DELETE",
                keys.getFirst(),
                request,
                Unpooled.wrappedBuffer(body),
                response -> S3Responses.decodeDeleteResult(response, keyPrefix, keys)));
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        S3Request request = client.newBucketRequest(HttpMethod.GET)
                .putParameter("list-type", "2")
                // A foreign key may hold characters that XML cannot.
                .putParameter("encoding-type", "url")
                .putParameter("prefix", keyPrefix + prefix);
        if (cursor != null) {
            request.putParameter("continuation-token", cursor);
        }
        return client.executeCall(
                new S3Call<>("LIST", prefix, request, response -> S3Responses.decodeListPage(response, keyPrefix)));
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return client.estimateTimeMillis();
    }

    @Override
    public boolean locksKeyDuringUpload() {
        return client.isMinioDetected();
    }

    @Override
    public String getName() {
        return "s3://" + client.getUri().bucket() + "/" + keyPrefix;
    }

    @Override
    public String getEndpoint() {
        return client.getEndpoint().url().toString();
    }

    @Override
    public String getUri() {
        return client.getEndpoint().qualifyUri(client.getUri()).toString();
    }

    private S3Call<CreateResult> newCreateCall(String key, ByteBuf content) {
        if (content instanceof ConsumableBuffer consumable) {
            consumable.startUpload(key);
        }
        checkArgument(content.isReadable(), "content of %s is empty", key);
        return new S3Call<>("PUT", key, newCreateRequest(key, content), content, this::decodeCreateResult);
    }

    /** A bucket that was added to a running cluster may lack the storage class, which must not stop its checkpoints. */
    private CreateResult decodeCreateResult(FullHttpResponse response) throws IOException {
        try {
            return S3Responses.decodeCreateResult(response);
        } catch (ErrorResponseException error) {
            if (!ErrorResponseException.parseError(response).getText("Code").equals("InvalidStorageClass")) {
                throw error;
            }
            LoggerFactory.getLogger(S3ObjectStore.class)
                    .warn("Bucket {} refuses the storage class, so its objects use the default one", getName());
            client.recordStorageClassRefusal();
            throw error.toTransient();
        }
    }

    /** Returns the conditional PUT of {@code key}, with the checksums of {@code content}. */
    S3Request newCreateRequest(String key, ByteBuf content) {
        S3Request request = client.newObjectRequest(HttpMethod.PUT, key)
                // Without a type, SeaweedFS stores an empty object if the connection closes before the body.
                .putHeader("content-type", "application/octet-stream")
                .putHeader("if-none-match", "*")
                .putHeader("x-amz-checksum-crc32c", S3Protocol.computeChecksum(content))
                .setStorageClass(
                        client.hasRefusedStorageClass()
                                ? StorageClass.STANDARD
                                : ChecksummedBuffer.getStorageClass(content));
        // SeaweedFS verifies only MD5, which costs too much CPU time to send to every store.
        return client.isSeaweedFsDetected() ? request.putHeader("content-md5", computeMd5(content)) : request;
    }

    private static String computeMd5(ByteBuf content) {
        try {
            return Md5Utils.md5AsBase64(new ByteBufInputStream(Unpooled.wrappedBuffer(content.nioBuffers())));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private S3Call<Optional<ObjectContent>> newReadCall(String key, ByteRange range) {
        S3Request request = client.newObjectRequest(HttpMethod.GET, key);
        String rangeHeader = S3Protocol.formatRange(range);
        if (rangeHeader != null) {
            request.putHeader("range", rangeHeader);
        }
        return new S3Call<>("GET", key, request, response -> decodeReadResponse(response, range));
    }

    private static Optional<ObjectContent> decodeReadResponse(FullHttpResponse response, ByteRange range)
            throws IOException {
        if (S3Responses.isNoSuchKey(response)) {
            return Optional.empty();
        }
        return switch (response.status().code()) {
            case 200, 206 -> Optional.of(S3Responses.decodeContent(response, range));
            case 416 -> Optional.of(new ObjectContent(Unpooled.EMPTY_BUFFER, UNKNOWN_SIZE, 0));
            default -> throw ErrorResponseException.decode(response);
        };
    }

    private static boolean isPastEnd(Optional<ObjectContent> content) {
        return content.isPresent() && content.get().objectSize() == UNKNOWN_SIZE;
    }

    /** Returns no bytes and the object's size, which takes a second request unless the object is empty. */
    private Optional<ObjectContent> readPastEnd(String key, ByteRange range) {
        if (range instanceof ByteRange.Bounded bounded && bounded.offset() > 0) {
            return read(key, ByteRange.of(0, 1)).map(firstByte -> {
                firstByte.close();
                return new ObjectContent(Unpooled.EMPTY_BUFFER, firstByte.objectSize(), firstByte.creationTimeMillis());
            });
        }
        return Optional.of(new ObjectContent(Unpooled.EMPTY_BUFFER, 0, 0));
    }
}
