package io.epochstore.server.listener;

import io.epochstore.server.memory.ConnectionMemory;
import io.epochstore.server.security.Caller;
import io.epochstore.server.security.ListenerSecurity;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A connection of an {@link ExtensionProtocol}, with the node's authentication and memory budgets. Thread-safe. */
public final class ExtensionConnection {
    private final Channel channel;
    private final ClientConnection client;
    private final ListenerSecurity security;
    private final SegmentGateway gateway;
    private final long acceptNanos;

    ExtensionConnection(Channel channel, ListenerSecurity security, SegmentGateway gateway, long acceptNanos) {
        this.acceptNanos = acceptNanos;
        this.channel = channel;
        this.client = channel.pipeline().get(ClientConnection.class);
        this.security = security;
        this.gateway = gateway;
    }

    public Channel getChannel() {
        return channel;
    }

    /** Returns the {@link System#nanoTime} at which the node accepted the connection. */
    public long getAcceptNanos() {
        return acceptNanos;
    }

    public ConnectionMemory getMemory() {
        return client.getMemory();
    }

    /** Limits the size of each socket read to the current value of {@code limitBytes}. Call it on the connection's event loop. */
    public void setReadLimit(IntSupplier limitBytes) {
        channel.config().<SocketReadAllocator>getRecvByteBufAllocator().setReadLimit(limitBytes);
    }

    public boolean requiresAuthentication() {
        return security.getIdentity().isPresent();
    }

    /** Identifies the client by {@code token} or, if that is null, by its certificate. Records a refusal of {@code methodName}. */
    public Optional<Caller> authenticateCaller(String methodName, @Nullable String token) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        Optional<Caller> caller = security.authenticateCaller(
                tls == null ? null : tls.engine().getSession(), token == null ? null : "Bearer " + token);
        if (caller.isEmpty()) {
            gateway.getUnauthenticatedCalls()
                    .recordRefusal(
                            methodName, channel.remoteAddress(), "a known token or a client certificate is required");
        }
        return caller;
    }

    /** Counts and logs that no grant of {@code caller} permits {@code methodName}. */
    public void recordDenial(Caller caller, String methodName) {
        gateway.getDeniedCalls()
                .recordRefusal(
                        methodName,
                        channel.remoteAddress(),
                        "no grant of '" + caller.getPrincipal() + "' permits " + methodName);
    }

    public AuditLog openAuditLog(Caller caller) {
        return new AuditLog(caller.getPrincipal(), channel.remoteAddress(), /* forwarded= */ false);
    }

    /** Runs {@code task} on the connection's event loop, unless the node has stopped. */
    public void executeTask(Runnable task) {
        client.executeTask(task);
    }

    /** Closes the connection without waiting for the client. */
    public void closeSocket() {
        client.closeSocket();
    }
}
