package io.epochstore.core.read.range;

import io.epochstore.core.api.MemoryBudget;

/** What the readers of one node share. Thread-safe. */
public final class ReadResources {
    private static final int MAX_CONCURRENT_CATCH_UPS = 512;
    private static final int MAX_PREFIX_BACKLOGS = 4096;

    /** Is charged for each buffer until a reader returns it, and for {@link #pages}. */
    final MemoryBudget budget;

    final ReadSettings settings;
    final PageCache pages;

    /** Counts catch-ups, not bytes. */
    final MemoryBudget catchUpPermits = MemoryBudget.createStandalone(MAX_CONCURRENT_CATCH_UPS);

    /** Counts the prefix subscriptions that read a container's backlog, or wait to. Each takes about 2 KB of the heap. */
    final MemoryBudget backlogPermits = MemoryBudget.createStandalone(MAX_PREFIX_BACKLOGS);

    public ReadResources(MemoryBudget budget, ReadSettings settings) {
        this.budget = budget;
        this.settings = settings;
        this.pages = new PageCache(budget);
    }
}
