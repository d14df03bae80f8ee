package io.epochstore.core.container;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.format.log.LogHeader;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The cumulative load of a container instance, over all its epochs. Thread-safe. */
record LoadCounters(
        AtomicLong appendCount, AtomicLong appendedBytes, AtomicLong readBytes, AtomicLong latestCommitNanos) {
    LoadCounters() {
        this(new AtomicLong(), new AtomicLong(), new AtomicLong(), new AtomicLong());
    }

    void recordCommit(LogHeader header, long latencyNanos) {
        latestCommitNanos.set(latencyNanos);
        appendCount.addAndGet(header.getAppendCount());
        appendedBytes.addAndGet(header.getPayloadBytes());
    }

    ContainerStatus.Load toLoad() {
        return new ContainerStatus.Load(
                appendCount.get(),
                appendedBytes.get(),
                readBytes.get(),
                TimeUnit.NANOSECONDS.toMillis(latestCommitNanos.get()));
    }
}
