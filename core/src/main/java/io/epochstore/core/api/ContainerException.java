package io.epochstore.core.api;

/** The failure of one request. It is an expected result, so it has no stack trace. */
public final class ContainerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public ContainerException(ErrorCode code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }
}
