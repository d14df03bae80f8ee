package io.epochstore.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SubscriptionPatternTest {
    static Stream<String> listExcessivePatterns() {
        return Stream.of(
                "^((a{1000}){1000}){1000}",
                "(a{1,1000}){1000,}",
                "(a{1000}[)]){1000}",
                "(a{1000}[])]){1000}",
                "(a{1000}[[:alpha:])]){1000}",
                "(a{1000}\\)){1000}",
                "(a{1000}\\Q)\\E){1000}",
                "[+-[:a:](a{1000}){1000}]",
                "a{1000}(?s){1000}",
                "a{1000}\\Q\\E{1000}",
                "a{1000}".repeat(20),
                "\\pL".repeat(1000),
                "(".repeat(200) + ")".repeat(200),
                "a".repeat(20_000),
                "(?i)\u1c80",
                "(?si:[B-\\x{1c90}])");
    }

    static Stream<String> listOrdinaryPatterns() {
        return Stream.of(
                "",
                "^trucks-[0-9]{1,6}",
                "(?i)orders\\..*",
                "([a-z0-9]{1,63}\\.){1,4}[a-zä]{2,249}",
                "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
                "\\p{L}+[{(]{1000}",
                IntStream.range(0, 500)
                        .mapToObj("telemetry-europe-fleet-%06d"::formatted)
                        .collect(Collectors.joining("|")));
    }

    @ParameterizedTest
    @MethodSource("listExcessivePatterns")
    void refusesExcessivePattern(String pattern) {
        assertThatThrownBy(() -> SubscriptionPattern.checkPattern(pattern))
                .isInstanceOf(InvalidRegularExpression.class);
    }

    @ParameterizedTest
    @MethodSource("listOrdinaryPatterns")
    void acceptsOrdinaryPattern(String pattern) {
        SubscriptionPattern.checkPattern(pattern);
        assertEstimateCovers(Pattern.compile(pattern));
    }

    /** A token that the estimate splits differently from RE2/J could hide a nested repetition. */
    @Test
    void estimateCoversTheProgramsOfRandomPatterns() {
        List<String> tokens = List.of(
                "a",
                "(",
                ")",
                "(",
                ")",
                "(?:",
                "(?s)",
                "(?P<n>",
                "[",
                "]",
                "[^",
                "[:alpha:]",
                "[:",
                ":]",
                "-",
                "\\",
                "\\Q",
                "\\E",
                "\\d",
                "\\x{41}",
                "\\x41",
                "\\p{L}",
                "{30}",
                "{30}",
                "{0,30}",
                "{30,}",
                "{0}",
                "{030}",
                "{",
                "}",
                "*",
                "?",
                "|");
        var random = new Random(1);
        int compiledCount = 0;
        for (int round = 0; round < 300_000; round++) {
            String pattern = random.ints(1 + random.nextInt(10), 0, tokens.size())
                    .mapToObj(tokens::get)
                    .collect(Collectors.joining());
            try {
                SubscriptionPattern.checkPattern(pattern);
                assertEstimateCovers(Pattern.compile(pattern));
                compiledCount++;
            } catch (InvalidRegularExpression | PatternSyntaxException _) {
                // It never runs.
            }
        }
        assertThat(compiledCount).isGreaterThan(10_000);
    }

    /** An instruction alone takes about 40 bytes, and an empty program has three. */
    private static void assertEstimateCovers(Pattern compiled) {
        assertThat(SubscriptionPattern.estimateHeapBytes(compiled.pattern()))
                .as("heap of %s", compiled)
                .isGreaterThanOrEqualTo(40L * (compiled.programSize() - 3));
    }
}
