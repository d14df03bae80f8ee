package io.epochstore.core.tools.repair;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.core.format.metadata.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides for each object that the repaired tables do not reference whether it is marked or quarantined. A surviving mark
 * always stays, since a paused owner may still act on it. Queries are thread-safe while nothing is changed.
 */
final class Disposal {
    private final RepairContext context;
    private final JournalSalvage journal;
    private final TableSalvage tables;
    private final SurvivingRows rows;
    private final Inventory inventory;
    private final RestorePoints restorePoints;
    private final DiscardedChunks discardedChunks;
    private final Set<ChunkKey> unpublishedIntents;
    private final Set<ChunkKey> discardedKeys = new LinkedHashSet<>();
    private final Map<ChunkKey, QuarantineRow> quarantine = new LinkedHashMap<>();
    private final Map<ChunkKey, QuarantineRow> added = new LinkedHashMap<>();
    private final Set<ChunkKey> releasedKeys = new HashSet<>();
    private final Map<PackKey, List<PackRow.LiveExtent>> liveExtentsByPack = new LinkedHashMap<>();

    Disposal(
            RepairContext context,
            JournalSalvage journal,
            TableSalvage tables,
            SurvivingRows rows,
            Inventory inventory,
            RestorePoints restorePoints,
            DiscardedChunks discardedChunks) {

        this.context = context;
        this.journal = journal;
        this.tables = tables;
        this.rows = rows;
        this.inventory = inventory;
        this.restorePoints = restorePoints;
        this.discardedChunks = discardedChunks;
        unpublishedIntents =
                journal.findLostKey().isEmpty() ? Set.copyOf(journal.getState().intents()) : Set.of();
        rows.getQuarantine().forEach(row -> quarantine.put(row.key(), row));
    }

    /** Returns whether surviving metadata shows that no row references {@code key}. */
    boolean isDead(ChunkKey key) {
        return isMarked(key)
                || inventory.isAbandoned(key)
                || unpublishedIntents.contains(key)
                || (discardedChunks.contains(key) && !discardedChunks.isRetained(key))
                || quarantine.containsKey(key);
    }

    /** Like {@link #isDead(ChunkKey)}, for an extent that no exact row references. */
    boolean isDead(ChunkExtent extent) {
        var entry = new PackRow.LiveExtent(extent.segmentId(), extent.startOffset(), extent.length());
        return isDead(extent.chunk())
                || (tables.isOrdered() && !mayLackRow(extent))
                || (extent.chunk() instanceof PackKey key
                        && streamPages(key)
                                .anyMatch(page -> page.coversSegment(extent.segmentId())
                                        && !page.liveExtents().contains(entry)));
    }

    /** Returns whether a damaged table chunk may have held the row of {@code extent}. */
    boolean mayLackRow(ChunkExtent extent) {
        return tables.findLossCause(Table.EXTENTS.encodeKey(extent.segmentId(), extent.getEndOffset()))
                .isPresent();
    }

    /**
     * Returns whether bytes that count as dead may have been replaced by a compaction whose output and row are both lost. An older
     * backup then has {@code key}, although it was collected. An extent that died before the rest of its pack stays dead, as after a deletion.
     */
    boolean mayReplaceLostCompaction(ChunkKey key, long segmentId, long startOffset) {
        // If an older bucket lacks the latest epoch's record, no takeover has recorded the restore yet.
        boolean mayBeRestored = context.isDamaged(new EpochKey(
                        context.getContainerId(), journal.getState().epoch()))
                && !journal.getSlots().isWritten(JournalState.FIRST_SLOT);
        boolean mayBeCollected = restorePoints.precedesRestore(key)
                ? discardedChunks.isOfOnlyHistory(key)
                : !isDead(key) || (mayBeRestored && rows.getGarbage().containsKey(key));
        // The record that published the output itself may be lost without a trace. A takeover then marks its intent.
        boolean mayBePublished = !restorePoints.precedesRestore(key)
                && (unpublishedIntents.contains(key) || journal.getState().isMarked(key));
        return (mayBeCollected || mayBePublished)
                && !discardedChunks.contains(key)
                && tables.mayLackExtentAbove(segmentId, startOffset)
                && !(key instanceof PackKey pack
                        && streamPages(pack)
                                .anyMatch(page -> page.getLiveBytes() > 0
                                        && page.liveExtents().stream()
                                                .noneMatch(live -> live.segmentId() == segmentId
                                                        && live.startOffset() == startOffset)));
    }

    boolean mayReplaceLostCompaction(ChunkExtent extent) {
        return mayReplaceLostCompaction(extent.chunk(), extent.segmentId(), extent.startOffset());
    }

    private Stream<PackRow> streamPages(PackKey key) {
        return rows.getPackPages().getOrDefault(key, List.of()).stream();
    }

    boolean isQuarantined(ChunkKey key) {
        return quarantine.containsKey(key);
    }

    void addReference(ExtentRow extent) {
        if (extent.isPacked()) {
            liveExtentsByPack
                    .computeIfAbsent((PackKey) extent.chunk(), _ -> new ArrayList<>())
                    .add(PackRow.LiveExtent.of(extent));
        }
    }

    /**
     * Marks {@code key}, whose content is obsolete or has been copied, unless it is damaged or quarantined. Bytes from before a
     * restore are quarantined instead, since damaged metadata can hide the absence of their other copy.
     */
    void discardObject(ChunkKey key) {
        boolean restored = (key instanceof PackKey || key instanceof SegmentChunkKey)
                && (restorePoints.precedesRestore(key) || discardedChunks.contains(key));
        if (restored && !isQuarantined(key) && !releasedKeys.contains(key)) {
            quarantineObject(key, QuarantineRow.RESTORE_REASON);
        } else if (!isMarked(key)) {
            discardedKeys.add(key);
        }
    }

    void quarantineObject(ChunkKey key, String reason) {
        if (!isMarked(key)) {
            added.putIfAbsent(key, new QuarantineRow(key, /* permanent= */ false, reason));
        }
    }

    void keepPermanently(ChunkKey key, String reason) {
        if (!isMarked(key)) {
            added.put(key, new QuarantineRow(key, /* permanent= */ true, reason));
        }
    }

    /** Marks the objects that earlier repairs quarantined, except the permanent ones, and returns them. */
    List<ChunkKey> releaseQuarantine() {
        List<ChunkKey> released = quarantine.values().stream()
                .filter(row -> !row.permanent())
                .map(QuarantineRow::key)
                .toList();
        released.forEach(quarantine::remove);
        releasedKeys.addAll(released);
        discardedKeys.addAll(released);
        return released;
    }

    /** Writes the pack, garbage and quarantine rows, after all extents. Returns the new quarantine rows. */
    List<QuarantineRow> writeRows(MetadataBatch output) {
        long timeMillis = context.getTimeMillis();
        liveExtentsByPack.forEach((key, extents) -> {
            PackRow stored = streamPages(key)
                    .filter(page -> page.getLiveBytes() > 0)
                    .findFirst()
                    .orElseGet(() -> new PackRow(key, (int) inventory.getSizeBytes(key), timeMillis, extents));
            output.putPack(new PackRow(key, stored.sizeBytes(), stored.createTimeMillis(), extents));
        });
        Stream.concat(
                        rows.getPackPages().values().stream()
                                .flatMap(List::stream)
                                .filter(pack -> pack.getLiveBytes() > 0)
                                .map(PackRow::key),
                        inventory.streamKeys(PackKey.class))
                .forEach(this::discardObject);
        context.getDamage().forEach((key, failure) -> {
            // A missing object is included, so that the audit does not delete it if the store returns it later.
            if (!releasedKeys.contains(key)) {
                quarantineObject(key, failure.isMissing() ? "it was missing" : "it is corrupt");
            }
        });
        added.keySet().removeIf(key -> quarantine.containsKey(key) || isLivePack(key));
        quarantine.putAll(added);
        quarantine.values().forEach(output::putQuarantine);
        rows.getGarbage().values().forEach(row -> output.addGarbage(row.key(), row.sizeBytes(), row.markTimeMillis()));
        discardedKeys.stream()
                .filter(key -> !quarantine.containsKey(key) && !isLivePack(key))
                .forEach(key -> output.addGarbage(key, inventory.getSizeBytes(key), timeMillis));
        return List.copyOf(added.values());
    }

    private boolean isLivePack(ChunkKey key) {
        return key instanceof PackKey pack && liveExtentsByPack.containsKey(pack);
    }

    private boolean isMarked(ChunkKey key) {
        return rows.getGarbage().containsKey(key) || journal.isMarked(key);
    }
}
