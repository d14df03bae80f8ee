package io.epochstore.core.write.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.state.segment.ChangedRows;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Snapshot;
import java.util.ArrayList;
import java.util.List;

/** The row changes and journal edits that one journal record publishes. Confined to the publisher's task. */
final class Publication implements Transaction {
    private final DurableVersion base;
    private final Level0Writer tables;
    private final List<JournalEdit> edits = new ArrayList<>();

    Publication(DurableVersion base, Level0Writer tables) {
        this.base = base;
        this.tables = tables;
    }

    /** Adds consecutive checkpoints, of which the first starts at the start of the live log. */
    void addCheckpoints(List<UploadedCheckpoint> checkpoints) {
        List<LiveChunk> log = new ArrayList<>();
        for (UploadedCheckpoint checkpoint : checkpoints) {
            log.addAll(checkpoint.log());
            checkpoint.chunks().forEach(this::addDataChunk);
            checkpoint.damagedExtents().forEach(extent -> tables.prepareBatch().putExtent(extent));
        }
        LogKey first = log.getFirst().getHeader().key();
        checkState(
                first.equals(getLogStart().inBucket(first.bucket())),
                "checkpoint starts at %s, but the live log at %s",
                first,
                getLogStart());
        ChangedRows.writeRows(new Snapshot(base.metadata(), log), tables);
        LogKey last = log.getLast().getHeader().key();
        tables.getBatch().putCheckpointEnd(last.epoch(), last.offset() + 1);
        edits.add(new JournalEdit.AdvanceLog(last.epoch(), last.offset() + 1, LiveChunk.sumSizeBytes(log)));
        // The same record drops the marks of the chunks that damaged extents keep, so no version ever contains them.
        checkpoints.stream()
                .flatMap(checkpoint -> checkpoint.damagedExtents().stream())
                .flatMap(extent -> base.journal().listLogCopies((LogKey) extent.chunk()).stream())
                .distinct()
                .forEach(key -> removeGarbage(key, 1));
    }

    private void addDataChunk(UploadedCheckpoint.DataChunk chunk) {
        if (chunk.isInline()) {
            addInlinePack((PackKey) chunk.key(), chunk);
        } else {
            addExtentRows(chunk);
        }
        publishIntent(chunk.key());
        chunk.abandonedKeys().forEach(this::abandonIntent);
    }

    private void addInlinePack(PackKey key, UploadedCheckpoint.DataChunk chunk) {
        List<ExtentRow> page = new ArrayList<>();
        Runnable finishPage = () -> {
            tables.prepareBatch()
                    .putInlinePage(PackRow.ofInlinePage(key, chunk.sizeBytes(), chunk.createTimeMillis(), page));
            page.clear();
        };
        tables.prepareBatch().listInlinePack(key);
        chunk.extents().forEachExtent(extent -> {
            if (page.size() >= PackRow.INLINE_PAGE_EXTENTS && page.getLast().segmentId() != extent.segmentId()) {
                finishPage.run();
            }
            page.add(extent);
        });
        finishPage.run();
    }

    private void addExtentRows(UploadedCheckpoint.DataChunk chunk) {
        List<PackRow.LiveExtent> liveExtents = new ArrayList<>();
        chunk.extents().forEachExtent(extent -> {
            tables.prepareBatch().putExtent(extent);
            liveExtents.add(PackRow.LiveExtent.of(extent));
        });
        if (chunk.key() instanceof PackKey key) {
            tables.prepareBatch().putPack(new PackRow(key, chunk.sizeBytes(), chunk.createTimeMillis(), liveExtents));
        }
    }

    private LogKey getLogStart() {
        JournalState journal = base.journal();
        return journal.inheritedLog().stream()
                .flatMap(range -> range.streamKeys(journal.containerId()))
                .findFirst()
                .orElse(new LogKey(journal.containerId(), journal.epoch(), journal.logStart()));
    }

    void addEdits(List<JournalEdit> newEdits) {
        edits.addAll(newEdits);
    }

    List<JournalEdit> getEdits() {
        return edits;
    }

    @Override
    public MetadataBatch rows() {
        return tables.getBatch();
    }

    @Override
    public JournalState getBaseVersion() {
        return base.journal();
    }

    @Override
    public void publishIntent(ChunkKey key) {
        edits.add(new JournalEdit.PublishIntent(key));
    }

    @Override
    public void abandonIntent(ChunkKey key) {
        edits.add(new JournalEdit.AbandonIntent(key));
    }

    @Override
    public void removeGarbage(ChunkKey firstKey, long count) {
        edits.add(new JournalEdit.RemoveGarbage(firstKey, count));
    }
}
