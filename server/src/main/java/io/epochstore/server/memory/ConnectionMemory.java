package io.epochstore.server.memory;

import io.epochstore.core.api.MemoryBudget.Urgency;
import io.epochstore.server.memory.EvictingBudget.Account;
import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The charges of one client connection, on any transport. Thread-safe. */
public final class ConnectionMemory {
    /**
     * The heap of the channel, the TLS engine and the protocol's tables, with a margin. A partly received record and frame are direct memory,
     * which the pool counts.
     */
    private static final int CONNECTION_BYTES = 28 << 10;

    private static final AtomicLong CONNECTION_COUNT = new AtomicLong();

    private final String name = "connection " + CONNECTION_COUNT.incrementAndGet();
    private final ListenerBudgets budgets;
    private final Account anonymousAccount;
    private final Account callAccount;
    private final AtomicLong workBytes = new AtomicLong();

    /** Guarded by this. */
    private boolean authorized;

    /** {@code evictor} must start to close the connection, and must not lock. */
    public ConnectionMemory(ListenerBudgets budgets, Runnable evictor) {
        this(budgets, /* source= */ null, evictor);
    }

    /** A full anonymous budget evicts the connections of the {@code source} that has the most. */
    public ConnectionMemory(ListenerBudgets budgets, @Nullable InetAddress source, Runnable evictor) {
        this.budgets = budgets;
        this.anonymousAccount = budgets.anonymous().openAccount(name, source, Urgency.CONTROL, evictor);
        this.callAccount = budgets.calls().openAccount(name, Urgency.CONTROL, evictor);
    }

    /** Charges the connection itself. From its first authorized call, only the limit on connections bounds it. */
    public boolean tryOpen() {
        return anonymousAccount.tryCharge(CONNECTION_BYTES);
    }

    public synchronized boolean isAuthorized() {
        return authorized;
    }

    public Account getAnonymousAccount() {
        return anonymousAccount;
    }

    /**
     * Charges a call that is not yet authorized, or returns empty if the budget refuses it.
     *
     * @param evictor receives an error message; must start to end the call, and must not lock
     */
    public Optional<CallMemory> tryOpenCall(long callBytes, Consumer<String> evictor) {
        return anonymousAccount.tryCharge(callBytes)
                ? Optional.of(new CallMemory(this, callBytes, evictor))
                : Optional.empty();
    }

    /** Idempotent. The transport also closes each call. */
    public void close() {
        anonymousAccount.close();
        callAccount.close();
    }

    String getName() {
        return name;
    }

    ListenerBudgets getBudgets() {
        return budgets;
    }

    Account getCallAccount() {
        return callAccount;
    }

    boolean tryChargeWork(String tenant, long bytes) {
        boolean charged = budgets.calls().tryChargeUnevictable(tenant, bytes, workBytes.get() + bytes);
        workBytes.addAndGet(charged ? bytes : 0);
        return charged;
    }

    void releaseWork(String tenant, long bytes) {
        workBytes.addAndGet(-bytes);
        budgets.calls().releaseUnevictable(tenant, bytes);
    }

    synchronized void markAuthorized() {
        if (!authorized) {
            authorized = true;
            anonymousAccount.release(CONNECTION_BYTES);
        }
    }
}
