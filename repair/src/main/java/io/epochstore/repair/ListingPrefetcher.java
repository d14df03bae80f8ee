package io.epochstore.repair;

import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Overlaps the first pages of listings that a step makes one after another, since each takes ten times as long as a GET. Thread-safe. */
final class ListingPrefetcher extends ForwardingObjectStore {
    private final Scheduler scheduler;
    private final Map<String, CompletableFuture<ListPage>> firstPages = new ConcurrentHashMap<>();

    ListingPrefetcher(ObjectStore delegate, Scheduler scheduler) {
        super(delegate);
        this.scheduler = scheduler;
    }

    /** Runs {@code step}, whose first listing of each of {@code prefixes} may show the store as of this call. No later listing does. */
    <T> T runWithPrefetch(List<String> prefixes, Supplier<T> step) {
        prefixes.forEach(prefix ->
                firstPages.put(prefix, scheduler.fork("prefetch-listing", () -> delegate.list(prefix, null))));
        try {
            return step.get();
        } finally {
            prefixes.forEach(firstPages::remove);
        }
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        CompletableFuture<ListPage> page = cursor == null ? firstPages.remove(prefix) : null;
        return page == null ? delegate.list(prefix, cursor) : scheduler.await(page);
    }
}
