package io.epochstore.core.format.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentRule;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The rules of a container at one version. Immutable. */
public final class RuleSet {
    /** The version of a container that has never had a rule. */
    public static final long FIRST_VERSION = 1;

    public static final RuleSet EMPTY = new RuleSet(FIRST_VERSION, Map.of());

    /** The heap size of a rule and its index entries, besides its strings. */
    private static final int RULE_BYTES = 320;

    private final long version;
    private final ImmutableSortedMap<Long, SegmentRule> rulesById;
    private final ListMultimap<String, Long> idsByName;
    /** The distinct lengths of the selected names and prefixes, longest first. */
    private final List<Integer> nameLengths;

    public RuleSet(long version, Map<Long, SegmentRule> rules) {
        this.version = version;
        rulesById = ImmutableSortedMap.copyOf(rules);
        idsByName = Multimaps.index(rulesById.keySet(), id -> getRule(id).key().name());
        nameLengths = idsByName.keySet().stream()
                .map(String::length)
                .distinct()
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** Returns a number that each change increases, and that no rule's id exceeds. */
    public long getVersion() {
        return version;
    }

    public ImmutableSortedMap<Long, SegmentRule> getRulesById() {
        return rulesById;
    }

    public Optional<Long> findId(SegmentRule.Key key) {
        return idsByName.get(key.name()).stream()
                .filter(id -> getRule(id).key().equals(key))
                .findFirst();
    }

    public Optional<SegmentRule> findRule(SegmentRule.Key key) {
        return findId(key).map(this::getRule);
    }

    public Optional<SegmentRule.Hold> findHold(String segmentName) {
        if (KafkaSegments.hasCutTopicName(segmentName)) {
            // The index finds only the prefixes that the name starts with.
            return getRulesById().values().stream()
                    .filter(rule ->
                            rule instanceof SegmentRule.Hold && rule.key().selects(segmentName))
                    .map(SegmentRule.Hold.class::cast)
                    .findFirst();
        }
        return findLongestMatch(segmentName, SegmentRule.Hold.class);
    }

    public boolean isHeld(String segmentName) {
        return findHold(segmentName).isPresent();
    }

    public RetentionPolicy getDefaultRetention(String segmentName) {
        return findLongestMatch(segmentName, SegmentRule.Defaults.class)
                .map(SegmentRule.Defaults::retention)
                .orElse(RetentionPolicy.KEEP_ALL);
    }

    public boolean deletesEmptySegments() {
        return rulesById.values().stream()
                .anyMatch(rule -> rule instanceof SegmentRule.Defaults defaults && defaults.deletesEmptySegments());
    }

    /** Returns whether {@code segment} is to be deleted because it is sealed and empty. */
    public boolean isExpired(SegmentRow segment) {
        return segment.state() == SegmentRow.State.SEALED
                && segment.isEmpty()
                && !segment.isSuspended()
                && !segment.isImportOpen()
                && !isHeld(segment.name())
                && findLongestMatch(segment.name(), SegmentRule.Defaults.class)
                        .filter(SegmentRule.Defaults::deletesEmptySegments)
                        .isPresent();
    }

    public int estimateHeapBytes() {
        return rulesById.values().stream()
                .mapToInt(rule -> RULE_BYTES
                        + rule.key().name().length()
                        + (rule instanceof SegmentRule.Hold hold ? hold.reason().length() : 0))
                .sum();
    }

    private <R extends SegmentRule> Optional<R> findLongestMatch(String segmentName, Class<R> type) {
        return nameLengths.stream()
                .filter(length -> length <= segmentName.length())
                .flatMap(length -> idsByName.get(segmentName.substring(0, length)).stream())
                .map(this::getRule)
                .filter(rule -> type.isInstance(rule) && rule.key().selects(segmentName))
                .map(type::cast)
                .findFirst();
    }

    private SegmentRule getRule(long ruleId) {
        return requireNonNull(rulesById.get(ruleId));
    }
}
