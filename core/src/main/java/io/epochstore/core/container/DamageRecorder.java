package io.epochstore.core.container;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.KnownDamageRow;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Keeps the tables' copy of the damage registry current, for the next owner. Confined to the damage monitor's task. */
final class DamageRecorder {
    private final MaintenanceContext context;
    private Map<ChunkKey, KnownDamageRow> storedRows = new LinkedHashMap<>();
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

    private volatile Set<String> publishedKeys = Set.of();

    DamageRecorder(MaintenanceContext context) {
        this.context = context;
    }

    /** Returns the rows of earlier owners, and takes them as stored. Blocks. */
    List<KnownDamageRow> loadRows() {
        List<KnownDamageRow> rows = context.host()
                .readDurable(version -> version.metadata().scanKnownDamage().toList());
        rows.forEach(row -> storedRows.put(row.key(), row));
        recordPublished(storedRows.keySet());
        return rows;
    }

    boolean hasStoredRows() {
        return !storedRows.isEmpty();
    }

    /** Starts to publish the registry's changes. It does not wait, since a publication may need a damaged table. */
    void recordChanges() {
        Map<ChunkKey, KnownDamageRow> previous = storedRows;
        Map<ChunkKey, KnownDamageRow> current = new LinkedHashMap<>();
        context.damage().getDamage().objects().stream()
                .flatMap(object -> ChunkKey.parse(object.key()).stream())
                .filter(this::isRecordable)
                .forEach(key -> current.put(
                        key, new KnownDamageRow(key, context.damage().getRanges(key.format()))));
        if (current.equals(previous) || !lastWrite.isDone()) {
            return;
        }
        storedRows = current;
        lastWrite = context.submitTransaction(Urgency.IMMEDIATE, transaction -> {
            previous.keySet().stream()
                    .filter(key -> !current.containsKey(key))
                    .forEach(transaction.rows()::deleteKnownDamage);
            current.values().stream()
                    .filter(row -> !row.equals(previous.get(row.key())))
                    .forEach(transaction.rows()::putKnownDamage);
        });
        Futures.addCallback(lastWrite, _ -> recordPublished(current.keySet()), _ -> {});
    }

    private void recordPublished(Set<ChunkKey> keys) {
        publishedKeys = keys.stream().map(ChunkKey::format).collect(Collectors.toSet());
    }

    /** Returns whether the tables have all damage that they can hold. Thread-safe. */
    boolean isCurrent() {
        return context.damage().getDamage().objects().stream()
                .flatMap(object -> ChunkKey.parse(object.key()).stream())
                .allMatch(key -> !isRecordable(key) || publishedKeys.contains(key.format()));
    }

    /**
     * A takeover reads the epoch records that it needs, and a retryable failure proves no damage. A store that refuses to read
     * a table may also refuse the PUT of the row, which would end the epoch.
     */
    private boolean isRecordable(ChunkKey key) {
        return !(key instanceof EpochKey)
                && context.damage()
                        .findFailure(key)
                        .filter(failure -> !failure.isRetryable() && !(failure.isRefused() && key instanceof TableKey))
                        .isPresent();
    }
}
