package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Reads log slots for an admitted takeover. Each read is charged before it starts, and each header stays charged. */
record LogHeaderLoader(ContainerStore store, Scheduler scheduler, TakeoverBudget.Account account) {
    /** A long header is held as the response, as its body, and as an index of about the same size. */
    private static final int LONG_HEADER_COPIES = 3;

    LogQuorum getQuorum() {
        return new LogQuorum(store, scheduler, this::readCopy);
    }

    /** Applies {@code read}, which uses {@link #getQuorum}, to {@code slots} in one round. Blocks. */
    <S> List<SlotRead<StoredLogHeader>> readSlots(List<S> slots, Function<S, Slot<StoredLogHeader>> read) {
        return mapWithinBudget(
                slots, _ -> LogReader.HEADER_READ_BYTES, slot -> SlotRead.readFrom(store, () -> read.apply(slot)));
    }

    /** Applies {@code request} to {@code inputs} in one round, during which each holds {@code sizeBytes}. Blocks. */
    <S, R> List<R> mapWithinBudget(List<S> inputs, ToLongFunction<S> sizeBytes, Function<S, R> request) {
        if (inputs.isEmpty()) {
            return List.of();
        }
        // One grant covers the round, because a task for each waiting read would itself fill the heap.
        var grantedBytes = new AtomicLong(inputs.stream().mapToLong(sizeBytes).sum());
        account.awaitGrant(grantedBytes.get(), scheduler);
        try {
            return Parallel.map(scheduler, "slot-read", Probes.MAX_CONCURRENCY, inputs, input -> {
                R result = request.apply(input);
                grantedBytes.addAndGet(-sizeBytes.applyAsLong(input));
                account.release(sizeBytes.applyAsLong(input));
                return result;
            });
        } finally {
            account.release(grantedBytes.get());
        }
    }

    private Slot<StoredLogHeader> readCopy(LogReader reader, LogKey key) {
        var grantedBytes = new AtomicLong();
        try {
            Slot<StoredLogHeader> slot = reader.readSlot(key, envelopeBytes -> {
                long bytes = (long) LONG_HEADER_COPIES * envelopeBytes;
                account.awaitGrant(bytes, scheduler);
                grantedBytes.addAndGet(bytes);
            });
            if (slot instanceof Slot.Written<StoredLogHeader> written) {
                account.retainHeader(key, written.content().header().estimateHeapBytes());
            }
            return slot;
        } finally {
            account.release(grantedBytes.get());
        }
    }
}
