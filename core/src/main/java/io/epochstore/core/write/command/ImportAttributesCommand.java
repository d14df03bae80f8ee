package io.epochstore.core.write.command;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Validates a batch of an import, and puts its attributes and writers as they are. The result is the segment's stored id. */
public final class ImportAttributesCommand extends Command<Long> {
    /** Leaves room in the column that a cached writer shares between its sequences. */
    private static final long MAX_LAST_SEQUENCE = 1L << 48;

    private final SegmentImports.Metadata metadata;
    private final long creationToken;
    private long segmentId;

    public ImportAttributesCommand(long segmentId, long creationToken, SegmentImports.Metadata metadata) {
        this.segmentId = segmentId;
        this.creationToken = creationToken;
        this.metadata = metadata;
    }

    @Override
    protected long validate() {
        long valueBytes = 0;
        for (Attribute attribute : metadata.attributes()) {
            Rejections.checkAtMost(
                    "attribute value size", attribute.value().getSizeBytes(), Limits.MAX_ATTRIBUTE_VALUE_BYTES);
            Rejections.checkAtLeast("attribute expiry offset", attribute.expiryOffset(), 1);
            EventTimeIndex.checkImportedAttribute(attribute);
            valueBytes += attribute.value().getSizeBytes();
        }
        int attributeCount =
                metadata.attributes().size() + metadata.deletedKeys().size();
        Rejections.checkAtMost("attribute count", attributeCount, SegmentImports.Metadata.MAX_ATTRIBUTE_COUNT);
        Rejections.checkAtMost("size of all attribute values", valueBytes, SegmentImports.Metadata.MAX_ATTRIBUTE_BYTES);
        Rejections.checkAtMost(
                "commit time count", metadata.commitTimes().size(), SegmentImports.Metadata.MAX_COMMIT_TIME_COUNT);
        Rejections.checkAtLeast("startOffset", metadata.startOffset(), 0);
        var previous = new SegmentImports.CommitTime(metadata.startOffset(), 0);
        for (SegmentImports.CommitTime time : metadata.commitTimes()) {
            if (time.endOffset() <= previous.endOffset() || time.timeMillis() < previous.timeMillis()) {
                throw Rejections.newInvalidArgument(time + " is out of order after " + previous);
            }
            previous = time;
        }
        return validateWriters() + Charges.computeForAttributes(attributeCount, valueBytes);
    }

    /** Returns the charge of the call and its writers. */
    private long validateWriters() {
        List<WriterProgress> writers = metadata.writers();
        Rejections.checkAtMost("writer count", writers.size(), SegmentImports.Metadata.MAX_WRITER_COUNT);
        if (writers.stream().map(WriterProgress::writerId).distinct().count() < writers.size()) {
            throw Rejections.newInvalidArgument("a writer id is repeated");
        }
        int appendCount = writers.stream()
                .mapToInt(writer -> writer.recentOffsets().length())
                .sum();
        Rejections.checkAtMost("count of recent appends", appendCount, Limits.MAX_UNACKNOWLEDGED_APPENDS);
        for (WriterProgress writer : writers) {
            Rejections.checkAtLeast(
                    "lastSequence",
                    writer.lastSequence(),
                    writer.recentOffsets().length());
            Rejections.checkAtMost("lastSequence", writer.lastSequence(), MAX_LAST_SEQUENCE);
            Rejections.checkAtLeast("digest append count", writer.digest().appendCount(), 0);
            Rejections.checkAtMost("digest append count", writer.digest().appendCount(), writer.lastSequence());
            if (writer.recentOffsets().length() != writer.recentFingerprints().length()) {
                throw Rejections.newInvalidArgument(
                        "the offsets and fingerprints of writer " + writer.writerId() + " differ in number");
            }
            for (int index = 0; index < writer.recentOffsets().length(); index++) {
                Rejections.checkAtLeast("length of a recent append", writer.getLength(index), 0);
                Rejections.checkAtLeast(
                        "offset of a recent append",
                        writer.recentOffsets().get(index),
                        index == 0 ? 0 : writer.recentOffsets().get(index - 1));
                Rejections.checkAtLeast("end of a recent append", writer.getEndOffset(index), 0);
            }
        }
        return Charges.computeForOpenings(writers.size()) + Charges.computeForRecentAppends(appendCount);
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {
        segmentId = replace.applyAsLong(segmentId);
    }

    @Override
    void pinRows(CachedRows rows, long serial) {
        rows.segments.pin(segmentId, serial);
        metadata.writers().forEach(writer -> rows.writers.pin(new WriterKey(segmentId, writer.writerId()), serial));
    }

    @Override
    Long apply(StateMachine machine, long serial) {
        SegmentState segment = machine.requireSegment(segmentId);
        segment.checkAccess(getScope());
        Rejections.checkNotSuspended(segment);
        Rejections.checkImportToken(segment, creationToken);
        // Earlier clients take the refusal of an empty batch for a finished import, also if a node of format 8 began
        // it.
        boolean isProbe =
                metadata.equals(SegmentImports.Metadata.NONE) && segment.toRow().canOpenImport();
        if (!segment.toRow().isImportOpen() && !isProbe) {
            throw new ContainerException(
                    ErrorCode.SEGMENT_EXISTS,
                    "segment '%s' has no open import; repeat the command if the cluster was upgraded while it ran"
                            .formatted(segment.getName()));
        }
        for (WriterProgress writer : metadata.writers()) {
            if (!writer.recentOffsets().isEmpty()) {
                Rejections.checkWithinLength(
                        segment, writer.getEndOffset(writer.recentOffsets().length() - 1));
            }
        }
        // An exclusive import has no open writer but its holder's.
        boolean isExclusive = segment.getImportState() == ImportState.EXCLUSIVE;
        machine.importWriters(
                segmentId,
                metadata.writers(),
                writerId -> isExclusive && writerId.getLeastSignificantBits() != creationToken,
                serial);
        machine.getAttributes()
                .importOperations(
                        metadata.deletedKeys().stream()
                                .<LogOperation.AttributeOperation>map(
                                        key -> new LogOperation.DeleteAttributes(segmentId, key.toRange()))
                                .toList(),
                        serial);
        machine.getAttributes()
                .importOperations(
                        metadata.attributes().stream()
                                .<LogOperation.AttributeOperation>map(
                                        attribute -> new LogOperation.PutAttribute(segmentId, attribute))
                                .toList(),
                        serial);
        return segmentId;
    }
}
