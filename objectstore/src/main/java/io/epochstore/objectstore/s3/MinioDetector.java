package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.regex.Pattern;

/** Recognizes MinIO and its distributed mode without administrative credentials. */
final class MinioDetector {
    /** MinIO has this route only in distributed mode. Otherwise its S3 API answers, with an error document. */
    static final String DISTRIBUTED_MODE_PATH = "/minio/grid/v1";

    /** MinIO's host id is a SHA-256 digest. A proxy may remove its header, but error documents repeat it. */
    private static final Pattern HOST_ID_SYNTAX = Pattern.compile("\\p{XDigit}{64}");

    private static final Pattern HOST_ID_ELEMENT = Pattern.compile("<HostId>" + HOST_ID_SYNTAX.pattern() + "</HostId>");

    enum Mode {
        SINGLE_SERVER,
        DISTRIBUTED,
        /** A proxy has answered, or has replaced MinIO's response. */
        UNKNOWN
    }

    private MinioDetector() {}

    /** Decodes the response to a GET of an absent key. */
    static boolean decodeIsMinio(FullHttpResponse response) throws ErrorResponseException {
        throwIfUnavailable(response);
        return isMinio(response);
    }

    static boolean isMinio(FullHttpResponse response) {
        HttpHeaders responseHeaders = response.headers();
        return responseHeaders.get(HttpHeaderNames.SERVER, "").startsWith("MinIO")
                || HOST_ID_SYNTAX.matcher(responseHeaders.get("x-amz-id-2", "")).matches()
                || (response.status().code() >= 400
                        && !responseHeaders.contains("x-amz-id-2")
                        && HOST_ID_ELEMENT
                                .matcher(response.content().toString(UTF_8))
                                .find());
    }

    /** Decodes the response to a GET of {@link #DISTRIBUTED_MODE_PATH}. */
    static Mode decodeMode(FullHttpResponse response) throws ErrorResponseException {
        throwIfUnavailable(response);
        if (isMinio(response)
                && !ErrorResponseException.parseError(response).getText("Code").isEmpty()) {
            return Mode.SINGLE_SERVER;
        }
        return response.status().code() == 403 && !response.content().isReadable() ? Mode.DISTRIBUTED : Mode.UNKNOWN;
    }

    private static void throwIfUnavailable(FullHttpResponse response) throws ErrorResponseException {
        if (response.status().code() == 429 || response.status().code() >= 500) {
            throw ErrorResponseException.decode(response);
        }
    }
}
