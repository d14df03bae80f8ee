package io.epochstore.server.assignment;

import java.util.OptionalLong;

/** An operator's request states an outdated version, so it may be a delayed copy of a call that has ended. */
public final class VersionMismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long currentVersion;

    private VersionMismatchException(String message, long currentVersion) {
        super(message);
        this.currentVersion = currentVersion;
    }

    static void checkVersion(String subject, OptionalLong expectedVersion, long currentVersion) {
        if (expectedVersion.isPresent() && expectedVersion.getAsLong() != currentVersion) {
            throw new VersionMismatchException(
                    subject + " has version " + currentVersion + "; the request states " + expectedVersion.getAsLong(),
                    currentVersion);
        }
    }

    public long getCurrentVersion() {
        return currentVersion;
    }
}
