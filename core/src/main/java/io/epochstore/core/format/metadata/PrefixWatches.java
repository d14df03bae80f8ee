package io.epochstore.core.format.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableView;
import io.epochstore.core.format.table.WriteBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * For each prefix that a consumer has subscribed to, the highest id of the matching segments that had bytes and whose rows are gone.
 * Methods block.
 *
 * <p>An erasure must leave no name, and any structure that could answer for every prefix would reveal the names byte by byte. A row therefore
 * exists only for a subscribed prefix, and has only its hash. The row of the empty prefix answers for the prefixes that have none.
 */
public sealed class PrefixWatches {
    /** A further row replaces another. */
    static final int MAX_ROW_COUNT = 1 << 16;

    final RowCodec codec;
    final TableView rows;

    /** The highest collected stored ids among the names outside and inside {@link NameScope#INTERNAL_PREFIX}, or 0. */
    public record CollectedIds(long ordinaryId, long internalId) {
        static final CollectedIds NONE = new CollectedIds(0, 0);

        static CollectedIds decode(RowCodec codec, Row row) {
            return codec.decodeValue(row, value -> new CollectedIds(value.readVarLong(), value.readVarLong()));
        }

        public long getMaxId(NameScope scope) {
            return scope.includesInternal() ? Math.max(ordinaryId, internalId) : ordinaryId;
        }

        CollectedIds merge(CollectedIds other) {
            return new CollectedIds(Math.max(ordinaryId, other.ordinaryId), Math.max(internalId, other.internalId));
        }
    }

    /** What the tables know of one prefix. {@code ids} can belong to other prefixes if they were collected before it had a row. */
    public record Watch(boolean exists, CollectedIds ids) {}

    PrefixWatches(RowCodec codec, TableView rows) {
        this.codec = codec;
        this.rows = rows;
    }

    /** Returns the key of the row of the empty prefix. */
    public static byte[] encodeRootKey() {
        return encodeKey("");
    }

    /** Looks up all {@code prefixes} in parallel. */
    public Map<String, Watch> getWatches(List<String> prefixes) {
        List<Optional<Row>> found = rows.getAll(Stream.concat(prefixes.stream(), Stream.of(""))
                .map(PrefixWatches::encodeKey)
                .toList());
        Map<String, Watch> watches = new HashMap<>();
        for (int index = 0; index < prefixes.size(); index++) {
            Optional<Row> own = found.get(index);
            CollectedIds ids = own.or(found::getLast)
                    .map(row -> CollectedIds.decode(codec, row))
                    .orElse(CollectedIds.NONE);
            watches.put(
                    prefixes.get(index),
                    new Watch(own.isPresent() || prefixes.get(index).isEmpty(), ids));
        }
        return watches;
    }

    Optional<CollectedIds> findIds(byte[] key) {
        return rows.get(key).map(row -> CollectedIds.decode(codec, row));
    }

    /** Returns the first row from {@code firstKey} on. */
    Optional<byte[]> findNextKey(byte[] firstKey) {
        return rows.scan(firstKey, Table.PREFIX_WATCHES.getEnd()).findFirst().map(Row::getKey);
    }

    private static byte[] encodeKey(String prefix) {
        byte[] bytes = prefix.getBytes(UTF_8);
        return encodeKey(bytes, bytes.length);
    }

    private static byte[] encodeKey(byte[] name, int prefixLength) {
        return Table.PREFIX_WATCHES.encodeKey(
                prefixLength, Hashing.sha256().hashBytes(name, 0, prefixLength).asLong());
    }

    /** Changes the rows within a {@link MetadataBatch}. */
    public static final class Batch extends PrefixWatches {
        private final MetadataBatch batch;
        private final WriteBatch changes;

        Batch(PrefixWatches view, MetadataBatch batch) {
            super(view.codec, view.rows);
            this.batch = batch;
            changes = batch.getChanges();
        }

        /** Gives {@code prefix} a row, unless it has one. */
        public void addWatch(String prefix) {
            Watch watch = requireNonNull(getWatches(List.of(prefix)).get(prefix));
            if (watch.exists()) {
                return;
            }
            byte[] key = encodeKey(prefix);
            long rowCount = batch.getCounter(Counter.PREFIX_WATCH_COUNT);
            if (rowCount < MAX_ROW_COUNT) {
                batch.putCounter(Counter.PREFIX_WATCH_COUNT, rowCount + 1);
            } else {
                findNextKey(key)
                        .or(() -> findNextKey(Table.PREFIX_WATCHES.encodeKey(1)))
                        .ifPresent(changes::delete);
            }
            raiseIds(key, watch.ids());
        }

        /** Takes one version of a row, for a repair. */
        public void mergeRow(Row row) {
            raiseIds(row.getKey(), CollectedIds.decode(codec, row));
        }

        /** States that a segment with any name and an id up to {@code maxSegmentId} may have been collected, for the prefixes without a row. */
        public void raiseRoot(long maxSegmentId) {
            raiseIds(encodeRootKey(), new CollectedIds(maxSegmentId, maxSegmentId));
        }

        /** Makes two lookups for each distinct length of the watched prefixes, up to that of the name. */
        void recordCollection(SegmentRow segment) {
            var collected = segment.name().startsWith(NameScope.INTERNAL_PREFIX)
                    ? new CollectedIds(0, segment.segmentId())
                    : new CollectedIds(segment.segmentId(), 0);
            raiseIds(encodeRootKey(), collected);
            byte[] name = segment.name().getBytes(UTF_8);
            for (long length = findNextLength(0); length <= name.length; length = findNextLength(length)) {
                byte[] key = encodeKey(name, (int) length);
                if (rows.get(key).isPresent()) {
                    raiseIds(key, collected);
                }
            }
        }

        private long findNextLength(long length) {
            return findNextKey(Table.PREFIX_WATCHES.encodeKey(length + 1))
                    .map(key -> codec.decodeKeyField(key, 0))
                    .orElse(Long.MAX_VALUE);
        }

        private void raiseIds(byte[] key, CollectedIds minIds) {
            CollectedIds ids = findIds(key).orElse(CollectedIds.NONE).merge(minIds);
            changes.put(new Row(
                    key,
                    new BinaryWriter()
                            .writeVarLong(ids.ordinaryId())
                            .writeVarLong(ids.internalId())
                            .toByteArray()));
        }
    }
}
