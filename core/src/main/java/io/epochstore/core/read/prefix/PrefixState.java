package io.epochstore.core.read.prefix;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixSession;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.Lineage;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The segments that match one subscription, as of some log position, and what its consumer has received of them. Not thread-safe. */
final class PrefixState {
    private static final int EVENT_BYTES = 320;

    /** The charge changes in steps of about this fraction of itself. */
    private static final int CHARGE_STEP_DIVISOR = 32;

    final SegmentCursors cursors = new SegmentCursors();

    /** The events of the ids in the consumer's position that name no segment. They precede all data. Null if there is none. */
    private @Nullable Queue<PrefixBatch.Event> absences;

    final Lineage lineage;

    /** Every matching segment with a lower public id has or had a cursor. */
    long discoveryMark;

    private final String prefix;
    private final NameScope scope;
    private final PrefixListener listener;
    private long chargedBytes;

    /** The public id of a collected segment that the consumer has yet to discover, or 0. */
    private long collectedId;

    PrefixState(String prefix, NameScope scope, Lineage lineage, PrefixListener listener) {
        this.prefix = prefix;
        this.scope = scope;
        this.lineage = lineage;
        this.listener = listener;
    }

    boolean matchesName(String name) {
        return name.startsWith(prefix) && scope.contains(name);
    }

    long getPublicId(int index) {
        return lineage.toPublicId(cursors.getId(index));
    }

    /** Returns false only if {@code commit}, as the next one, changes nothing of this state. */
    boolean isAffectedBy(Commit commit) {
        for (String name : commit.createdNames()) {
            if (matchesName(name)) {
                return true;
            }
        }
        LogHeader header = commit.chunk().getHeader();
        if (cursors.getCount() > 0 && cursors.getCount() >= header.segments().size()) {
            return true;
        }
        for (int index = 0; index < cursors.getCount(); index++) {
            if (header.findSegment(cursors.getId(index)).isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** Adds the matching segments that {@code header} creates. Must precede {@link #applySection} of its sections. */
    void applyCreations(LogHeader header) {
        for (LogOperation operation : header.getControlOperations()) {
            if (operation instanceof LogOperation.CreateSegment create && matchesName(create.name())) {
                int index =
                        cursors.insert(create.segmentId(), create.name(), create.startOffset(), create.startOffset());
                discoveryMark = getPublicId(index) + 1;
            }
        }
    }

    /** A truncation has no effect here: only a read that misses bytes has to report it. */
    void applySection(int index, SegmentOperations section) {
        cursors.raiseLength(index, section.getEndOffset());
        for (LogOperation operation : section.getControlOperations()) {
            switch (operation) {
                case LogOperation.SealSegment _ -> cursors.setFlag(index, SegmentCursors.SEALED);
                case LogOperation.DeleteSegment _ -> cursors.setFlag(index, SegmentCursors.DELETED);
                case LogOperation.CreateSegment _,
                        LogOperation.TruncateSegment _,
                        LogOperation.SetRetention _,
                        LogOperation.OpenImport _,
                        LogOperation.ChangeRule _,
                        LogOperation.GraceOperation _,
                        LogOperation.WriterOperation _,
                        LogOperation.AttributeOperation _ -> {}
            }
        }
    }

    boolean hasDiscoveries() {
        return collectedId != 0 || cursors.findFirstName() >= 0;
    }

    /** Returns false if {@code batch} has no room for all segments that the consumer has yet to discover. */
    boolean tryAddDiscoveries(BatchBuilder batch) {
        if (collectedId != 0 && !batch.tryAddDiscovery(new PrefixBatch.Discovery(collectedId, "", 0))) {
            return false;
        }
        collectedId = 0;
        for (int index = cursors.findFirstName(); index >= 0; index = cursors.findFirstName()) {
            if (!batch.tryAddDiscovery(new PrefixBatch.Discovery(
                    getPublicId(index), cursors.getName(index), cursors.getNextOffset(index)))) {
                return false;
            }
            cursors.dropName(index);
        }
        return true;
    }

    /** The discovery puts the id in the consumer's position before the mark passes it, so a later session repeats an undelivered error. */
    void queueCollectedSegment(long publicId, ContainerException error) {
        collectedId = publicId;
        queueAbsence(new PrefixBatch.Event(PrefixBatch.Kind.REMOVED, publicId, 0, Optional.of(error)));
    }

    void queueAbsence(PrefixBatch.Event absence) {
        if (absences == null) {
            absences = new ArrayDeque<>();
        }
        absences.add(absence);
    }

    boolean hasAbsences() {
        return absences != null;
    }

    /** Adds absences until {@code batch} is full. It must then take no bytes, which would precede its events. */
    void addAbsences(BatchBuilder batch) {
        while (absences != null && batch.tryAddEvent(absences.element())) {
            absences.remove();
            absences = absences.isEmpty() ? null : absences;
        }
    }

    /**
     * Delivers the {@code length} bytes from {@code startOffset}, which are at {@code sourceIndex} of {@code source}, as far as
     * they continue the cursor at {@code index}. Returns false if {@code batch} has no room for that part.
     */
    boolean tryAddBytes(BatchBuilder batch, int index, long startOffset, ByteBuf source, int sourceIndex, int length) {
        long offset = cursors.getNextOffset(index);
        if (offset < startOffset || offset >= startOffset + length) {
            return true;
        }
        int deliveredBytes = (int) (offset - startOffset);
        int addedBytes = batch.addRange(
                getPublicId(index), offset, source, sourceIndex + deliveredBytes, length - deliveredBytes);
        cursors.setNextOffset(index, offset + addedBytes);
        return deliveredBytes + addedBytes == length;
    }

    /** Makes the listener's charge cover this state, or throws {@code OVERLOADED}. */
    void updateCharge() {
        long heapBytes = PrefixSession.MIN_STATE_BYTES
                + cursors.estimateHeapBytes()
                + (absences == null ? 0 : (long) EVENT_BYTES * absences.size());
        long stepBytes = Long.highestOneBit(heapBytes) / CHARGE_STEP_DIVISOR;
        long totalBytes = Math.ceilDiv(heapBytes, stepBytes) * stepBytes;
        if (totalBytes != chargedBytes && !listener.tryResizeState(totalBytes)) {
            throw new ContainerException(
                    ErrorCode.OVERLOADED,
                    "the node has no memory for the %d bytes of a subscription to %d segments"
                            .formatted(totalBytes, cursors.getCount()));
        }
        chargedBytes = totalBytes;
    }
}
