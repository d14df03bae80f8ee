package io.epochstore.core.maintenance.gc;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.write.checkpoint.DurableVersion;
import io.epochstore.core.write.checkpoint.Urgency;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The collector's handling of pins. Confined to its loop; the methods block.
 *
 * <p>A pinned mark moves from the garbage queue under its pin, and returns after the release. The collector therefore examines
 * it twice, however long the pin lasts.
 */
final class PinKeeper {
    private static final Logger LOGGER = LoggerFactory.getLogger(PinKeeper.class);

    private final MaintenanceContext context;
    private final MaintenanceLoop loop;

    PinKeeper(MaintenanceContext context, MaintenanceLoop loop) {
        this.context = context;
        this.loop = loop;
    }

    /**
     * Releases the expired pins, and removes up to {@code maxRows} keys of the released ones. Returns whether there was such a pin.
     * An expiry takes effect only through this commit, so the clock of a fenced owner cannot end a pin.
     */
    boolean removeEndedPins(int maxRows) {
        long timeMillis = context.getTimeMillis();
        Predicate<PinRow> hasEnded = pin -> pin.released() || pin.isExpired(timeMillis);
        List<PinRow> endedPins = context.host()
                .readDurable(version ->
                        version.metadata().scanPins().filter(hasEnded).toList());
        if (endedPins.isEmpty()) {
            return false;
        }
        endedPins.stream()
                .filter(pin -> !pin.released())
                .forEach(pin -> LOGGER.warn(
                        "Container {}: pin {} ({}) was not renewed for {} ms, and expires",
                        context.store().containerId(),
                        pin.pinId(),
                        pin.reason(),
                        pin.timeoutMillis()));
        loop.commitTransaction(Urgency.IMMEDIATE, transaction -> {
            MetadataBatch rows = transaction.rows();
            for (PinRow pin : rows.scanPins().filter(hasEnded).toList()) {
                rows.releasePin(pin.pinId());
                rows.removeReleasedKeys(pin.pinId(), Math.ceilDiv(maxRows, endedPins.size()), timeMillis);
            }
        });
        return true;
    }

    /**
     * Returns the id of a pin for each of {@code keys} that has one. {@code version} must be the one that marks the keys: a pin
     * commits no later than the marks of its chunks, so even a fenced owner then knows it.
     */
    Map<ChunkKey, Long> findPins(DurableVersion version, List<ChunkKey> keys) {
        Map<ChunkKey, Long> pinIds = new HashMap<>();
        if (keys.isEmpty()) {
            return pinIds;
        }
        for (PinRow pin :
                version.metadata().scanPins().filter(row -> !row.released()).toList()) {
            List<ChunkKey> candidates =
                    keys.stream().filter(key -> !pinIds.containsKey(key)).toList();
            List<Boolean> pinned = pin.selector() instanceof PinSelector.Version(PinnedVersion pinnedVersion)
                    ? findReferences(pinnedVersion, candidates)
                    : Collections.nCopies(candidates.size(), false);
            List<Boolean> listed = context.lookUpInParallel(
                    "pin-lookup", candidates, key -> version.metadata().isPinned(pin, key));
            for (int index = 0; index < candidates.size(); index++) {
                if (pinned.get(index) || listed.get(index)) {
                    pinIds.put(candidates.get(index), pin.pinId());
                }
            }
        }
        return pinIds;
    }

    /** Replaces the marks of {@code batch} that have an entry in {@code pinIds} with rows under those pins. */
    void deferMarks(DeletionBatch batch, Map<ChunkKey, Long> pinIds) {
        loop.commitTransaction(Urgency.IMMEDIATE, transaction -> {
            MetadataBatch rows = transaction.rows();
            Set<Long> activeIds = rows.scanPins()
                    .filter(pin -> !pin.released())
                    .map(PinRow::pinId)
                    .collect(Collectors.toSet());
            DeletionBatch deferred = batch.retainKeys(pinIds.keySet().stream()
                    .filter(key -> activeIds.contains(pinIds.get(key)))
                    .map(ChunkKey::format)
                    .collect(Collectors.toSet()));
            deferred.removeMarks(transaction);
            Map<Long, Map<ChunkKey, Long>> sizesByPin = new TreeMap<>();
            deferred.getSizesByKey()
                    .forEach((key, sizeBytes) -> sizesByPin
                            .computeIfAbsent(requireNonNull(pinIds.get(key)), _ -> new LinkedHashMap<>())
                            .put(key, sizeBytes));
            sizesByPin.forEach(rows::deferMarks);
        });
    }

    /** An unreadable version may reference any key. The collector must continue, since it also ends the pin. */
    private List<Boolean> findReferences(PinnedVersion version, List<ChunkKey> keys) {
        MetadataView rows = context.host().openTables(version.tables());
        try {
            return context.lookUpInParallel("pin-lookup", keys, key -> version.isReferenced(key, rows));
        } catch (CorruptObjectException _) {
            return Collections.nCopies(keys.size(), true);
        }
    }
}
