package io.epochstore.harness.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark run.
 *
 * @param fields the flat JSON object that {@code docs/benchmark.md} defines; an unmeasured figure is null
 * @param violationExamples the first few violations of each message pattern
 * @param invalidReasons why the performance figures do not count; empty if they do
 */
public record Report(
        @JsonValue Map<String, @Nullable Object> fields,
        long violationCount,
        List<String> violationExamples,
        List<String> invalidReasons) {
    /** Returns a copy with one more field. */
    public Report withField(String name, Object value) {
        Map<String, @Nullable Object> extendedFields = new LinkedHashMap<>(fields);
        extendedFields.put(name, value);
        return new Report(extendedFields, violationCount, violationExamples, invalidReasons);
    }

    /** Returns a copy that names the options with which the nodes differed from their defaults, if there are any. */
    public Report withNodeOptions(List<String> options) {
        return options.isEmpty() ? this : withField("nodeOptions", String.join(" ", options));
    }

    /** Returns the numeric field {@code name}, or empty if it was not measured. */
    public OptionalDouble findNumber(String name) {
        return fields.get(name) instanceof Number number
                ? OptionalDouble.of(number.doubleValue())
                : OptionalDouble.empty();
    }
}
