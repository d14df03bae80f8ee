package io.epochstore.core.maintenance.retention;

import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.maintenance.job.MaintenanceHost;
import io.epochstore.core.state.segment.NodeRuleCache;
import io.epochstore.core.state.segment.Snapshot;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Evaluates the checkpointed rules without retaining them. The state machine checks them again, so outdated ones remove nothing.
 * Confined to retention's task; methods block.
 */
final class RetentionRules {
    private final MaintenanceHost host;
    private final NodeRuleCache.EpochRules cache;

    /** The version of the rules from which {@link #deletesEmptySegments} was computed. */
    private long version = RuleSet.FIRST_VERSION;

    private boolean deletesEmptySegments;

    RetentionRules(MaintenanceHost host, NodeRuleCache.EpochRules cache) {
        this.host = host;
        this.cache = cache;
    }

    /** Returns those of {@code candidates} for which {@code isSelected} holds. */
    <T> List<T> selectCandidates(List<T> candidates, BiPredicate<RuleSet, T> isSelected) {
        return candidates.isEmpty()
                ? candidates
                : host.readDurable(durable -> cache.readRules(
                        toSnapshot(durable.metadata()),
                        rules -> candidates.stream()
                                .filter(candidate -> isSelected.test(rules, candidate))
                                .toList()));
    }

    /** Reads the rules only after they have changed. */
    boolean deletesEmptySegments() {
        return host.readDurable(durable -> {
            Snapshot snapshot = toSnapshot(durable.metadata());
            long storedVersion = snapshot.loadRulesVersion();
            if (storedVersion != version) {
                deletesEmptySegments = cache.readRules(snapshot, RuleSet::deletesEmptySegments);
                version = storedVersion;
            }
            return deletesEmptySegments;
        });
    }

    private static Snapshot toSnapshot(MetadataView tables) {
        return new Snapshot(tables, List.of());
    }
}
