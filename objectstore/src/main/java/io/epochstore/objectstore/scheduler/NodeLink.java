package io.epochstore.objectstore.scheduler;

import io.epochstore.runtime.Clock;

/** What the schedulers of a node's buckets share, because their requests share its link. */
record NodeLink(TransferLimit transfers, LinkMonitor monitor, UploadPacer pacer) {
    static NodeLink create(Clock clock) {
        var monitor = new LinkMonitor();
        return new NodeLink(new TransferLimit(clock.nanoTime()), monitor, new UploadPacer(clock, monitor));
    }
}
