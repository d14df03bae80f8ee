package io.epochstore.server.memory;

import io.epochstore.core.api.MemoryBudget.Urgency;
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
        if (closed || !getStateAccount().tryChargeRestorable(bytes)) {
            return false;
        }
        stateBytes += bytes;
        return true;
    }

    /** Returns the error message for a refusal by {@link #tryAuthorize}, {@link #tryChargeState} or {@link #tryChargeWork}. */
    public String describeRefusal() {
        return connection.getBudgets().calls().describeExhaustion();
    }

    /**
     * Charges work that waits for the store even after the call has ended, so that the limits on calls do not bound it. Returns
     * false if it is refused. Otherwise, the work ends with {@link #releaseWork}.
     */
    public boolean tryChargeWork(long bytes) {
        return connection.tryChargeWork(tenant, bytes);
    }

    public void releaseWork(long bytes) {
        connection.releaseWork(tenant, bytes);
    }

    /** Returns an account for heap that the client holds for as long as it chooses, beside {@link #tryChargeState}. */
    public Account openStateAccount() {
        return openAccount(connection.getBudgets().calls(), Urgency.CONTROL);
    }

    public Account openRequestAccount() {
        return openAccount(connection.getBudgets().requests(), Urgency.CONTROL);
    }

    /** Returns an account for responses whose refusal ends the call. */
    public Account openResponseAccount() {
        return openSendAccount(connection.getBudgets().responses(), Urgency.CONTROL);
    }

    /** Returns an account for segment data. */
    public Account openDeliveryAccount() {
        return openSendAccount(connection.getBudgets().deliveries(), Urgency.INTERACTIVE);
    }

    /** Returns an account that makes progress as the client receives. */
    private Account openSendAccount(EvictingBudget budget, Urgency urgency) {
        Account account = openAccount(budget, urgency);
        responseAccounts.add(account);
        return account;
    }

    public void recordSentBytes(long bytes) {
        responseAccounts.forEach(account -> account.recordTransfer(bytes));
    }

    /** Returns whether the client has received much more than it has consumed. */
    public boolean isClientBacklogged() {
        return clientBacklogged;
    }

    public void setClientBacklogged(boolean backlogged) {
        clientBacklogged = backlogged;
    }

    public synchronized boolean isClosed() {
        return closed;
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

    private synchronized Account openAccount(EvictingBudget authorizedBudget, Urgency urgency) {
        EvictingBudget budget =
                authorized ? authorizedBudget : connection.getBudgets().anonymous();
        return budget.openAccount(tenant, urgency, () -> evictor.accept(budget.describeExhaustion()));
    }
}
