package io.epochstore.objectstore;

import org.jspecify.annotations.Nullable;

/** A request that got no definite answer. A create or delete may have taken effect, or may still. */
public final class ObjectStoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What the caller can do about a failure. */
    public enum Kind {
        /** A timeout, connection failure, conflict, short response or server error: retry. */
        TRANSIENT,
        /** The store asked for a lower request rate: retry after a backoff. */
        THROTTLED,
        /** Denied access, a missing bucket or an invalid request: retrying does not help. */
        REJECTED
    }

    private final Kind kind;

    public ObjectStoreException(Kind kind, String message) {
        this(kind, message, null);
    }

    public ObjectStoreException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }

    public boolean isRetryable() {
        return kind != Kind.REJECTED;
    }
}
