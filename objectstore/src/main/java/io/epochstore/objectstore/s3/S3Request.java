package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.StorageClass;
import io.netty.handler.codec.http.HttpMethod;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** An unsigned request, kept in the canonical order and encoding of Signature Version 4. Not thread-safe. */
final class S3Request {
    private final HttpMethod method;
    private final String encodedPath;
    private final SortedMap<String, String> encodedParameters = new TreeMap<>();
    private final SortedMap<String, String> headers = new TreeMap<>();
    private StorageClass storageClass = StorageClass.STANDARD;

    S3Request(HttpMethod method, String encodedPath) {
        this.method = method;
        this.encodedPath = encodedPath.isEmpty() ? "/" : encodedPath;
    }

    /** Adds a query parameter whose {@code name} needs no encoding. */
    S3Request putParameter(String name, String value) {
        encodedParameters.put(name, SdkHttpUtils.urlEncode(value));
        return this;
    }

    /** Adds a signed header. {@code name} is in lower case and sorts before "x-amz-content-sha256". {@code value} has no white space. */
    S3Request putHeader(String name, String value) {
        headers.put(name, value);
        return this;
    }

    /** Sets the only header that sorts after those of the signer. */
    S3Request setStorageClass(StorageClass newClass) {
        storageClass = newClass;
        return this;
    }

    StorageClass getStorageClass() {
        return storageClass;
    }

    HttpMethod getMethod() {
        return method;
    }

    String getEncodedPath() {
        return encodedPath;
    }

    SortedMap<String, String> getHeaders() {
        return headers;
    }

    /** Returns the query without its question mark, or "" if there are no parameters. */
    String formatQuery() {
        if (encodedParameters.isEmpty()) {
            return "";
        }
        var query = new StringJoiner("&");
        encodedParameters.forEach((name, value) -> query.add(name + "=" + value));
        return query.toString();
    }
}
