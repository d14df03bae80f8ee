package io.epochstore.emulator.control;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** What a {@link FaultRule} does to a request that it selects. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = FaultAction.Fail.class, name = "fail"),
    @JsonSubTypes.Type(value = FaultAction.Throttle.class, name = "throttle"),
    @JsonSubTypes.Type(value = FaultAction.FailKeyDeletion.class, name = "fail-key-deletion"),
    @JsonSubTypes.Type(value = FaultAction.SlowDown.class, name = "slow-down"),
    @JsonSubTypes.Type(value = FaultAction.LimitBandwidth.class, name = "limit-bandwidth"),
    @JsonSubTypes.Type(value = FaultAction.LoseResponse.class, name = "lose-response"),
    @JsonSubTypes.Type(value = FaultAction.Drop.class, name = "drop"),
    @JsonSubTypes.Type(value = FaultAction.Hold.class, name = "hold"),
    @JsonSubTypes.Type(value = FaultAction.NonAtomicCreate.class, name = "non-atomic-create"),
    @JsonSubTypes.Type(value = FaultAction.CorruptRead.class, name = "corrupt-read"),
    @JsonSubTypes.Type(value = FaultAction.ShortRead.class, name = "short-read")
})
public sealed interface FaultAction {

    /** Answers with HTTP {@code status} 403, 404, 409, 500 or 503 and does not execute the request. */
    record Fail(int status) implements FaultAction {
        public Fail {
            checkArgument(
                    List.of(403, 404, 409, 500, 503).contains(status),
                    "status %s is not 403, 404, 409, 500 or 503",
                    status);
        }
    }

    /**
     * Answers 503 SlowDown to the selected requests that exceed {@code requestsPerSecond}. A DeleteObjects counts once for
     * each key, at the expense of the requests that follow it.
     */
    record Throttle(double requestsPerSecond) implements FaultAction {
        public Throttle {
            checkArgument(requestsPerSecond > 0, "requestsPerSecond %s is not positive", requestsPerSecond);
        }
    }

    /** Keeps an object that a request deletes and reports an error for its key. The rule is evaluated per key. */
    record FailKeyDeletion() implements FaultAction {}

    /** Multiplies the latency that the profile gives the request. */
    record SlowDown(double multiplier) implements FaultAction {
        public SlowDown {
            checkArgument(multiplier > 0, "multiplier %s is not positive", multiplier);
        }
    }

    /** The bodies of the selected requests and their responses share {@code bytesPerSecond} equally. Only the lowest limit applies. */
    record LimitBandwidth(double bytesPerSecond) implements FaultAction {
        public LimitBandwidth {
            checkArgument(bytesPerSecond >= 1, "bytesPerSecond %s is below 1", bytesPerSecond);
        }
    }

    /** Executes the request, then resets the connection without a response. */
    record LoseResponse() implements FaultAction {}

    /**
     * Neither executes nor answers the request. Its connection stays open while the rule exists, and is reset when the
     * rule is removed.
     */
    record Drop() implements FaultAction {}

    /** Defers the request until the rule is removed. It then executes, even if its client has disconnected. */
    record Hold() implements FaultAction {}

    /** Confirms a PUT whose key was absent when the request began, although another PUT's content is stored. */
    record NonAtomicCreate() implements FaultAction {}

    /** Inverts one bit in the body of a GET response. */
    record CorruptRead() implements FaultAction {}

    /** Closes the connection halfway through the body of a GET response. */
    record ShortRead() implements FaultAction {}
}
