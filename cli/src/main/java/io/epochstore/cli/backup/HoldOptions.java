package io.epochstore.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.HoldSource;
import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.store.ClusterStore;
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
                    "Read the current legal holds from these format buckets; by default, from those of the latest backup.")
    private @Nullable String storeUris;

    @Option(
            names = "--offline",
            description = "Do not read the store, and apply only the legal holds of the latest backup.")
    private boolean offline;

    private @Nullable ClusterStore store;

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
            return repository
                    .findSourceUris()
                    .map(uris -> openStore(repository, uris))
                    .orElse(HoldSource.NONE);
        } catch (CancellationException failure) {
            throw failure;
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(HoldOptions.class)
                    .warn("Cannot read the holds from the store of the latest backup: {}", failure.getMessage());
            return HoldSource.UNAVAILABLE;
        }
    }

    private HoldSource openStore(Repository repository, String uris) {
        ClusterStore opened = ClusterStore.open(StoreOption.of(uris), "backup");
        store = opened;
        repository.verifyCluster(opened.cluster());
        return HoldSource.ofStore(opened::openContainer, opened.environment());
    }

    @Override
    public void close() {
        if (store != null) {
            store.close();
        }
    }
}
