package io.epochstore.core.fsck;

import io.epochstore.core.inspect.ContainerInspector;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.Envelope;
import io.epochstore.core.layout.EpochKey;
import io.epochstore.core.layout.SystemChunkKey;
import io.epochstore.core.layout.TableChunkDescriptor;
import io.epochstore.core.log.LogHeader;
import io.epochstore.core.log.LogReader;
import io.epochstore.core.log.SegmentOperations;
import io.epochstore.core.segment.LiveChunk;
import io.epochstore.core.table.KeyBound;
import io.epochstore.core.takeover.EpochRecord;
import io.epochstore.objectstore.ByteRange;
import java.util.List;
import java.util.stream.LongStream;

/** Verifies the objects that recovery does not read in full: log payloads, table chunks, old epoch records and seals. */
final class SystemChunkCheck {
    private final CheckContext context;
    private final ContainerInspector inspector;
    private final ContainerStore store;

    SystemChunkCheck(CheckContext context) {
        this.context = context;
        this.inspector = context.inspector();
        this.store = inspector.getStore();
    }

    void verifyLogPayloads() {
        List<LogHeader> sample = inspector.getVersion().liveLog().stream()
                .map(LiveChunk::getHeader)
                .filter(_ -> context.drawSample(context.options().payloadFraction()))
                .toList();
        context.verifyAll(
                sample,
                this::verifyLogChunk,
                (version, header) -> version.journal().isLiveLog(header.key()));
    }

    /** Returns whether all table chunks are intact. */
    boolean verifyTables() {
        return context.verifyAll(
                inspector.getVersion().journal().tables().stream()
                        .filter(table ->
                                table.key().epoch() >= context.options().firstEpoch()
                                        || context.drawSample(context.options().historyRowFraction()))
                        .toList(),
                this::verifyTableChunk,
                (version, table) -> version.isLiveTable(table.key().format()));
    }

    /** Verifies the epoch records and the seals that they name, and returns whether the records are intact. */
    boolean verifyEpochRecords() {
        long latestEpoch = inspector.getVersion().journal().epoch();
        boolean intact = true;
        for (long first = context.options().firstEpoch(); first <= latestEpoch; first += CheckContext.PAGE_SIZE) {
            List<Long> epochs = LongStream.rangeClosed(first, latestEpoch)
                    .limit(CheckContext.PAGE_SIZE)
                    .boxed()
                    .toList();
            intact &= context.verifyAll(epochs, this::verifyEpochRecord, (_, _) -> true);
        }
        return intact;
    }

    private long verifyLogChunk(LogHeader header) {
        new LogReader(store)
                .readChunk(header)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(header.key(), "it is in the live log"))
                .close();
        return header.segments().stream()
                .mapToLong(SegmentOperations::payloadLength)
                .sum();
    }

    private long verifyTableChunk(TableChunkDescriptor table) {
        // A scan verifies each block that it loads.
        inspector
                .getTables()
                .openView(List.of(table))
                .scan(table.firstKey(), KeyBound.afterPrefix(table.lastKey()))
                .forEach(_ -> {});
        return 0;
    }

    private long verifyEpochRecord(long epoch) {
        EpochRecord epochRecord = EpochRecord.read(store, epoch)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(
                        new EpochKey(store.containerId(), epoch), "epoch records are permanent"));
        for (SystemChunkKey key : epochRecord.getPermanentSeals()) {
            try {
                verifySeal(key, epochRecord.getKey() + " names it as a permanent seal");
            } catch (CorruptObjectException exception) {
                context.findings().addDamage(exception);
            }
        }
        return 0;
    }

    private void verifySeal(SystemChunkKey key, String reason) {
        byte[] bytes = store.objects()
                .readBytes(key.format(), ByteRange.all())
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, reason));
        if (!Envelope.isSeal(store.clusterId(), key, bytes)) {
            throw new CorruptObjectException(key, "it holds a fenced owner's content, but " + reason);
        }
    }
}
