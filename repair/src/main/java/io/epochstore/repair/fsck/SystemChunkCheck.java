package io.epochstore.repair.fsck;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.objectstore.ByteRange;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;

/** Verifies the objects that recovery does not read in full: log payloads, table chunks, old epoch records and seals. */
final class SystemChunkCheck {
    private final CheckContext context;
    private final ContainerInspector inspector;
    private final ContainerStore store;

    /** A key at which the chunk of {@code header} may be stored. */
    private record LogCopy(LogHeader header, LogKey key) {
        boolean wasRead() {
            return key.equals(header.key());
        }
    }

    SystemChunkCheck(CheckContext context) {
        this.context = context;
        this.inspector = context.inspector();
        this.store = inspector.getStore();
    }

    void verifyLogPayloads() {
        JournalState journal = inspector.getVersion().journal();
        List<LogCopy> sample = inspector.getVersion().liveLog().stream()
                .map(LiveChunk::getHeader)
                .flatMap(header -> journal.listLogCopies(header.key()).stream().map(key -> new LogCopy(header, key)))
                .filter(copy -> copy.wasRead() || isInListedBucket(copy.key))
                .filter(copy -> context.drawSample(copy.key, context.options().payloadFraction()))
                .toList();
        context.verifyAll(
                sample,
                copy -> copy.wasRead() ? verifyLogChunk(copy.header) : verifyOtherCopy(copy.key),
                (version, copy) ->
                        version.journal().isLiveLog(copy.key) && (copy.wasRead() || isInListedBucket(copy.key)));
    }

    /** Returns whether all table chunks are intact. */
    boolean verifyTables() {
        return context.verifyAll(
                inspector.getVersion().journal().tables().stream()
                        .filter(table ->
                                table.key().epoch() >= context.options().firstEpoch()
                                        || context.drawSample(
                                                table.key(), context.options().historyRowFraction()))
                        .toList(),
                this::verifyTableChunk,
                (version, table) -> version.isLiveTable(table.key().format()));
    }

    /** Verifies the current history's epoch records and the seals that they name, and returns whether the records are intact. */
    boolean verifyEpochRecords() {
        long latestEpoch = inspector.getVersion().journal().epoch();
        boolean intact = true;
        for (long first = context.findFirstEpochOfHistory(); first <= latestEpoch; first += CheckContext.PAGE_SIZE) {
            List<EpochKey> keys = LongStream.rangeClosed(first, latestEpoch)
                    .limit(CheckContext.PAGE_SIZE)
                    .mapToObj(epoch -> new EpochKey(store.containerId(), epoch))
                    .toList();
            Queue<SystemChunkKey> seals = new ConcurrentLinkedQueue<>();
            intact &= context.verifyAll(keys, key -> verifyEpochRecord(key, seals), SystemChunkCheck::isUnrepaired);
            context.verifyAll(
                    seals.stream().filter(this::isInListedBucket).toList(),
                    this::verifySeal,
                    (version, seal) -> isInListedBucket(seal) && isUnrepaired(version, seal));
        }
        return intact;
    }

    /** The seals in a retired bucket, or in a log bucket that is down, cannot be read. */
    private boolean isInListedBucket(ChunkKey key) {
        BucketDirectory buckets = store.buckets();
        return (buckets.getRecord().getRole(key.bucket()) == BucketRecord.Role.CHUNK
                        && !buckets.getRecord().isRetired(key.bucket()))
                || buckets.getListedBuckets().contains(key.bucket());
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

    /** Any one copy may be absent or a seal. Its bytes are counted with the copy that recovery has read. */
    private long verifyOtherCopy(LogKey key) {
        if (new LogReader(store).readSlot(key) instanceof Slot.Written<StoredLogHeader> written) {
            var _ = verifyLogChunk(written.content().header());
        }
        return 0;
    }

    private long verifyTableChunk(TableChunkDescriptor table) {
        inspector.getTables().verifyChunk(table);
        return 0;
    }

    /** A permanent object cannot be replaced, so a repair quarantines it. */
    private static boolean isUnrepaired(ContainerInspector.Version version, ChunkKey key) {
        return !version.metadata().isQuarantined(key);
    }

    private long verifyEpochRecord(EpochKey key, Queue<SystemChunkKey> namedSeals) {
        namedSeals.addAll(EpochRecord.read(store, key.epoch())
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "epoch records are permanent"))
                .getPermanentSeals());
        return 0;
    }

    private long verifySeal(SystemChunkKey key) {
        String reason = new EpochKey(key.containerId(), key.epoch() + 1) + " names it as a permanent seal";
        byte[] bytes = store.objects()
                .readBytes(key.format(), ByteRange.all())
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, reason));
        if (!Envelope.isSeal(store.clusterId(), key, bytes)) {
            throw new CorruptObjectException(key, "it holds a fenced owner's content, but " + reason);
        }
        return 0;
    }
}
