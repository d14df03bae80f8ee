package io.epochstore.objectstore.s3;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Ints;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The header values and error classes of S3 requests. */
final class S3Protocol {
    /** A bucket that is encrypted with a KMS key passes on that service's throttling, with status 400. */
    private static final Set<String> THROTTLING_CODES = Set.of(
            "KMS.ThrottlingException",
            "RequestLimitExceeded",
            "RequestThrottled",
            "ServiceUnavailable",
            "SlowDown",
            "Throttling",
            "ThrottlingException");
    /** Errors with a 4xx status, or with none in a DeleteObjects result, that a later attempt can avoid. */
    private static final Set<String> TRANSIENT_CODES = Set.of(
            "BadDigest",
            "ExpiredToken",
            "IncompleteBody",
            "InternalError",
            "OperationAborted",
            "RequestTimeTooSkewed",
            "RequestTimeout",
            "TokenRefreshRequired",
            "XAmzContentChecksumMismatch");

    private static final Escaper KEY_ESCAPER = new PercentEscaper("-._~/", /* plusForSpace= */ false);

    private S3Protocol() {}

    /** Percent-encodes {@code key} as a path. */
    static String encodeKey(String key) {
        return KEY_ESCAPER.escape(key);
    }

    /** Classifies the failure of a whole request. */
    static Kind classifyError(int statusCode, String errorCode) {
        Kind kind = statusCode == 429 || statusCode == 503 ? Kind.THROTTLED : classifyErrorCode(errorCode);
        return kind == Kind.REJECTED && isTransientStatus(statusCode) ? Kind.TRANSIENT : kind;
    }

    /** Classifies an error that has no status: the failure of one key of a DeleteObjects request. */
    static Kind classifyErrorCode(String errorCode) {
        if (THROTTLING_CODES.contains(errorCode)) {
            return Kind.THROTTLED;
        }
        return TRANSIENT_CODES.contains(errorCode) ? Kind.TRANSIENT : Kind.REJECTED;
    }

    private static boolean isTransientStatus(int statusCode) {
        return switch (statusCode) {
            // 200 is a failure after the request was accepted. 307 lasts until DNS has the bucket's address.
            // MinIO answers 499 while it shuts down.
            case 200, 307, 408, 409, 499 -> true;
            case 501 -> false;
            default -> statusCode >= 500;
        };
    }

    /** Returns the Range header, or null for the whole object. */
    static @Nullable String formatRange(ByteRange range) {
        return switch (range) {
            case ByteRange.All() -> null;
            case ByteRange.Bounded(long offset, int length) -> "bytes=" + offset + "-" + (offset + length - 1);
            case ByteRange.Suffix(int length) -> "bytes=-" + length;
        };
    }

    /** Returns the x-amz-checksum-crc32c header for the readable bytes of {@code content}. */
    static String computeChecksum(ByteBuf content) {
        int crc32c =
                content instanceof ChecksummedBuffer checksummed ? checksummed.getCrc32c() : computeCrc32c(content);
        return Base64.getEncoder().encodeToString(Ints.toByteArray(crc32c));
    }

    private static int computeCrc32c(ByteBuf content) {
        var checksum = new CRC32C();
        for (ByteBuffer component : content.nioBuffers()) {
            checksum.update(component);
        }
        return (int) checksum.getValue();
    }
}
