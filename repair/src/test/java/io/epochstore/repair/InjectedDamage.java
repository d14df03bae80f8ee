package io.epochstore.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.DecodedRow;
import io.epochstore.core.format.metadata.GarbageRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One damaged object, and what it held, which bounds what a repair may lose. Of a table chunk, only the lost blocks count.
 *
 * @param heldBytes by segment id
 * @param describedSegmentIds the segments of which it held an operation, a row, or the mark of stored bytes
 * @param boundedSegmentIds those whose segment row would lie within the bounds of the lost blocks of a table chunk
 * @param metadata whether rows or operations may be lost, and not only payloads
 */
record InjectedDamage(
        ChunkKey key,
        Map<Long, RangeSet<Long>> heldBytes,
        Set<Long> describedSegmentIds,
        RangeSet<Long> boundedSegmentIds,
        boolean metadata) {
    /** The ways to damage an object. */
    enum Kind {
        DELETE,
        FLIP_FIRST_BYTE,
        FLIP_RANDOM_BYTE,
        FLIP_LAST_BYTE
    }

    static InjectedDamage inject(RepairCluster cluster, String keyText, Kind kind) {
        ChunkKey key = ChunkKey.parse(keyText).orElseThrow();
        byte[] bytes = requireNonNull(cluster.getObjects().get(keyText)).clone();
        int offsetBound = key instanceof TableKey ? TableFixture.computeSizeWithoutRedundancy(bytes) : bytes.length;
        int index = switch (kind) {
            case DELETE, FLIP_FIRST_BYTE -> 0;
            case FLIP_RANDOM_BYTE -> cluster.simulation.newRandom().nextInt(offsetBound);
            case FLIP_LAST_BYTE -> bytes.length - 1;
        };
        var decoder = new ObjectDecoder(
                cluster.store.getBackingStore(), RepairCluster.CLUSTER, cluster.environment.scheduler());
        Record content = decoder.decodeMetadata(key).orElseThrow();
        var damage = new InjectedDamage(
                key,
                new HashMap<>(),
                new HashSet<>(),
                TreeRangeSet.create(),
                key instanceof TableKey || index < getHeaderBytes(content));
        if (key instanceof TableKey tableKey && content instanceof ObjectDecoder.TableContent table) {
            damage.addRows(
                    table.rows(),
                    TableFixture.findAffectedRows(
                            RepairCluster.CLUSTER.clusterId(),
                            tableKey,
                            bytes,
                            kind == Kind.DELETE ? bytes.length : index),
                    decoder);
        } else {
            damage.addContent(content);
        }
        if (kind == Kind.DELETE) {
            cluster.getObjects().remove(keyText);
        } else {
            if (key instanceof TableKey) {
                TableFixture.corruptBeyondParity(bytes, index);
            } else {
                bytes[index] ^= 1;
            }
            cluster.getObjects().put(keyText, bytes);
        }
        return damage;
    }

    private static int getHeaderBytes(Record content) {
        return content instanceof ObjectDecoder.LogContent log
                ? log.sizeBytes()
                        - log.operations().stream()
                                .mapToInt(operation ->
                                        operation instanceof LogOperation.AppendData append ? append.length() : 0)
                                .sum()
                : 0;
    }

    private void addContent(Record content) {
        switch (content) {
            case ObjectDecoder.ChunkContent chunk ->
                chunk.extents()
                        .forEach(extent -> addBytes(extent.segmentId(), extent.startOffset(), extent.getEndOffset()));
            case ObjectDecoder.LogContent log ->
                log.operations().forEach(operation -> {
                    describedSegmentIds.add(operation.segmentId());
                    if (operation instanceof LogOperation.AppendData append) {
                        addBytes(append.segmentId(), append.offset(), append.getEndOffset());
                    }
                });
            default -> {}
        }
    }

    /** The index has only the last key of each block, so the bounds of a block start at the previous row. */
    private void addRows(List<DecodedRow> rows, Range<Integer> lostIndexes, ObjectDecoder decoder) {
        int firstIndex = lostIndexes.lowerEndpoint();
        int lastIndex = lostIndexes.upperEndpoint();
        rows.subList(firstIndex, lastIndex + 1).forEach(row -> addRow(row, decoder));
        boundedSegmentIds.add(Range.closed(
                toSegmentBound(rows.get(Math.max(0, firstIndex - 1))), toSegmentBound(rows.get(lastIndex))));
    }

    /** Returns the segment id of {@code row}, or a value below or above all ids if it is in another table. */
    private static long toSegmentBound(DecodedRow row) {
        int order = Arrays.compareUnsigned(Table.valueOf(row.table()).encodeKey(), Table.SEGMENTS.encodeKey());
        return order == 0 ? (Long) row.key().getFirst() : order < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    private void addRow(DecodedRow row, ObjectDecoder decoder) {
        switch (Table.valueOf(row.table())) {
            case SEGMENTS -> describedSegmentIds.add((Long) row.key().getFirst());
            case PACKS -> {
                List<?> fields = row.key();
                // The bucket, if the pack's key names one, follows two or four other fields.
                int bucket = fields.size() % 2 == 0 ? ChunkKey.HASHED : ((Long) fields.getLast()).intValue();
                addSegmentsOf(
                        new PackKey(key.containerId(), (Long) fields.get(0), (Long) fields.get(1), bucket), decoder);
            }
            case GARBAGE -> {
                if (row.value() instanceof GarbageRow mark) {
                    addSegmentsOf(mark.key(), decoder);
                }
            }
            default -> {}
        }
    }

    private void addSegmentsOf(ChunkKey chunk, ObjectDecoder decoder) {
        if (decoder.decodeMetadata(chunk).orElse(null) instanceof ObjectDecoder.ChunkContent footer) {
            footer.extents().forEach(extent -> describedSegmentIds.add(extent.segmentId()));
        }
    }

    private void addBytes(long segmentId, long startOffset, long endOffset) {
        heldBytes.computeIfAbsent(segmentId, _ -> TreeRangeSet.create()).add(Range.closedOpen(startOffset, endOffset));
    }
}
