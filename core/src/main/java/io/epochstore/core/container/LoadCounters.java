package io.epochstore.core.container;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.log.LogHeader;
import io.epochstore.core.log.LogOperation;
import io.epochstore.core.log.SegmentOperations;
import java.util.concurrent.atomic.AtomicLong;

/** The cumulative load of a container instance, over all its epochs. Thread-safe. */
record LoadCounters(AtomicLong appendCount, AtomicLong appendedBytes, AtomicLong readBytes) {
    LoadCounters() {
        this(new AtomicLong(), new AtomicLong(), new AtomicLong());
    }

    void recordCommit(LogHeader header) {
        long count = 0;
        long bytes = 0;
        for (SegmentOperations section : header.segments()) {
            bytes += section.payloadLength();
            for (LogOperation operation : section.operations()) {
                count += operation instanceof LogOperation.AppendData ? 1 : 0;
            }
        }
        appendCount.addAndGet(count);
        appendedBytes.addAndGet(bytes);
    }

    ContainerStatus.Load toLoad() {
        return new ContainerStatus.Load(appendCount.get(), appendedBytes.get(), readBytes.get());
    }
}
