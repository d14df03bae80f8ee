package io.epochstore.core.write.commit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.state.segment.MemoryAccount;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The memory charge and the withheld outcome of one mutation request. It is admitted on the caller's thread and
 * afterwards confined to the container's executor.
 */
public abstract class PendingRequest<T> {
    private final CompletableFuture<T> future = new CompletableFuture<>();
    private @Nullable MemoryAccount account;
    private long chargedBytes;
    private @Nullable Outcome<T> outcome;

    public final CompletableFuture<T> getFuture() {
        return future;
    }

    /** Validates the request and charges its memory. Returns false after failing it. */
    public final boolean admit(MemoryAccount memoryAccount) {
        long sizeBytes;
        try {
            sizeBytes = validate();
        } catch (ContainerException rejection) {
            fail(rejection);
            return false;
        }
        if (!memoryAccount.tryCharge(sizeBytes, getReservedBytes())) {
            fail(new ContainerException(
                    ErrorCode.OVERLOADED, "the append budget has no room for " + sizeBytes + " bytes"));
            return false;
        }
        account = memoryAccount;
        chargedBytes = sizeBytes;
        return true;
    }

    /** Answers with {@code failure}, whether or not the request has been applied. */
    public final void fail(ContainerException failure) {
        releaseResources();
        future.completeExceptionally(failure);
    }

    /** Checks what needs no state, and returns an upper bound on the charge of the request's operations. */
    protected abstract long validate();

    /** Returns what the caller holds of the append budget for this request, until it is admitted. */
    protected long getReservedBytes() {
        return 0;
    }

    /** Stops sharing a buffer with other requests. Call it before a wait of unknown length. Idempotent. */
    public void detachPayloads(ByteBufAllocator allocator) {}

    /** Returns borrowed request buffers. Idempotent. */
    protected void releasePayloads() {}

    /** Keeps {@code newOutcome} for {@link #reply}. */
    protected final void setOutcome(Outcome<T> newOutcome) {
        outcome = newOutcome;
    }

    /** Passes part of the charge to the log chunk that holds the request's operations. */
    final void transferCharge(long bytes) {
        checkState(bytes <= chargedBytes, "operations need %s bytes, but %s are charged", bytes, chargedBytes);
        chargedBytes -= bytes;
    }

    /** Answers with the kept outcome, once everything on which it depends has committed. */
    final void reply() {
        releaseResources();
        try {
            future.complete(requireNonNull(outcome).getOrThrow());
        } catch (ContainerException rejection) {
            future.completeExceptionally(rejection);
        }
    }

    private void releaseResources() {
        releasePayloads();
        if (account != null) {
            account.release(chargedBytes);
            chargedBytes = 0;
        }
    }
}
