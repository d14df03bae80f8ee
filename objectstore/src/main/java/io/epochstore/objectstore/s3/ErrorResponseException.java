package io.epochstore.objectstore.s3;

import static java.util.Objects.requireNonNull;

import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;

/** An error that the store reported, with any HTTP status. */
final class ErrorResponseException extends IOException {
    static final String ROOT_NAME = "Error";

    private static final long serialVersionUID = 1;

    private final Kind kind;

    private ErrorResponseException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    static ErrorResponseException decode(FullHttpResponse response) {
        S3Xml error = parseError(response);
        int statusCode = response.status().code();
        String errorCode = error.getText("Code");
        return new ErrorResponseException(
                S3Protocol.classifyError(statusCode, errorCode),
                ("HTTP " + statusCode + " " + errorCode + " " + error.getText("Message")).strip()
                        + describeLikelyCause(response, errorCode));
    }

    /** Returns this error as one that the next attempt avoids. */
    ErrorResponseException toTransient() {
        return new ErrorResponseException(Kind.TRANSIENT, requireNonNull(getMessage()));
    }

    Kind getKind() {
        return kind;
    }

    /** Returns the Error element, which is empty if a proxy or load balancer answered in another format. */
    static S3Xml parseError(FullHttpResponse response) {
        try {
            return S3Xml.parse(response.content());
        } catch (IOException _) {
            return S3Xml.EMPTY;
        }
    }

    private static String describeLikelyCause(FullHttpResponse response, String errorCode) {
        if (errorCode.equals("AccessDenied")) {
            return " (reading an absent key also requires s3:ListBucket, and SSE-KMS requires kms:GenerateDataKey and kms:Decrypt)";
        }
        String region = response.headers().get("x-amz-bucket-region");
        return region == null ? "" : " (the bucket is in region " + region + ")";
    }
}
