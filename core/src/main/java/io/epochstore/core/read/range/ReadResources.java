package io.epochstore.core.read.range;

import io.epochstore.core.api.MemoryBudget;

/** What the readers of one node share. Thread-safe. */
public final class ReadResources {
    private static final int MAX_CONCURRENT_CATCH_UPS = 512;

    /** Is charged for each buffer until a reader returns it, and for {@link #pages}. */
    final MemoryBudget budget;

    final ReadSettings settings;
    final PageCache pages;

    /** Counts catch-ups, not bytes. */
    final MemoryBudget catchUpPermits = MemoryBudget.createStandalone(MAX_CONCURRENT_CATCH_UPS);

    public ReadResources(MemoryBudget budget, ReadSettings settings) {
        this.budget = budget;
        this.settings = settings;
        this.pages = new PageCache(budget);
    }
}
