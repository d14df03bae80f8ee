package io.epochstore.kafka.group;

import com.google.common.base.CharMatcher;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.errors.InvalidRegularExpression;

/** Bounds the cost of a regular expression before RE2/J compiles it, since that library expands repetitions without a limit. */
public final class SubscriptionPattern {
    /** An alternation of 500 topic names of 30 characters fits. */
    private static final int MAX_SIZE = 16_384;

    /** The compiler recurses for each level. */
    private static final int MAX_DEPTH = 100;

    /** An instruction, and its entries in a matcher. */
    private static final int INSTRUCTION_HEAP_BYTES = 160;

    /** A Unicode class has up to 700 ranges. */
    private static final int UNICODE_CLASS_SIZE = 64;

    /** The tokens of RE2's syntax, as far as they decide the structure. A class is split by {@link #CLASS_TOKEN}. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?<quote>\\\\Q.*?(?:\\\\E|\\z))|(?<unicode>\\\\[pP](?:\\{[^}]*}|.))|\\\\x\\{[^}]*}|\\\\.|(?<class>\\[\\^?)"
                    + "|(?<flags>\\(\\?[-a-zA-Z]*\\))|\\{(?<min>0|[1-9]\\d{0,8})(?:,(?<max>0|[1-9]\\d{0,8})?)?}|.",
            Pattern.DOTALL);

    private static final Pattern CLASS_TOKEN = Pattern.compile(
            "\\[:\\^?[a-z]+:]|(?<unicode>\\\\[pP](?:\\{[^}]*}|.))|\\\\[dDsSwW]|%1$s(?:-(?!])%1$s)?"
                    .formatted("(?:\\\\x\\{[^}]*}|\\\\.|.)"),
            Pattern.DOTALL);

    private static final Pattern CASE_INSENSITIVE_FLAG = Pattern.compile("\\(\\?[-msU]*+i");

    private SubscriptionPattern() {}

    /** Throws {@link InvalidRegularExpression} for a pattern beyond the limits. The state machine checks the syntax. */
    public static void checkPattern(String pattern) {
        if (computeSize(pattern) > MAX_SIZE) {
            throw new InvalidRegularExpression(
                    "the pattern has over %d elements with its repetitions expanded, or over %d nested groups"
                            .formatted(MAX_SIZE, MAX_DEPTH));
        }
        // RE2/J folds a range character by character, and its loop does not end for some letters.
        if (CASE_INSENSITIVE_FLAG.matcher(pattern).find()
                && (!CharMatcher.ascii().matchesAllOf(pattern) || pattern.contains("\\x{"))) {
            throw new InvalidRegularExpression(
                    "a case-insensitive pattern may have only ASCII characters, as topic names do, and no \\x{...}");
        }
    }

    /** Returns the heap of the compiled pattern with one matcher. */
    static long estimateHeapBytes(String pattern) {
        return computeSize(pattern) * INSTRUCTION_HEAP_BYTES;
    }

    /** Returns about the number of instructions, or {@code MAX_SIZE + 1} beyond a limit. */
    private static long computeSize(String pattern) {
        if (pattern.length() > MAX_SIZE) {
            return MAX_SIZE + 1;
        }
        Deque<Long> groupStartSizes = new ArrayDeque<>();
        long size = 0;
        long operandSize = 0;
        Matcher token = TOKEN.matcher(pattern);
        for (int index = 0; index < pattern.length(); ) {
            var _ = token.find(index);
            index = token.end();
            String text = token.group();
            long startSize = size;
            if (token.group("min") != null) {
                int count = Integer.parseInt(token.group(token.group("max") == null ? "min" : "max"));
                // Each optional copy has a branch.
                long repeatedSize = Math.max(1, count) * (operandSize + (text.contains(",") ? 1 : 0));
                size += repeatedSize - operandSize;
                operandSize = repeatedSize;
            } else if (token.group("flags") != null || token.group("quote") != null || "*+?".contains(text)) {
                // A repetition after these can still apply to the preceding operand.
                size += text.length();
                operandSize++;
            } else if (text.equals("(")) {
                groupStartSizes.push(size++);
                operandSize = 0;
            } else if (text.equals(")") && !groupStartSizes.isEmpty()) {
                operandSize = ++size - groupStartSizes.pop();
            } else {
                size += token.group("unicode") == null ? 1 : UNICODE_CLASS_SIZE;
                if (token.group("class") != null) {
                    Matcher member = CLASS_TOKEN.matcher(pattern).region(index, pattern.length());
                    while (member.find()) {
                        boolean isEnd = member.group().startsWith("]") && member.start() > token.end();
                        index = isEnd ? member.start() + 1 : member.end();
                        if (isEnd) {
                            break;
                        }
                        size += member.group("unicode") == null ? 0 : UNICODE_CLASS_SIZE;
                    }
                }
                operandSize = size - startSize;
            }
            if (size > MAX_SIZE || groupStartSizes.size() > MAX_DEPTH) {
                return MAX_SIZE + 1;
            }
        }
        return size;
    }
}
