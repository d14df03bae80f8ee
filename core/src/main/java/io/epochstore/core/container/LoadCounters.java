package io.epochstore.core.container;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.format.log.LogHeader;
import java.util.concurrent.atomic.AtomicLong;

/** The cumulative load of a container instance, over all its epochs. Thread-safe. */
record LoadCounters(AtomicLong appendCount, AtomicLong appendedBytes, AtomicLong readBytes) {
    LoadCounters() {
        this(new AtomicLong(), new AtomicLong(), new AtomicLong());
    }

    void recordCommit(LogHeader header) {
        appendCount.addAndGet(header.getAppendCount());
        appendedBytes.addAndGet(header.getPayloadBytes());
    }

    ContainerStatus.Load toLoad() {
        return new ContainerStatus.Load(appendCount.get(), appendedBytes.get(), readBytes.get());
    }
}
