package io.epochstore.server.assignment;

import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.security.ZooKeeperSecurity;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.ClientCnxn;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.MultiResponse;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.proto.AuthPacket;
import org.apache.zookeeper.proto.ConnectRequest;
import org.apache.zookeeper.proto.ConnectResponse;
import org.apache.zookeeper.proto.ReplyHeader;
import org.apache.zookeeper.proto.RequestHeader;

/**
 * A connection to one ZooKeeper server that carries only transactions, and runs on an event loop. Thread-safe.
 *
 * <p>With ZooKeeper's client, a request and its response wake three further threads (journal/experiments/thread-handoffs.md). This
 * connection has a session of its own, without watches or ephemeral znodes. It never reconnects, and
 * closes after {@link #SILENCE_TIMEOUT_MILLIS} without a response.
 */
final class TransactionConnection extends SimpleChannelInboundHandler<ByteBuf> {
    /** A write waits for up to two syncs of the server's disk. The session's own connection detects a silent server sooner. */
    private static final int SILENCE_TIMEOUT_MILLIS = CuratorSession.SESSION_TIMEOUT_MILLIS;

    private static final int PING_INTERVAL_MILLIS = SILENCE_TIMEOUT_MILLIS / 3;

    /** A transaction without a response for this long is overdue: either the server's disk is slow, or the connection drops packets. */
    private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_RESPONSE_BYTES = 1 << 20;
    private static final int PASSWORD_BYTES = 16;

    private final CompletableFuture<Void> establishment = new CompletableFuture<>();
    private final ZooKeeperSecurity security;
    private final Channel channel;

    /** With TLS, the channel stays open until it has sent its last message. */
    private volatile boolean closing;

    private volatile Consumer<Future<?>> overdueListener = _ -> {};

    /** Whether the previous transaction was overdue too, which indicates a slow disk. */
    private volatile boolean slow;

    // Confined to the channel's loop.
    private final Queue<PendingTransaction> pending = new ArrayDeque<>();
    private int lastXid;
    private boolean sessionCreated;
    private boolean overdueCheckScheduled;

    private record PendingTransaction(int xid, long overdueNanos, CompletableFuture<Void> result) {}

    /** The failure of the transactions in flight after {@link #closeAsReplaced}. Their outcome is unknown. */
    static final class ReplacedException extends IOException {
        private static final long serialVersionUID = 1;

        ReplacedException() {
            super("the server has answered a new connection before this one");
        }
    }

    /** Starts connecting to the resolved address {@code server}. */
    TransactionConnection(InetSocketAddress server, ZooKeeperSecurity security, EventLoop eventLoop) {
        this.security = security;
        ChannelFuture connection = new Bootstrap()
                .group(eventLoop)
                .channelFactory(EventLoopPool::createSocketChannel)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CuratorSession.CONNECTION_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        security.findTlsContext()
                                .ifPresent(tls -> newChannel
                                        .pipeline()
                                        .addLast(tls.newHandler(
                                                newChannel.alloc(), server.getHostString(), server.getPort())));
                        newChannel
                                .pipeline()
                                .addLast(
                                        new IdleStateHandler(
                                                SILENCE_TIMEOUT_MILLIS, PING_INTERVAL_MILLIS, 0, TimeUnit.MILLISECONDS),
                                        new LengthFieldBasedFrameDecoder(
                                                MAX_RESPONSE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                                        TransactionConnection.this);
                    }
                })
                .connect(server);
        channel = connection.channel();
        var _ = connection.addListener(result -> {
            if (result.isSuccess()) {
                openSession();
            } else {
                establishment.completeExceptionally(result.cause());
            }
        });
    }

    /** Completes when the server has accepted the session and its credentials, and fails if the connection closes before. */
    CompletableFuture<Void> whenEstablished() {
        return establishment;
    }

    /**
     * Calls {@code listener} on the event loop with the result of each overdue transaction, unless the previous one was overdue too.
     *
     * @param followsOverdueTransaction whether the first transaction counts as following an overdue one
     */
    void setOverdueListener(Consumer<Future<?>> listener, boolean followsOverdueTransaction) {
        overdueListener = listener;
        slow = followsOverdueTransaction;
    }

    boolean isOpen() {
        return !closing && channel.isOpen();
    }

    /**
     * Sends a transaction on the established connection. The result fails with a {@link KeeperException} if the server has
     * rejected it, and with another exception if its outcome is unknown.
     */
    CompletableFuture<Void> sendTransaction(List<Op> operations) {
        var result = new CompletableFuture<Void>();
        channel.eventLoop().execute(() -> {
            if (!channel.isActive()) {
                result.completeExceptionally(new ClosedChannelException());
                return;
            }
            lastXid = lastXid % Integer.MAX_VALUE + 1;
            pending.add(new PendingTransaction(lastXid, System.nanoTime() + OVERDUE_NANOS, result));
            scheduleOverdueCheck();
            writePacket(new RequestHeader(lastXid, OpCode.multi), new MultiOperationRecord(operations));
        });
        return result;
    }

    /** Fails the transactions in flight. The session expires on the server. */
    void close() {
        closing = true;
        var _ = channel.close();
    }

    /** Like {@link #close}, but the transactions in flight fail with {@link ReplacedException}. */
    void closeAsReplaced() {
        channel.eventLoop().execute(() -> {
            close();
            failRequests(new ReplacedException());
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) throws IOException {
        BinaryInputArchive input = new BinaryInputArchive(new ByteBufInputStream(packet));
        if (!sessionCreated) {
            var response = new ConnectResponse();
            response.deserialize(input, "connect");
            if (response.getTimeOut() <= 0) {
                throw new ProtocolException("ZooKeeper refused the session");
            }
            sessionCreated = true;
            sendCredentials();
            // A server that requires other credentials rejects any request.
            sendPing();
            return;
        }
        var header = new ReplyHeader();
        header.deserialize(input, "header");
        if (header.getXid() == ClientCnxn.AUTHPACKET_XID && header.getErr() == Code.OK.intValue()) {
            return;
        }
        if (header.getXid() == ClientCnxn.PING_XID && header.getErr() == Code.OK.intValue()) {
            establishment.complete(null);
            return;
        }
        if (pending.isEmpty() || pending.element().xid() != header.getXid() || header.getErr() != Code.OK.intValue()) {
            throw new ProtocolException(
                    "unexpected response with xid %d and error %d".formatted(header.getXid(), header.getErr()));
        }
        var response = new MultiResponse();
        response.deserialize(input, "response");
        PendingTransaction answered = pending.remove();
        slow = isOverdue(answered);
        scheduleOverdueCheck();
        completeTransaction(response, answered.result());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle && idle.state() == IdleState.READER_IDLE) {
            exceptionCaught(context, new SocketTimeoutException("no response for " + SILENCE_TIMEOUT_MILLIS + " ms"));
        } else if (event instanceof IdleStateEvent && sessionCreated) {
            sendPing();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failRequests(new ClosedChannelException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close();
        failRequests(cause);
    }

    /** One timer serves all transactions, since every commit is one. */
    private void scheduleOverdueCheck() {
        if (!overdueCheckScheduled && !slow && !pending.isEmpty()) {
            overdueCheckScheduled = true;
            long delayNanos = pending.element().overdueNanos() - System.nanoTime();
            var _ = channel.eventLoop().schedule(this::reportOverdueTransaction, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void reportOverdueTransaction() {
        overdueCheckScheduled = false;
        if (!slow && !pending.isEmpty() && isOverdue(pending.element())) {
            slow = true;
            overdueListener.accept(pending.element().result());
        }
        scheduleOverdueCheck();
    }

    private static boolean isOverdue(PendingTransaction transaction) {
        return System.nanoTime() - transaction.overdueNanos() >= 0;
    }

    private void openSession() {
        writePacket(new ConnectRequest(
                /* protocolVersion= */ 0,
                /* lastZxidSeen= */ 0,
                CuratorSession.SESSION_TIMEOUT_MILLIS,
                /* sessionId= */ 0,
                new byte[PASSWORD_BYTES],
                /* readOnly= */ false));
    }

    private void sendPing() {
        writePacket(new RequestHeader(ClientCnxn.PING_XID, OpCode.ping));
    }

    /** The server processes a connection's packets in order, so no transaction needs to wait for the response. */
    private void sendCredentials() {
        security.findDigestCredentials()
                .ifPresent(credentials -> writePacket(
                        new RequestHeader(ClientCnxn.AUTHPACKET_XID, OpCode.auth),
                        new AuthPacket(/* type= */ 0, ZooKeeperSecurity.DIGEST_SCHEME, credentials)));
    }

    /** The operations before the one that has failed report an error of {@link Code#OK}. */
    private static void completeTransaction(MultiResponse response, CompletableFuture<Void> result) {
        for (OpResult operation : response) {
            if (operation instanceof OpResult.ErrorResult error && error.getErr() != Code.OK.intValue()) {
                result.completeExceptionally(KeeperException.create(Code.get(error.getErr())));
                return;
            }
        }
        result.complete(null);
    }

    private void failRequests(Throwable cause) {
        establishment.completeExceptionally(cause);
        while (!pending.isEmpty()) {
            pending.remove().result().completeExceptionally(cause);
        }
    }

    private void writePacket(org.apache.jute.Record... records) {
        ByteBuf packet = channel.alloc().ioBuffer().writeInt(0);
        try {
            var output = new BinaryOutputArchive(new ByteBufOutputStream(packet));
            for (var record : records) {
                record.serialize(output, "record");
            }
        } catch (IOException failure) {
            packet.release();
            throw new UncheckedIOException(failure);
        }
        var _ = channel.writeAndFlush(packet.setInt(0, packet.readableBytes() - Integer.BYTES))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
}
