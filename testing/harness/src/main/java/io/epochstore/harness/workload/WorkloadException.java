package io.epochstore.harness.workload;

/** A workload is malformed or cannot run as requested. The message names the field and its value. */
public final class WorkloadException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public WorkloadException(String message) {
        super(message);
    }

    WorkloadException(String message, Throwable cause) {
        super(message, cause);
    }
}
