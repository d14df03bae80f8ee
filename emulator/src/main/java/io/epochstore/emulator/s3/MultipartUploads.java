package io.epochstore.emulator.s3;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.primitives.Ints;
import io.epochstore.emulator.storage.Bucket;
import io.epochstore.emulator.storage.ContentBuffer;
import io.epochstore.emulator.storage.Storage;
import io.epochstore.emulator.storage.StorageFullException;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * CreateMultipartUpload, UploadPart, CompleteMultipartUpload and AbortMultipartUpload. Thread-safe.
 *
 * <p>Parts stay in memory in both storage modes, so a restart aborts every incomplete upload.
 */
final class MultipartUploads {
    private static final int MAX_UPLOAD_COUNT = 10_000;
    private static final int MAX_PART_NUMBER = 10_000;
    private static final long MIN_PART_BYTES = 5 << 20;

    private final Storage storage;
    private final PutObject putObject;

    /** The parts of each incomplete upload, by number. It holds one reference to each. Guarded by {@code this}. */
    private final Map<Upload, Map<Integer, Part>> partsByUpload = new HashMap<>();

    private record Upload(String bucket, String key, String id) {
        static Upload fromRequest(RequestHead head) {
            return new Upload(head.bucket(), head.key(), head.getParameter("uploadId"));
        }
    }

    private record Part(ContentBuffer content, String entityTag) {}

    MultipartUploads(Storage storage, PutObject putObject) {
        this.storage = storage;
        this.putObject = putObject;
    }

    static boolean isMultipartRequest(RequestHead head) {
        Set<String> names = head.parameters().keySet();
        return !head.key().isEmpty()
                && switch (head.method().name()) {
                    case "POST" -> names.contains("uploads") || names.contains("uploadId");
                    case "PUT", "DELETE" -> names.contains("uploadId");
                    default -> false;
                };
    }

    /** Executes a request for which {@link #isMultipartRequest} holds. */
    Response execute(Bucket bucket, Request request) throws IOException {
        RequestHead head = request.head();
        return switch (head.method().name()) {
            case "PUT" -> uploadPart(request);
            case "DELETE" -> abortUpload(Upload.fromRequest(head));
            default -> head.parameters().containsKey("uploads") ? createUpload(head) : completeUpload(bucket, request);
        };
    }

    private synchronized Response createUpload(RequestHead head) {
        PutObject.validateHead(head);
        if (partsByUpload.size() >= MAX_UPLOAD_COUNT) {
            throw new S3Exception(
                    S3Error.SLOW_DOWN, "the limit of " + MAX_UPLOAD_COUNT + " incomplete uploads is reached");
        }
        Upload upload = new Upload(head.bucket(), head.key(), UUID.randomUUID().toString());
        partsByUpload.put(upload, new HashMap<>());
        return new XmlDocument("InitiateMultipartUploadResult")
                .addElement("Bucket", upload.bucket())
                .addElement("Key", upload.key())
                .addElement("UploadId", upload.id())
                .toResponse(200);
    }

    private Response uploadPart(Request request) throws StorageFullException {
        int partNumber = parsePartNumber(request.head().getParameter("partNumber"));
        ContentBuffer content = putObject.decodePayload(request);
        try {
            Part part = new Part(content, computeEntityTag(content));
            storePart(Upload.fromRequest(request.head()), partNumber, part);
            Response response = Response.createEmpty(200);
            response.headers().set(HttpHeaderNames.ETAG, '"' + part.entityTag() + '"');
            return response;
        } finally {
            content.release();
        }
    }

    private synchronized void storePart(Upload upload, int partNumber, Part part) {
        Part replaced = getParts(upload).put(partNumber, part);
        part.content().retain();
        if (replaced != null) {
            replaced.content().release();
        }
    }

    /** A failure leaves the upload and its parts unchanged. */
    private Response completeUpload(Bucket bucket, Request request) throws IOException {
        PutObject.validateHead(request.head());
        Upload upload = Upload.fromRequest(request.head());
        List<ContentBuffer> parts = retainParts(upload, parseEntityTags(request.document()));
        ContentBuffer content = storage.allocateContent();
        try {
            for (ContentBuffer part : parts) {
                content.appendContent(part);
            }
            String entityTag = putObject.createObject(bucket, request.head(), content);
            removeUpload(upload);
            return new XmlDocument("CompleteMultipartUploadResult")
                    .addElement("Bucket", upload.bucket())
                    .addElement("Key", upload.key())
                    .addElement("ETag", entityTag)
                    .toResponse(200);
        } finally {
            content.release();
            parts.forEach(ContentBuffer::release);
        }
    }

    /** Returns the listed parts in order. The caller releases them, so an abort cannot free them while they are copied. */
    private synchronized List<ContentBuffer> retainParts(Upload upload, NavigableMap<Integer, String> entityTags) {
        Map<Integer, Part> parts = getParts(upload);
        List<ContentBuffer> contents = new ArrayList<>();
        entityTags.forEach((partNumber, entityTag) -> {
            Part part = parts.get(partNumber);
            if (part == null || !part.entityTag().equals(entityTag)) {
                throw new S3Exception(S3Error.INVALID_PART, "no part " + partNumber + " has ETag " + entityTag);
            }
            long sizeBytes = part.content().getSizeBytes();
            if (sizeBytes < MIN_PART_BYTES && partNumber < entityTags.lastKey()) {
                throw new S3Exception(
                        S3Error.ENTITY_TOO_SMALL,
                        "part " + partNumber + " has " + sizeBytes + " bytes; the minimum is " + MIN_PART_BYTES);
            }
            contents.add(part.content());
        });
        contents.forEach(ContentBuffer::retain);
        return contents;
    }

    private synchronized Response abortUpload(Upload upload) {
        if (!partsByUpload.containsKey(upload)) {
            throw createNoSuchUploadError(upload);
        }
        removeUpload(upload);
        return Response.createEmpty(204);
    }

    private synchronized void removeUpload(Upload upload) {
        Map<Integer, Part> parts = partsByUpload.remove(upload);
        if (parts != null) {
            parts.values().forEach(part -> part.content().release());
        }
    }

    private synchronized Map<Integer, Part> getParts(Upload upload) {
        Map<Integer, Part> parts = partsByUpload.get(upload);
        if (parts == null) {
            throw createNoSuchUploadError(upload);
        }
        return parts;
    }

    private static S3Exception createNoSuchUploadError(Upload upload) {
        return new S3Exception(S3Error.NO_SUCH_UPLOAD, "key " + upload.key() + " has no upload " + upload.id());
    }

    /** Returns the unquoted ETags that a completion lists, by part number. */
    private static NavigableMap<Integer, String> parseEntityTags(String document) {
        ImmutableListMultimap<String, String> elements =
                XmlRequestReader.readElements(document, Set.of("PartNumber", "ETag"));
        ImmutableList<String> numbers = elements.get("PartNumber");
        ImmutableList<String> tags = elements.get("ETag");
        if (numbers.isEmpty() || numbers.size() != tags.size()) {
            throw new S3Exception(
                    S3Error.MALFORMED_XML,
                    "the body has " + numbers.size() + " part numbers and " + tags.size() + " ETags");
        }
        NavigableMap<Integer, String> entityTags = new TreeMap<>();
        for (int index = 0; index < numbers.size(); index++) {
            int partNumber = parsePartNumber(numbers.get(index).strip());
            if (entityTags.ceilingKey(partNumber) != null) {
                throw new S3Exception(
                        S3Error.INVALID_PART_ORDER, "part " + partNumber + " follows part " + entityTags.lastKey());
            }
            entityTags.put(
                    partNumber, CharMatcher.is('"').trimFrom(tags.get(index).strip()));
        }
        return entityTags;
    }

    private static int parsePartNumber(String text) {
        Integer partNumber = Ints.tryParse(text);
        if (partNumber == null || partNumber < 1 || partNumber > MAX_PART_NUMBER) {
            throw new S3Exception(
                    S3Error.INVALID_ARGUMENT, "the part number is '" + text + "'; expected 1 to " + MAX_PART_NUMBER);
        }
        return partNumber;
    }

    /** The ETag depends only on the content, so a delayed duplicate of an UploadPart does not invalidate it. */
    private static String computeEntityTag(ContentBuffer content) {
        CRC32C checksum = new CRC32C();
        content.visitRange(0, content.getSizeBytes(), checksum::update);
        return Long.toHexString(checksum.getValue()) + "-" + content.getSizeBytes();
    }
}
