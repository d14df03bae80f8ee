package io.epochstore.emulator.s3;

/** Ends a request with an S3 error response. It is an expected outcome, so it has no stack trace. */
public final class S3Exception extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final S3Error error;

    public S3Exception(S3Error error, String message) {
        super(message, null, false, false);
        this.error = error;
    }

    public Response toResponse() {
        return new XmlDocument("Error", false)
                .addElement("Code", error.getCode())
                .addElement("Message", String.valueOf(getMessage()))
                .toResponse(error.getStatus());
    }
}
