package io.epochstore.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.tools.inspect.RangeReader;
import io.epochstore.core.tools.inspect.StoredRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The oracle of a repair: no input object changes, and each readable byte of the input is served at its offset, is truncated or
 * deleted, or is in lost+found. It reads the input without the repair's code.
 */
final class ByteConservation {
    /** A checksum block or an append that passes verification. */
    record Piece(ChunkKey key, long storedId, long startOffset, String text) {
        long getEndOffset() {
            return startOffset + text.length();
        }
    }

    private final RepairCluster cluster;
    private final Map<String, byte[]> input;
    private final List<Piece> pieces = new ArrayList<>();

    /** Takes the current objects of {@code cluster} as the input. Their payloads must be ASCII. */
    ByteConservation(RepairCluster cluster) {
        this.cluster = cluster;
        input = new TreeMap<>(Maps.transformValues(cluster.getObjects(), byte[]::clone));
        input.keySet().stream().flatMap(text -> ChunkKey.parse(text).stream()).forEach(this::addPieces);
    }

    /**
     * Checks the store, in which nothing but repairs may have written since.
     *
     * @param isDiscarded whether the clients have truncated or deleted a piece
     */
    void checkStore(Predicate<Piece> isDiscarded) {
        assertThat(cluster.getObjects()).as("input objects after a repair").containsAllEntriesOf(input);
        MetadataView rows = cluster.recoverVersion().metadata();
        List<LostAndFoundRow> unserved = rows.scanLostAndFound().toList();
        assertThat(pieces)
                .as("bytes that are neither served, nor discarded, nor in lost+found")
                .filteredOn(piece -> !isDiscarded.test(piece) && !isAccountedFor(piece, rows, unserved))
                .isEmpty();
    }

    private boolean isAccountedFor(Piece piece, MetadataView rows, List<LostAndFoundRow> unserved) {
        RangeSet<Long> remainder =
                TreeRangeSet.create(List.of(Range.closedOpen(piece.startOffset(), piece.getEndOffset())));
        unserved.stream()
                .filter(row -> row.segmentId() == piece.storedId()
                        && row.key()
                                .inBucket(ChunkKey.HASHED)
                                .equals(piece.key().inBucket(ChunkKey.HASHED)))
                .forEach(row -> remainder.remove(Range.closedOpen(row.startOffset(), row.endOffset())));
        rows.getSegment(piece.storedId())
                .filter(segment -> !segment.isDeleted())
                .ifPresent(segment -> {
                    // A piece that a truncation has split is checked from the start offset on.
                    if (segment.startOffset() < piece.getEndOffset()) {
                        remainder.remove(Range.lessThan(segment.startOffset()));
                    }
                    rows.scanExtents(piece.storedId(), piece.startOffset())
                            .takeWhile(extent -> extent.startOffset() < piece.getEndOffset())
                            .filter(extent -> !extent.isLost())
                            .forEach(extent -> findEqualBytes(piece, extent).ifPresent(remainder::remove));
                });
        return remainder.isEmpty();
    }

    private Optional<Range<Long>> findEqualBytes(Piece piece, ExtentRow extent) {
        long startOffset = Math.max(piece.startOffset(), extent.startOffset());
        long endOffset = Math.min(piece.getEndOffset(), extent.getEndOffset());
        String expected = piece.text()
                .substring((int) (startOffset - piece.startOffset()), (int) (endOffset - piece.startOffset()));
        return readText(new StoredRange.Checkpointed(extent.getLocation()), startOffset, endOffset)
                .filter(expected::equals)
                .map(_ -> Range.closedOpen(startOffset, endOffset));
    }

    private void addPieces(ChunkKey key) {
        try {
            if (key instanceof PackKey || key instanceof SegmentChunkKey) {
                for (ChunkExtent extent :
                        new ChunkReader(openStore(), cluster.environment.scheduler()).readFooter(key)) {
                    for (long offset = extent.startOffset();
                            offset < extent.getEndOffset();
                            offset += extent.getBlockBytes()) {
                        addPiece(
                                extent.segmentId(),
                                new StoredRange.Checkpointed(extent),
                                offset,
                                Math.min(extent.getEndOffset(), offset + extent.getBlockBytes()));
                    }
                }
            } else if (key instanceof LogKey slot
                    && new LogReader(openStore()).readSlot(slot) instanceof Slot.Written<StoredLogHeader> written) {
                LogHeader header = written.content().header();
                header.forEachOperation(operation -> {
                    if (operation instanceof LogOperation.AppendData append) {
                        var section = new StoredRange.Logged(
                                header.findSegment(append.segmentId()).orElseThrow(), List.of(slot));
                        addPiece(append.segmentId(), section, append.offset(), append.getEndOffset());
                    }
                });
            }
        } catch (CorruptObjectException _) {
            // Without its header or footer, a chunk has no readable byte.
        }
    }

    private void addPiece(long storedId, StoredRange range, long startOffset, long endOffset) {
        readText(range, startOffset, endOffset)
                .ifPresent(text -> pieces.add(new Piece(range.getKey(), storedId, startOffset, text)));
    }

    private Optional<String> readText(StoredRange range, long startOffset, long endOffset) {
        try {
            var reader = new RangeReader(openStore(), cluster.environment.scheduler());
            return Optional.of(
                    new String(reader.readBytes(range, startOffset, (int) (endOffset - startOffset)), UTF_8));
        } catch (CorruptObjectException _) {
            return Optional.empty();
        }
    }

    private ContainerStore openStore() {
        return new ContainerStore(
                cluster.store.getBackingStore(), RepairCluster.CLUSTER.clusterId(), RepairCluster.CONTAINER_ID);
    }
}
