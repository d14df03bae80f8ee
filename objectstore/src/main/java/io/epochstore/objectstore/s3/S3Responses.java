package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.StorageClass;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Decodes S3's responses. A response that is malformed or does not match its request is an {@link IOException}. */
final class S3Responses {
    private S3Responses() {}

    /** A successful PUT has no response body, so a body with status 200 is an error or does not come from the store. */
    static CreateResult decodeCreateResult(FullHttpResponse response) throws IOException {
        int statusCode = response.status().code();
        if (statusCode == 200 && !response.content().isReadable()) {
            return CreateResult.CREATED;
        }
        if (statusCode == 412) {
            return CreateResult.ALREADY_EXISTS;
        }
        throw ErrorResponseException.decode(response);
    }

    /** Returns the body of a GET response, with its own reference. */
    static ObjectContent decodeContent(FullHttpResponse response, ByteRange range) throws IOException {
        int length = response.content().readableBytes();
        String contentRange = response.headers().get(HttpHeaderNames.CONTENT_RANGE);
        if (contentRange == null && !isWholeObject(response)) {
            throw new ProtocolException("response to " + range + " does not state the object's size");
        }
        long objectSize =
                contentRange == null ? length : parseNumber(contentRange.substring(contentRange.indexOf('/') + 1));
        long startOffset = range.getStartOffset(objectSize);
        if (length != range.getEndOffset(objectSize) - startOffset
                || (contentRange != null && !contentRange.startsWith("bytes " + startOffset + "-"))) {
            throw new ProtocolException(
                    "response to " + range + " has " + length + " bytes and Content-Range " + contentRange);
        }
        return new ObjectContent(response.content().retain(), objectSize, parseCreationTimeMillis(response.headers()));
    }

    /** No object is modified after its creation. Without Last-Modified, the response's date is an upper bound. */
    private static long parseCreationTimeMillis(HttpHeaders headers) {
        Long modifiedMillis = headers.getTimeMillis(HttpHeaderNames.LAST_MODIFIED);
        return modifiedMillis != null ? modifiedMillis : headers.getTimeMillis(HttpHeaderNames.DATE, 0);
    }

    static DeleteResult decodeDeleteResult(FullHttpResponse response, String prefix, List<String> keys)
            throws IOException {
        Set<String> deletedKeys = new LinkedHashSet<>(keys);
        List<DeleteResult.Failure> failures = new ArrayList<>();
        for (S3Xml error : decodeDocument(response, "DeleteResult").getChildren("Error")) {
            String key = removePrefix(error.getText("Key"), prefix);
            if (!keys.contains(key)) {
                throw new ProtocolException("response names key " + key + ", which was not requested");
            }
            deletedKeys.remove(key);
            String code = error.getText("Code");
            failures.add(new DeleteResult.Failure(
                    key, S3Protocol.classifyErrorCode(code), code + ": " + error.getText("Message")));
        }
        return new DeleteResult(List.copyOf(deletedKeys), failures);
    }

    static ListPage decodeListPage(FullHttpResponse response, String prefix) throws IOException {
        S3Xml result = decodeDocument(response, "ListBucketResult");
        boolean isUrlEncoded = result.getText("EncodingType").equals("url");
        List<ListPage.Entry> entries = new ArrayList<>();
        for (S3Xml object : result.getChildren("Contents")) {
            String key = isUrlEncoded ? SdkHttpUtils.urlDecode(object.getText("Key")) : object.getText("Key");
            String storageClass = object.getText("StorageClass");
            entries.add(new ListPage.Entry(
                    removePrefix(key, prefix),
                    parseNumber(object.getText("Size")),
                    storageClass.isEmpty() ? StorageClass.STANDARD.name() : storageClass));
        }
        if (!result.getText("IsTruncated").equals("true")) {
            return new ListPage(entries, null);
        }
        String cursor = result.getText("NextContinuationToken");
        if (cursor.isEmpty()) {
            throw new ProtocolException("truncated listing has no NextContinuationToken");
        }
        return new ListPage(entries, cursor);
    }

    /** Returns a configuration document of a bucket, or empty if it has none or the store lacks the feature. */
    static Optional<S3Xml> decodeConfiguration(FullHttpResponse response, String rootNamePattern) throws IOException {
        return switch (response.status().code()) {
            case 404, 405, 501 -> Optional.empty();
            default -> Optional.of(decodeDocument(response, rootNamePattern));
        };
    }

    /** Returns the role of an object in replication, or empty if it has none. */
    static Optional<String> decodeReplicationStatus(FullHttpResponse response) throws IOException {
        if (response.status().code() == 404) {
            // The caller has seen the object, so this is a temporary fault.
            throw new ProtocolException("status 404 for an existing object");
        }
        requireSuccessStatus(response);
        return Optional.ofNullable(response.headers().get("x-amz-replication-status"));
    }

    /** Returns the root element. S3 may send status 200 before it knows that the request fails. */
    private static S3Xml decodeDocument(FullHttpResponse response, String rootNamePattern) throws IOException {
        requireSuccessStatus(response);
        S3Xml root = S3Xml.parse(response.content());
        if (root.getName().equals(ErrorResponseException.ROOT_NAME)) {
            throw ErrorResponseException.decode(response);
        }
        if (!root.getName().matches(rootNamePattern)) {
            throw new ProtocolException(
                    "response has root element " + root.getName() + "; expected " + rootNamePattern);
        }
        return root;
    }

    /** Returns whether the key is absent. Owners probe absent keys all the time, so this avoids the XML parser. */
    static boolean isNoSuchKey(FullHttpResponse response) {
        return response.status().code() == 404
                && response.content().toString(UTF_8).contains("<Code>NoSuchKey</Code>");
    }

    /** A body that only the end of the connection delimits may be truncated. */
    private static boolean isWholeObject(FullHttpResponse response) {
        return response.status().code() == 200
                && (HttpUtil.isContentLengthSet(response) || HttpUtil.isTransferEncodingChunked(response));
    }

    private static void requireSuccessStatus(FullHttpResponse response) throws ErrorResponseException {
        if (response.status().code() != 200) {
            throw ErrorResponseException.decode(response);
        }
    }

    private static String removePrefix(String key, String prefix) throws ProtocolException {
        if (!key.startsWith(prefix)) {
            throw new ProtocolException("response names key " + key + ", which is outside prefix " + prefix);
        }
        return key.substring(prefix.length());
    }

    private static long parseNumber(String text) throws ProtocolException {
        Long number = Longs.tryParse(text);
        if (number == null) {
            throw new ProtocolException("response has '" + text + "' in place of a size");
        }
        return number;
    }
}
