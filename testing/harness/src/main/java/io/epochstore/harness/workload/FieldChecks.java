package io.epochstore.harness.workload;

import java.math.BigDecimal;

/** Range checks whose errors name the workload field. */
final class FieldChecks {
    /** Bounds every number, so that conversions to microseconds and bytes cannot overflow. */
    private static final double MAX_VALUE = 1e12;

    private FieldChecks() {}

    static void checkRange(String field, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new WorkloadException("%s must be between %s and %s, but is %s"
                    .formatted(field, formatNumber(minimum), formatNumber(maximum), formatNumber(value)));
        }
    }

    static void checkFraction(String field, double value) {
        checkRange(field, value, 0, 1);
    }

    static void checkNonNegative(String field, double value) {
        checkRange(field, value, 0, MAX_VALUE);
    }

    static void checkPositive(String field, double value) {
        if (value <= 0) {
            throw new WorkloadException(field + " must be given and positive, but is " + formatNumber(value));
        }
        checkNonNegative(field, value);
    }

    private static String formatNumber(double value) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
                : Double.toString(value);
    }
}
