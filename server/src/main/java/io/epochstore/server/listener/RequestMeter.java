package io.epochstore.server.listener;

import io.epochstore.runtime.DecayingSum;
import io.epochstore.server.memory.EvictingBudget.Account;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import java.time.Duration;

/**
 * Applies a method's size limit to the arriving requests of one call, charges what gRPC buffers, and sizes the stream's window. Not thread-safe.
 *
 * <p>A window cannot be revoked, so it is credit for memory. It starts small, and grows with the rate of small messages. A large
 * message gets no further window until its whole size is reserved, so it waits at the client instead of being refused.
 */
final class RequestMeter {
    static final int INITIAL_WINDOW_BYTES = 128 << 10;
    static final int MAX_WINDOW_BYTES = 8 << 20;

    private static final int MAX_UNRESERVED_MESSAGE_BYTES = 512 << 10;

    /** As on the frame transport, a client must send this fraction of a message before it holds memory for all of it. */
    private static final int RESERVATION_DIVISOR = 256;

    /** A message is fast if this much of it arrives within {@link #SPEED_TEST_DURATION}. The initial window permits that. */
    private static final int SPEED_TEST_BYTES = 120 << 10;

    private static final Duration SPEED_TEST_DURATION = Duration.ofMillis(100);

    /** The overhead of full frames is less than this fraction of a message. */
    private static final int OVERHEAD_DIVISOR = 64;

    /** The window covers the small messages of this period, so it grows at round trips of up to half as long. */
    private static final Duration WINDOW_PERIOD = Duration.ofMillis(500);

    /** A message starts with a compression flag and its 32-bit size. */
    private static final int MESSAGE_PREFIX_BYTES = 5;

    private static final int FRAME_OVERHEAD_BYTES = 160;

    /** Part of the call's own charge, so that a long call with a small request, such as a watch, is never evicted for it. */
    private static final int PREPAID_BYTES = 512;

    /** The budget is sized for direct memory, so a byte on the smaller heap counts as this many. */
    private static final int HEAP_BYTE_WEIGHT = 4;

    private final MethodDescriptor<?, ?> method;
    private final RequestLimit limit;
    private final Account account;
    private final DecayingSum smallMessageBytes = new DecayingSum(WINDOW_PERIOD);
    private long bufferedBytes;
    private long overheadBytes;
    /** The size of the only request of a call, once that is on the heap. */
    private long heapBytes;

    private int receivedPrefixBytes;
    private int declaredSize;
    private int missingBodyBytes;
    private long messageStartNanos;
    private boolean isMessageFast;

    /** What is reserved for the incomplete message, or 0. */
    private long reservedBytes;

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
                reservedBytes = missingBodyBytes == 0 ? 0 : reservedBytes;
            }
        }
        isMessageFast |= getUntestedBytes() == 0
                && account.getStallClockNanos() - messageStartNanos <= SPEED_TEST_DURATION.toNanos();
    }

    boolean hasIncompleteMessage() {
        return missingBodyBytes > 0;
    }

    /** Returns whether the incomplete message is large, and needs {@link #tryReserveMessage} before its window grows. */
    boolean needsReservation() {
        return hasIncompleteMessage()
                && declaredSize > MAX_UNRESERVED_MESSAGE_BYTES
                && reservedBytes == 0
                && declaredSize - missingBodyBytes > declaredSize / RESERVATION_DIVISOR;
    }

    void tryReserveMessage() {
        long totalBytes = getRetainedBytes() + missingBodyBytes + missingBodyBytes / OVERHEAD_DIVISOR;
        long missingBytes = Math.max(0, totalBytes - account.getChargedBytes());
        if (account.tryReserveForSlowTransfer(missingBytes) || (isMessageFast && account.tryReserve(missingBytes))) {
            reservedBytes = totalBytes;
        }
    }

    /** Returns how far the client may send ahead of what gRPC has consumed. */
    int computeWindowBytes() {
        if (needsReservation()) {
            return getUntestedBytes();
        }
        return reservedBytes > 0
                ? missingBodyBytes + INITIAL_WINDOW_BYTES
                : (int) Math.min(MAX_WINDOW_BYTES, INITIAL_WINDOW_BYTES + smallMessageBytes.getSum(System.nanoTime()));
    }

    /** Call it after gRPC has processed a frame, so that a request that is consumed at once is never charged. */
    void chargeRetainedBytes() throws StatusException {
        if (!account.tryResize(getRetainedBytes())) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(account.getBudget().describeExhaustion())
                    .asException();
        }
    }

    /** Counts the only request of a call until the call ends, at its size after decompression. */
    void recordHeapCopy(int sizeBytes) {
        heapBytes = sizeBytes;
    }

    /** Releases a message of a stream. gRPC or the handler retains the only request of a call until the call ends. */
    void recordDelivery(long messageBytes) {
        if (method.getType().clientSendsOneMessage()) {
            return;
        }
        if (messageBytes <= MAX_UNRESERVED_MESSAGE_BYTES) {
            smallMessageBytes.add((double) messageBytes, System.nanoTime());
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
        heapBytes = 0;
        account.close();
    }

    /** Returns how many bytes the current message lacks for its speed test. */
    private int getUntestedBytes() {
        return Math.max(0, SPEED_TEST_BYTES - (declaredSize - missingBodyBytes));
    }

    private long getRetainedBytes() {
        return Math.max(
                Math.max(reservedBytes, bufferedBytes + overheadBytes - PREPAID_BYTES),
                HEAP_BYTE_WEIGHT * (heapBytes - PREPAID_BYTES));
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
            messageStartNanos = account.getStallClockNanos();
            isMessageFast = false;
        }
    }
}
