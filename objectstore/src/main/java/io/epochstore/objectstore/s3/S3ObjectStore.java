package io.epochstore.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Strings.nullToEmpty;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.runtime.Clock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.DateUtils;

/** One prefix of one S3 bucket. Each call makes a single attempt. */
final class S3ObjectStore implements ObjectStore, AutoCloseable {
    private static final int COPY_BUFFER_BYTES = 64 * 1024;

    private final StoreUri uri;
    private final S3Client client;
    private final Clock clock;
    private final StoreClock storeClock;
    private final ByteBufAllocator allocator;

    S3ObjectStore(StoreUri uri, Clock clock, ByteBufAllocator allocator, String clientName) {
        this.uri = uri;
        this.client = S3Clients.create(uri, clientName);
        this.clock = clock;
        this.storeClock = new StoreClock(clock);
        this.allocator = allocator;
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        int sizeBytes = content.readableBytes();
        checkArgument(sizeBytes > 0, "content of %s is empty", key);
        long startNanos = clock.nanoTime();
        try {
            PutObjectResponse response = client.putObject(
                    request -> request.bucket(uri.bucket())
                            .key(uri.prefix() + key)
                            .ifNoneMatch("*")
                            .checksumCRC32C(S3Protocol.computeChecksum(content))
                            .overrideConfiguration(
                                    override -> override.apiCallTimeout(S3Protocol.getRequestTimeout(sizeBytes))),
                    RequestBody.fromContentProvider(
                            () -> new ByteBufInputStream(content.duplicate()), sizeBytes, "application/octet-stream"));
            recordDate(startNanos, response.sdkHttpResponse());
            return CreateResult.CREATED;
        } catch (SdkException | UncheckedIOException failure) {
            if (failure instanceof S3Exception error && error.statusCode() == 412) {
                return CreateResult.ALREADY_EXISTS;
            }
            throw translateFailure("PUT", key, failure);
        }
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        long startNanos = clock.nanoTime();
        try (ResponseInputStream<GetObjectResponse> body = client.getObject(
                request -> request.bucket(uri.bucket()).key(uri.prefix() + key).range(S3Protocol.formatRange(range)))) {
            recordDate(startNanos, body.response().sdkHttpResponse());
            return Optional.of(readBody(body, range));
        } catch (S3Exception error) {
            recordDate(startNanos, error.awsErrorDetails().sdkHttpResponse());
            if (error.statusCode() == 404 && getErrorCode(error).equals("NoSuchKey")) {
                return Optional.empty();
            }
            if (error.statusCode() == 416) {
                return readPastEnd(key, range);
            }
            throw translateFailure("GET", key, error);
        } catch (SdkException | IOException | UncheckedIOException failure) {
            throw translateFailure("GET", key, failure);
        }
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        checkArgument(keys.size() <= MAX_DELETE_KEYS, "cannot delete %s keys in one request", keys.size());
        if (keys.isEmpty()) {
            return new DeleteResult(List.of(), List.of());
        }
        List<ObjectIdentifier> objects = keys.stream()
                .map(key -> ObjectIdentifier.builder().key(uri.prefix() + key).build())
                .toList();
        try {
            return toDeleteResult(
                    keys,
                    client.deleteObjects(
                            request -> request.bucket(uri.bucket()).delete(delete -> delete.objects(objects))));
        } catch (SdkException | UncheckedIOException failure) {
            throw translateFailure("DELETE", keys.getFirst(), failure);
        }
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        try {
            ListObjectsV2Response response = client.listObjectsV2(request ->
                    request.bucket(uri.bucket()).prefix(uri.prefix() + prefix).continuationToken(cursor));
            return new ListPage(
                    response.contents().stream()
                            .map(object -> new ListPage.Entry(removePrefix(object.key()), object.size()))
                            .toList(),
                    Boolean.TRUE.equals(response.isTruncated()) ? response.nextContinuationToken() : null);
        } catch (SdkException | UncheckedIOException failure) {
            throw translateFailure("LIST", prefix, failure);
        }
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return storeClock.estimateTimeMillis();
    }

    @Override
    public void close() {
        client.close();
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

    private ObjectContent readBody(ResponseInputStream<GetObjectResponse> body, ByteRange range) throws IOException {
        int length = Math.toIntExact(body.response().contentLength());
        String contentRange = body.response().contentRange();
        long objectSize =
                contentRange == null ? length : Long.parseLong(contentRange.substring(contentRange.indexOf('/') + 1));
        if (length != range.getEndOffset(objectSize) - range.getStartOffset(objectSize)) {
            body.abort();
            throw new IOException("response has " + length + " bytes for " + range + " of " + objectSize + " bytes");
        }
        ByteBuf bytes = allocator.buffer(length, length);
        try {
            byte[] copyBuffer = new byte[Math.min(length, COPY_BUFFER_BYTES)];
            while (bytes.isWritable()) {
                int count = body.read(copyBuffer);
                if (count < 0) {
                    throw new EOFException(
                            "response ended after " + bytes.readableBytes() + " of " + length + " bytes");
                }
                bytes.writeBytes(copyBuffer, 0, count);
            }
            return new ObjectContent(bytes.retain(), objectSize);
        } finally {
            bytes.release();
        }
    }

    private DeleteResult toDeleteResult(List<String> keys, DeleteObjectsResponse response) {
        Set<String> unconfirmedKeys = new LinkedHashSet<>(keys);
        List<DeleteResult.Failure> failures = new ArrayList<>();
        for (S3Error error : response.errors()) {
            String key = removePrefix(error.key());
            unconfirmedKeys.remove(key);
            failures.add(new DeleteResult.Failure(
                    key,
                    S3Protocol.classifyError(200, nullToEmpty(error.code())),
                    error.code() + ": " + error.message()));
        }
        List<String> deletedKeys = response.deleted().stream()
                .map(deleted -> removePrefix(deleted.key()))
                .filter(unconfirmedKeys::contains)
                .toList();
        deletedKeys.forEach(unconfirmedKeys::remove);
        unconfirmedKeys.forEach(
                key -> failures.add(new DeleteResult.Failure(key, Kind.TRANSIENT, "the response omits this key")));
        return new DeleteResult(deletedKeys, failures);
    }

    private void recordDate(long startNanos, SdkHttpResponse response) {
        response.firstMatchingHeader("Date")
                .ifPresent(date -> storeClock.recordResponse(
                        startNanos, DateUtils.parseRfc1123Date(date).toEpochMilli()));
    }

    private String removePrefix(String fullKey) {
        return fullKey.substring(uri.prefix().length());
    }

    private ObjectStoreException translateFailure(String operation, String key, Exception failure) {
        Kind kind = failure instanceof S3Exception error
                ? S3Protocol.classifyError(error.statusCode(), getErrorCode(error))
                : Kind.TRANSIENT;
        return new ObjectStoreException(
                kind, operation + " " + key + " in " + uri + " failed: " + failure.getMessage(), failure);
    }

    private static String getErrorCode(S3Exception error) {
        return nullToEmpty(error.awsErrorDetails().errorCode());
    }
}
