package io.epochstore.core.api;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The holds and prefix defaults of one container. Thread-safe and non-blocking. */
public interface RuleStore {
    int MAX_RULE_COUNT = 4096;
    int MAX_CHANGE_COUNT = 256;

    /**
     * Atomically removes the rules of {@code removedKeys}, and adds or replaces {@code rules}. They apply to every later request.
     *
     * @param expectedVersion refuses a delayed copy of an earlier request. An outdated version succeeds only if nothing would
     *     change, and otherwise fails with {@link ErrorCode#VERSION_MISMATCH}. Version 0 always fails
     */
    CompletableFuture<Void> changeRules(
            List<SegmentRule> rules, List<SegmentRule.Key> removedKeys, OptionalLong expectedVersion);

    /** Returns the rules, oldest first. */
    CompletableFuture<List<SegmentRule>> listRules();

    /** Like {@link SegmentStore#createSegment}, with the default retention policy of {@code name}. */
    CompletableFuture<SegmentInfo> createSegmentWithDefaults(
            String name, long creationToken, OptionalLong expectedVersion);
}
