package io.epochstore.core.format.journal;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * The markers by which a contender tells a run of lost journal records from the journal's end. Marker {@code k} precedes the commit
 * of record {@code k * INTERVAL}.
 *
 * <p>With marker {@code k}, the owner repeats those whose index is {@code k} rounded down to a multiple of a power of two. A
 * contender reads those whose index is its own rounded up. These sets intersect, so the loss of all earlier markers hides nothing.
 */
public final class JournalProgress {
    /** Also the number of slots that a contender reads above a free one. */
    public static final int INTERVAL = 8;

    private static final long MAX_STRIDE = Format.MAX_JOURNAL_RECORDS / INTERVAL;

    private JournalProgress() {}

    /** Creates the markers, if any, that must exist before {@code version} takes effect. Its predecessor must have committed. */
    static CompletableFuture<Void> createMarkers(ContainerStore store, Scheduler scheduler, JournalState version) {
        if (version.offset() % INTERVAL == 0) {
            long index = version.offset() / INTERVAL;
            List<ProgressKey> keys = toKeys(version, streamStrides().map(stride -> index - index % stride));
            return CompletableFuture.allOf(keys.stream()
                    .map(key -> scheduler.fork(
                            "progress-write",
                            () -> store.createObject(key, Envelope.encode(store.clusterId(), key, new byte[0]))))
                    .toArray(CompletableFuture<?>[]::new));
        }
        return CompletableFuture.allOf();
    }

    /**
     * Returns an offset above {@code endOffset} below which the journal of {@code version} must be complete, or 0 if no marker
     * shows one. The record before a marker is not required, since nothing depends on the last record. Blocks.
     */
    public static long findRequiredEnd(
            ContainerStore store, Scheduler scheduler, JournalState version, long endOffset) {
        long index = (endOffset + 1) / INTERVAL + 1;
        List<ProgressKey> keys = toKeys(version, streamStrides().map(stride -> Math.ceilDiv(index, stride) * stride));
        return Parallel.map(
                        scheduler,
                        "progress-read",
                        keys.size(),
                        keys,
                        key -> store.objects().exists(key.format()) ? key.offset() * INTERVAL - 1 : 0)
                .stream()
                .reduce(0L, Math::max);
    }

    private static LongStream streamStrides() {
        return LongStream.iterate(1, stride -> stride < MAX_STRIDE, stride -> 2 * stride);
    }

    private static List<ProgressKey> toKeys(JournalState version, LongStream indexes) {
        return indexes.filter(index -> index > 0)
                .distinct()
                .mapToObj(version::getProgressKey)
                .toList();
    }
}
