package io.epochstore.core.format.metadata;

import com.google.common.math.LongMath;
import io.epochstore.core.api.Removal;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.RemovalCauses;
import java.util.ArrayList;
import java.util.List;

/**
 * The removals of a segment that can still be undone, in offset order. All bytes from the start of the first one on stay stored, also
 * those that retention has truncated since.
 *
 * @param retentionShortened whether the next truncation by retention starts a grace period. It would end too early if it began with
 *     the change of the limit, since retention may be paused or suspended for longer
 * @param renewalCount refuses an end that was computed before the latest renewal
 */
public record GracePeriods(List<Removal> removals, boolean retentionShortened, long renewalCount) {
    public static final GracePeriods NONE = new GracePeriods(List.of(), false, 0);

    /** Removals within the same such fraction of a grace period are joined, which bounds a row under frequent truncations. */
    private static final int INTERVALS_PER_PERIOD = 16;
    /** Reached only while retention is paused, or after the grace period was changed. */
    private static final int MAX_REMOVALS = 2 * INTERVALS_PER_PERIOD;

    public GracePeriods {
        removals = List.copyOf(removals);
    }

    /**
     * Returns the end offset of the deletion of a segment of {@code length}. The offset after the last byte stands for the segment itself,
     * so that an empty one and its attributes have a grace period too, which outlasts those of earlier truncations.
     */
    public static long getDeletionEndOffset(long length) {
        return LongMath.saturatedAdd(length, 1);
    }

    public boolean isEmpty() {
        return removals.isEmpty();
    }

    /** Returns the end of the last removal, or 0. */
    public long getEndOffset() {
        return isEmpty() ? 0 : removals.getLast().endOffset();
    }

    /** Returns the removals, each with the bytes that have expired after it, so that they are contiguous up to {@code endOffset}. */
    public List<Removal> listContiguousRemovals(long endOffset) {
        List<Removal> result = new ArrayList<>();
        for (int index = 0; index < removals.size(); index++) {
            Removal removal = removals.get(index);
            result.add(new Removal(
                    removal.cause(),
                    removal.startOffset(),
                    index + 1 < removals.size() ? removals.get(index + 1).startOffset() : endOffset,
                    removal.timeMillis(),
                    removal.graceMillis()));
        }
        return result;
    }

    public GracePeriods withShortenedRetention() {
        return new GracePeriods(removals, true, renewalCount);
    }

    /** Lets every period last until at least {@code endTimeMillis}. */
    public GracePeriods withRenewal(long endTimeMillis) {
        return new GracePeriods(
                removals.stream()
                        .map(removal -> new Removal(
                                removal.cause(),
                                removal.startOffset(),
                                removal.endOffset(),
                                removal.timeMillis(),
                                Math.max(removal.graceMillis(), endTimeMillis - removal.timeMillis())))
                        .toList(),
                retentionShortened,
                renewalCount + 1);
    }

    /** Adds the next removal. A repair may replay one that is already included, which has no effect. */
    public GracePeriods withRemoval(Removal removal) {
        if (removal.endOffset() <= getEndOffset()) {
            return this;
        }
        List<Removal> result = new ArrayList<>(removals);
        if (!isEmpty() && (removals.size() == MAX_REMOVALS || isSameInterval(removals.getLast(), removal))) {
            Removal last = result.removeLast();
            result.add(new Removal(
                    removal.cause(),
                    last.startOffset(),
                    removal.endOffset(),
                    removal.timeMillis(),
                    Math.max(last.graceMillis(), removal.graceMillis())));
        } else {
            result.add(removal);
        }
        return new GracePeriods(result, retentionShortened && removal.cause() != Removal.Cause.RETENTION, renewalCount);
    }

    /** Ends the grace period of the bytes below {@code offset}. */
    public GracePeriods withoutBytesBelow(long offset) {
        return new GracePeriods(
                removals.stream()
                        .filter(removal -> removal.endOffset() > offset)
                        .map(removal -> new Removal(
                                removal.cause(),
                                Math.max(removal.startOffset(), offset),
                                removal.endOffset(),
                                removal.timeMillis(),
                                removal.graceMillis()))
                        .toList(),
                retentionShortened,
                renewalCount);
    }

    private static boolean isSameInterval(Removal earlier, Removal later) {
        long intervalMillis = Math.max(1, later.graceMillis() / INTERVALS_PER_PERIOD);
        return earlier.timeMillis() / intervalMillis == later.timeMillis() / intervalMillis;
    }

    void writeTo(BinaryWriter writer) {
        writer.writeBoolean(retentionShortened)
                .writeList(
                        removals,
                        (removal, element) -> RemovalCauses.writeCause(removal.cause(), element)
                                .writeVarLong(removal.startOffset())
                                .writeVarLong(removal.endOffset())
                                .writeVarLong(removal.timeMillis())
                                .writeVarLong(removal.graceMillis()));
        if (renewalCount > 0) {
            writer.writeVarLong(renewalCount);
        }
    }

    static GracePeriods readFrom(BinaryReader reader) {
        boolean retentionShortened = reader.readBoolean();
        return new GracePeriods(
                reader.readList(element -> new Removal(
                        RemovalCauses.readCause(element),
                        element.readVarLong(),
                        element.readVarLong(),
                        element.readVarLong(),
                        element.readVarLong())),
                retentionShortened,
                reader.hasRemaining() ? reader.readVarLong() : 0);
    }
}
