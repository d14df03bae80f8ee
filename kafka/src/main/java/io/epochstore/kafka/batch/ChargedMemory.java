package io.epochstore.kafka.batch;

import io.epochstore.server.memory.EvictingBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.apache.kafka.common.errors.KafkaStorageException;

/** Direct memory that is charged to one account of the node's budgets. A refusal throws a retriable {@link ApiException}. Thread-safe. */
public record ChargedMemory(ByteBufAllocator allocator, EvictingBudget.Account account) {
    /** Returns an empty buffer of exactly {@code sizeBytes}, for {@link #releaseBuffer}. */
    public ByteBuf allocateBuffer(int sizeBytes) {
        chargeBytes(sizeBytes);
        return allocator.directBuffer(sizeBytes, sizeBytes);
    }

    public void releaseBuffer(ByteBuf buffer) {
        account.release(buffer.capacity());
        buffer.release();
    }

    void chargeBytes(long sizeBytes) {
        if (!account.tryCharge(sizeBytes)) {
            throw new KafkaStorageException(account.getBudget().describeExhaustion());
        }
    }
}
