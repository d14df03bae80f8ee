package io.epochstore.emulator.http;

import io.epochstore.emulator.s3.S3Error;
import io.epochstore.emulator.s3.S3Exception;
import io.epochstore.emulator.storage.Storage;
import io.epochstore.emulator.storage.StorageFullException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the requests of one connection on its event loop, and runs each complete one on a virtual thread. A complete
 * write no longer depends on the connection: it executes even if the client has died.
 */
final class ConnectionHandler extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);

    private final ConnectionSecurity security;
    private final Storage storage;
    private final RequestProcessor processor;
    private final ExecutorService executor;
    private final Semaphore requestPermits;
    private CountDownLatch lastTaskCompletion = new CountDownLatch(0);
    private boolean connectionCounted;

    /** Null between requests, and while the rest of a refused request is discarded. */
    private @Nullable RequestAssembler assembler;

    @FunctionalInterface
    private interface Task {
        void run() throws IOException, InterruptedException, ExecutionException;
    }

    ConnectionHandler(
            ConnectionSecurity security,
            Storage storage,
            RequestProcessor processor,
            ExecutorService executor,
            Semaphore requestPermits) {
        this.security = security;
        this.storage = storage;
        this.processor = processor;
        this.executor = executor;
        this.requestPermits = requestPermits;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        Channel channel = context.channel();
        if (message.decoderResult().isFailure()) {
            discardRequest();
            S3Exception failure = new S3Exception(
                    S3Error.INVALID_REQUEST,
                    "malformed HTTP request: " + message.decoderResult().cause().getMessage());
            submitTask(channel, () -> processor.refuseRequest(channel, failure), () -> closeChannel(channel));
            return;
        }
        try {
            if (message instanceof HttpRequest request) {
                security.authenticateRequest(request);
                assembler = new RequestAssembler(request, storage);
                if (!connectionCounted) {
                    connectionCounted = true;
                    processor.countConnection(channel, assembler.getClient());
                }
            }
            if (assembler != null && message instanceof HttpContent content) {
                assembler.appendBytes(content.content());
            }
        } catch (S3Exception | StorageFullException e) {
            discardRequest();
            submitTask(channel, () -> processor.refuseRequest(channel, e), () -> {});
        }
        if (assembler != null && message instanceof LastHttpContent) {
            Exchange exchange = assembler.createExchange(channel);
            assembler = null;
            submitTask(channel, () -> processor.processExchange(exchange), exchange::releaseContent);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        discardRequest();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing connection {}", context.channel(), cause);
        }
        closeChannel(context.channel());
    }

    private void discardRequest() {
        if (assembler != null) {
            assembler.discardContent();
            assembler = null;
        }
    }

    /** Runs {@code task} after the connection's earlier tasks, as HTTP pipelining requires, and then {@code cleanup}. */
    private void submitTask(Channel channel, Task task, Runnable cleanup) {
        if (!requestPermits.tryAcquire()) {
            LOG.warn("Closing connection {}: too many requests are in progress", channel);
            cleanup.run();
            closeChannel(channel);
            return;
        }
        CountDownLatch previousCompletion = lastTaskCompletion;
        CountDownLatch completion = new CountDownLatch(1);
        lastTaskCompletion = completion;
        executor.execute(() -> {
            try {
                previousCompletion.await();
                task.run();
            } catch (InterruptedException | RejectedExecutionException _) {
                LOG.debug("Abandoned a request on {} at shutdown", channel);
            } catch (IOException | ExecutionException | RuntimeException e) {
                LOG.error("Closing connection {}: the response failed", channel, e);
                closeChannel(channel);
            } finally {
                cleanup.run();
                requestPermits.release();
                completion.countDown();
            }
        });
    }

    private static void closeChannel(Channel channel) {
        var _ = channel.close();
    }
}
