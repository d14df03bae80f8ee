package io.epochstore.testcommands;

import io.epochstore.harness.store.BenchmarkStore;
import io.epochstore.harness.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The step of a distributed run that precedes the first node. */
@Command(name = "preload", description = "Writes a workload's history to a formatted store that no node has used.")
final class PreloadCommand implements Callable<Integer> {
    @Mixin
    private WorkloadOptions workloadOptions;

    @Option(
            names = "--store",
            required = true,
            paramLabel = "URI",
            description = "The cluster's buckets, on emulators.")
    private String storeUri;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            converter = OutputFileConverter.class,
            description = "Receives the value for each --history option.")
    private Path output;

    @Override
    public Integer call() throws IOException {
        Workload workload = workloadOptions.parseWorkload();
        try (BenchmarkStore store = new BenchmarkStore(storeUri)) {
            store.preloadHistory(workload).getPlan().save(output);
        }
        return ExitCode.OK;
    }
}
