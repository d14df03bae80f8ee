package io.epochstore.harness.workload;

import static io.epochstore.harness.workload.FieldChecks.checkFraction;
import static io.epochstore.harness.workload.FieldChecks.checkNonNegative;
import static io.epochstore.harness.workload.FieldChecks.checkPositive;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/** One scheduled fault. {@code docs/benchmark.md} says which fields each type uses. */
public record Fault(
        double atSeconds,

        @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL)
        FaultType type,

        int count,
        double durationSeconds,
        double fraction,
        double multiplier,
        String target) {
    private static final String HOTTEST = "hottest";

    public Fault {
        checkNonNegative("atSeconds", atSeconds);
        checkNonNegative("count", count);
        checkNonNegative("durationSeconds", durationSeconds);
        checkFraction("fraction", fraction);
        checkNonNegative("multiplier", multiplier);
        switch (type) {
            case STORE_THROTTLE, STORE_REQUEST_LIMIT -> checkPositive("count", count);
            case STORE_SLOWDOWN, BUCKET_SLOWDOWN -> checkPositive("multiplier", multiplier);
            case STORE_ERRORS, STORE_LOST_RESPONSES, MASS_TRUNCATE, WRITER_RECONNECT, NODE_SLOWDOWN ->
                checkPositive("fraction", fraction);
            case UNEVEN_NODES -> {
                checkPositive("fraction", fraction);
                checkPositive("multiplier", multiplier);
            }
            default -> {}
        }
        if (!target.isEmpty() && !target.equalsIgnoreCase(HOTTEST)) {
            throw new WorkloadException("target must be '%s' or absent, but is '%s'".formatted(HOTTEST, target));
        }
    }

    public boolean targetsHottest() {
        return !target.isEmpty();
    }

    /** Returns how many nodes, containers or buckets the fault acts on: one if {@code count} is absent. */
    public int countTargets() {
        return Math.max(1, count);
    }
}
