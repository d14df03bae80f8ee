package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.objectstore.ProbeObjects;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes MinIO and its distributed mode without administrative credentials. */
final class MinioDetector {
    /** MinIO has this route only in distributed mode. Otherwise its S3 API answers, with an error document. */
    static final String DISTRIBUTED_MODE_PATH = "/minio/grid/v1";

    /** MinIO's host id is a SHA-256 digest. A proxy may remove its header, but error documents repeat it. */
    private static final int HOST_ID_LENGTH = 64;

    /** Valid keys, for which MinIO answers 400 and not 404: one has a name above 255 bytes, and the other is a padded dot. */
    static final List<String> REJECTED_KEYS =
            List.of(ProbeObjects.KEY_PREFIX + "n".repeat(256), ProbeObjects.KEY_PREFIX + ". /server");

    private static final String HOST_ID_TAG = "<HostId>";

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

    /** Decodes the response to a GET of one of {@link #REJECTED_KEYS}. A proxy that replaces headers and bodies keeps the status. */
    static boolean decodeIsRejected(FullHttpResponse response) {
        return response.status().code() == 400;
    }

    static boolean isMinio(FullHttpResponse response) {
        HttpHeaders responseHeaders = response.headers();
        if (responseHeaders.get(HttpHeaderNames.SERVER, "").startsWith("MinIO")) {
            return true;
        }
        String hostId = responseHeaders.get("x-amz-id-2");
        if (hostId == null && response.status().code() >= 400) {
            hostId = findHostId(response.content().toString(UTF_8));
        }
        return hostId != null
                && hostId.length() == HOST_ID_LENGTH
                && hostId.chars().allMatch(HexFormat::isHexDigit);
    }

    private static @Nullable String findHostId(String document) {
        int tagIndex = document.indexOf(HOST_ID_TAG);
        int endIndex = tagIndex < 0 ? -1 : document.indexOf("</HostId>", tagIndex);
        return endIndex < 0 ? null : document.substring(tagIndex + HOST_ID_TAG.length(), endIndex);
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
