package io.epochstore.cli.store;

import com.google.common.base.Stopwatch;
import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.RetirementCheck;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Waits until no container needs some retiring buckets, and then records that they are retired. */
final class RetirementOptions {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_CONCURRENT_CONTAINERS = 16;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "10m",
            converter = Quantities.DurationConverter.class,
            description = "How long to wait for the containers to leave the bucket.")
    private Duration timeout;

    @Option(
            names = "--lost",
            description =
                    "An added chunk bucket, the only log bucket, or two of three, are gone for good: retire them at once, and give up the data that only they have. Then run 'epochstore repair', which copies the chunks that a chunk bucket still has.")
    private boolean lost;

    boolean isLost() {
        return lost;
    }

    /** Throws if the retirement of the buckets {@code indexes} must not begin. */
    void verifyRetirement(BucketEditor editor, List<Integer> indexes) {
        editor.verifyRetirement(indexes, lost);
    }

    BucketRecord completeRetirement(StoreOption option, List<Integer> indexes) {
        try (ClusterStore store = ClusterStore.open(option, BucketCommands.CLIENT_NAME)) {
            BucketRecord latest = store.buckets().getRecord();
            awaitContainers(
                    store,
                    indexes.stream().filter(Predicate.not(latest::isRetired)).toList(),
                    latest.number());
            var editor = new BucketEditor(
                    store.cluster(),
                    store.stores().getRetryingBuckets(),
                    store.stores()::openBucket,
                    store.environment());
            for (int index : indexes) {
                latest = editor.completeRetirement(index);
            }
            command.commandLine()
                    .getErr()
                    .println(
                            "Deny PUTs to a retired bucket for good before you empty it: a paused node could still commit there.");
            if (lost) {
                command.commandLine()
                        .getErr()
                        .println(
                                "Run 'epochstore repair': until then, a container whose log or journal is lost does not open.");
            }
            return latest;
        }
    }

    private boolean needsAnyBucket(
            ContainerStore container,
            Environment environment,
            BlockCache cache,
            List<Integer> indexes,
            int recordNumber) {
        if (lost) {
            return RetirementCheck.canLeaveWithoutRepair(container, environment, indexes);
        }
        // This reads the log.
        var inspector = new ContainerInspector(container, environment, cache);
        return indexes.stream().anyMatch(index -> RetirementCheck.needsBucket(inspector, index, recordNumber));
    }

    private void awaitContainers(ClusterStore store, List<Integer> indexes, int recordNumber) {
        Environment environment = store.environment();
        var cache = new BlockCache(ContainerInspector.BLOCK_CACHE_BYTES);
        Set<Integer> remaining = IntStream.range(0, store.cluster().containerCount())
                .boxed()
                .collect(Collectors.toCollection(ConcurrentSkipListSet::new));
        Stopwatch elapsed = Stopwatch.createStarted();
        try (var _ = new ProgressReporter(command, () -> remaining.size() + " containers still need the bucket")) {
            while (true) {
                Parallel.forEach(
                        environment.scheduler(),
                        "check-retirement",
                        MAX_CONCURRENT_CONTAINERS,
                        List.copyOf(remaining),
                        containerId -> {
                            if (!needsAnyBucket(
                                    store.openContainer(containerId), environment, cache, indexes, recordNumber)) {
                                remaining.remove(containerId);
                            }
                        });
                if (remaining.isEmpty()) {
                    return;
                }
                if (elapsed.elapsed().compareTo(timeout) >= 0) {
                    throw new CommandFailedException(
                            ExitCodes.UNAVAILABLE,
                            "containers " + remaining
                                    + " still need the bucket; once they serve without damage, run 'epochstore bucket retire'");
                }
                environment.scheduler().sleep(POLL_INTERVAL);
            }
        }
    }
}
