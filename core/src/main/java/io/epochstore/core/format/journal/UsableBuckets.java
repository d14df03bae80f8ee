package io.epochstore.core.format.journal;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Finds out whether this process can use buckets to which it may never have sent a request. */
final class UsableBuckets {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** For a process that does not monitor its buckets, and so never finds one unreachable. */
    private static final int MAX_POLL_COUNT = 500;

    private UsableBuckets() {}

    /** Returns whether a majority of {@code buckets} are healthy or answer a GET. Blocks. */
    static boolean hasMajority(ContainerStore store, Scheduler scheduler, List<Integer> buckets) {
        int majority = buckets.size() / 2 + 1;
        if (buckets.stream().filter(store.buckets()::isHealthy).count() >= majority) {
            return true;
        }
        List<CompletableFuture<Optional<ObjectContent>>> probes = new ArrayList<>();
        for (int bucket : buckets) {
            String key = FenceKey.ofProbe(store.containerId(), bucket).format();
            probes.add(store.objects().readAsync(key, ByteRange.of(0, 1), scheduler));
            Futures.addCallback(probes.getLast(), content -> content.ifPresent(ObjectContent::close), _ -> {});
        }
        try {
            for (int pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
                int usableCount = 0;
                int pendingCount = 0;
                for (int index = 0; index < buckets.size(); index++) {
                    if (store.buckets().isReachable(buckets.get(index))) {
                        Future.State state = probes.get(index).state();
                        usableCount += state == Future.State.SUCCESS ? 1 : 0;
                        pendingCount += state == Future.State.RUNNING ? 1 : 0;
                    }
                }
                if (usableCount >= majority || usableCount + pendingCount < majority) {
                    return usableCount >= majority;
                }
                scheduler.sleep(POLL_INTERVAL);
            }
            return false;
        } finally {
            probes.forEach(probe -> probe.cancel(false));
        }
    }
}
