package io.epochstore.backup;

import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The legal holds that a cluster has now, which may be newer than its latest backup. Thread-safe. */
@FunctionalInterface
public interface HoldSource {
    /** For a prune that applies only the holds of the latest backup. */
    HoldSource NONE = _ -> Optional.of(List.of());

    HoldSource UNAVAILABLE = _ -> Optional.empty();

    /** Returns the keys of the holds of {@code containerId}, or empty if they cannot be read. Blocks. */
    Optional<List<SegmentRule.Key>> findHolds(int containerId);

    /** Returns a source with the holds of both, which is unavailable where either is. */
    default HoldSource mergeWith(HoldSource other) {
        return containerId -> findHolds(containerId)
                .flatMap(holds -> other.findHolds(containerId)
                        .map(otherHolds -> Stream.concat(holds.stream(), otherHolds.stream())
                                .toList()));
    }

    /** Returns a source that reads the tables and the live log of the containers that {@code openContainer} returns. */
    static HoldSource ofStore(IntFunction<ContainerStore> openContainer, Environment environment) {
        return containerId -> {
            try {
                return Optional.of(
                        new ContainerInspector(openContainer.apply(containerId), environment, new BlockCache(0))
                                .runQuery(version -> version.toSnapshot().loadRules()).getRulesById().values().stream()
                                        .filter(SegmentRule.Hold.class::isInstance)
                                        .map(SegmentRule::key)
                                        .toList());
            } catch (ObjectStoreException | CorruptObjectException | FencedException failure) {
                LoggerFactory.getLogger(HoldSource.class)
                        .warn("Cannot read the holds of container {}: {}", containerId, failure.getMessage());
                return Optional.empty();
            }
        };
    }
}
