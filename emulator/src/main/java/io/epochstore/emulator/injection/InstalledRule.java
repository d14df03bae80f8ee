package io.epochstore.emulator.injection;

import com.google.common.util.concurrent.RateLimiter;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Operation;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A fault rule with its run-time state. Thread-safe. */
final class InstalledRule {
    private final FaultRule rule;
    private final Predicate<String> keyPredicate;
    private final @Nullable RateLimiter rateLimiter;
    private final Optional<SharedLink> link;
    private final Random random;
    private final CompletableFuture<Void> removal = new CompletableFuture<>();
    private long matchCount;
    private boolean isDisabled;

    InstalledRule(FaultRule rule, long seed) {
        this.rule = rule;
        keyPredicate = Pattern.compile(rule.keyPattern()).asPredicate();
        rateLimiter = rule.action() instanceof FaultAction.Throttle throttle
                ? RateLimiter.create(throttle.requestsPerSecond())
                : null;
        link = rule.action() instanceof FaultAction.LimitBandwidth(double bytesPerSecond)
                ? Optional.of(new SharedLink(bytesPerSecond))
                : Optional.empty();
        random = new Random(seed);
    }

    FaultAction getAction() {
        return rule.action();
    }

    Optional<SharedLink> getLink() {
        return link;
    }

    /** Returns the future that the injector completes when it removes this rule. */
    CompletableFuture<Void> getRemoval() {
        return removal;
    }

    /** Decides whether the rule affects a request, and counts the request if so. */
    boolean selectRequest(String client, Operation operation, List<String> keys) {
        return (rule.clients().isEmpty() || rule.clients().contains(client))
                && (rule.operations().isEmpty() || rule.operations().contains(operation))
                && keys.stream().anyMatch(keyPredicate)
                && sampleMatch(keys.size());
    }

    private synchronized boolean sampleMatch(int keyCount) {
        if (isDisabled
                || matchCount >= rule.maxCount()
                || random.nextDouble() >= rule.fraction()
                || (rateLimiter != null && rateLimiter.tryAcquire(keyCount))) {
            return false;
        }
        matchCount++;
        return true;
    }

    synchronized long getMatchCount() {
        return matchCount;
    }

    synchronized void disable() {
        isDisabled = true;
    }
}
