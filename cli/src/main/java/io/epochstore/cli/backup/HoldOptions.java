package io.epochstore.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.HoldSource;
import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.store.ClusterStore;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.s3.S3Stores;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Where a prune reads the legal holds that were set after the latest backup. */
final class HoldOptions implements AutoCloseable {
    @Option(
            names = "--store",
            paramLabel = "URI",
            description =
                    "Read the current legal holds from these format buckets; by default, from the store of the latest backup and those that were restored since.")
    private @Nullable String storeUris;

    @Option(
            names = "--offline",
            description = "Do not read the store, and apply only the legal holds of the latest backup.")
    private boolean offline;

    private final List<ClusterStore> stores = new ArrayList<>();

    void validateOptions() {
        checkArgument(storeUris == null || !offline, "specify at most one of --store and --offline");
    }

    /** Throws if {@code --store} is unusable. The source can be used until {@link #close}. */
    HoldSource openHolds(Repository repository) {
        if (offline) {
            return HoldSource.NONE;
        }
        if (storeUris != null) {
            return openStore(repository, storeUris);
        }
        try {
            return repository.getSources().listSources().stream()
                    .filter(source -> !source.isCandidate() || !isEmptied(repository, source.uris()))
                    .map(source -> openStore(repository, source.uris()))
                    .reduce(HoldSource.NONE, HoldSource::mergeWith);
        } catch (CancellationException failure) {
            throw failure;
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(HoldOptions.class)
                    .warn(
                            "Cannot read the holds from the store of the latest backup, or from one that was restored since: {}",
                            failure.getMessage());
            return HoldSource.UNAVAILABLE;
        }
    }

    /** The store of a finished test of a restore has no holds. */
    private static boolean isEmptied(Repository repository, String uris) {
        try (S3Stores buckets = S3Stores.open(
                StoreOption.of(uris).parseUris(), repository.getEnvironment(), ByteBufAllocator.DEFAULT, "backup")) {
            return KeyListing.streamKeys(buckets.getRetryingBuckets().getFirst(), "")
                    .allMatch(ProbeObjects::isProbeKey);
        }
    }

    private HoldSource openStore(Repository repository, String uris) {
        ClusterStore opened = ClusterStore.open(StoreOption.of(uris), "backup");
        stores.add(opened);
        repository.verifyCluster(opened.cluster());
        return HoldSource.ofStore(opened::openWithLiveLog, opened.environment());
    }

    @Override
    public void close() {
        stores.forEach(ClusterStore::close);
    }
}
