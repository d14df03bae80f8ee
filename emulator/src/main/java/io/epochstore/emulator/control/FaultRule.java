package io.epochstore.emulator.control;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Selects requests and applies an action to them. Start from {@link #of} and narrow the selection.
 *
 * @param action what happens to a selected request
 * @param clients client names, as sent in {@code app/NAME} of the User-Agent header; empty selects every client
 * @param operations empty selects every operation
 * @param keyPattern regular expression searched for in the key, in any key of a DeleteObjects, or in a listing's prefix
 * @param fraction probability that a matching request is selected
 * @param maxCount number of requests after which the rule selects no more
 */
public record FaultRule(
        FaultAction action,
        Set<String> clients,
        Set<Operation> operations,
        String keyPattern,
        double fraction,
        long maxCount) {

    public FaultRule {
        requireNonNull(action, "action is missing");
        clients = Set.copyOf(clients);
        operations = Set.copyOf(operations);
        keyPattern = Pattern.compile(keyPattern).pattern();
        checkArgument(fraction >= 0 && fraction <= 1, "fraction %s is not in [0, 1]", fraction);
        checkArgument(maxCount > 0, "maxCount %s is not positive", maxCount);
    }

    /** Returns a rule that applies {@code action} to every request. */
    public static FaultRule of(FaultAction action) {
        return createWithDefaults(action, null, null, null, null, null);
    }

    @JsonCreator
    static FaultRule createWithDefaults(
            @JsonProperty("action") FaultAction action,
            @JsonProperty("clients") @Nullable Set<String> clients,
            @JsonProperty("operations") @Nullable Set<Operation> operations,
            @JsonProperty("keyPattern") @Nullable String keyPattern,
            @JsonProperty("fraction") @Nullable Double fraction,
            @JsonProperty("maxCount") @Nullable Long maxCount) {
        return new FaultRule(
                action,
                requireNonNullElse(clients, Set.of()),
                requireNonNullElse(operations, Set.of()),
                requireNonNullElse(keyPattern, ""),
                requireNonNullElse(fraction, 1.0),
                requireNonNullElse(maxCount, Long.MAX_VALUE));
    }

    public FaultRule withClients(Collection<String> clientNames) {
        return new FaultRule(action, Set.copyOf(clientNames), operations, keyPattern, fraction, maxCount);
    }

    public FaultRule withOperations(Operation... selected) {
        return new FaultRule(action, clients, Set.copyOf(List.of(selected)), keyPattern, fraction, maxCount);
    }

    public FaultRule withKeyPattern(String pattern) {
        return new FaultRule(action, clients, operations, pattern, fraction, maxCount);
    }

    public FaultRule withFraction(double probability) {
        return new FaultRule(action, clients, operations, keyPattern, probability, maxCount);
    }

    public FaultRule withMaxCount(long count) {
        return new FaultRule(action, clients, operations, keyPattern, fraction, count);
    }
}
