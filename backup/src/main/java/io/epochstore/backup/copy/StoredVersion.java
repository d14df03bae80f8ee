package io.epochstore.backup.copy;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.KeyBound;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableChunkDecoder;
import io.epochstore.core.format.table.TableView;
import io.epochstore.objectstore.ByteRange;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** A version whose tables are in a repository, and the chunks that it references. Thread-safe; methods and streams block. */
public final class StoredVersion {
    private static final int READ_AHEAD_BLOCKS = 64;
    private static final int LOOKUPS_PER_BATCH = 4096;

    private final Manifest manifest;
    private final ContainerStore store;
    private final TableView tables;
    private final MetadataView rows;
    private final RowCodec codec;

    public StoredVersion(Repository repository, Manifest manifest) {
        this.manifest = manifest;
        store = repository.openContainer(manifest);
        tables = repository.openTables(manifest);
        rows = new MetadataView(manifest.containerId(), tables);
        codec = new RowCodec(manifest.containerId());
    }

    public static StoredVersion read(Repository repository, Backup backup, int containerId) {
        return new StoredVersion(repository, repository.readManifest(backup, containerId));
    }

    public Manifest getManifest() {
        return manifest;
    }

    public ContainerStore getStore() {
        return store;
    }

    public MetadataView getRows() {
        return rows;
    }

    public boolean isReferenced(ChunkKey key) {
        return manifest.version().isReferenced(key, rows);
    }

    /** Returns whether a restore writes a chunk of this version to the source's bucket {@code bucketIndex}. Scans the version. */
    public boolean hasChunkOf(int bucketIndex) {
        Set<ChunkKey> damagedKeys = Set.copyOf(manifest.damagedKeys());
        return manifest.lostAndFoundKeys().stream().anyMatch(key -> key.bucket() == bucketIndex)
                || scanChunks()
                        .map(ChunkReference::key)
                        .anyMatch(key -> key.bucket() == bucketIndex && !damagedKeys.contains(key));
    }

    /** Scans the segments whose names start with {@code namePrefix}, in the order of their names. */
    public Stream<SegmentRow> scanSegments(String namePrefix) {
        return scanSegments(rows, namePrefix);
    }

    /** Like {@link #scanSegments(String)}, in any {@code rows}. */
    public static Stream<SegmentRow> scanSegments(MetadataView rows, String namePrefix) {
        return rows.scanSegmentNames(namePrefix, "")
                .map(Map.Entry::getValue)
                .gather(Gatherers.windowFixed(LOOKUPS_PER_BATCH))
                .flatMap(segmentIds -> rows.getSegments(segmentIds).stream())
                .flatMap(Optional::stream);
    }

    /** Scans the segments with a name that starts with {@code namePrefix} whose deletion or removed bytes are in their grace period. */
    public Stream<SegmentRow> scanRecoverable(String namePrefix) {
        return rows.scanSegments(0)
                .filter(segment -> !segment.grace().isEmpty() && segment.name().startsWith(namePrefix));
    }

    public List<ChunkReference> listTables() {
        return manifest.version().tables().stream().map(ChunkReference::of).toList();
    }

    /** Returns the table chunks that {@code other} lacks. */
    public List<ChunkReference> listTablesNotIn(StoredVersion other) {
        return listTables().stream()
                .filter(table -> !other.isReferenced(table.key()))
                .toList();
    }

    /** Scans the table chunks, and then those that their rows reference. */
    public Stream<ChunkReference> scanChunks() {
        return Streams.stream(
                Iterators.concat(listTables().iterator(), scanDataChunks().iterator()));
    }

    /** Scans the chunks that the rows reference. A log chunk occurs once for each of its extents. */
    public Stream<ChunkReference> scanDataChunks() {
        return Streams.stream(Iterators.concat(
                scanPacks().iterator(),
                scanExtents(0, 0)
                        .flatMap(extent -> ChunkReference.of(extent).stream())
                        .iterator()));
    }

    /** Returns the chunks that lost+found lists, each with the size of its listed bytes. */
    public List<ChunkReference> listLostAndFoundChunks() {
        Map<ChunkKey, Long> sizesByKey = new LinkedHashMap<>();
        rows.scanLostAndFound()
                .forEach(row -> sizesByKey.merge(row.key(), row.endOffset() - row.startOffset(), Long::sum));
        return sizesByKey.entrySet().stream()
                .map(entry -> new ChunkReference(entry.getKey(), Ints.saturatedCast(entry.getValue())))
                .toList();
    }

    public Stream<ChunkReference> scanPacks() {
        return new MetadataView(manifest.containerId(), tables.withReadAhead(READ_AHEAD_BLOCKS))
                .scanPacks()
                .map(ChunkReference::of);
    }

    /** Scans the extents of {@code segmentId} that end after {@code offset}, and those of all later segments. */
    public Stream<ExtentRow> scanExtents(long segmentId, long offset) {
        return tables.withReadAhead(READ_AHEAD_BLOCKS)
                .scan(Table.EXTENTS.encodeKey(segmentId, offset + 1), KeyBound.afterPrefix(Table.EXTENTS.encodeKey()))
                .map(codec::decodeExtent);
    }

    /**
     * Returns the chunks that the rows reference, and those of {@code other} do not. It reads only the table chunks that the versions
     * do not share, since every row that differs has its key in one of them. The order of chunk keys would prove nothing: intents
     * are published out of order.
     */
    public List<ChunkReference> listDataChunksNotIn(StoredVersion other) {
        Set<ChunkReference> chunks = new LinkedHashSet<>();
        listTablesNotIn(other).forEach(table -> addChangedChunks(readRowKeys(table), other, chunks));
        // Only a later version can hide a shared row.
        if (other.manifest.version().compareTo(manifest.version()) > 0) {
            other.listTablesNotIn(this).forEach(table -> addChangedChunks(other.readRowKeys(table), other, chunks));
        }
        return List.copyOf(chunks);
    }

    private void addChangedChunks(List<byte[]> rowKeys, StoredVersion other, Set<ChunkReference> chunks) {
        for (List<byte[]> batch : Lists.partition(rowKeys, LOOKUPS_PER_BATCH)) {
            List<Optional<Row>> ownRows = tables.getAll(batch);
            List<Optional<Row>> otherRows = other.tables.getAll(batch);
            for (int index = 0; index < batch.size(); index++) {
                Optional<byte[]> otherValue = otherRows.get(index).map(Row::getValue);
                ownRows.get(index)
                        .filter(row -> !Arrays.equals(row.getValue(), otherValue.orElse(null)))
                        .flatMap(this::findReference)
                        .filter(chunk -> !chunks.contains(chunk) && !other.isReferenced(chunk.key()))
                        .ifPresent(chunks::add);
            }
        }
    }

    private List<byte[]> readRowKeys(ChunkReference table) {
        var key = (TableKey) table.key();
        return store
                .rereadOnFailure(() -> TableChunkDecoder.decodeRows(
                        store.clusterId(),
                        key,
                        store.objects()
                                .readBytes(key.format(), ByteRange.all())
                                .orElseThrow(() ->
                                        CorruptObjectException.forMissingObject(key, "a manifest references it"))))
                .stream()
                .map(Row::getKey)
                .filter(rowKey -> Table.ofKey(rowKey) == Table.PACKS || Table.ofKey(rowKey) == Table.EXTENTS)
                .toList();
    }

    private Optional<ChunkReference> findReference(Row row) {
        return Table.ofKey(row.getKey()) == Table.PACKS
                ? Optional.of(ChunkReference.of(codec.decodePack(row)))
                : ChunkReference.of(codec.decodeExtent(row));
    }
}
