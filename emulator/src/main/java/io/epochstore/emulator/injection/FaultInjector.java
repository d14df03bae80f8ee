package io.epochstore.emulator.injection;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.emulator.control.EmulatorControl;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The installed fault rules. See {@link EmulatorControl} for their life cycle. Thread-safe. */
public final class FaultInjector {
    private static final int MAX_RULE_COUNT = 1000;

    private final ConcurrentNavigableMap<Long, InstalledRule> rules = new ConcurrentSkipListMap<>();
    private final Random random;
    private long lastFaultId;

    public FaultInjector(Random random) {
        this.random = random;
    }

    public synchronized long addFault(FaultRule rule) {
        checkArgument(rules.size() < MAX_RULE_COUNT, "the limit of %s fault rules is reached", MAX_RULE_COUNT);
        rules.put(++lastFaultId, new InstalledRule(rule, random.nextLong()));
        return lastFaultId;
    }

    public long getMatchCount(long faultId) {
        return getRule(faultId).getMatchCount();
    }

    public void disableFault(long faultId) {
        getRule(faultId).disable();
    }

    public void removeFault(long faultId) {
        InstalledRule rule = rules.remove(faultId);
        if (rule != null) {
            rule.getRemoval().complete(null);
        }
    }

    public void clearFaults() {
        rules.keySet().forEach(this::removeFault);
    }

    /** Evaluates every rule independently for one request, so that overlapping faults combine. */
    public RequestFaults selectFaults(String client, Operation operation, List<String> keys) {
        List<InstalledRule> selected = new ArrayList<>();
        for (InstalledRule rule : rules.values()) {
            if (isApplicable(rule.getAction(), operation) && rule.selectRequest(client, operation, keys)) {
                selected.add(rule);
            }
        }
        return new RequestFaults(selected);
    }

    /** Decides whether the deletion of one key fails. */
    public boolean shouldFailDeletion(String client, String key) {
        return rules.values().stream()
                .anyMatch(rule -> rule.getAction() instanceof FaultAction.FailKeyDeletion
                        && rule.selectRequest(client, Operation.DELETE, List.of(key)));
    }

    private static boolean isApplicable(FaultAction action, Operation operation) {
        if (action instanceof FaultAction.CorruptRead || action instanceof FaultAction.ShortRead) {
            return operation == Operation.GET;
        }
        return !(action instanceof FaultAction.FailKeyDeletion);
    }

    private InstalledRule getRule(long faultId) {
        InstalledRule rule = rules.get(faultId);
        if (rule == null) {
            throw new IllegalArgumentException("faultId " + faultId + " is not installed");
        }
        return rule;
    }
}
