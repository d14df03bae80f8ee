package io.epochstore.core.format.layout;

/** The store is unformatted, belongs to another cluster, has an unsupported format version, or lacks create-if-absent. */
public final class IncompatibleStoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public IncompatibleStoreException(String message) {
        super(message);
    }
}
