package io.epochstore.harness.benchmark;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How a {@link LocalBenchmark} differs from a run with the product's defaults.
 *
 * @param nodeOptions options of {@code epochstore node}, which the report then states
 * @param tls whether the nodes, ZooKeeper and the emulator require TLS and authentication
 * @param seriesFile receives a time series of backlogs and memory
 */
public record BenchmarkOptions(List<String> nodeOptions, boolean tls, Optional<Path> seriesFile) {
    public static final BenchmarkOptions DEFAULT = new BenchmarkOptions(List.of(), false, Optional.empty());
}
