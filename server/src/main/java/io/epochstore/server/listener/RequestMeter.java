package io.epochstore.server.listener;

import io.epochstore.server.memory.EvictingBudget.Account;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;

/** Applies a method's size limit to the arriving requests of one call, and charges what gRPC buffers. Not thread-safe. */
final class RequestMeter {
    /** A message starts with a compression flag and its 32-bit size. */
    private static final int MESSAGE_PREFIX_BYTES = 5;

    private static final int FRAME_OVERHEAD_BYTES = 160;

    /** Part of the call's own charge, so that a long call with a small request, such as a watch, is never evicted for it. */
    private static final int PREPAID_BYTES = 512;

    private final MethodDescriptor<?, ?> method;
    private final RequestLimit limit;
    private final Account account;
    private long bufferedBytes;
    private long overheadBytes;
    private int receivedPrefixBytes;
    private int declaredSize;
    private int missingBodyBytes;

    RequestMeter(MethodDescriptor<?, ?> method, Account account) {
        this.method = method;
        this.limit = RequestLimit.forMethod(method);
        this.account = account;
    }

    /** Counts a DATA frame, without consuming it. Throws if it starts a message above the limit. */
    void recordFrame(ByteBuf frame) throws StatusException {
        bufferedBytes += frame.readableBytes();
        overheadBytes += FRAME_OVERHEAD_BYTES;
        account.recordTransfer(frame.readableBytes());
        for (int index = frame.readerIndex(); index < frame.writerIndex(); ) {
            if (missingBodyBytes == 0) {
                readPrefixByte(frame.getUnsignedByte(index++));
            } else {
                int bodyBytes = Math.min(missingBodyBytes, frame.writerIndex() - index);
                missingBodyBytes -= bodyBytes;
                index += bodyBytes;
            }
        }
    }

    boolean hasIncompleteMessage() {
        return missingBodyBytes > 0;
    }

    /** Call it after gRPC has processed a frame, so that a request that is consumed at once is never charged. */
    void chargeRetainedBytes() throws StatusException {
        if (!account.tryResize(getRetainedBytes())) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(account.getBudget().describeExhaustion())
                    .asException();
        }
    }

    /** Releases a message of a stream. gRPC or the handler retains the only request of a call until the call ends. */
    void recordDelivery(long messageBytes) {
        if (method.getType().clientSendsOneMessage()) {
            return;
        }
        long remainingBytes = bufferedBytes - MESSAGE_PREFIX_BYTES - messageBytes;
        overheadBytes = overheadBytes * remainingBytes / bufferedBytes;
        bufferedBytes = remainingBytes;
        long excessBytes = account.getChargedBytes() - getRetainedBytes();
        if (excessBytes > 0) {
            account.release(excessBytes);
            account.recordTransfer(excessBytes);
        }
    }

    void close() {
        bufferedBytes = 0;
        overheadBytes = 0;
        account.close();
    }

    private long getRetainedBytes() {
        return Math.max(0, bufferedBytes + overheadBytes - PREPAID_BYTES);
    }

    private void readPrefixByte(short value) throws StatusException {
        // The fifth shift discards the compression flag.
        declaredSize = (declaredSize << Byte.SIZE) | value;
        if (++receivedPrefixBytes == MESSAGE_PREFIX_BYTES) {
            if (Integer.toUnsignedLong(declaredSize) > limit.maxBytes()) {
                throw limit.createRefusal().asException();
            }
            missingBodyBytes = declaredSize;
            receivedPrefixBytes = 0;
        }
    }
}
