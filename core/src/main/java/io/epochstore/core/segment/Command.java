package io.epochstore.core.segment;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.Outcome;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One mutation request. It is admitted on the caller's thread and afterwards confined to the container's executor.
 *
 * <p>All operations of a command go into one log chunk.
 */
public abstract sealed class Command<T> permits AppendCommand, OpenWritersCommand, CreateCommand, SegmentCommand {
    private final CompletableFuture<T> future = new CompletableFuture<>();
    private @Nullable MemoryAccount account;
    private long chargedBytes;
    private NameScope scope = NameScope.ALL;
    private @Nullable Outcome<T> outcome;

    public final CompletableFuture<T> getFuture() {
        return future;
    }

    /** Restricts the command to the segments in {@code scope}. Call it before {@link #admit}. */
    public final void setScope(NameScope scope) {
        this.scope = scope;
    }

    final NameScope getScope() {
        return scope;
    }

    /** Validates the command and charges its memory. Returns false after failing it. */
    public final boolean admit(MemoryAccount memoryAccount) {
        long sizeBytes;
        try {
            sizeBytes = validate();
        } catch (ContainerException rejection) {
            fail(rejection);
            return false;
        }
        if (!memoryAccount.tryCharge(sizeBytes)) {
            fail(new ContainerException(
                    ErrorCode.OVERLOADED, "the append budget has no room for " + sizeBytes + " bytes"));
            return false;
        }
        account = memoryAccount;
        chargedBytes = sizeBytes;
        return true;
    }

    /** Answers with {@code failure}, whether or not the command has been applied. */
    public final void fail(ContainerException failure) {
        releaseResources();
        future.completeExceptionally(failure);
    }

    /** Checks what needs no state, and returns an upper bound on the charge of the command's operations. */
    abstract long validate();

    /** Pins every row that {@link #apply} reads. */
    abstract void pinRows(StateMachine machine, long serial);

    /** Applies the command to loaded rows. Throws {@link ContainerException} only before any change. */
    abstract T apply(StateMachine machine, long serial);

    /** Returns borrowed request buffers. Idempotent. */
    void releasePayloads() {}

    /** Applies the command and keeps its outcome for {@link #reply}. */
    final void execute(StateMachine machine, long serial) {
        try {
            outcome = new Outcome.Success<>(apply(machine, serial));
        } catch (ContainerException rejection) {
            outcome = toFailure(rejection);
        }
    }

    final long getChargedBytes() {
        return chargedBytes;
    }

    /** Passes part of the charge to the log chunk that holds the command's operations. */
    final void transferCharge(long bytes) {
        checkState(bytes <= chargedBytes, "operations need %s bytes, but %s are charged", bytes, chargedBytes);
        chargedBytes -= bytes;
    }

    /** Answers with the kept outcome, once everything that it depends on has committed. */
    final void reply() {
        releaseResources();
        try {
            future.complete(requireNonNull(outcome).getOrThrow());
        } catch (ContainerException rejection) {
            future.completeExceptionally(rejection);
        }
    }

    static <V> Outcome<V> toFailure(ContainerException rejection) {
        return new Outcome.Failure<>(
                rejection.getCode(), String.valueOf(rejection.getMessage()), rejection.getOffset());
    }

    private void releaseResources() {
        releasePayloads();
        if (account != null) {
            account.release(chargedBytes);
            chargedBytes = 0;
        }
    }
}
