package io.epochstore.core.read.range;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets the small reads of a node share GETs. A pack or log chunk holds a few kilobytes of each of thousands of segments, whose
 * consumers tend to read together. Thread-safe.
 *
 * <p>A miss fetches only its own range, unless {@link PageAdmission} lets it load the page. Objects are immutable, and readers
 * verify what they get, so a page is never stale.
 */
final class PageCache {
    private static final int PAGE_BYTES = 1 << 20;

    /** A page includes this much of the next one, so that a range which starts in it lies within it. */
    private static final int MAX_RANGE_BYTES = 128 << 10;

    private static final int LOAD_BYTES = PAGE_BYTES + MAX_RANGE_BYTES;

    /** Consumers resubscribe in any order, so all pages of their lag may be in use at once. */
    private static final double MAX_BUDGET_FRACTION = 2.0 / 3;

    /** The least charge of a page, which bounds the number of entries on the heap. */
    private static final int MIN_CHARGE_BYTES = 16 << 10;

    private static final Duration LIFETIME = Duration.ofSeconds(8);
    private static final String TENANT = "page cache";

    /** Any tenant may wait for a load, so it must not queue behind the other requests of the one that started it. */
    private static final RequestTag LOAD_TAG = new RequestTag(RequestClass.QUERY, TENANT);

    private record PageId(View view, String key, long index) {}

    /** Its fields are guarded by the cache. */
    private static final class Page {
        final CompletableFuture<Void> loadEnded = new CompletableFuture<>();

        /** Null unless the load has found the object. */
        @Nullable
        ObjectContent content;

        long chargedBytes = LOAD_BYTES;

        /** The cache's own reference, and one for each read in progress. */
        int referenceCount = 2;
    }

    private final MemoryBudget budget;

    /** Least recently used first. */
    @GuardedBy("this")
    private final SequencedMap<PageId, Page> pages = new LinkedHashMap<>();

    @GuardedBy("this")
    private final PageAdmission<PageId> admission = new PageAdmission<>(LOAD_BYTES, LIFETIME);

    @GuardedBy("this")
    private long cachedBytes;

    PageCache(MemoryBudget budget) {
        this.budget = budget;
    }

    View openView(ObjectStore store, Environment environment, SerialExecutor timers) {
        return new View(store, environment, timers);
    }

    private synchronized @Nullable Page retainPage(PageId id, int length) {
        Page page = pages.get(id);
        if (page != null) {
            page.referenceCount++;
            pages.putLast(id, page);
            admission.recordHit(length);
        }
        return page;
    }

    private synchronized boolean recordMiss(PageId id, int length, long nowNanos) {
        return admission.recordMiss(id, length, nowNanos);
    }

    /** Returns a retained page that the caller must load, or null if the page exists or the budget refuses it. */
    private synchronized @Nullable Page tryAddPage(PageId id) {
        if (id.view().closed
                || pages.containsKey(id)
                || isFull()
                || !budget.tryAcquire(TENANT, LOAD_BYTES, MemoryBudget.Urgency.BULK)) {
            return null;
        }
        var page = new Page();
        pages.put(id, page);
        cachedBytes += LOAD_BYTES;
        admission.recordLoad(id);
        return page;
    }

    @GuardedBy("this")
    private boolean isFull() {
        return cachedBytes + LOAD_BYTES > (long) (MAX_BUDGET_FRACTION * budget.getCapacityBytes());
    }

    /** Returns the part of the page's charge that it does not need. */
    private synchronized long setContent(PageId id, Page page, ObjectContent content) {
        page.content = content;
        page.chargedBytes = Math.max(content.bytes().readableBytes(), MIN_CHARGE_BYTES);
        long excessBytes = LOAD_BYTES - page.chargedBytes;
        admission.recordUnfetchedBytes(excessBytes);
        if (page.equals(pages.get(id))) {
            cachedBytes -= excessBytes;
        }
        return excessBytes;
    }

    private void evictUntilNotFull() {
        evictPages((_, page) -> {
            synchronized (this) {
                return page.referenceCount == 1 && isFull();
            }
        });
    }

    private void evictPages(BiPredicate<PageId, Page> condition) {
        List<Page> evicted = new ArrayList<>();
        synchronized (this) {
            for (var entries = pages.entrySet().iterator(); entries.hasNext(); ) {
                Map.Entry<PageId, Page> entry = entries.next();
                Page page = entry.getValue();
                if (condition.test(entry.getKey(), page)) {
                    entries.remove();
                    cachedBytes -= page.chargedBytes;
                    evicted.add(page);
                }
            }
        }
        evicted.forEach(this::releasePage);
    }

    /** Resumes the budget's waiters, so the monitor must not be held. */
    private void releasePage(Page page) {
        synchronized (this) {
            if (--page.referenceCount > 0) {
                return;
            }
        }
        if (page.content != null) {
            page.content.close();
        }
        budget.release(TENANT, page.chargedBytes);
    }

    /** One epoch's store, whose small reads use the cache. */
    final class View extends ForwardingObjectStore {
        private final Environment environment;
        private final SerialExecutor timers;
        private volatile boolean closed;

        private View(ObjectStore store, Environment environment, SerialExecutor timers) {
            super(store);
            this.environment = environment;
            this.timers = timers;
        }

        /**
         * A read whose shared GET fails or finds nothing makes its own, so only content is shared. A segment chunk is not cached,
         * since other readers rarely need its pages.
         */
        @Override
        public Optional<ObjectContent> read(String key, ByteRange range) {
            if (range instanceof ByteRange.Bounded(long offset, int length)
                    && length <= MAX_RANGE_BYTES
                    && !SegmentChunkKey.isSegmentChunk(key)) {
                var id = new PageId(this, key, offset / PAGE_BYTES);
                Page page = retainPage(id, length);
                if (page == null && recordMiss(id, length, environment.clock().nanoTime())) {
                    evictUntilNotFull();
                    Page added = tryAddPage(id);
                    if (added != null) {
                        return loadPage(id, added, range);
                    }
                    page = retainPage(id, length);
                }
                Optional<ObjectContent> content = page == null ? Optional.empty() : awaitPage(page, range);
                if (content.isPresent()) {
                    return content;
                }
            }
            return delegate.read(key, range);
        }

        /** Bypasses the cache, so that the caller can cancel the request. */
        @Override
        public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
            return delegate.readAsync(key, range, scheduler);
        }

        /** Evicts the pages of this view, as after a response that failed its verification. */
        void invalidate() {
            evictPages((id, _) -> id.view().equals(this));
        }

        void close() {
            closed = true;
            invalidate();
            synchronized (PageCache.this) {
                admission.removeCandidates(id -> id.view().equals(this));
            }
        }

        private Optional<ObjectContent> loadPage(PageId id, Page page, ByteRange range) {
            Runnable eviction = () -> evictPages((_, other) -> other.equals(page));
            try {
                LOAD_TAG.call(() -> delegate.read(id.key(), ByteRange.of(id.index() * PAGE_BYTES, LOAD_BYTES)))
                        .ifPresent(content -> budget.release(TENANT, setContent(id, page, content)));
                return copyRange(page, range);
            } finally {
                if (page.content == null) {
                    eviction.run();
                } else {
                    var _ = timers.schedule(LIFETIME, eviction);
                }
                page.loadEnded.complete(null);
                releasePage(page);
            }
        }

        private Optional<ObjectContent> awaitPage(Page page, ByteRange range) {
            try {
                TaskScope.getBoundOr(environment.scheduler()).awaitCompletion(page.loadEnded);
                return copyRange(page, range);
            } finally {
                releasePage(page);
            }
        }

        /** A slice would keep the page in memory after its eviction, uncharged. */
        private static Optional<ObjectContent> copyRange(Page page, ByteRange range) {
            ObjectContent content = page.content;
            if (content == null) {
                return Optional.empty();
            }
            long startOffset = range.getStartOffset(content.objectSize());
            int length = (int) (range.getEndOffset(content.objectSize()) - startOffset);
            ByteBuf bytes = content.bytes();
            int index = bytes.readerIndex() + (int) (startOffset % PAGE_BYTES);
            ByteBuf copy = length == 0
                    ? Unpooled.EMPTY_BUFFER
                    : bytes.alloc().buffer(length).writeBytes(bytes, index, length);
            return Optional.of(new ObjectContent(copy, content.objectSize(), content.creationTimeMillis()));
        }
    }
}
