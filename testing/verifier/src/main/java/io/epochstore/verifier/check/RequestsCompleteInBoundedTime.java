package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.Request;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Every call of a Java client ends within {@code maxLatency}, and the cluster acknowledges appends. Recorded ZooKeeper
 * downtime and a suspension of all nodes do not count, because no failover is promised then. All other faults count.
 */
record RequestsCompleteInBoundedTime(Duration maxLatency) implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        List<Call> outages = history.findFaults(
                FaultKind.ZOOKEEPER_OUTAGE, FaultKind.ZOOKEEPER_DATA_LOSS, FaultKind.CLUSTER_SUSPENSION);
        for (Call call : history.calls()) {
            long downtimeMicros = outages.stream()
                    .mapToLong(outage -> Math.max(
                            0,
                            Math.min(call.endMicros(), outage.endMicros())
                                    - Math.max(call.startMicros(), outage.startMicros())))
                    .sum();
            Duration latency = getClientLatency(call).minusNanos(downtimeMicros * 1000);
            if (latency.compareTo(maxLatency) > 0) {
                violations.accept("%s took %s ms while ZooKeeper was up".formatted(call, latency.toMillis()));
            }
        }
        if (history.calls().stream()
                .noneMatch(call -> call.request() instanceof Request.Append && call.hasSucceeded())) {
            violations.accept("no append was acknowledged");
        }
    }

    /** Returns zero for a fault, a raw call, which lasts as long as its node is paused, and an operation of many calls. */
    static Duration getClientLatency(Call call) {
        return call.wasSentByRawClient()
                        || call.client().equals(Call.SCENARIO_CLIENT)
                        || call.request() instanceof Request.FollowPrefix
                        || call.request() instanceof Request.Recover
                        || call.request() instanceof Request.Erase
                ? Duration.ZERO
                : Duration.ofNanos((call.endMicros() - call.startMicros()) * 1000);
    }
}
