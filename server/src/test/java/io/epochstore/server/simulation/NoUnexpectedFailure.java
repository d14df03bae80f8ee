package io.epochstore.server.simulation;

import com.google.common.base.Throwables;
import io.epochstore.client.EpochstoreException;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.ExpectedException;
import io.epochstore.server.simulation.History.LoggedException;

/** No process logs an uncaught exception, and no fault of the infrastructure makes a valid call fail permanently. */
final class NoUnexpectedFailure implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (LoggedException logged : history.getEvents(LoggedException.class)) {
            require(
                    history.getEvents(ExpectedException.class).stream()
                            .anyMatch(expected -> logged.message().contains(expected.messagePart())),
                    "%s",
                    logged.message());
        }
        for (Call<?> call : history.getCalls()) {
            if (!isOutcomeExpected(call)) {
                require(false, "%s%n%s", call, Throwables.getStackTraceAsString(call.failure));
            }
        }
    }

    private static boolean isOutcomeExpected(Call<?> call) {
        return switch (call.failure) {
            case null -> true;
            case ClientSession.ListenerException _ -> call.kind == Call.Kind.SUBSCRIPTION;
            case RequestRefusedException refusal ->
                call.kind == Call.Kind.ADMINISTRATIVE
                        || (call.kind == Call.Kind.CONTENDED_REQUEST
                                && refusal.getReason() == ErrorReason.WRITER_FENCED);
            case EpochstoreException _ -> call.kind != Call.Kind.TASK;
            default -> false;
        };
    }
}
