package io.epochstore.cli.client;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RecoverableSegment;
import io.epochstore.client.RemovalClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.protocol.UserText;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An argument of an erasure that selects no segment. That is expected when an erasure is repeated, and otherwise a mistake.
 *
 * @param similarName a segment outside the erasure that the argument selects if letter case, Unicode composition, invisible characters,
 *     surrounding spaces and quotes, and a final {@code *} are ignored
 */
record UnmatchedSelector(
        String name, boolean isPrefix, @Nullable String similarName) {
    private static final CharMatcher INVISIBLE =
            CharMatcher.forPredicate(character -> Character.getType(character) == Character.FORMAT);
    private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.anyOf("\"'"));

    /** Lists all segments if there is such an argument. */
    static List<UnmatchedSelector> findUnmatched(
            EpochstoreClient client, List<SegmentSelector> selectors, RemovalClient.ErasurePlan plan) {
        NavigableSet<String> erasedNames = plan.segments().stream()
                .map(RemovalClient.ErasedSegment::name)
                .collect(Collectors.toCollection(TreeSet::new));
        List<SegmentSelector> unmatched = selectors.stream()
                .filter(selector -> {
                    // The names that a selector selects are adjacent, except for internal ones.
                    return erasedNames.tailSet(selector.name()).stream()
                            .takeWhile(name -> name.startsWith(selector.name()))
                            .noneMatch(selector::selects);
                })
                .toList();
        if (unmatched.isEmpty()) {
            return List.of();
        }
        ListMultimap<SegmentSelector, SegmentSelector> byNormalForm =
                Multimaps.index(unmatched, UnmatchedSelector::normalizeSelector);
        List<SegmentSelector> prefixes =
                byNormalForm.keySet().stream().filter(SegmentSelector::isPrefix).toList();
        Map<SegmentSelector, String> similarNames = new HashMap<>();
        Stream.concat(
                        client.listSegments("").map(SegmentInfo::name),
                        client.getRemovals().listRecoverable(SegmentSelector.ofPrefix("")).stream()
                                .map(RecoverableSegment::name))
                .filter(name -> !erasedNames.contains(name))
                .forEach(name -> {
                    String normalName = normalizeName(name);
                    Stream.concat(
                                    Stream.of(SegmentSelector.ofName(normalName)),
                                    prefixes.stream().filter(prefix -> prefix.selects(normalName)))
                            .flatMap(normalForm -> byNormalForm.get(normalForm).stream())
                            .forEach(selector -> similarNames.putIfAbsent(selector, name));
                });
        return unmatched.stream()
                .map(selector ->
                        new UnmatchedSelector(selector.name(), selector.isPrefix(), similarNames.get(selector)))
                .toList();
    }

    String formatMessage() {
        return UserText.sanitizeText("No existing or recoverable segment has the %s '%s'%s"
                .formatted(
                        isPrefix ? "prefix" : "name",
                        name,
                        similarName == null ? "" : ". It does not select the similar segment '" + similarName + "'"));
    }

    private static SegmentSelector normalizeSelector(SegmentSelector selector) {
        String name = normalizeName(selector.name());
        return new SegmentSelector(
                CharMatcher.is('*').trimTrailingFrom(name), selector.isPrefix() || name.endsWith("*"));
    }

    private static String normalizeName(String name) {
        return Normalizer.normalize(PADDING.trimFrom(INVISIBLE.removeFrom(name)), Normalizer.Form.NFC)
                .toLowerCase(Locale.ROOT);
    }
}
