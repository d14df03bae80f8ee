package io.epochstore.server.memory;

import io.epochstore.server.memory.EvictingBudget.Account;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * The charges of one call, on any transport. Until the call is authorized, all of them go to the anonymous budget. Whoever opens
 * an account closes it. Thread-safe.
 */
public final class CallMemory {
    private final ConnectionMemory connection;
    private final Consumer<String> evictor;
    private final List<Account> responseAccounts = new CopyOnWriteArrayList<>();

    private volatile boolean clientBacklogged;
    private volatile String tenant;

    // Guarded by this.
    private long stateBytes;
    private boolean authorized;
    private boolean closed;

    CallMemory(ConnectionMemory connection, long stateBytes, Consumer<String> evictor) {
        this.connection = connection;
        this.stateBytes = stateBytes;
        this.evictor = evictor;
        this.tenant = connection.getName();
    }

    /** Returns whose fair share the call uses: its principal or, without authentication, its connection. */
    public String getTenant() {
        return tenant;
    }

    /** Must precede {@link #tryAuthorize}. An empty {@code principal} means that the listener has no authentication. */
    public void setPrincipal(String principal) {
        if (!principal.isEmpty()) {
            tenant = "principal " + principal;
        }
    }

    /** Moves the call out of the anonymous budget, or returns false if the budget for calls refuses it. */
    public synchronized boolean tryAuthorize() {
        if (!connection.getCallAccount().tryCharge(stateBytes)) {
            return false;
        }
        connection.getAnonymousAccount().release(stateBytes);
        connection.markAuthorized();
        authorized = true;
        return true;
    }

    /** Charges {@code bytes} until the call ends, and returns false if they are refused. */
    public synchronized boolean tryChargeState(long bytes) {
        if (closed || !getStateAccount().tryCharge(bytes)) {
            return false;
        }
        stateBytes += bytes;
        return true;
    }

    /** Returns the error message for a refusal by {@link #tryAuthorize} or {@link #tryChargeState}. */
    public String describeRefusal() {
        return connection.getBudgets().calls().describeExhaustion();
    }

    public Account openRequestAccount() {
        return openAccount(connection.getBudgets().requests());
    }

    public Account openResponseAccount() {
        return openResponseAccount(connection.getBudgets().responses());
    }

    /** Returns an account that makes progress as the client receives. */
    public Account openResponseAccount(EvictingBudget budget) {
        Account account = openAccount(budget);
        responseAccounts.add(account);
        return account;
    }

    public void recordSentBytes(int bytes) {
        responseAccounts.forEach(account -> account.recordTransfer(bytes));
    }

    /** Returns whether the client has received much more than it has consumed. */
    public boolean isClientBacklogged() {
        return clientBacklogged;
    }

    public void setClientBacklogged(boolean backlogged) {
        clientBacklogged = backlogged;
    }

    /** Releases the call's state. Idempotent. */
    public synchronized void close() {
        closed = true;
        getStateAccount().release(stateBytes);
        stateBytes = 0;
    }

    private Account getStateAccount() {
        return authorized ? connection.getCallAccount() : connection.getAnonymousAccount();
    }

    private synchronized Account openAccount(EvictingBudget authorizedBudget) {
        EvictingBudget budget =
                authorized ? authorizedBudget : connection.getBudgets().anonymous();
        return budget.openAccount(() -> evictor.accept(budget.describeExhaustion()));
    }
}
