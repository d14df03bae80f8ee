package io.epochstore.emulator.s3;

import java.util.Arrays;

/** The error codes that the emulator returns, with their HTTP status. */
public enum S3Error {
    BAD_DIGEST("BadDigest", 400),
    CONTENT_SHA256_MISMATCH("XAmzContentSHA256Mismatch", 400),
    ENTITY_TOO_LARGE("EntityTooLarge", 400),
    ENTITY_TOO_SMALL("EntityTooSmall", 400),
    INCOMPLETE_BODY("IncompleteBody", 400),
    INVALID_ARGUMENT("InvalidArgument", 400),
    INVALID_BUCKET_NAME("InvalidBucketName", 400),
    INVALID_PART("InvalidPart", 400),
    INVALID_PART_ORDER("InvalidPartOrder", 400),
    INVALID_REQUEST("InvalidRequest", 400),
    INVALID_STORAGE_CLASS("InvalidStorageClass", 400),
    ACCESS_DENIED("AccessDenied", 403),
    KEY_TOO_LONG("KeyTooLongError", 400),
    MALFORMED_XML("MalformedXML", 400),
    NO_SUCH_KEY("NoSuchKey", 404),
    NO_SUCH_BUCKET("NoSuchBucket", 404),
    NO_SUCH_UPLOAD("NoSuchUpload", 404),
    METHOD_NOT_ALLOWED("MethodNotAllowed", 405),
    CONDITIONAL_REQUEST_CONFLICT("ConditionalRequestConflict", 409),
    PRECONDITION_FAILED("PreconditionFailed", 412),
    INVALID_RANGE("InvalidRange", 416),
    INTERNAL_ERROR("InternalError", 500),
    NOT_IMPLEMENTED("NotImplemented", 501),
    SLOW_DOWN("SlowDown", 503),
    /** Has no counterpart in Amazon S3. */
    STORAGE_FULL("StorageFull", 507);

    private final String code;
    private final int status;

    S3Error(String code, int status) {
        this.code = code;
        this.status = status;
    }

    /** Returns the first error that has HTTP {@code status}. */
    public static S3Error fromStatus(int status) {
        return Arrays.stream(values())
                .filter(error -> error.status == status)
                .findFirst()
                .orElseThrow();
    }

    String getCode() {
        return code;
    }

    int getStatus() {
        return status;
    }
}
