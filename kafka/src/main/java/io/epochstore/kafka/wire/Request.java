package io.epochstore.kafka.wire;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.runtime.Futures;
import io.epochstore.server.listener.AuditLog;
import io.epochstore.server.security.Permission;
import io.netty.buffer.ByteBuf;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.jspecify.annotations.Nullable;

/** One request of an authenticated connection, with the memory that it holds until its response is sent. Thread-safe. */
public final class Request {
    /** The stack of a task that blocks. */
    public static final int TASK_BYTES = 8 << 10;

    /** Charges are rounded up by this much, so that most fields do not touch the shared budget. */
    private static final int HEAP_STEP_BYTES = 2 << 10;

    private static final int MAX_AUDITED_LENGTH = 2048;

    private final RequestPrefix prefix;
    private final Session session;
    private final ByteBuf frame;
    private final ClientLibrary library;
    private final OptionalLong previousResponseNanos;
    private final CompletableFuture<Void> abortion = new CompletableFuture<>();
    private final CompletableFuture<Void> disconnection = new CompletableFuture<>();
    private final AtomicInteger frameUseCount = new AtomicInteger(1);
    private final AtomicBoolean initialFrameUseEnded = new AtomicBoolean();
    private final AtomicInteger heapUseCount = new AtomicInteger(1);
    private final CompletableFuture<Void> workEnd = new CompletableFuture<>();
    private final Queue<Runnable> releaseActions = new ConcurrentLinkedQueue<>();

    private volatile RequestReader reader;
    private volatile long heapBytesBeforeBody;

    // Guarded by this.
    private long usedHeapBytes;
    private long chargedHeapBytes;

    /** Takes ownership of {@code frame}, which is charged to the session's requests. */
    Request(
            RequestPrefix prefix,
            ByteBuf frame,
            Session session,
            ClientLibrary library,
            OptionalLong previousResponseNanos) {
        this.library = library;
        this.previousResponseNanos = previousResponseNanos;
        this.prefix = prefix;
        this.frame = frame;
        this.session = session;
        this.reader = new RequestReader(frame, this::chargeHeap);
    }

    public SupportedApi getApi() {
        return prefix.api();
    }

    public int getSizeBytes() {
        return prefix.sizeBytes();
    }

    public short getVersion() {
        return prefix.version();
    }

    /** Returns the name that the client has given itself. Valid after {@link #parseBody}. */
    public String getClientId() {
        return reader.getClientId();
    }

    /** Returns when the connection had last sent a response at the arrival of this request. */
    public OptionalLong getPreviousResponseNanos() {
        return previousResponseNanos;
    }

    public ClientLibrary getLibrary() {
        return library;
    }

    public Session getSession() {
        return session;
    }

    /** Parses the body with the constructor of its message class. Call it once, or again after {@link #discardBody}. */
    public <T extends ApiMessage> T parseBody(BiFunction<Readable, Short, T> parser) {
        heapBytesBeforeBody = getHeapBytes();
        T body = prefix.parseBody(reader, parser);
        if (getApi() == SupportedApi.FETCH) {
            // The frame of a long poll would count as stalled, and any producer that finds the budget full would evict
            // it.
            releaseInitialFrameUse();
        }
        return body;
    }

    /** Releases the heap of the parsed body, to which the caller must keep no reference. */
    public void discardBody() {
        reader = new RequestReader(frame, this::chargeHeap);
        releaseHeap();
        chargeHeap(heapBytesBeforeBody);
    }

    /** Returns the bytes of a field of the body. They are valid until the handler returns, or while it retains the frame. */
    public ByteBuf getRecordBytes(@Nullable BaseRecords records) {
        return reader.getRecordSlice(records);
    }

    /** Keeps the frame and its charge after the handler has returned, until {@link #releaseFrame}. */
    public void retainFrame() {
        frameUseCount.incrementAndGet();
    }

    public void releaseFrame() {
        if (frameUseCount.decrementAndGet() == 0) {
            session.requests().releaseBuffer(frame);
        }
    }

    /** Ends the handler's use of the frame. Idempotent. */
    void releaseInitialFrameUse() {
        if (!initialFrameUseEnded.getAndSet(true)) {
            releaseFrame();
        }
    }

    /** Completes when a budget has evicted the connection. A request that waits must then free its memory. */
    public CompletableFuture<Void> getAbortion() {
        return abortion;
    }

    /** Completes when the connection has closed, after which no response can be sent. */
    public CompletableFuture<Void> getDisconnection() {
        return disconnection;
    }

    /** Charges heap until {@link #getWorkEnd}, or throws to close the connection. */
    public synchronized void chargeHeap(long bytes) {
        usedHeapBytes += bytes;
        if (usedHeapBytes > chargedHeapBytes) {
            long stepBytes = usedHeapBytes - chargedHeapBytes + HEAP_STEP_BYTES;
            if (!session.memory().tryChargeWork(stepBytes)) {
                throw new ProtocolViolationException(session.memory().describeRefusal());
            }
            chargedHeapBytes += stepBytes;
        }
    }

    public synchronized long getHeapBytes() {
        return usedHeapBytes;
    }

    /**
     * Runs {@code wait}, whose duration the client has chosen, unless the budget for calls is too full. The request's heap is
     * meanwhile charged as spare memory, so that waiting requests cannot exclude the work of others.
     */
    public void waitIfMemoryPermits(Runnable wait) {
        long bytes = releaseHeap();
        boolean isPermitted = session.waitingHeap().tryChargeSpare(bytes);
        try {
            if (isPermitted) {
                wait.run();
            }
        } finally {
            session.waitingHeap().release(isPermitted ? bytes : 0);
        }
        chargeHeap(bytes);
    }

    /** Keeps the heap charged until {@code operation} ends, even if a timeout or a disconnection ends the handler first. */
    public void retainHeapUntil(CompletableFuture<?> operation) {
        heapUseCount.incrementAndGet();
        Futures.addListener(operation, this::endHeapUse);
    }

    /** Completes when the response is encoded or dropped, and the operations of {@link #retainHeapUntil} have ended. */
    public CompletableFuture<Void> getWorkEnd() {
        return workEnd;
    }

    /** The connection calls it once, for the handler. */
    void endHeapUse() {
        if (heapUseCount.decrementAndGet() == 0) {
            releaseHeap();
            workEnd.complete(null);
        }
    }

    /** Releases the charges of {@link #chargeHeap}, and returns their sum. */
    @CanIgnoreReturnValue
    public synchronized long releaseHeap() {
        long bytes = usedHeapBytes;
        session.memory().releaseWork(chargedHeapBytes);
        usedHeapBytes = 0;
        chargedHeapBytes = 0;
        return bytes;
    }

    /** Runs {@code action} when the response has been sent or dropped. */
    public void addReleaseAction(Runnable action) {
        releaseActions.add(action);
    }

    /** Returns whether the caller has {@code permission} on the segments whose names start with {@code namePrefix}. */
    public boolean hasPermission(Permission permission, String namePrefix) {
        return session.caller().getScope(permission).contains(namePrefix);
    }

    /** Runs a permitted {@code change} between its two lines of the audit log. {@code item} is its part of the request. */
    @CanIgnoreReturnValue
    public <T> T runAudited(Object item, Supplier<T> change) {
        AuditLog.Call call = recordAuditedCall(item);
        try {
            T result = change.get();
            call.recordResult("OK");
            return result;
        } catch (RuntimeException failure) {
            call.recordResult(describeFailure(failure));
            throw failure;
        }
    }

    /** Like {@link #runAudited}, for a change that does not block. */
    public <T> CompletableFuture<T> startAudited(Object item, Supplier<CompletableFuture<T>> change) {
        AuditLog.Call call = recordAuditedCall(item);
        return change.get()
                .whenComplete((_, failure) ->
                        call.recordResult(failure == null ? "OK" : describeFailure(Futures.unwrap(failure))));
    }

    private AuditLog.Call recordAuditedCall(Object item) {
        return session.auditLog()
                .recordCall(
                        "Kafka/" + getApi().getName(),
                        AuditLog.quoteText(Ascii.truncate(item.toString(), MAX_AUDITED_LENGTH, "...")));
    }

    private static String describeFailure(Throwable failure) {
        return "FAILED " + AuditLog.quoteText(String.valueOf(failure.getMessage()));
    }

    public void recordDenial() {
        session.denialRecorder().accept("Kafka " + getApi().getName());
    }

    /** The result borrows buffers that are valid until {@link #close}. */
    ByteBuf encodeResponse(ApiMessage body) {
        return prefix.encodeResponse(body, sizeBytes -> {
            ByteBuf buffer = session.responses().allocateBuffer(sizeBytes);
            addReleaseAction(() -> session.responses().releaseBuffer(buffer));
            return buffer;
        });
    }

    /** Call it once, after the handler's result is complete. */
    void close() {
        releaseActions.forEach(Runnable::run);
    }
}
