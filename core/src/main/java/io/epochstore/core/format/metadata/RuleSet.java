package io.epochstore.core.format.metadata;

import com.google.common.base.CharMatcher;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.runtime.BinarySearch;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The rules of a container at one version. Immutable. */
public final class RuleSet {
    /** The version of a container that has never had a rule. */
    public static final long FIRST_VERSION = 1;

    public static final RuleSet EMPTY = new RuleSet(FIRST_VERSION, Map.of());

    /** The heap size of a rule, besides the characters of its strings. */
    private static final int RULE_BYTES = 160;
    /** The heap size of a rule's elements in the arrays. */
    private static final int INDEX_BYTES = Long.BYTES + Integer.BYTES;

    private static final int FIXED_BYTES = 256;

    private final long version;
    // In the order of the selected names, and then of the ids.
    private final SegmentRule[] rules;
    private final long[] ids;
    /** The distinct lengths of the selected names and prefixes, longest first. */
    private final List<Integer> nameLengths;

    private final int heapBytes;

    public RuleSet(long version, Map<Long, SegmentRule> rulesById) {
        this(version, rulesById, _ -> Optional.empty());
    }

    /** {@code findSharedCopy} may return an equal rule whose heap another holder accounts for. */
    public RuleSet(
            long version,
            Map<Long, SegmentRule> rulesById,
            Function<SegmentRule, Optional<SegmentRule>> findSharedCopy) {
        List<Map.Entry<Long, SegmentRule>> entries = rulesById.entrySet().stream()
                .sorted(Map.Entry.<Long, SegmentRule>comparingByValue(
                                Comparator.comparing(rule -> rule.key().name()))
                        .thenComparing(Map.Entry.comparingByKey()))
                .toList();
        this.version = version;
        ids = entries.stream().mapToLong(Map.Entry::getKey).toArray();
        rules = new SegmentRule[ids.length];
        int ruleBytes = 0;
        for (int index = 0; index < rules.length; index++) {
            SegmentRule rule = entries.get(index).getValue();
            Optional<SegmentRule> sharedCopy = findSharedCopy.apply(rule);
            rules[index] = sharedCopy.orElse(rule);
            ruleBytes += INDEX_BYTES + (sharedCopy.isPresent() ? 0 : estimateHeapBytes(rule));
        }
        heapBytes = FIXED_BYTES + ruleBytes;
        nameLengths = Arrays.stream(rules)
                .map(rule -> rule.key().name().length())
                .distinct()
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** Returns a number that each change increases, and that no rule's id exceeds. */
    public long getVersion() {
        return version;
    }

    public int getRuleCount() {
        return rules.length;
    }

    /** Returns a copy. */
    public NavigableMap<Long, SegmentRule> getRulesById() {
        NavigableMap<Long, SegmentRule> rulesById = new TreeMap<>();
        for (int index = 0; index < rules.length; index++) {
            rulesById.put(ids[index], rules[index]);
        }
        return rulesById;
    }

    public Optional<Long> findId(SegmentRule.Key key) {
        return findIndex(key).map(index -> ids[index]);
    }

    public Optional<SegmentRule> findRule(SegmentRule.Key key) {
        return findIndex(key).map(index -> rules[index]);
    }

    public Optional<SegmentRule.Hold> findHold(String segmentName) {
        if (KafkaSegments.hasCutTopicName(segmentName)) {
            // The index finds only the prefixes that the name starts with.
            return Arrays.stream(rules)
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
        return Arrays.stream(rules)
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

    /** Returns the heap that this set retains, besides shared rules. */
    public int estimateHeapBytes() {
        return heapBytes;
    }

    private static int estimateHeapBytes(SegmentRule rule) {
        return RULE_BYTES
                + estimateTextBytes(rule.key().holdName())
                + estimateTextBytes(rule.key().name())
                + (rule instanceof SegmentRule.Hold hold ? estimateTextBytes(hold.reason()) : 0);
    }

    private static int estimateTextBytes(String text) {
        return text.length() * (CharMatcher.ascii().matchesAllOf(text) ? 1 : Character.BYTES);
    }

    private <R extends SegmentRule> Optional<R> findLongestMatch(String segmentName, Class<R> type) {
        return nameLengths.stream()
                .filter(length -> length <= segmentName.length())
                .flatMap(length -> findIndexes(segmentName.substring(0, length)).mapToObj(index -> rules[index]))
                .filter(rule -> type.isInstance(rule) && rule.key().selects(segmentName))
                .map(type::cast)
                .findFirst();
    }

    private Optional<Integer> findIndex(SegmentRule.Key key) {
        return findIndexes(key.name())
                .filter(index -> rules[index].key().equals(key))
                .boxed()
                .findFirst();
    }

    /** Returns the indexes of the rules whose selected name or prefix is {@code name}. */
    private IntStream findIndexes(String name) {
        int firstIndex = BinarySearch.findPartitionPoint(
                rules.length, index -> rules[index].key().name().compareTo(name) < 0);
        return IntStream.range(firstIndex, rules.length)
                .takeWhile(index -> rules[index].key().name().equals(name));
    }
}
