package io.epochstore.server.listener;

import io.epochstore.core.api.MemoryBudget;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;

/** Bounds the bytes of partly received requests over all of a node's calls. Thread-safe. */
final class PartialRequestLimiter extends ServerStreamTracer.Factory {
    /** This much of each request is free, so that heartbeats and handoffs proceed when the budget is exhausted. */
    private static final int UNCHARGED_BYTES = 16 << 10;

    private final MemoryBudget budget;

    PartialRequestLimiter(long capacityBytes) {
        this.budget = MemoryBudget.createStandalone(capacityBytes);
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
        return new CallTracer();
    }

    private final class CallTracer extends ServerStreamTracer {
        // Guarded by this.
        private long receivedBytes;
        private long chargedBytes;
        private boolean closed;

        /** Runs in gRPC's deframer, which ends the call with the status of an exception and frees its buffers. */
        @Override
        public synchronized void inboundWireSize(long bytes) {
            receivedBytes += bytes;
            if (receivedBytes <= UNCHARGED_BYTES || closed) {
                return;
            }
            if (!budget.tryAcquire(bytes, 0)) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("the node already holds " + budget.getUsedBytes()
                                + " bytes of partly received requests")
                        .asRuntimeException();
            }
            chargedBytes += bytes;
        }

        @Override
        public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
            releaseRequest();
        }

        @Override
        public synchronized void streamClosed(Status status) {
            closed = true;
            releaseRequest();
        }

        private synchronized void releaseRequest() {
            if (chargedBytes > 0) {
                budget.release(chargedBytes);
            }
            receivedBytes = 0;
            chargedBytes = 0;
        }
    }
}
