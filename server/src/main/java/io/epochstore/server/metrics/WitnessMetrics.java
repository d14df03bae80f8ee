package io.epochstore.server.metrics;

import io.epochstore.core.witness.NodeWitness;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.concurrent.TimeUnit;

/** The meters of a node's witness. */
public record WitnessMetrics(NodeWitness witness) implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry registry) {
        FunctionCounter.builder(
                        "epochstore.witness.writes",
                        witness,
                        source -> source.getStatus().batchCount())
                .description("Batches of committed positions that were written to ZooKeeper")
                .register(registry);
        FunctionCounter.builder(
                        "epochstore.witness.fallbacks",
                        witness,
                        source -> source.getStatus().fallbackCount())
                .description("Commits and ownership probes that proceeded without an answer from ZooKeeper")
                .register(registry);
        FunctionTimer.builder(
                        "epochstore.witness.wait",
                        witness,
                        source -> source.getStatus().commitCount(),
                        source -> source.getStatus().waitNanos(),
                        TimeUnit.NANOSECONDS)
                .description("The time for which commits and ownership probes wait for the witness")
                .register(registry);
    }
}
