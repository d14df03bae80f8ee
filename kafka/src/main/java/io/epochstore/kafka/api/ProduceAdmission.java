package io.epochstore.kafka.api;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.kafka.partition.BatchMemory;
import io.epochstore.kafka.wire.Request;
import io.epochstore.runtime.Futures;
import io.epochstore.server.memory.EvictingBudget;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ProduceRequestData;

/**
 * Makes one produce request wait for memory. A refusal would cost its producer all requests in flight and a backoff, and a resent batch
 * adds to the overload. Methods block, and thereby delay the later requests of the connection. Not thread-safe.
 */
final class ProduceAdmission {
    /** The futures and the queue entry of one batch. */
    private static final int BATCH_STATE_BYTES = 1024;

    /** About what a container charges to the append budget for an append with its attributes, besides the payload. */
    private static final int APPEND_OVERHEAD_BYTES = 14 << 10;

    /** Light tenants may overdraw the append budget by one part in this many, which is half of what a container admits. */
    private static final int OVERDRAFT_DIVISOR = 8;

    /** The client has not caused a wait, so its frames report progress this often, well within their budget's stall timeout. */
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(100);

    private final BrokerContext context;
    private final Request request;
    private boolean expectsResponse;
    private long batchCount;

    ProduceAdmission(BrokerContext context, Request request) {
        this.context = context;
        this.request = request;
    }

    /** Returns the body once its heap is charged, or empty if the client has left during the wait. Call it first, and once. */
    Optional<ProduceRequestData> admitBody() {
        Optional<ProduceRequestData> body = Optional.of(request.parseBody(ProduceRequestData::new));
        expectsResponse = body.get().acks() != 0;
        batchCount = body.get().topicData().stream()
                .mapToLong(topic -> topic.partitionData().size())
                .sum();
        MemoryBudget budget = context.produceHeap();
        String tenant = request.getSession().getTenant();
        // Smaller requests would never leave the whole budget free.
        long sizeBytes =
                Math.min(request.getHeapBytes() + batchCount * BATCH_STATE_BYTES, budget.getCapacityBytes() / 2);
        CompletableFuture<Void> grant = budget.acquire(tenant, sizeBytes);
        if (!grant.isDone()) {
            // The parsed bodies of all waiting connections would not fit the heap.
            body = Optional.empty();
            request.discardBody();
            if (!awaitGrant(grant, () -> false)) {
                return Optional.empty();
            }
        }
        Futures.addListener(request.getWorkEnd(), () -> budget.release(tenant, sizeBytes));
        request.chargeHeap(batchCount * BATCH_STATE_BYTES);
        return body.or(() -> Optional.of(request.parseBody(ProduceRequestData::new)));
    }

    /** Retains the frame, and charges the append budget until the container charges the batch itself. Throws at {@code deadline}. */
    BatchMemory reserveBatch(int sizeBytes, Deadline deadline) {
        MemoryBudget budget = context.appendBudget();
        long reservedBytes = (long) sizeBytes + APPEND_OVERHEAD_BYTES;
        boolean isLight =
                budget.staysLight(request.getSession().getTenant(), sizeBytes + batchCount * APPEND_OVERHEAD_BYTES);
        if (!(isLight && budget.tryAcquire(reservedBytes, budget.getCapacityBytes() / OVERDRAFT_DIVISOR))
                && !awaitGrant(budget.acquire(reservedBytes), deadline::isExpired)) {
            throw new TimeoutException("the append budget had no room for the batch within the request's timeout");
        }
        request.retainFrame();
        return new Reservation(budget, request, reservedBytes);
    }

    /** Returns false after withdrawing {@code grant}. A producer without acknowledgements may close its connection at any time. */
    private boolean awaitGrant(CompletableFuture<Void> grant, BooleanSupplier isExpired) {
        while (!grant.isDone()
                && !isExpired.getAsBoolean()
                && !request.getAbortion().isDone()
                && !(expectsResponse && request.getDisconnection().isDone())) {
            recordProgress(request);
            context.environment().scheduler().awaitCompletion(grant, PROGRESS_INTERVAL);
        }
        return !grant.cancel(false);
    }

    private static void recordProgress(Request request) {
        EvictingBudget.Account frames = request.getSession().requests().account();
        frames.recordTransfer(frames.getChargedBytes());
    }

    private static final class Reservation implements BatchMemory {
        private final MemoryBudget budget;
        private final Request request;
        private long reservedBytes;

        Reservation(MemoryBudget budget, Request request, long reservedBytes) {
            this.budget = budget;
            this.request = request;
            this.reservedBytes = reservedBytes;
        }

        @Override
        public void releaseBatch() {
            request.releaseFrame();
            releaseReservation();
        }

        @Override
        public long getReservedBytes() {
            return reservedBytes;
        }

        @Override
        public void recordRefusal() {
            recordProgress(request);
            releaseReservation();
        }

        private void releaseReservation() {
            if (reservedBytes > 0) {
                budget.release(reservedBytes);
                reservedBytes = 0;
            }
        }
    }
}
