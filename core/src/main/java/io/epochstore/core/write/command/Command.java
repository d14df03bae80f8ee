package io.epochstore.core.write.command;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.write.commit.PendingRequest;
import java.util.function.LongUnaryOperator;

/** One mutation request. All its operations go into one log chunk. */
public abstract sealed class Command<T> extends PendingRequest<T>
        permits AppendCommand,
                OpenWritersCommand,
                RemoveWriterCommand,
                CreateCommand,
                DiscardCommand,
                RenewGraceCommand,
                ImportAttributesCommand,
                ChangeRulesCommand,
                SegmentCommand,
                SetMismatchCommand,
                UpdateAttributesCommand {
    private NameScope scope = NameScope.ALL;
    private boolean hasPublicIds;

    /** Restricts the command to the segments in {@code scope}. Call it before {@link #admit}. */
    public final void setScope(NameScope scope) {
        this.scope = scope;
    }

    /** States that the command has public segment ids. Call it before {@link #admit}. */
    public final void markPublicIds() {
        hasPublicIds = true;
    }

    /** Replaces public segment ids by stored ones, at the first call. */
    public final void resolveSegmentIds(Lineage lineage) {
        if (hasPublicIds && !lineage.isRoot()) {
            replaceSegmentIds(lineage::toStoredId);
        }
        hasPublicIds = false;
    }

    abstract void replaceSegmentIds(LongUnaryOperator replace);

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
        return Outcome.Failure.of(rejection);
    }
}
