package io.epochstore.harness.trace;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts violations, and keeps and logs the first few of each message pattern. Thread-safe. */
public final class Violations {
    private static final Logger LOG = LoggerFactory.getLogger(Violations.class);
    private static final Pattern NUMBER = Pattern.compile("\\p{XDigit}*\\d\\p{XDigit}*");
    private static final int EXAMPLES_PER_PATTERN = 3;
    private static final int MAX_EXAMPLES = 100;

    /** An immutable copy of the state. */
    public record Summary(Map<ViolationKind, Long> counts, List<String> examples) {
        public long countAll() {
            return counts.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    private final Map<ViolationKind, Long> counts = new EnumMap<>(ViolationKind.class);
    private final List<String> examples = new ArrayList<>();
    private final Multiset<String> patterns = HashMultiset.create();

    @FormatMethod
    public synchronized void add(ViolationKind kind, String format, Object... arguments) {
        counts.merge(kind, 1L, Long::sum);
        String example = kind + ": " + String.format(format, arguments);
        // Limiting each pattern keeps one frequent cause from hiding the others.
        if (examples.size() < MAX_EXAMPLES
                && patterns.add(NUMBER.matcher(example).replaceAll(""), 1) < EXAMPLES_PER_PATTERN) {
            examples.add(example);
            LOG.error("Violation {}", example);
        }
    }

    /** Records that {@code operation} failed permanently. */
    public void addFailure(String operation, Throwable error) {
        LOG.debug("{} failed", operation, error);
        Throwable cause = Throwables.getRootCause(error);
        add(
                ViolationKind.REQUEST_FAILED,
                "%s: %s",
                operation,
                error.toString().contains(cause.toString()) ? error : error + ": " + cause);
    }

    public synchronized void addAll(Summary summary) {
        summary.counts().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
        examples.addAll(summary.examples());
    }

    public synchronized Summary toSummary() {
        return new Summary(new EnumMap<>(counts), List.copyOf(examples));
    }
}
