package io.epochstore.server.listener;

import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.ConnectionMemory;
import io.epochstore.server.memory.EvictingBudget.Account;
import io.epochstore.server.memory.ListenerBudgets;
import io.grpc.Context;
import io.grpc.Status;
import java.util.function.Consumer;

/** A handler's access to its transport: the call's memory, and a way to end the call from any thread. Thread-safe. */
public final class CallControl {
    private static final Context.Key<CallControl> KEY = Context.key("call-control");

    private final CallMemory memory;
    private final Consumer<Status> aborter;

    CallControl(CallMemory memory, Consumer<Status> aborter) {
        this.memory = memory;
        this.aborter = aborter;
    }

    /** Valid only in a service method. A call that arrived through no listener, as in a simulation, shares no budget. */
    public static CallControl getCurrent() {
        CallControl current = KEY.get();
        if (current != null) {
            return current;
        }
        var connection = new ConnectionMemory(ListenerBudgets.create(() -> 0), () -> {});
        return new CallControl(
                connection
                        .tryOpenCall(0, _ -> {})
                        .filter(CallMemory::tryAuthorize)
                        .orElseThrow(),
                _ -> {});
    }

    public CallMemory getMemory() {
        return memory;
    }

    /** Charges {@code bytes} to an account of this call. If they are refused, aborts the call and returns false. */
    public boolean chargeOrAbort(Account account, long bytes) {
        if (account.tryCharge(bytes)) {
            return true;
        }
        // A smaller message must not succeed after this one was dropped.
        account.close();
        aborter.accept(
                Status.RESOURCE_EXHAUSTED.withDescription(account.getBudget().describeExhaustion()));
        return false;
    }

    /** Runs a step of the call outside its handler. If it throws, the call is aborted, so that its client gets a result. */
    public void runOrAbort(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error defect) {
            abortCall(defect);
            throw defect;
        }
    }

    public void abortCall(Throwable defect) {
        aborter.accept(toStatus(defect));
    }

    static Status toStatus(Throwable defect) {
        return Status.INTERNAL.withDescription(
                "the call failed with " + defect.getClass().getName() + "; see the node's log");
    }

    Context addToContext(Context context) {
        return context.withValue(KEY, this);
    }
}
