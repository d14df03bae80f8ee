package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Reads log slots for an admitted takeover. Each read is charged before it starts, and each header stays charged. */
record LogHeaderLoader(ContainerStore store, Scheduler scheduler, TakeoverBudget.Account account) {
    /** A long header is held as the response, as its body, and as an index of about the same size. */
    private static final int LONG_HEADER_COPIES = 3;

    /** Reads {@code keys} in one round. Blocks. */
    List<SlotRead<StoredLogHeader>> readSlots(List<LogKey> keys) {
        if (keys.isEmpty()) {
            return List.of();
        }
        // One grant covers the round, because a task for each waiting read would itself fill the heap.
        var grantedBytes = new AtomicLong((long) keys.size() * LogReader.HEADER_READ_BYTES);
        account.awaitGrant(grantedBytes.get(), scheduler);
        try {
            return Parallel.map(scheduler, "slot-read", Probes.MAX_CONCURRENCY, keys, key -> {
                SlotRead<StoredLogHeader> read = SlotRead.readFrom(store, () -> readSlot(key));
                grantedBytes.addAndGet(-LogReader.HEADER_READ_BYTES);
                account.release(LogReader.HEADER_READ_BYTES);
                return read;
            });
        } finally {
            account.release(grantedBytes.get());
        }
    }

    private Slot<StoredLogHeader> readSlot(LogKey key) {
        var grantedBytes = new AtomicLong();
        try {
            Slot<StoredLogHeader> slot = new LogReader(store).readSlot(key, envelopeBytes -> {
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
