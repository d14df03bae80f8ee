package io.epochstore.server.rpc;

import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The lag that a follower last reported, which keeps growing if that follower stops. Thread-safe. */
final class ReplicaLag {
    private final Clock clock;
    private volatile OptionalLong coveredNanos = OptionalLong.empty();

    ReplicaLag(Clock clock) {
        this.clock = clock;
    }

    void recordLag(Duration lag) {
        coveredNanos = OptionalLong.of(clock.nanoTime() - TimeUnit.NANOSECONDS.convert(lag));
    }

    OptionalLong findLagMillis() {
        return coveredNanos.stream()
                .map(nanos -> TimeUnit.NANOSECONDS.toMillis(clock.nanoTime() - nanos))
                .findFirst();
    }
}
