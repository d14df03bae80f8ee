package io.epochstore.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.config.BucketSafetyOption;
import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.server.assignment.Coordinator;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Writes the cluster record, and the first bucket record if there are log buckets. */
@Command(name = "format", description = "Create a cluster in the store. Deletes nothing, and is safe to run again.")
final class FormatCommand implements Runnable {
    /** A container then fills a log chunk of about 1 MB in each cycle, so its PUTs cost about $5 a TB on S3 Standard. */
    private static final long PEAK_BYTES_PER_CONTAINER_SECOND = 6_000_000;

    /** Four for each node of a cluster of three. */
    private static final int MIN_DERIVED_CONTAINER_COUNT = 12;

    @Spec
    private CommandSpec spec;

    @Mixin
    private StoreOption store;

    @Option(
            names = "--containers",
            paramLabel = "N",
            description = "The number of containers, instead of --throughput. It cannot change later.")
    private @Nullable Integer requestedContainerCount;

    @Option(
            names = "--throughput",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description =
                    "The bytes a second that the cluster will ever ingest at its peak, such as 500MB, from which the number of containers is derived.")
    private @Nullable Long peakBytesPerSecond;

    @Option(
            names = "--log-store",
            paramLabel = "URI",
            description =
                    "One or three comma-separated buckets for the log. By default it is in the buckets of --store.")
    private @Nullable String logUris;

    @Mixin
    private BucketSafetyOption safety;

    @Option(
            names = "--if-absent",
            description = "Accept an existing cluster even if its container count or log buckets differ.")
    private boolean ifAbsent;

    @Override
    public void run() {
        int containerCount = resolveContainerCount();
        List<StoreUri> uris = store.parseUris();
        List<StoreUri> logBuckets = logUris == null ? List.of() : StoreUri.parseList(logUris);
        checkArgument(
                BucketEditor.LOG_BUCKET_COUNTS.contains(logBuckets.size()),
                "--log-store must list 1 or 3 buckets, but lists %s",
                logBuckets.size());
        Environment environment = SystemEnvironment.create();
        try (S3Stores stores = S3Stores.open(uris, environment, ByteBufAllocator.DEFAULT, "format")) {
            List<ObjectStore> buckets = stores.getRetryingBuckets();
            List<String> bucketNames = uris.stream().map(StoreUri::toString).toList();
            boolean formatted = buckets.getFirst().exists(ClusterRecord.KEY);
            for (int index = 0; !formatted && index < buckets.size(); index++) {
                checkArgument(
                        Repository.open(buckets.get(index), environment).isEmpty(),
                        "%s is a backup repository; a cluster needs a bucket or prefix of its own",
                        bucketNames.get(index));
            }
            Rereader rereader = Rereader.withBackoff(environment);
            ClusterRecord cluster;
            if (formatted && ifAbsent) {
                cluster = ClusterRecord.load(buckets, rereader);
            } else {
                BucketSafetyOption.verifyNewStore(stores);
                cluster = rereader.rereadOnFailure(
                        () -> ClusterRecord.format(buckets, bucketNames, containerCount, environment.random()));
            }
            if (!logBuckets.isEmpty()) {
                addLogBuckets(
                        new BucketEditor(cluster, buckets, stores::openBucket, environment), logBuckets, environment);
            }
            spec.commandLine()
                    .getOut()
                    .printf(
                            "%s cluster %s with %d containers%n",
                            formatted ? "Found existing" : "Created", cluster.clusterId(), cluster.containerCount());
        }
    }

    private int resolveContainerCount() {
        if (peakBytesPerSecond != null && requestedContainerCount == null) {
            return Math.clamp(
                    Math.ceilDiv(peakBytesPerSecond, PEAK_BYTES_PER_CONTAINER_SECOND),
                    MIN_DERIVED_CONTAINER_COUNT,
                    Coordinator.MAX_CONTAINERS);
        }
        if (requestedContainerCount == null || peakBytesPerSecond != null) {
            throw new ParameterException(spec.commandLine(), "Specify exactly one of --throughput and --containers");
        }
        if (requestedContainerCount < 1 || requestedContainerCount > Coordinator.MAX_CONTAINERS) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--containers must be between 1 and " + Coordinator.MAX_CONTAINERS + ", but is "
                            + requestedContainerCount);
        }
        return requestedContainerCount;
    }

    private void addLogBuckets(BucketEditor editor, List<StoreUri> uris, Environment environment) {
        if (ifAbsent && !editor.readRecord().addedBuckets().isEmpty()) {
            editor.completeLastChange();
            return;
        }
        safety.verifyNewBuckets(editor, uris, environment);
        editor.changeBuckets(
                BucketRecord.Role.LOG, uris.stream().map(StoreUri::toString).toList(), List.of());
    }
}
