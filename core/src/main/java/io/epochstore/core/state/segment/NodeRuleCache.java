package io.epochstore.core.state.segment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.RuleStore;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.runtime.Scheduler;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Holds the decoded rules of a node's containers, and evicts the least recently used set. Thread-safe.
 *
 * <p>Every container stores every prefix rule, so the sets share those. A user of a set must not retain it while it waits.
 */
public final class NodeRuleCache {
    /** The heap of a rule with the longest strings while its set is decoded. */
    private static final int LOADING_RULE_BYTES = 1280;

    /** Further prefix rules count towards each set that has them. */
    private static final int MAX_SHARED_RULE_COUNT = 2 * RuleStore.MAX_RULE_COUNT;

    private record Key(long epochSerial, long version) {}

    private final long capacityBytes;
    private final MemoryBudget loadBudget;
    /** Permits one load beyond {@link #loadBudget}, of a container whose blocks a probe has just read. */
    private final MemoryBudget reservePermit = MemoryBudget.createStandalone(1);

    private final AtomicLong nextEpochSerial = new AtomicLong();

    @GuardedBy("this")
    private final SequencedMap<Key, RuleSet> sets = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    @GuardedBy("sharedRules")
    private final Map<SegmentRule, WeakReference<SegmentRule>> sharedRules = new WeakHashMap<>();

    private final AtomicLong cachedBytes = new AtomicLong();

    /** The cached sets take at most {@code capacityBytes}, and those that are loading at most as much again, plus one set. */
    public NodeRuleCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        loadBudget = MemoryBudget.createStandalone(Math.max(1, capacityBytes));
    }

    /** Returns the heap of the cached sets. */
    public long getUsedBytes() {
        return cachedBytes.get();
    }

    /** Returns the part of the cache for one epoch, whose tasks run on {@code scheduler}. */
    public EpochRules openEpoch(Scheduler scheduler) {
        return new EpochRules(nextEpochSerial.getAndIncrement(), scheduler);
    }

    private synchronized Optional<RuleSet> findSet(Key key) {
        return Optional.ofNullable(sets.get(key));
    }

    private synchronized void putSet(Key key, RuleSet rules) {
        if (sets.putIfAbsent(key, rules) == null) {
            cachedBytes.addAndGet(rules.estimateHeapBytes());
        }
        while (cachedBytes.get() > capacityBytes) {
            removeSet(sets.firstEntry().getKey());
        }
    }

    private synchronized void removeSet(Key key) {
        RuleSet removed = sets.remove(key);
        if (removed != null) {
            cachedBytes.addAndGet(-removed.estimateHeapBytes());
        }
    }

    private Optional<SegmentRule> findSharedCopy(SegmentRule rule) {
        if (!rule.key().isPrefix()) {
            return Optional.empty();
        }
        synchronized (sharedRules) {
            Optional<SegmentRule> copy =
                    Optional.ofNullable(sharedRules.get(rule)).map(WeakReference::get);
            if (copy.isPresent() || sharedRules.size() >= MAX_SHARED_RULE_COUNT) {
                return copy;
            }
            sharedRules.put(rule, new WeakReference<>(rule));
            return Optional.of(rule);
        }
    }

    /** The rules of one epoch, in which a version identifies a set, committed or not. Thread-safe. */
    public final class EpochRules {
        private final long serial;
        private final Scheduler scheduler;
        private final MemoryBudget probePermit = MemoryBudget.createStandalone(1);

        private EpochRules(long serial, Scheduler scheduler) {
            this.serial = serial;
            this.scheduler = scheduler;
        }

        public Optional<RuleSet> findRules(long version) {
            return version == RuleSet.FIRST_VERSION ? Optional.of(RuleSet.EMPTY) : findSet(new Key(serial, version));
        }

        /** Caches {@code rules}, and returns an equal set that shares its prefix rules. */
        public RuleSet addRules(RuleSet rules) {
            var shared = new RuleSet(rules.getVersion(), rules.getRulesById(), NodeRuleCache.this::findSharedCopy);
            putSet(new Key(serial, rules.getVersion()), shared);
            return shared;
        }

        public void removeRules(long version) {
            removeSet(new Key(serial, version));
        }

        /**
         * Returns the result of {@code query} for the rules of {@code snapshot}. Blocks, also until there is memory to load them.
         * Other loads wait while {@code query} runs, so it must not wait for the store.
         *
         * <p>Loads of unavailable tables can hold the whole budget. A load that waits for it therefore probes its own blocks
         * meanwhile, and may use the reserve once it has read them all.
         */
        public <T> T readRules(Snapshot snapshot, Function<RuleSet, T> query) {
            long version = snapshot.loadRulesVersion();
            Optional<RuleSet> cached = findRules(version);
            if (cached.isPresent()) {
                return query.apply(cached.get());
            }
            // Each rule has raised the version.
            long chargeBytes = Math.min(version, RuleStore.MAX_RULE_COUNT) * LOADING_RULE_BYTES;
            Supplier<T> load = () -> query.apply(findRules(version).orElseGet(() -> addRules(snapshot.loadRules())));
            CompletableFuture<Void> charge = loadBudget.acquire(chargeBytes);
            try {
                if (!charge.isDone() && awaitPermitUnlessCharged(probePermit, charge)) {
                    try {
                        snapshot.tables()
                                .probeRules(() ->
                                        charge.isDone() || findRules(version).isPresent());
                        if (awaitPermitUnlessCharged(reservePermit, charge)) {
                            try {
                                return load.get();
                            } finally {
                                reservePermit.release(1);
                            }
                        }
                    } finally {
                        probePermit.release(1);
                    }
                }
                scheduler.awaitCompletion(charge);
                return load.get();
            } finally {
                loadBudget.release(charge.cancel(false) ? 0 : chargeBytes);
            }
        }

        /** Blocks until {@code charge} is complete, or the caller holds one of {@code permits}. Returns true in the latter case. */
        private boolean awaitPermitUnlessCharged(MemoryBudget permits, CompletableFuture<Void> charge) {
            CompletableFuture<Void> permit = permits.acquire(1);
            boolean keepsPermit = false;
            try {
                scheduler.awaitCompletion(CompletableFuture.anyOf(permit, charge));
                keepsPermit = !charge.isDone();
                return keepsPermit;
            } finally {
                if (!keepsPermit) {
                    permits.release(permit.cancel(false) ? 0 : 1);
                }
            }
        }
    }
}
