package io.epochstore.server.listener;

import io.epochstore.core.api.NameScope;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.Routing;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.server.security.Caller;
import io.epochstore.server.security.Delegation;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.SocketAddress;
import java.util.Optional;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Admits the connections and calls of every transport: it checks a call's cluster id, authenticates and authorizes it once, when it
 * starts, and charges it to the node's budgets. Thread-safe.
 *
 * <p>It decides a call about the cluster itself. For a call about segments it supplies the caller's scope, which the container
 * checks against the segment row that the request loads anyway.
 */
public final class SegmentGateway {
    private final ListenerSecurity security;
    private final String clusterId;
    private final ListenerBudgets budgets;
    private final AccessRefusals unauthenticatedCalls = new AccessRefusals(Status.Code.UNAUTHENTICATED);
    private final AccessRefusals deniedCalls = new AccessRefusals(Status.Code.PERMISSION_DENIED);

    /** What a client states at the start of a call, and the connection on which it does. */
    record CallStart(
            MethodDescriptor<?, ?> method,
            @Nullable String clusterId,
            @Nullable String authorization,
            @Nullable SSLSession session,
            @Nullable SocketAddress remoteAddress) {}

    public SegmentGateway(ListenerSecurity security, String clusterId, ListenerBudgets budgets) {
        this.security = security;
        this.clusterId = clusterId;
        this.budgets = budgets;
    }

    public ListenerBudgets getBudgets() {
        return budgets;
    }

    AccessRefusals getUnauthenticatedCalls() {
        return unauthenticatedCalls;
    }

    AccessRefusals getDeniedCalls() {
        return deniedCalls;
    }

    void registerMetrics(MeterRegistry registry) {
        budgets.registerMetrics(registry);
        unauthenticatedCalls.registerMetrics(registry);
        deniedCalls.registerMetrics(registry);
    }

    /** Moves {@code memory} out of the anonymous budget and returns the call's rights, or throws its refusal. */
    CallAccess admitCall(CallStart call, CallMemory memory) throws StatusException {
        CallHeaders.checkClusterId(call.clusterId(), clusterId);
        Optional<Delegation> delegation = Optional.ofNullable(call.authorization())
                .filter(_ -> Routing.isServedByOwner(call.method()))
                .flatMap(Delegation::parseHeader);
        Caller caller = (delegation.isPresent()
                        ? security.authenticateDelegation(call.session(), delegation.get())
                        : security.authenticateCaller(call.session(), call.authorization()))
                .orElseThrow(() ->
                        unauthenticatedCalls.recordRefusal(call, "a known token or a client certificate is required"));
        String principal = caller.getPrincipal();
        String methodName = call.method().getFullMethodName();
        NameScope scope = MethodRule.forMethod(call.method())
                .findScope(caller)
                .orElseThrow(
                        () -> deniedCalls.recordRefusal(call, "no grant of '" + principal + "' permits " + methodName));
        memory.setPrincipal(principal);
        if (!memory.tryAuthorize()) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(memory.describeRefusal())
                    .asException();
        }
        return new CallAccess(principal, scope, delegation.isPresent(), call.remoteAddress());
    }
}
