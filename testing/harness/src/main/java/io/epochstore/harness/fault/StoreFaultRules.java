package io.epochstore.harness.fault;

import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Operation;
import io.epochstore.harness.workload.Fault;
import java.util.ArrayList;
import java.util.List;

/** Translates a workload's store faults into the emulator's rules. */
final class StoreFaultRules {
    private static final List<Integer> ERROR_STATUSES = List.of(500, 503, 409);

    private StoreFaultRules() {}

    static List<FaultRule> createRules(Fault fault, int bucketCount) {
        return switch (fault.type()) {
            case STORE_ERRORS -> createErrorRules(fault.fraction());
            case STORE_SLOWDOWN, BUCKET_SLOWDOWN ->
                List.of(FaultRule.of(new FaultAction.SlowDown(fault.multiplier()))
                        .withFraction(fault.fraction() == 0 ? 1 : fault.fraction()));
            case STORE_LOST_RESPONSES ->
                List.of(FaultRule.of(new FaultAction.LoseResponse()).withFraction(fault.fraction()));
            case STORE_THROTTLE ->
                List.of(FaultRule.of(new FaultAction.Throttle(fault.count()))
                        .withOperations(Operation.PUT, Operation.DELETE));
            case STORE_REQUEST_LIMIT ->
                List.of(FaultRule.of(new FaultAction.Throttle((double) fault.count() / bucketCount)));
            case BUCKET_OUTAGE, LOG_BUCKET_OUTAGE, LOG_BUCKET_LOSS -> List.of(FaultRule.of(new FaultAction.Drop()));
            default -> throw new IllegalArgumentException(fault.type() + " does not act on the store");
        };
    }

    /** A rule sees only the requests that earlier rules passed, so its fraction is conditional on that. */
    private static List<FaultRule> createErrorRules(double fraction) {
        double share = fraction / ERROR_STATUSES.size();
        List<FaultRule> rules = new ArrayList<>();
        for (int status : ERROR_STATUSES) {
            rules.add(FaultRule.of(new FaultAction.Fail(status))
                    .withFraction(Math.min(1, share / (1 - share * rules.size()))));
        }
        return rules;
    }
}
