package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.DecodedRow;
import io.epochstore.core.format.table.TableChunkDecoder;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.PositionReports;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Decodes single objects without recovering their container, so it also works on a damaged one. All methods block. */
public final class ObjectDecoder {
    /** The header of a log chunk. */
    public record LogContent(
            long committedOffset, long commitTimeMillis, int sizeBytes, List<LogOperation> operations) {}

    /** The owner's content of a journal slot. */
    public record JournalContent(long committedOffset, JournalRecord content) {}

    /** The footer of a pack or segment chunk. */
    public record ChunkContent(List<ChunkExtent> extents) {}

    /** The rows of a table chunk. */
    public record TableContent(List<DecodedRow> rows) {}

    private final ObjectStore objects;
    private final ClusterRecord cluster;
    private final ChunkVerifier chunks;

    /** Creates a decoder for {@code objects}, which must retry transient failures. */
    public ObjectDecoder(ObjectStore objects, ClusterRecord cluster, Scheduler scheduler) {
        this.objects = objects;
        this.cluster = cluster;
        this.chunks = new ChunkVerifier(objects, cluster.clusterId(), scheduler);
    }

    /**
     * Returns everything in the object except its payload, or empty if it is absent.
     *
     * @throws CorruptObjectException if that part is damaged
     */
    public Optional<Record> decodeMetadata(ChunkKey key) {
        ContainerStore store = getStore(key);
        return switch (key) {
            case EpochKey _ -> EpochRecord.read(store, key.epoch()).map(Record.class::cast);
            case JournalKey slot ->
                describeSlot(
                        JournalRecord.readSlot(store, slot),
                        written -> new JournalContent(written.committedOffset(), written.content()));
            case LogKey slot ->
                describeSlot(
                        new LogReader(store).readSlot(slot),
                        written -> describeLog(written.content().header()));
            case FenceKey report
            when report.isPositionReport() ->
                PositionReports.readPosition(store, report).map(Record.class::cast);
            case FenceKey _, ProgressKey _ ->
                objects.readBytes(key.format(), ByteRange.all()).map(bytes -> {
                    Envelope.decode(cluster.clusterId(), key, bytes).expectEnd();
                    return (Record) key;
                });
            case TableKey table ->
                objects.readBytes(key.format(), ByteRange.all()).map(bytes -> decodeTable(table, bytes));
            case PackKey _, SegmentChunkKey _ -> readIfPresent(() -> new ChunkContent(chunks.readFooter(key)));
        };
    }

    /**
     * Verifies the payload of {@code key}, if the object exists and has one.
     *
     * @throws CorruptObjectException if it is damaged
     */
    public void verifyPayload(ChunkKey key) {
        if (key instanceof LogKey slot) {
            var log = new LogReader(getStore(key));
            if (log.readSlot(slot) instanceof Slot.Written<StoredLogHeader> written) {
                log.readChunk(written.content().header()).ifPresent(LogChunk::close);
            }
        } else if (key instanceof PackKey || key instanceof SegmentChunkKey) {
            var _ = readIfPresent(() -> chunks.verifyPayloads(key, chunks.readFooter(key)));
        }
    }

    /**
     * Verifies the whole object, and returns false if it is absent.
     *
     * @throws CorruptObjectException if it is damaged
     */
    public boolean verifyObject(ChunkKey key) {
        verifyPayload(key);
        // The descriptions of a table's rows would take several times its size on the heap.
        Optional<?> metadata = key instanceof TableKey table
                ? objects.readBytes(key.format(), ByteRange.all())
                        .map(bytes -> TableChunkDecoder.decodeRows(cluster.clusterId(), table, bytes))
                : decodeMetadata(key);
        return metadata.isPresent();
    }

    private ContainerStore getStore(ChunkKey key) {
        return new ContainerStore(objects, cluster.clusterId(), key.containerId());
    }

    private TableContent decodeTable(TableKey key, byte[] bytes) {
        return new TableContent(TableChunkDecoder.decodeRows(cluster.clusterId(), key, bytes).stream()
                .map(row -> DecodedRow.decode(key, row))
                .toList());
    }

    private static LogContent describeLog(LogHeader header) {
        List<LogOperation> operations = new ArrayList<>();
        header.forEachOperation(operations::add);
        return new LogContent(header.committedOffset(), header.commitTimeMillis(), header.sizeBytes(), operations);
    }

    private static <T> Optional<Record> describeSlot(Slot<T> slot, Function<Slot.Written<T>, Record> describeContent) {
        return switch (slot) {
            case Slot.Absent<T> _ -> Optional.empty();
            case Slot.Sealed<T> seal -> Optional.of(seal);
            case Slot.Written<T> written -> Optional.of(describeContent.apply(written));
        };
    }

    private static <T> Optional<T> readIfPresent(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (CorruptObjectException exception) {
            if (exception.isMissing()) {
                return Optional.empty();
            }
            throw exception;
        }
    }
}
