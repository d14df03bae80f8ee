package io.epochstore.backup;

/** The latest backup of a repository is that of another store of the same cluster: its original, or a restored copy. */
public final class ForeignRepositoryException extends BackupFailedException {
    private static final long serialVersionUID = 1;

    ForeignRepositoryException() {
        super(
                "the latest backup in the repository is of another store of this cluster: its original, or a restored copy."
                        + " Give a test cluster a repository of its own, or pass --take-over if this cluster replaces the other");
    }
}
