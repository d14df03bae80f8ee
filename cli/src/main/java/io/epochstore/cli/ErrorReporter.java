package io.epochstore.cli;

import io.epochstore.backup.BackupFailedException;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.FailureTally;
import io.epochstore.client.EpochstoreException;
import io.epochstore.client.OutcomeUnknownException;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.UnavailableException;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.protocol.v1.ErrorReason;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Reports the failure of any command as one line on standard error and an exit code. */
final class ErrorReporter implements CommandLine.IExecutionExceptionHandler, CommandLine.IParameterExceptionHandler {

    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        printError(
                command,
                "%s (see '%s --help')"
                        .formatted(
                                exception.getMessage(), command.getCommandSpec().qualifiedName()));
        return ExitCodes.INVALID_INPUT;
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
            case FileAlreadyExistsException existing -> "file exists: " + existing.getFile();
            case AccessDeniedException denied -> "permission denied: " + denied.getFile();
            default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    }

    private static int getExitCode(Throwable failure) {
        return switch (failure) {
            case RequestRefusedException refusal -> getExitCode(refusal.getReason());
            case UnavailableException _ -> ExitCodes.UNAVAILABLE;
            case OutcomeUnknownException _ -> ExitCodes.OUTCOME_UNKNOWN;
            case CorruptObjectException _ -> ExitCodes.DATA_CORRUPTED;
            case ContainerException refusal ->
                refusal.getCode() == ErrorCode.SEGMENT_NOT_FOUND ? ExitCodes.NOT_FOUND : ExitCodes.CONFLICT;
            case CommandFailedException failed -> failed.getExitCode();
            case FailureTally.SegmentsFailedException failed -> getExitCode(Objects.requireNonNull(failed.getCause()));
            case BackupFailedException _ -> ExitCodes.CONFLICT;
            case IllegalArgumentException _ -> ExitCodes.INVALID_INPUT;
            default -> failure.getCause() instanceof EpochstoreException cause ? getExitCode(cause) : ExitCodes.FAILURE;
        };
    }

    private static int getExitCode(ErrorReason reason) {
        return switch (reason) {
            case INVALID_ARGUMENT, APPEND_TOO_LARGE -> ExitCodes.INVALID_INPUT;
            case SEGMENT_NOT_FOUND, NODE_NOT_FOUND -> ExitCodes.NOT_FOUND;
            case SEGMENT_EXISTS,
                    SEGMENT_SEALED,
                    HISTORY_DIVERGED,
                    SEGMENT_SUSPENDED,
                    SEGMENT_HELD,
                    NODE_UNSUITABLE,
                    OFFSET_TRUNCATED,
                    OFFSET_OUT_OF_RANGE,
                    OFFSET_MISMATCH,
                    WRITER_FENCED -> ExitCodes.CONFLICT;
            case DATA_CORRUPTED, COMMIT_LOST, CHECKSUM_MISMATCH -> ExitCodes.DATA_CORRUPTED;
            case ACCESS_DENIED -> ExitCodes.ACCESS_DENIED;
            default -> ExitCodes.FAILURE;
        };
    }
}
