package io.epochstore.backup;

import com.google.common.collect.Iterators;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports.CommitTime;
import io.epochstore.core.api.SegmentImports.Metadata;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.core.state.segment.CommitTimeBound;
import io.epochstore.core.state.segment.WriterExport;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Copies one segment of a backup into a new segment of a running cluster, with its offsets, commit times, attributes, writers, seal and
 * retention policy. The bytes are appended, since a chunk's checksums bind it to its key and segment id. One task uses it.
 *
 * <p>The creation token, the writer id and the boundaries of the appends depend only on the backup, so a repeated restore
 * recognizes its segment and continues after its last append.
 */
public final class SegmentRestore {
    private static final int MAX_CONCURRENT_READS = 64;
    private static final int MAX_READ_AHEAD_BYTES = 64 << 20;

    private final StoredVersion version;
    private final SegmentRow segment;
    private final SegmentTarget target;
    private final Scheduler scheduler;
    private final Clock clock;
    private final Progress progress;
    private final UUID importId;

    /** The restored segment. If {@code retentionOmitted}, it lacks the policy, which would have removed restored bytes. */
    public record Result(
            String name,
            long segmentId,
            long startOffset,
            long length,
            boolean alreadyRestored,
            boolean retentionOmitted) {}

    /** The bytes of one append. */
    private record Part(ExtentRow extent, long offset, int length) {}

    private record PendingRead(Part part, CompletableFuture<byte[]> bytes) {}

    /**
     * {@code segment} is a row of {@code version}, which is part of {@code backup}. It must not be suspended or have an open import,
     * since the copy would present its length and retention policy as certain.
     */
    public SegmentRestore(
            Backup backup,
            StoredVersion version,
            SegmentRow segment,
            SegmentTarget target,
            Environment environment,
            Progress progress) {
        if (segment.isSuspended()) {
            throw new BackupFailedException(
                    "segment '%s' was suspended in backup %s, because a repair could not prove its %s. Add --reopen to restore what is stored, without the retention policy"
                            .formatted(
                                    segment.name(),
                                    backup.backupId(),
                                    segment.suspension() == Suspension.APPENDS
                                            ? "length or its metadata"
                                            : "metadata"));
        }
        if (segment.isImportOpen()) {
            throw new BackupFailedException(
                    "segment '%s' is an unfinished copy in backup %s, because its restore or recovery had not ended. Choose another backup, or add --reopen to restore what is stored"
                            .formatted(segment.name(), backup.backupId()));
        }
        this.version = version;
        this.segment = segment;
        this.target = target;
        scheduler = environment.scheduler();
        clock = environment.clock();
        this.progress = progress;
        var source = new BinaryWriter()
                .writeUuid(version.getStore().clusterId())
                .writeLong(backup.backupId())
                .writeLong(backup.startTimeMillis())
                .writeLong(segment.segmentId());
        // A restore with the recoverable bytes has other appends, and so cannot continue one without them.
        if (version.getRows().getSegment(segment.segmentId()).orElseThrow().startOffset() != segment.startOffset()) {
            source.writeLong(segment.startOffset());
        }
        importId = UUID.nameUUIDFromBytes(source.toByteArray());
    }

    /** Returns the row that restores the recoverable and retained bytes of {@code segment}. Like an undo, it has no seal or retention limit. */
    public static SegmentRow includeRecoverableBytes(SegmentRow segment) {
        return segment.toBuilder()
                .setStartOffset(segment.getStoredStartOffset())
                .setState(SegmentRow.State.OPEN)
                .replaceRetention(RetentionPolicy.KEEP_ALL)
                .setImportState(segment.importState())
                .build();
    }

    /** Throws if {@code name} belongs to a segment that this restore did not create. Changes nothing. Blocks. */
    public void verifyName(String name) {
        if (target.findLength(name).isPresent()) {
            var _ = beginImport(name);
        }
    }

    /** Restores the segment as {@code name}. Blocks. A failure leaves a prefix of its bytes. */
    public Result restoreSegment(String name) {
        return restoreSegment(name, UnaryOperator.identity());
    }

    /** Like the other overload, but stores the result of {@code reviseAttribute} for each attribute. */
    public Result restoreSegment(String name, UnaryOperator<Attribute> reviseAttribute) {
        SegmentTarget.Copy copy = beginImport(name);
        long segmentId = copy.segmentId();
        if (!copy.open()) {
            return new Result(
                    name,
                    segmentId,
                    segment.startOffset(),
                    segment.length(),
                    /* alreadyRestored= */ true,
                    !copy.retention().equals(segment.retention()));
        }
        SegmentTarget.Writer writer = target.openWriter(segmentId, importId);
        scanParts().skip(writer.getAppliedCount()).forEach(part -> progress.addPlanned(part.length()));
        appendParts(scanParts().skip(writer.getAppliedCount()), writer);
        importCommitTimes(segmentId);
        importAttributes(segmentId, reviseAttribute);
        importWriters(segmentId);
        RetentionPolicy retention =
                wouldRemoveBytes(segment.retention()) ? RetentionPolicy.KEEP_ALL : segment.retention();
        target.finishImport(segmentId, importId, isSealed(), retention);
        writer.remove();
        return new Result(
                name,
                segmentId,
                segment.startOffset(),
                segment.length(),
                /* alreadyRestored= */ false,
                !retention.equals(segment.retention()));
    }

    /** Throws if an earlier run has finished, and its segment is not what this run would create, apart from later appends. */
    private SegmentTarget.Copy beginImport(String name) {
        SegmentTarget.Copy copy = target.beginImport(name, segment.startOffset(), importId);
        if (copy.open()) {
            return copy;
        }
        if (copy.startOffset() > segment.startOffset() || copy.length() < segment.length()) {
            throw newConflict(
                    name,
                    "has the offsets %s to %s, but the backup has %s to %s"
                            .formatted(copy.startOffset(), copy.length(), segment.startOffset(), segment.length()));
        }
        boolean hasPolicy = copy.retention().equals(segment.retention())
                || (copy.retention().equals(RetentionPolicy.KEEP_ALL) && wouldRemoveBytes(segment.retention()));
        if (!hasPolicy || (isSealed() && !copy.sealed())) {
            throw newConflict(name, "lacks the retention policy or the seal that this restore sets");
        }
        return copy;
    }

    private static BackupFailedException newConflict(String name, String difference) {
        return new BackupFailedException(
                "segment '%s' already exists from an earlier restore, and %s; delete it, or choose another name with --as"
                        .formatted(name, difference));
    }

    /** Returns whether {@code policy} would remove a byte of the copy now. Blocks. */
    public boolean wouldRemoveBytes(RetentionPolicy policy) {
        long maxAgeMillis = policy.maxAgeMillis();
        return segment.toBuilder().replaceRetention(policy).build().exceedsSizeLimit()
                || (maxAgeMillis > 0
                        && scanCommitTimes()
                                .limit(1)
                                .anyMatch(time -> time.timeMillis() <= clock.currentTimeMillis() - maxAgeMillis));
    }

    private void importWriters(long segmentId) {
        for (Optional<UUID> afterId = Optional.empty(); ; ) {
            List<WriterProgress> page =
                    WriterExport.readPage(version.getRows(), segment.segmentId(), segment.length(), afterId);
            if (page.isEmpty()) {
                return;
            }
            target.importMetadata(segmentId, importId, Metadata.ofWriters(page));
            afterId = Optional.of(page.getLast().writerId());
        }
    }

    private boolean isSealed() {
        return segment.state() == SegmentRow.State.SEALED;
    }

    private Stream<ExtentRow> scanExtents() {
        return version.getRows().scanExtents(segment.segmentId(), segment.startOffset());
    }

    /** Retention truncates at the ends of extents, so each append ends where an original one did, unless it would be too large. */
    private Stream<Part> scanParts() {
        return scanExtents().flatMap(extent -> {
            List<Part> parts = new ArrayList<>();
            long offset = Math.max(extent.startOffset(), segment.startOffset());
            for (TimeIndex.Sample sample : extent.timeIndex().samples()) {
                while (offset < sample.endOffset()) {
                    parts.add(new Part(
                            extent, offset, (int) Math.min(sample.endOffset() - offset, Limits.MAX_APPEND_BYTES)));
                    offset += parts.getLast().length();
                }
            }
            return parts.stream();
        });
    }

    private void appendParts(Stream<Part> parts, SegmentTarget.Writer writer) {
        Deque<PendingRead> reads = new ArrayDeque<>();
        for (Iterator<Part> remaining = parts.iterator(); remaining.hasNext(); ) {
            Part part = remaining.next();
            while (!reads.isEmpty()
                    && (reads.size() == MAX_CONCURRENT_READS
                            || part.offset() - reads.getFirst().part().offset() > MAX_READ_AHEAD_BYTES)) {
                appendPart(reads.removeFirst(), writer);
            }
            reads.addLast(new PendingRead(part, scheduler.fork("read-part", () -> readPart(part))));
        }
        reads.forEach(read -> appendPart(read, writer));
        writer.flush();
    }

    private byte[] readPart(Part part) {
        ContainerStore store = version.getStore();
        ByteBuf bytes = store.rereadOnFailure(
                () -> new ExtentReader(store, scheduler).readRange(part.extent(), part.offset(), part.length()));
        try {
            return ByteBufUtil.getBytes(bytes);
        } finally {
            bytes.release();
        }
    }

    private void appendPart(PendingRead read, SegmentTarget.Writer writer) {
        writer.appendAt(read.part().offset(), scheduler.await(read.bytes()));
        progress.addTransferred(read.part().length());
        progress.addFinished(read.part().length());
    }

    private Stream<CommitTime> scanCommitTimes() {
        return scanExtents()
                .flatMap(extent -> extent.timeIndex().listAppendEnds().stream())
                .filter(sample -> sample.endOffset() > segment.startOffset())
                .map(sample -> new CommitTime(
                        sample.endOffset(),
                        CommitTimeBound.findPortableTimeMillis(version.getRows(), sample.timeMillis())));
    }

    private void importCommitTimes(long segmentId) {
        long startOffset = segment.startOffset();
        Iterator<CommitTime> times = scanCommitTimes().iterator();
        for (Iterator<List<CommitTime>> batches = Iterators.partition(times, Metadata.MAX_COMMIT_TIME_COUNT);
                batches.hasNext(); ) {
            List<CommitTime> batch = batches.next();
            target.importMetadata(segmentId, importId, new Metadata(List.of(), startOffset, batch));
            startOffset = batch.getLast().endOffset();
        }
    }

    private void importAttributes(long segmentId, UnaryOperator<Attribute> reviseAttribute) {
        List<Attribute> batch = new ArrayList<>();
        long batchBytes = 0;
        Iterator<Attribute> attributes = version.getRows()
                .getAttributes()
                .scanSegment(segment.segmentId())
                .filter(attribute -> !attribute.isExpired(segment.startOffset()))
                .map(reviseAttribute)
                .iterator();
        while (attributes.hasNext()) {
            batch.add(attributes.next());
            batchBytes += batch.getLast().value().getSizeBytes();
            if (!attributes.hasNext()
                    || batch.size() == Metadata.MAX_ATTRIBUTE_COUNT
                    || batchBytes > Metadata.MAX_ATTRIBUTE_BYTES - Limits.MAX_ATTRIBUTE_VALUE_BYTES) {
                target.importMetadata(segmentId, importId, new Metadata(List.copyOf(batch), 0, List.of()));
                batch.clear();
                batchBytes = 0;
            }
        }
    }
}
