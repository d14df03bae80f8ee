package io.epochstore.objectstore.http;

import io.epochstore.runtime.Futures;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stops one request after the first buffer of its body, until {@link #resumeUpload}. Thread-safe. */
public final class UploadPause extends ChannelOutboundHandlerAdapter {
    private static final int HEAD_WRITE_COUNT = 1;

    private final CompletableFuture<Boolean> paused = new CompletableFuture<>();
    private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();

    /** Confined to the channel's event loop. */
    private final List<Runnable> deferredWrites = new ArrayList<>();

    private int writeCount;

    public CompletableFuture<?> whenPaused() {
        return paused;
    }

    public void resumeUpload() {
        resumed.complete(true);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        Runnable write = () -> {
            var _ = context.write(message, promise);
        };
        if (paused.isDone()) {
            deferredWrites.add(write);
            return;
        }
        write.run();
        if (++writeCount > HEAD_WRITE_COUNT) {
            paused.complete(true);
            Futures.addListener(resumed, () -> context.executor().execute(() -> flushDeferredWrites(context)));
        }
    }

    private void flushDeferredWrites(ChannelHandlerContext context) {
        deferredWrites.forEach(Runnable::run);
        context.flush();
        if (!context.isRemoved()) {
            context.pipeline().remove(this);
        }
    }
}
