package io.epochstore.objectstore.scheduler;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.http.UploadCancellation;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One call of a {@link StoreSession}, and the future of its result. It takes one or more attempts.
 *
 * <p>The scheduler's lock guards the mutable fields.
 */
abstract sealed class Request<T> extends CompletableFuture<T> {
    /** What the next attempt waits for. */
    enum State {
        /** Its turn in the {@link RequestQueue}. */
        QUEUED,
        /** {@link #deadlineNanos}, at which a backoff or a hedge delay ends. */
        DELAYED,
        /** The end of a create of its session that keeps failing. Only for a {@link Permit}. */
        BLOCKED,
        /** The failure of an attempt in flight. */
        SENT,
        /** There is no next attempt. */
        FINISHED
    }

    /** With their backoff, these attempts take about 1 s. Independent errors of 30% cause them in 1 of 15,000 requests. */
    private static final int STALLED_FAILURE_COUNT = 8;

    /** Extends the timeout of a large transfer by its duration at 250 kB/s, so that a saturated link stalls nothing. */
    private static final long STALL_NANOS_PER_BYTE = 4000;

    /** A small read costs a saturated machine as much as a transfer of this size. */
    private static final long MIN_READ_COST_BYTES = 64 << 10;

    /** A socket accepts a smaller body at once. */
    private static final long MIN_ABORTED_BYTES = 256 << 10;

    final StoreSession session;
    final RequestTag tag;

    /** See {@link RequestTag#callDeferrable}. */
    final boolean isDeferrable = RequestTag.isCurrentDeferrable();

    /** The bytes to transfer, or 0 if unknown. */
    final long sizeBytes;

    State state = State.SENT;
    long sequence;
    long submitNanos;
    long deadlineNanos;

    /** The time for which attempts have been in flight, up to {@link #sendNanos}. */
    long elapsedNanos;

    /** When {@link #inFlightCount} last rose from 0. */
    long sendNanos;

    int inFlightCount;
    int failureCount;
    int transientFailureCount;

    /** The failures since {@link #backoffStartNanos}, which is the submission or the end of an outage. */
    int backoffCount;

    long backoffStartNanos;

    /** The later log PUTs of the session that have been answered while this one waits. */
    int overtakenCount;

    /** The bytes of a cancelled log PUT that its attempts in flight still retain, or 0. */
    long abandonedBytes;

    private Request(StoreSession session, RequestTag tag, long sizeBytes) {
        this.session = session;
        this.tag = tag;
        this.sizeBytes = sizeBytes;
    }

    /** Ends the retries and hedges, and aborts a large upload that is still being written. Other attempts in flight may still take effect. */
    @Override
    public final boolean cancel(boolean mayInterruptIfRunning) {
        session.scheduler.abandonRequest(this);
        session.scheduler.dispatchRequests();
        return super.cancel(mayInterruptIfRunning);
    }

    /** Returns the class in which the next attempt competes. Needs no lock. */
    final RequestClass getEffectiveClass() {
        return session.promotedClasses.contains(tag.requestClass()) ? RequestClass.PROMOTED : tag.requestClass();
    }

    /** Returns whether the store counts this request against its limit for writes. */
    final boolean isWrite() {
        return !(this instanceof Read || this instanceof Listing);
    }

    /** Returns what the request counts in the {@link TransferLimit}. */
    final long getTransferBytes() {
        return this instanceof Read ? Math.max(sizeBytes, MIN_READ_COST_BYTES) : sizeBytes;
    }

    final boolean isForAppend() {
        return tag.requestClass() == RequestClass.APPEND;
    }

    /** Returns whether appends wait for this request, either to commit or for their container to open. */
    final boolean delaysAppends() {
        return isForAppend() || tag.requestClass() == RequestClass.TAKEOVER;
    }

    final boolean isLogPut() {
        return this instanceof Create && isForAppend();
    }

    /** Counts the first answer to this log PUT for each earlier one that is unanswered. */
    final void recordOvertaking() {
        if (state != State.FINISHED) {
            for (Request<?> other : session.requests) {
                if (other.sequence >= sequence) {
                    break;
                }
                other.overtakenCount += other.isLogPut() ? 1 : 0;
            }
        }
    }

    /** See {@link StoreSession#hasStalledRequest}. */
    final boolean isStalled(long timeoutNanos, long nowNanos) {
        long totalNanos = elapsedNanos + (inFlightCount > 0 ? nowNanos - sendNanos : 0);
        return failureCount >= STALLED_FAILURE_COUNT || (totalNanos - timeoutNanos) / STALL_NANOS_PER_BYTE > sizeBytes;
    }

    /** Returns the key of a create or a read, and otherwise the empty string. */
    String getKey() {
        return "";
    }

    long getMaxAttempts() {
        return session.retries.maxAttempts();
    }

    /** Returns the number of requests as which the store counts one attempt. */
    int getCost() {
        return 1;
    }

    /**
     * Starts one attempt. Does not block.
     *
     * @param probesFirst see {@link HedgePolicy#needsProbe}
     */
    abstract CompletableFuture<T> sendAttempt(ObjectStore bucket, Scheduler scheduler, boolean probesFirst);

    /** Releases a result that the caller does not receive. */
    void discardResult(T result) {}

    /** Called once, when no attempt is in flight or will start. */
    void releaseContent() {}

    static final class Create extends Request<CreateResult> {
        private final String key;
        private final ByteBuf content;

        Create(StoreSession session, String key, ByteBuf content) {
            super(session, RequestTag.getCurrent(), content.readableBytes());
            this.key = key;
            this.content = content.retain();
        }

        @Override
        String getKey() {
            return key;
        }

        @Override
        CompletableFuture<CreateResult> sendAttempt(ObjectStore bucket, Scheduler scheduler, boolean probesFirst) {
            if (!probesFirst) {
                // An abort costs a connection, which the frequent log PUTs must not lose.
                boolean isAbortable = !isForAppend() && sizeBytes >= MIN_ABORTED_BYTES;
                return UploadCancellation.applyTo(
                        isAbortable ? this : null, () -> bucket.createAsync(key, content, scheduler));
            }
            return bucket.readAsync(key, ByteRange.of(0, 1), scheduler)
                    .exceptionallyCompose(Create::ignoreRefusal)
                    .thenCompose(firstByte -> {
                        if (firstByte.isPresent()) {
                            firstByte.get().close();
                            return bucket.syncObject(key, scheduler).thenApply(_ -> CreateResult.ALREADY_EXISTS);
                        }
                        return isDone() || session.closed
                                ? failedFuture(new CancellationException("the create of " + key + " has ended"))
                                : bucket.createAsync(key, content, scheduler);
                    });
        }

        /** A refused probe must not fail a create that the store may accept. */
        private static CompletableFuture<Optional<ObjectContent>> ignoreRefusal(Throwable failure) {
            return Futures.unwrap(failure) instanceof ObjectStoreException cause && !cause.isRetryable()
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure);
        }

        @Override
        void releaseContent() {
            content.release();
        }
    }

    static final class Read extends Request<Optional<ObjectContent>> {
        private final String key;
        private final ByteRange range;
        private final long maxAttempts;

        Read(StoreSession session, String key, ByteRange range, long maxAttempts) {
            // Bulk data is read by range. A whole object is normally a small record.
            super(
                    session,
                    RequestTag.getCurrent(),
                    range instanceof ByteRange.All
                            ? 0
                            : range.getEndOffset(Long.MAX_VALUE) - range.getStartOffset(Long.MAX_VALUE));
            this.key = key;
            this.range = range;
            this.maxAttempts = maxAttempts;
        }

        @Override
        String getKey() {
            return key;
        }

        @Override
        long getMaxAttempts() {
            return maxAttempts;
        }

        @Override
        CompletableFuture<Optional<ObjectContent>> sendAttempt(
                ObjectStore bucket, Scheduler scheduler, boolean probesFirst) {
            return bucket.readAsync(key, range, scheduler);
        }

        @Override
        void discardResult(Optional<ObjectContent> result) {
            result.ifPresent(ObjectContent::close);
        }
    }

    static final class Delete extends Request<DeleteResult> {
        private final List<String> keys;
        private int keyCount;

        Delete(StoreSession session, List<String> keys) {
            super(session, RequestTag.getCurrent(), 0);
            this.keys = keys;
            this.keyCount = keys.size();
        }

        /** Omits the keys after the first {@code maxKeyCount} from the attempt and from its result. */
        void truncateKeys(int maxKeyCount) {
            keyCount = Math.min(keyCount, maxKeyCount);
        }

        List<String> getOmittedKeys() {
            return keys.subList(keyCount, keys.size());
        }

        List<String> getSentKeys() {
            return keys.subList(0, keyCount);
        }

        @Override
        int getCost() {
            return keyCount;
        }

        @Override
        CompletableFuture<DeleteResult> sendAttempt(ObjectStore bucket, Scheduler scheduler, boolean probesFirst) {
            return scheduler.fork("delete", () -> bucket.delete(getSentKeys()));
        }
    }

    static final class Listing extends Request<ListPage> {
        private final String prefix;
        private final @Nullable String cursor;

        Listing(StoreSession session, String prefix, @Nullable String cursor) {
            super(session, RequestTag.getCurrent(), 0);
            this.prefix = prefix;
            this.cursor = cursor;
        }

        @Override
        CompletableFuture<ListPage> sendAttempt(ObjectStore bucket, Scheduler scheduler, boolean probesFirst) {
            return scheduler.fork("list", () -> bucket.list(prefix, cursor));
        }
    }

    /** Waits and pays like a log PUT, but sends nothing. See {@link ObjectStore#acquireCreatePermit}. */
    static final class Permit extends Request<Void> {
        private final String key;

        Permit(StoreSession session, String key) {
            super(session, RequestTag.DEFAULT, 0);
            this.key = key;
        }

        /** Returns whether {@code other} creates a key with the same prefix, and keeps failing. */
        boolean isBehind(Request<?> other) {
            return other.failureCount > RetrySchedule.IMMEDIATE_RETRY_COUNT
                    && other instanceof Create
                    && other.getKey().regionMatches(0, key, 0, key.lastIndexOf('/') + 1);
        }

        @Override
        CompletableFuture<Void> sendAttempt(ObjectStore bucket, Scheduler scheduler, boolean probesFirst) {
            return completedFuture(null);
        }
    }
}
