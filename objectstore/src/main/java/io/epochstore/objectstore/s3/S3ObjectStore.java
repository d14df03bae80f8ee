package io.epochstore.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.objectstore.http.HttpTransport;
import io.epochstore.objectstore.http.RequestHead;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** One prefix of one S3 bucket. Each call makes a single attempt. */
final class S3ObjectStore implements ObjectStore, AutoCloseable {
    private final StoreUri uri;
    private final URI bucketUrl;
    private final RequestSigner signer;
    private final HttpTransport transport;
    private final Clock clock;
    private final StoreClock storeClock;
    private final DateHeaderParser dateParser = new DateHeaderParser();
    private final String userAgent;

    S3ObjectStore(
            StoreUri uri,
            URI bucketUrl,
            RequestSigner signer,
            HttpTransport transport,
            Clock clock,
            String clientName) {
        this.uri = uri;
        this.bucketUrl = bucketUrl;
        this.signer = signer;
        this.transport = transport;
        this.clock = clock;
        this.storeClock = new StoreClock(clock);
        this.userAgent = "epochstore app/" + SdkHttpUtils.urlEncode(clientName);
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return call("PUT", key, newCreateRequest(key, content), content, S3Responses::decodeCreateResult);
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        RequestHead head = signer.trySign(newCreateRequest(key, content), getSigningTimeMillis());
        if (head == null) {
            return ObjectStore.super.createAsync(key, content, scheduler);
        }
        CompletableFuture<FullHttpResponse> response = send(head, content);
        return response.handle((_, _) -> awaitResult("PUT", key, () -> response, S3Responses::decodeCreateResult));
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return call("GET", key, newReadRequest(key, range), Unpooled.EMPTY_BUFFER, newReadDecoder(key, range));
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        RequestHead head = signer.trySign(newReadRequest(key, range), getSigningTimeMillis());
        if (head == null) {
            return ObjectStore.super.readAsync(key, range, scheduler);
        }
        CompletableFuture<FullHttpResponse> response = send(head, Unpooled.EMPTY_BUFFER);
        Supplier<Optional<ObjectContent>> decode =
                () -> awaitResult("GET", key, () -> response, newReadDecoder(key, range));
        // Decoding status 416 takes a second request, which blocks.
        return response.handle(
                        (received, _) -> received != null && received.status().code() == 416)
                .thenCompose(blocks ->
                        blocks ? scheduler.fork("read", decode) : CompletableFuture.completedFuture(decode.get()));
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        checkArgument(keys.size() <= MAX_DELETE_KEYS, "cannot delete %s keys in one request", keys.size());
        if (keys.isEmpty()) {
            return new DeleteResult(List.of(), List.of());
        }
        byte[] body = S3Xml.formatDeleteRequest(
                keys.stream().map(uri.prefix()::concat).toList());
        // DeleteObjects requires a checksum, and Content-MD5 is the one that every compatible server accepts.
        S3Request request = newBucketRequest(HttpMethod.POST)
                .putParameter("delete", "")
                .putHeader("content-type", "application/xml")
                .putHeader("content-md5", Md5Utils.md5AsBase64(body));
        return call(
                "DELETE",
                keys.getFirst(),
                request,
                Unpooled.wrappedBuffer(body),
                response -> S3Responses.decodeDeleteResult(response, uri.prefix(), keys));
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        S3Request request = newBucketRequest(HttpMethod.GET)
                .putParameter("list-type", "2")
                // A foreign key may hold characters that XML cannot.
                .putParameter("encoding-type", "url")
                .putParameter("prefix", uri.prefix() + prefix);
        if (cursor != null) {
            request.putParameter("continuation-token", cursor);
        }
        return call(
                "LIST",
                prefix,
                request,
                Unpooled.EMPTY_BUFFER,
                response -> S3Responses.decodeListPage(response, uri.prefix()));
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return storeClock.estimateTimeMillis();
    }

    @Override
    public void close() {
        transport.close();
    }

    StoreUri getUri() {
        return uri;
    }

    /** Returns a configuration document of the bucket, or empty if it has none or the store lacks the feature. */
    Optional<S3Xml> readConfiguration(String subresource, String rootName) {
        S3Request request = newBucketRequest(HttpMethod.GET).putParameter(subresource, "");
        return call("GET", "?" + subresource, request, Unpooled.EMPTY_BUFFER, response -> switch (response.status()
                .code()) {
            case 404, 405, 501 -> Optional.empty();
            default -> Optional.of(S3Responses.decodeDocument(response, rootName));
        });
    }

    /** Returns the role of {@code key} in replication, or empty if it has none. */
    Optional<String> readReplicationStatus(String key) {
        return call(
                "GET",
                key,
                newObjectRequest(HttpMethod.GET, key),
                Unpooled.EMPTY_BUFFER,
                S3Responses::decodeReplicationStatus);
    }

    private ResponseDecoder<Optional<ObjectContent>> newReadDecoder(String key, ByteRange range) {
        return response -> {
            if (S3Responses.isNoSuchKey(response)) {
                return Optional.empty();
            }
            return switch (response.status().code()) {
                case 200, 206 -> Optional.of(S3Responses.decodeContent(response, range));
                case 416 -> readPastEnd(key, range);
                default -> throw ErrorResponseException.decode(response);
            };
        };
    }

    /** Handles status 416, whose response need not state the object's size. */
    private Optional<ObjectContent> readPastEnd(String key, ByteRange range) {
        if (range instanceof ByteRange.Bounded bounded && bounded.offset() > 0) {
            return read(key, ByteRange.of(0, 1)).map(firstByte -> {
                firstByte.close();
                return new ObjectContent(Unpooled.EMPTY_BUFFER, firstByte.objectSize());
            });
        }
        return Optional.of(new ObjectContent(Unpooled.EMPTY_BUFFER, 0));
    }

    private S3Request newBucketRequest(HttpMethod method) {
        return new S3Request(method, bucketUrl.getRawPath());
    }

    private S3Request newObjectRequest(HttpMethod method, String key) {
        return new S3Request(method, bucketUrl.getRawPath() + "/" + S3Protocol.encodeKey(uri.prefix() + key));
    }

    private S3Request newReadRequest(String key, ByteRange range) {
        S3Request request = newObjectRequest(HttpMethod.GET, key);
        String rangeHeader = S3Protocol.formatRange(range);
        return rangeHeader == null ? request : request.putHeader("range", rangeHeader);
    }

    private S3Request newCreateRequest(String key, ByteBuf content) {
        checkArgument(content.isReadable(), "content of %s is empty", key);
        return newObjectRequest(HttpMethod.PUT, key)
                .putHeader("if-none-match", "*")
                .putHeader("x-amz-checksum-crc32c", S3Protocol.computeChecksum(content));
    }

    private <T> T call(String operation, String key, S3Request request, ByteBuf body, ResponseDecoder<T> decoder) {
        return awaitResult(operation, key, () -> send(signer.sign(request, getSigningTimeMillis()), body), decoder);
    }

    /** Waits for the response and decodes it. Translates all failures, including those of {@code exchange} itself. */
    private <T> T awaitResult(
            String operation,
            String key,
            Supplier<CompletableFuture<FullHttpResponse>> exchange,
            ResponseDecoder<T> decoder) {
        try {
            FullHttpResponse response = HttpTransport.awaitResponse(exchange.get());
            try {
                return decoder.decode(response);
            } finally {
                response.release();
            }
        } catch (IOException | SdkException failure) {
            Kind kind = failure instanceof ErrorResponseException error ? error.getKind() : Kind.TRANSIENT;
            throw new ObjectStoreException(
                    kind, operation + " " + key + " in " + uri + " failed: " + failure.getMessage(), failure);
        }
    }

    /** Signing by the store's clock lets a node with a wrong clock work from its second request on. */
    private long getSigningTimeMillis() {
        return storeClock.estimateTimeMillis().orElseGet(clock::currentTimeMillis);
    }

    private CompletableFuture<FullHttpResponse> send(RequestHead head, ByteBuf body) {
        long startNanos = clock.nanoTime();
        return transport.send(head.addHeader("user-agent", userAgent), body).thenApply(response -> {
            Long dateMillis = dateParser.parseMillis(response.headers().get(HttpHeaderNames.DATE));
            if (dateMillis != null) {
                storeClock.recordResponse(startNanos, dateMillis);
            }
            return response;
        });
    }

    private interface ResponseDecoder<T> {
        T decode(FullHttpResponse response) throws IOException;
    }
}
