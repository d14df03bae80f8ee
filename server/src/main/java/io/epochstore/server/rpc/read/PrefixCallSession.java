package io.epochstore.server.rpc.read;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixSession;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link SubscribePrefixCall} that follows one container. It asks for a batch whenever the previous one is sent and
 * the client's limit allows. Its fields count towards {@link PrefixSession#MIN_STATE_BYTES}. Thread-safe.
 */
final class PrefixCallSession implements PrefixListener {
    final int sessionId;
    final int containerId;
    final Container container;
    private final SubscribePrefixCall call;

    @GuardedBy("this")
    private @Nullable PrefixSession session;

    @GuardedBy("this")
    private long limitBytes;

    @GuardedBy("this")
    private long sentBytes;

    /** The charge for the request's prefix and position. */
    @GuardedBy("this")
    private int startBytes;

    @GuardedBy("this")
    private int stateBytes = PrefixSession.MIN_STATE_BYTES;

    /** The charge for the batch that is being built or sent. */
    @GuardedBy("this")
    private int batchBytes;

    /** Whether a batch is requested, or is being sent. */
    @GuardedBy("this")
    private boolean isBatchPending;

    @GuardedBy("this")
    private boolean isLoaded;

    @GuardedBy("this")
    private boolean isEnded;

    /** Takes over a charge of {@code startBytes} and {@link PrefixSession#MIN_STATE_BYTES}. */
    PrefixCallSession(SubscribePrefixCall call, int sessionId, int containerId, Container container, int startBytes) {
        this.call = call;
        this.sessionId = sessionId;
        this.containerId = containerId;
        this.container = container;
        this.startBytes = startBytes;
    }

    /** {@code positionBytes} of the charge end with the load, which may outlive the call. */
    void start(CompletableFuture<Void> verification, PrefixStart start, int positionBytes) {
        Futures.addCallback(
                verification, _ -> Futures.addListener(openSession(start), () -> endLoad(positionBytes)), failure -> {
                    call.failSession(this, failure);
                    endLoad(positionBytes);
                });
    }

    synchronized void raiseLimit(long newLimitBytes) {
        limitBytes = Math.max(limitBytes, newLimitBytes);
        requestBatch();
    }

    /** Returns false if the session has already ended. */
    synchronized boolean tryEnd() {
        if (isEnded) {
            return false;
        }
        isEnded = true;
        if (session != null) {
            session.close();
        }
        releaseIfUnused();
        return true;
    }

    @Override
    public synchronized boolean tryResizeState(long totalBytes) {
        long missingBytes = totalBytes - stateBytes;
        if (isEnded || totalBytes > Integer.MAX_VALUE || (missingBytes > 0 && !call.tryGrowState(missingBytes))) {
            return false;
        }
        call.releaseState(Math.max(0, -missingBytes));
        stateBytes = (int) totalBytes;
        return true;
    }

    @Override
    public boolean tryChargeBatch(int bytes) {
        if (!call.sendAccount.tryCharge(bytes)) {
            return false;
        }
        synchronized (this) {
            batchBytes += bytes;
        }
        return true;
    }

    @Override
    public void onBatch(PrefixBatch batch) {
        long payloadBytes =
                batch.payload().stream().mapToLong(ByteBuf::readableBytes).sum();
        int chargedBytes = takeBatchBytes();
        call.sendBatch(this, batch, () -> finishBatch(payloadBytes, chargedBytes));
    }

    @Override
    public void onFailure(ContainerException failure) {
        call.sendAccount.release(takeBatchBytes());
        call.failSession(this, failure);
    }

    private synchronized CompletableFuture<Void> openSession(PrefixStart start) {
        if (isEnded) {
            return CompletableFuture.allOf();
        }
        PrefixSession opened = container.openPrefixSession(start, this);
        session = opened;
        requestBatch();
        return opened.whenLoaded();
    }

    private void endLoad(int positionBytes) {
        synchronized (this) {
            isLoaded = true;
            startBytes -= positionBytes;
            call.releaseState(positionBytes);
            releaseIfUnused();
        }
        call.endLoad();
    }

    @GuardedBy("this")
    private void releaseIfUnused() {
        if (isEnded && isLoaded) {
            call.releaseState((long) startBytes + stateBytes);
        }
    }

    @GuardedBy("this")
    private void requestBatch() {
        if (session != null && !isEnded && !isBatchPending && sentBytes < limitBytes) {
            isBatchPending = true;
            session.requestBatch((int) Math.min(limitBytes - sentBytes, ProtocolLimits.MAX_PREFIX_PAYLOAD_BYTES));
        }
    }

    private synchronized int takeBatchBytes() {
        int bytes = batchBytes;
        batchBytes = 0;
        return bytes;
    }

    private void finishBatch(long payloadBytes, int chargedBytes) {
        call.sendAccount.release(chargedBytes);
        synchronized (this) {
            sentBytes += payloadBytes;
            isBatchPending = false;
            requestBatch();
        }
    }
}
