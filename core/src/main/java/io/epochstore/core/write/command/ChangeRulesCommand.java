package io.epochstore.core.write.command;

import io.epochstore.core.api.RuleStore;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.write.commit.Charges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Adds, replaces and removes rules. The result is the version of the rules afterwards. */
public final class ChangeRulesCommand extends Command<Long> {
    private final List<SegmentRule> rules;
    private final List<SegmentRule.Key> removedKeys;
    private final OptionalLong expectedVersion;

    public ChangeRulesCommand(
            List<SegmentRule> rules, List<SegmentRule.Key> removedKeys, OptionalLong expectedVersion) {
        this.rules = List.copyOf(rules);
        this.removedKeys = List.copyOf(removedKeys);
        this.expectedVersion = expectedVersion;
    }

    @Override
    protected long validate() {
        List<SegmentRule.Key> keys = Stream.concat(rules.stream().map(SegmentRule::key), removedKeys.stream())
                .toList();
        Rejections.checkAtLeast("change count", keys.size(), 1);
        Rejections.checkAtMost("change count", keys.size(), RuleStore.MAX_CHANGE_COUNT);
        for (SegmentRule.Key key : keys) {
            Rejections.checkNamePart("holdName", key.holdName());
            if (key.isPrefix()) {
                Rejections.checkNamePart("prefix", key.name());
            } else {
                Rejections.checkName(key.name());
            }
            Rejections.checkAccess(key.name(), getScope());
        }
        if (Set.copyOf(keys).size() < keys.size()) {
            throw Rejections.newInvalidArgument("the request changes one rule twice");
        }
        for (SegmentRule rule : rules) {
            if (rule instanceof SegmentRule.Hold hold) {
                Rejections.checkAtLeast(
                        "length of holdName", hold.key().holdName().length(), 1);
                Rejections.checkNamePart("reason", hold.reason());
            }
        }
        return Charges.computeForRuleChanges(rules, removedKeys.size());
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {}

    @Override
    void pinRows(CachedRows rows, long serial) {
        rows.rules.pinRules(serial);
    }

    /** A request without an effect is logged too, because only a new version refuses the delayed copies of earlier ones. */
    @Override
    Long apply(StateMachine machine, long serial) {
        RuleSet current = machine.getRules();
        long statedVersion = expectedVersion.orElse(current.getVersion());
        if (statedVersion == current.getVersion()) {
            machine.changeRules(planChanges(current), serial);
        } else if (statedVersion < RuleSet.FIRST_VERSION
                || statedVersion > current.getVersion()
                || !isApplied(current)) {
            throw Rejections.newVersionMismatch("the set of rules", statedVersion, current.getVersion());
        }
        return machine.getRules().getVersion();
    }

    private boolean isApplied(RuleSet current) {
        return removedKeys.stream().allMatch(key -> current.findId(key).isEmpty())
                && rules.stream().allMatch(rule -> current.findRule(rule.key()).equals(Optional.of(rule)));
    }

    private List<LogOperation.ChangeRule> planChanges(RuleSet current) {
        long ruleCount = (long) current.getRuleCount()
                + rules.stream()
                        .filter(rule -> current.findId(rule.key()).isEmpty())
                        .count()
                - removedKeys.stream()
                        .filter(key -> current.findId(key).isPresent())
                        .count();
        Rejections.checkAtMost(
                "the container's count of holds and prefix defaults", ruleCount, RuleStore.MAX_RULE_COUNT);
        List<LogOperation.ChangeRule> changes = new ArrayList<>();
        BiConsumer<SegmentRule.Key, Optional<SegmentRule>> addChange = (key, rule) -> {
            long version = current.getVersion() + changes.size() + 1;
            changes.add(new LogOperation.ChangeRule(version, current.findId(key).orElse(version), rule));
        };
        removedKeys.forEach(key -> addChange.accept(key, Optional.empty()));
        rules.forEach(rule -> addChange.accept(rule.key(), Optional.of(rule)));
        return changes;
    }
}
