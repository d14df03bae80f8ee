package io.epochstore.server.rpc.forward;

import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.listener.AccessInterceptor;
import io.epochstore.server.listener.ServiceDefinitions;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.security.Delegation;
import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.io.InputStream;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Relays a call with {@link Routing#FORWARD_TO_HEADER} to the member that it names. The address comes from the assignment and
 * never from the client, and no header of the client is passed on except its receipts. Thread-safe.
 */
public final class CallForwarder {
    private final String clusterId;
    private final String nodeId;
    private final Supplier<Assignment> assignment;
    private final RelayChannels channels;

    /** {@code channelFactory} opens a channel to a peer address. */
    public CallForwarder(
            String clusterId,
            String nodeId,
            Supplier<Assignment> assignment,
            Function<String, ManagedChannel> channelFactory) {
        this.clusterId = clusterId;
        this.nodeId = nodeId;
        this.assignment = assignment;
        this.channels = new RelayChannels(channelFactory);
    }

    public BindableService enableForwarding(BindableService service) {
        return () -> ServiceDefinitions.interceptSerialized(service.bindService(), this::routeCall);
    }

    private ServerCall.Listener<InputStream> routeCall(
            ServerCall<InputStream, InputStream> call,
            Metadata headers,
            ServerCallHandler<InputStream, InputStream> local) {
        String targetId = headers.get(Routing.FORWARD_TO_HEADER);
        if (targetId == null || targetId.equals(nodeId) || !Routing.isServedByOwner(call.getMethodDescriptor())) {
            return local.startCall(call, headers);
        }
        CallContext context = CallContext.capture();
        if (context.access().forwarded()) {
            return refuseCall(call, "a call that was forwarded to node " + targetId + " reached node " + nodeId);
        }
        Optional<Member> target = findMember(targetId);
        if (target.isEmpty()) {
            return refuseCall(
                    call, Routing.FORWARD_TO_HEADER.name() + " names no member that node " + nodeId + " knows");
        }
        var relayHeaders = new Metadata();
        relayHeaders.put(CallHeaders.CLUSTER_ID, clusterId);
        relayHeaders.put(Routing.FORWARD_TO_HEADER, targetId);
        Receipts.copyHeader(headers, relayHeaders);
        relayHeaders.put(
                CallHeaders.AUTHORIZATION,
                Delegation.formatHeader(
                        context.access().principal(), context.access().scope()));
        return RelayedCall.startCall(
                context.control(), call, channels.acquireChannel(target.get().getPeerAddress()), relayHeaders);
    }

    /** Of the processes with one id, returns the live one, or else the one that was admitted last. */
    private Optional<Member> findMember(String targetId) {
        return assignment.get().getMembersList().reversed().stream()
                .filter(entry -> entry.getMember().getNodeId().equals(targetId))
                .max(Comparator.comparing(MemberEntry::getLive))
                .map(MemberEntry::getMember);
    }

    private static ServerCall.Listener<InputStream> refuseCall(
            ServerCall<InputStream, InputStream> call, String reason) {
        return AccessInterceptor.refuseCall(call, Status.UNAVAILABLE.withDescription(reason));
    }
}
