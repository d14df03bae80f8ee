package io.epochstore.cli.output;

import io.epochstore.protocol.UserText;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/** The failures of a command that continues with its other segments. The first one decides the exit code. Thread-safe. */
public final class FailureTally {
    private final CommandSpec command;
    private final boolean singleSegment;
    private @Nullable Throwable firstFailure;
    private long failureCount;

    /** The summary of a command's failures, whose cause is the first. */
    public static final class SegmentsFailedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private SegmentsFailedException(String message, Throwable cause) {
            super(message, cause);
        }
    }

    /** With {@code singleSegment}, the only failure is thrown at once instead of being printed. */
    public FailureTally(CommandSpec command, boolean singleSegment) {
        this.command = command;
        this.singleSegment = singleSegment;
    }

    public synchronized void recordFailure(String segmentName, Throwable failure) {
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        String line = UserText.sanitizeText(
                message.contains("'" + segmentName + "'") ? message : "'" + segmentName + "': " + message);
        if (singleSegment) {
            throw new SegmentsFailedException(line, failure);
        }
        command.commandLine().getErr().println("epochstore: " + line);
        firstFailure = Objects.requireNonNullElse(firstFailure, failure);
        failureCount++;
    }

    /** Returns the exception for a command that has a failure and omits {@code skippedCount} segments. */
    public synchronized SegmentsFailedException createAbortion(long skippedCount) {
        return new SegmentsFailedException(
                "stopped after %s failures, with %s requests unsent".formatted(failureCount, skippedCount),
                Objects.requireNonNull(firstFailure));
    }

    public synchronized void throwIfFailed() {
        if (firstFailure != null) {
            throw new SegmentsFailedException(failureCount + " segments failed", firstFailure);
        }
    }
}
