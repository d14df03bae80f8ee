package io.epochstore.core.write.command;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.write.commit.PendingRequest;

/** One mutation request. All its operations go into one log chunk. */
public abstract sealed class Command<T> extends PendingRequest<T>
        permits AppendCommand,
                OpenWritersCommand,
                RemoveWriterCommand,
                CreateCommand,
                SegmentCommand,
                UpdateAttributesCommand {
    private NameScope scope = NameScope.ALL;

    /** Restricts the command to the segments in {@code scope}. Call it before {@link #admit}. */
    public final void setScope(NameScope scope) {
        this.scope = scope;
    }

    final NameScope getScope() {
        return scope;
    }

    /** Pins every row that {@link #apply} reads. */
    abstract void pinRows(CachedRows rows, long serial);

    /** Applies the command to loaded rows. Throws {@link ContainerException} only before any change. */
    abstract T apply(StateMachine machine, long serial);

    /** Applies the command and keeps its outcome for the reply. */
    final void execute(StateMachine machine, long serial) {
        try {
            setOutcome(new Outcome.Success<>(apply(machine, serial)));
        } catch (ContainerException rejection) {
            setOutcome(toFailure(rejection));
        }
    }

    static <V> Outcome<V> toFailure(ContainerException rejection) {
        return new Outcome.Failure<>(
                rejection.getCode(), String.valueOf(rejection.getMessage()), rejection.getOffset());
    }
}
