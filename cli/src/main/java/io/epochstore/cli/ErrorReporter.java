package io.epochstore.cli;

import io.epochstore.client.EpochstoreException;
import io.epochstore.client.OutcomeUnknownException;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.UnavailableException;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.protocol.v1.ErrorReason;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Reports the failure of any command as one line on standard error and an exit code. */
final class ErrorReporter implements CommandLine.IExecutionExceptionHandler, CommandLine.IParameterExceptionHandler {
    static final int EXIT_FAILURE = 1;
    static final int EXIT_INVALID_INPUT = 2;
    static final int EXIT_NOT_FOUND = 3;
    static final int EXIT_CONFLICT = 4;
    static final int EXIT_UNAVAILABLE = 5;
    static final int EXIT_OUTCOME_UNKNOWN = 6;
    static final int EXIT_DATA_CORRUPTED = 7;
    static final int EXIT_ACCESS_DENIED = 8;

    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        printError(
                command,
                "%s (see '%s --help')"
                        .formatted(
                                exception.getMessage(), command.getCommandSpec().qualifiedName()));
        return EXIT_INVALID_INPUT;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, CommandLine.ParseResult arguments) {
        Throwable failure = unwrapFailure(exception);
        printError(command, describeFailure(failure));
        if (System.getenv("EPOCHSTORE_DEBUG") != null) {
            exception.printStackTrace(command.getErr());
            command.getErr().flush();
        }
        return getExitCode(failure);
    }

    private static void printError(CommandLine command, String message) {
        command.getErr().println("epochstore: " + message);
        command.getErr().flush();
    }

    private static Throwable unwrapFailure(Throwable failure) {
        boolean wrapper = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wrapper && failure.getCause() != null ? unwrapFailure(failure.getCause()) : failure;
    }

    private static String describeFailure(Throwable failure) {
        return switch (failure) {
            case NoSuchFileException missing -> "no such file: " + missing.getFile();
            case AccessDeniedException denied -> "permission denied: " + denied.getFile();
            default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    }

    private static int getExitCode(Throwable failure) {
        return switch (failure) {
            case RequestRefusedException refusal -> getExitCode(refusal.getReason());
            case UnavailableException _ -> EXIT_UNAVAILABLE;
            case OutcomeUnknownException _ -> EXIT_OUTCOME_UNKNOWN;
            case CorruptObjectException _ -> EXIT_DATA_CORRUPTED;
            case IllegalArgumentException _ -> EXIT_INVALID_INPUT;
            default -> failure.getCause() instanceof EpochstoreException cause ? getExitCode(cause) : EXIT_FAILURE;
        };
    }

    private static int getExitCode(ErrorReason reason) {
        return switch (reason) {
            case INVALID_ARGUMENT, APPEND_TOO_LARGE -> EXIT_INVALID_INPUT;
            case SEGMENT_NOT_FOUND, NODE_NOT_FOUND -> EXIT_NOT_FOUND;
            case SEGMENT_EXISTS,
                    SEGMENT_SEALED,
                    OFFSET_TRUNCATED,
                    OFFSET_OUT_OF_RANGE,
                    OFFSET_MISMATCH,
                    WRITER_FENCED -> EXIT_CONFLICT;
            case DATA_CORRUPTED, CHECKSUM_MISMATCH -> EXIT_DATA_CORRUPTED;
            case ACCESS_DENIED -> EXIT_ACCESS_DENIED;
            default -> EXIT_FAILURE;
        };
    }
}
