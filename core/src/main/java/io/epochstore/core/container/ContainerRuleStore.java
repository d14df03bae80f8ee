package io.epochstore.core.container;

import io.epochstore.core.api.RuleStore;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.write.command.ChangeRulesCommand;
import io.epochstore.runtime.Futures;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Translates each call about rules into a command or a query of {@code container}. */
record ContainerRuleStore(SegmentContainer container) implements RuleStore {
    @Override
    public CompletableFuture<Void> changeRules(
            List<SegmentRule> rules, List<SegmentRule.Key> removedKeys, OptionalLong expectedVersion) {
        return completeWith(container.submitCommand(new ChangeRulesCommand(rules, removedKeys, expectedVersion)));
    }

    @Override
    public CompletableFuture<List<SegmentRule>> listRules() {
        return container.submitQuery(queries -> queries.listRules(container.scope()));
    }

    @Override
    public CompletableFuture<SegmentInfo> createSegmentWithDefaults(
            String name, long creationToken, OptionalLong expectedVersion) {
        return container.submitCreation(name, /* retention= */ null, creationToken, expectedVersion);
    }

    /** Unlike a dependent stage, the result fails with the cause itself. */
    static CompletableFuture<Void> completeWith(CompletableFuture<?> source) {
        var result = new CompletableFuture<Void>();
        Futures.addCallback(source, _ -> result.complete(null), result::completeExceptionally);
        return result;
    }
}
