package io.epochstore.emulator.s3;

import com.google.common.collect.ImmutableSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.emulator.injection.FaultInjector;
import io.epochstore.emulator.statistics.EventLog;
import io.epochstore.emulator.storage.Bucket;
import io.epochstore.emulator.storage.ObjectReader;
import io.epochstore.emulator.storage.Storage;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** Maps requests to S3 operations. Thread-safe. */
public final class S3Service {
    /** Outside multipart uploads, any other parameter selects an absent feature, and must not be ignored. */
    private static final ImmutableSet<String> KNOWN_PARAMETERS = ImmutableSet.of(
            "continuation-token",
            "delete",
            "delimiter",
            "encoding-type",
            "fetch-owner",
            "list-type",
            "marker",
            "max-keys",
            "prefix",
            "start-after",
            "x-id");

    private final Storage storage;
    private final EventLog events;
    private final PutObject putObject;
    private final DeleteObjects deleteObjects;
    private final MultipartUploads multipartUploads;

    /** Executes an operation. It may block, and it throws {@link S3Exception} to answer with an error. */
    @FunctionalInterface
    public interface Action {
        Response execute() throws IOException;
    }

    /** An operation that has had no effect yet, and the keys by which fault rules select it. */
    public record Call(List<String> keys, Action action) {}

    public S3Service(Storage storage, FaultInjector faults, EventLog events) {
        this.storage = storage;
        this.events = events;
        putObject = new PutObject(storage, events);
        deleteObjects = new DeleteObjects(faults, events);
        multipartUploads = new MultipartUploads(storage, putObject);
    }

    /** Returns the operation that {@code request} asks for, or throws {@link S3Exception}. */
    public Call prepareCall(Request request) {
        RequestHead head = request.head();
        if (MultipartUploads.isMultipartRequest(head)) {
            return new Call(List.of(head.key()), () -> multipartUploads.execute(getBucket(head), request));
        }
        for (String name : head.parameters().keySet()) {
            if (!KNOWN_PARAMETERS.contains(name) && !name.startsWith("X-Amz-")) {
                throw new S3Exception(S3Error.NOT_IMPLEMENTED, "query parameter " + name + " is not supported");
            }
        }
        if (head.key().isEmpty()) {
            return prepareBucketCall(request);
        }
        Action action = switch (head.method().name()) {
            case "PUT" -> () -> putObject.execute(getBucket(head), request);
            case "GET", "HEAD" -> () -> GetObject.execute(getBucket(head), head);
            case "DELETE" -> () -> deleteObjects.deleteSingleKey(getBucket(head), head);
            default -> throw new S3Exception(S3Error.NOT_IMPLEMENTED, head.method() + " of an object is not supported");
        };
        return new Call(List.of(head.key()), action);
    }

    /** Executes {@code call}, but confirms a refused PUT if its key was created at {@code startTimeMillis} or later. */
    public Response executeNonAtomically(Call call, RequestHead head, long startTimeMillis) throws IOException {
        try {
            return call.action().execute();
        } catch (S3Exception refusal) {
            try (ObjectReader existing = getBucket(head).openObject(head.key())) {
                if (!head.method().equals(HttpMethod.PUT)
                        || existing == null
                        || existing.getInfo().createTimeMillis() < startTimeMillis) {
                    throw refusal;
                }
                return Response.createEmpty(200);
            }
        }
    }

    /** Returns whether the request names an existing virtual object. */
    public boolean isVirtual(RequestHead head) {
        return storage.findBucket(head.bucket())
                .filter(bucket -> bucket.isVirtual(head.key()))
                .isPresent();
    }

    private Call prepareBucketCall(Request request) {
        RequestHead head = request.head();
        if (head.method().equals(HttpMethod.POST) && head.parameters().containsKey("delete")) {
            DeleteObjects.Batch batch = DeleteObjects.parseBatch(request);
            return new Call(batch.keys(), () -> deleteObjects.deleteBatch(getBucket(head), head, batch));
        }
        Action action = switch (head.method().name()) {
            case "GET" ->
                () -> head.bucket().isEmpty() ? listBuckets() : new ListObjects(head).execute(getBucket(head), events);
            case "PUT" -> () -> createBucket(head.bucket());
            case "HEAD" ->
                () -> {
                    getBucket(head);
                    return Response.createEmpty(200);
                };
            default -> throw new S3Exception(S3Error.NOT_IMPLEMENTED, head.method() + " of a bucket is not supported");
        };
        return new Call(List.of(head.getParameter("prefix")), action);
    }

    private Response createBucket(String name) throws IOException {
        if (!Storage.isValidBucketName(name)) {
            throw new S3Exception(S3Error.INVALID_BUCKET_NAME, "bucket name '" + name + "' is invalid");
        }
        storage.createBucket(name);
        return Response.createEmpty(200);
    }

    private Response listBuckets() {
        XmlDocument result = new XmlDocument("ListAllMyBucketsResult").startElement("Buckets");
        for (String name : storage.getBucketNames()) {
            result.startElement("Bucket")
                    .addElement("Name", name)
                    .addElement("CreationDate", Instant.EPOCH)
                    .endElement("Bucket");
        }
        return result.endElement("Buckets").toResponse(200);
    }

    @CanIgnoreReturnValue
    private Bucket getBucket(RequestHead head) {
        return storage.findBucket(head.bucket())
                .orElseThrow(
                        () -> new S3Exception(S3Error.NO_SUCH_BUCKET, "bucket " + head.bucket() + " does not exist"));
    }
}
