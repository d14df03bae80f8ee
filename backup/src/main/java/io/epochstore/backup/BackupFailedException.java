package io.epochstore.backup;

/** An operation met a concurrent change, or a state that it must not replace. It has left every earlier backup usable. */
public sealed class BackupFailedException extends RuntimeException permits ForeignRepositoryException {
    private static final long serialVersionUID = 1;

    BackupFailedException(String message) {
        super(message);
    }
}
