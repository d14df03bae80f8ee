package io.epochstore.server.listener;

import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.server.memory.EvictingBudget.Account;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** An admitted call of the frame transport, through which its handler responds. Public methods are thread-safe. */
public final class FrameCall {
    /** The heap of a response in this class's and Netty's queues. */
    private static final int RESPONSE_OVERHEAD_BYTES = 512;

    /** The step in which a client's progress is visible. It also bounds the encrypted copy of unsent bytes. */
    private static final int MAX_WRITE_BYTES = 512 << 10;

    /** Below this, frames await the socket's executor without a charge, which takes a node-wide lock. */
    private static final int MAX_UNCHARGED_BYTES = 16 << 10;

    /** Bounds how many frames wait for later ones, with which they share a system call. */
    private static final int MAX_GATHERED_FRAMES = 32;

    private final FrameSocket socket;
    private final CallControl control;
    private final CallAccess access;
    private final boolean acceptsChecksums;
    private final Account responseAccount;
    private final Account submissionAccount;
    private final Runnable progressListener;

    /** Includes the frames that have yet to reach the socket's executor. */
    private final AtomicInteger unsentCount = new AtomicInteger();

    /** The frames that are certain to reach the socket's executor, and have yet to. */
    private final AtomicInteger submittedCount = new AtomicInteger();

    /** The charge that the frames would have which have yet to be offered to the socket. */
    private final AtomicLong submittedBytes = new AtomicLong();

    private final AtomicReference<@Nullable Runnable> drainAction = new AtomicReference<>();

    // Confined to the socket's executor.
    private final Queue<ByteBuf> queuedFrames = new ArrayDeque<>(1);
    private final Runnable writeListener = this::onWritten;
    private int pendingWriteBytes;
    private long gatheredChargeBytes;
    private boolean blocked;
    private boolean closed;

    /** {@code progressListener} runs when a socket that was full has accepted bytes. */
    FrameCall(
            FrameSocket socket,
            CallControl control,
            CallAccess access,
            boolean acceptsChecksums,
            Runnable progressListener) {
        this.socket = socket;
        this.control = control;
        this.access = access;
        this.acceptsChecksums = acceptsChecksums;
        this.responseAccount = control.getMemory().openResponseAccount();
        this.submissionAccount = control.getMemory().openResponseAccount();
        this.progressListener = progressListener;
    }

    public CallControl getControl() {
        return control;
    }

    public CallAccess getAccess() {
        return access;
    }

    /** Returns false for a client of version 0.2 or earlier, which refuses a response that starts with a checksum. */
    public boolean acceptsChecksums() {
        return acceptsChecksums;
    }

    /** Lets requests wait for the node's next commit tick. Valid only in the handler's factory. */
    public void readOnTick() {
        socket.readOnTick();
    }

    /** Returns a buffer to which the caller writes exactly {@code bodyBytes}. */
    public ByteBuf allocateResponse(int bodyBytes) {
        return FrameFormat.allocateFrame(socket.getAllocator(), FrameType.MESSAGE, bodyBytes);
    }

    /** Sends and releases {@code frame}, of which the caller has charged {@code prechargedBytes} to an account of its own. */
    public void sendFrame(ByteBuf frame, int prechargedBytes) {
        unsentCount.incrementAndGet();
        int chargeBytes = RESPONSE_OVERHEAD_BYTES + frame.readableBytes() - prechargedBytes;
        if (submittedBytes.addAndGet(chargeBytes) <= MAX_UNCHARGED_BYTES) {
            submittedCount.incrementAndGet();
            socket.execute(() -> queueFrame(frame, chargeBytes));
        } else if (control.chargeOrAbort(submissionAccount, chargeBytes)) {
            submittedCount.incrementAndGet();
            socket.execute(() -> {
                submissionAccount.release(chargeBytes);
                queueFrame(frame, chargeBytes);
            });
        } else {
            // submittedBytes stays above the threshold, so all later frames are refused too.
            frame.release();
        }
    }

    public boolean isDrained() {
        return unsentCount.get() == 0;
    }

    /** Runs {@code action} once all frames are sent, possibly within this call. It replaces a pending action. */
    public void runWhenDrained(Runnable action) {
        drainAction.set(action);
        if (isDrained()) {
            runDrainAction();
        }
    }

    /** Returns the uncovered size of the responses that await the executor, or have waited since the socket was last drained. */
    long getBacklogBytes() {
        return submittedBytes.get() + responseAccount.getChargedBytes();
    }

    boolean hasSubmittedFrames() {
        return submittedBytes.get() > 0;
    }

    /** Returns whether the socket is full, possibly in the middle of a frame. */
    boolean isBlocked() {
        return blocked;
    }

    void close() {
        closed = true;
        var _ = takeGatheredCharge();
        queuedFrames.forEach(ByteBuf::release);
        queuedFrames.clear();
        responseAccount.close();
        submissionAccount.close();
    }

    /** Frames that were submitted together are written together. Those that the socket accepts at once are never charged. */
    private void queueFrame(ByteBuf frame, int chargeBytes) {
        boolean hasSuccessor = submittedCount.decrementAndGet() > 0;
        if (closed) {
            submittedBytes.addAndGet(-chargeBytes);
            frame.release();
            return;
        }
        queuedFrames.add(frame);
        gatheredChargeBytes += chargeBytes;
        if (hasSuccessor && queuedFrames.size() < MAX_GATHERED_FRAMES && gatheredChargeBytes < MAX_UNCHARGED_BYTES) {
            return;
        }
        long unchargedBytes = takeGatheredCharge();
        writeFrames();
        if (blocked && !closed) {
            var _ = control.chargeOrAbort(responseAccount, unchargedBytes);
        }
    }

    private long takeGatheredCharge() {
        long chargeBytes = gatheredChargeBytes;
        gatheredChargeBytes = 0;
        submittedBytes.addAndGet(-chargeBytes);
        return chargeBytes;
    }

    /** Consumes the first bytes of the queued frames, at least one. */
    private ByteBuf takeNextWrite() {
        List<ByteBuf> slices = new ArrayList<>(Math.min(queuedFrames.size(), MAX_GATHERED_FRAMES));
        int freeBytes = MAX_WRITE_BYTES;
        for (ByteBuf frame : queuedFrames) {
            if (freeBytes == 0 || slices.size() == MAX_GATHERED_FRAMES) {
                break;
            }
            int length = Math.min(freeBytes, frame.readableBytes());
            slices.add(frame.readRetainedSlice(length));
            freeBytes -= length;
        }
        return slices.size() == 1
                ? slices.getFirst()
                : socket.getAllocator().compositeBuffer(slices.size()).addComponents(true, slices);
    }

    private void writeFrames() {
        while (pendingWriteBytes == 0 && !queuedFrames.isEmpty()) {
            if (queuedFrames.element().isReadable()) {
                ByteBuf bytes = takeNextWrite();
                pendingWriteBytes = bytes.readableBytes();
                socket.write(bytes, writeListener);
            } else {
                queuedFrames.remove().release();
                unsentCount.decrementAndGet();
            }
        }
        if (blocked != (pendingWriteBytes > 0)) {
            blocked = !blocked;
            control.getMemory().setClientBacklogged(blocked);
            responseAccount.releaseAll();
        }
        if (isDrained() && !closed) {
            runDrainAction();
        }
    }

    private void onWritten() {
        int writtenBytes = pendingWriteBytes;
        pendingWriteBytes = 0;
        if (blocked && !closed) {
            control.getMemory().recordSentBytes(writtenBytes);
            socket.execute(() -> {
                writeFrames();
                progressListener.run();
            });
        }
    }

    private void runDrainAction() {
        Runnable action = drainAction.getAndSet(null);
        if (action != null) {
            control.runOrAbort(action);
        }
    }
}
