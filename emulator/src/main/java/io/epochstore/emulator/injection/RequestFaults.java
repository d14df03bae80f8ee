package io.epochstore.emulator.injection;

import io.epochstore.emulator.control.FaultAction;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The combined effect of the rules that selected one request. */
public final class RequestFaults {
    public static final RequestFaults NONE = new RequestFaults(List.of());

    private final List<InstalledRule> rules;

    RequestFaults(List<InstalledRule> rules) {
        this.rules = rules;
    }

    public boolean hasAction(Class<? extends FaultAction> type) {
        return rules.stream().anyMatch(rule -> type.isInstance(rule.getAction()));
    }

    /** Returns a future that completes when every selecting rule with an action of {@code type} has been removed. */
    public CompletableFuture<Void> getRemoval(Class<? extends FaultAction> type) {
        return rules.stream()
                .filter(rule -> type.isInstance(rule.getAction()))
                .map(InstalledRule::getRemoval)
                .reduce(CompletableFuture::allOf)
                .orElseGet(CompletableFuture::allOf);
    }

    public double getLatencyMultiplier() {
        double product = 1;
        for (InstalledRule rule : rules) {
            if (rule.getAction() instanceof FaultAction.SlowDown(double multiplier)) {
                product *= multiplier;
            }
        }
        return product;
    }

    /** Returns the slowest link of the selecting rules, if any limits the bandwidth. */
    public Optional<SharedLink> findLink() {
        return rules.stream()
                .flatMap(rule -> rule.getLink().stream())
                .min(Comparator.comparingDouble(SharedLink::getBytesPerSecond));
    }

    /** Returns the HTTP status with which to refuse the request, if any. */
    public Optional<Integer> findFailureStatus() {
        for (InstalledRule rule : rules) {
            if (rule.getAction() instanceof FaultAction.Fail(int status)) {
                return Optional.of(status);
            }
        }
        return hasAction(FaultAction.Throttle.class) ? Optional.of(503) : Optional.empty();
    }
}
