package io.epochstore.server.rpc.call;

import io.epochstore.server.listener.AccessInterceptor;
import io.epochstore.server.listener.CallAccess;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.memory.CallMemory;
import java.util.Optional;

/**
 * The principal, memory account and receipts of one gRPC call. A service method captures them on entry, and passes them on,
 * so that no other code depends on the thread that runs it.
 *
 * @param receipts empty if the client uses no receipts
 */
public record CallContext(CallAccess access, CallControl control, Optional<CallReceipts> receipts) {
    /** Valid only in a service method, or in an interceptor after {@link AccessInterceptor}. */
    public static CallContext capture() {
        return new CallContext(AccessInterceptor.getCallAccess(), CallControl.getCurrent(), CallReceipts.getCurrent());
    }

    public CallMemory getMemory() {
        return control.getMemory();
    }
}
