package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import io.epochstore.core.api.SegmentFork;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * The histories from which a container's state descends, and the public segment ids that they define. Immutable.
 *
 * <p>Rows, keys and checksums contain a segment's <em>stored</em> id, which never changes. Clients use a <em>public</em> id:
 * the stored one plus the random shift of the history that created the segment or last renewed its id. A position from a
 * discarded history therefore names no current segment, and the translation needs no lookup.
 */
public final class Lineage {
    /** The lineage of a container that has never been restored or repaired. Its public ids are the stored ones. */
    public static final Lineage ROOT = new Lineage(List.of(new History(HistoryRow.ROOT, new long[0])));

    /** No segment has this stored id, since serials start at 1. */
    public static final long NO_SEGMENT_ID = 0;

    /** A discarded history may have allocated this many serials without reaching the ids of the next. */
    private static final long MIN_SERIAL_GAP = 1L << 36;

    private static final long MAX_SERIAL_SHIFT = Long.MAX_VALUE / Format.MAX_CONTAINERS - 2 * MIN_SERIAL_GAP;

    /** {@code renewedIds} is sorted, and empty if this or a later history renews all ids. */
    @SuppressWarnings("ArrayRecordComponent") // Private, and never compared.
    private record History(HistoryRow row, long[] renewedIds) {
        boolean definesId(long storedId) {
            return row.renewsAllIds()
                    || storedId / Format.MAX_CONTAINERS >= row.firstSerial()
                    || Arrays.binarySearch(renewedIds, storedId) >= 0;
        }
    }

    /**
     * What an outdated public id has in common with a current segment.
     *
     * @param length the offset below which both have the same bytes
     */
    public record Fork(long storedId, long length) {}

    private final List<History> histories;

    private Lineage(List<History> histories) {
        this.histories = histories;
    }

    /** Reads the lineage that {@code tables} contain. Blocks. */
    public static Lineage load(MetadataView tables) {
        List<HistoryRow> rows = tables.scanHistories().toList();
        ImmutableList.Builder<History> newestFirst = ImmutableList.builder();
        boolean areAllRenewed = false;
        for (HistoryRow row : rows.reversed()) {
            areAllRenewed |= row.renewsAllIds();
            newestFirst.add(new History(
                    row,
                    areAllRenewed
                            ? new long[0]
                            : tables.scanForks(row.firstEpoch())
                                    .mapToLong(ForkRow::segmentId)
                                    .toArray()));
        }
        return new Lineage(newestFirst.addAll(ROOT.histories).build().reverse());
    }

    /**
     * Reads the lineage of {@code journal}, whose tables are {@code tables}. Makes no request in the root history. Blocks.
     *
     * @throws CorruptObjectException if the tables lack the row of the journal's history
     */
    public static Lineage load(JournalState journal, MetadataView tables) {
        Lineage lineage = Format.isSameHistory(Format.FIRST_EPOCH, journal.epoch()) ? ROOT : load(tables);
        if (!Format.isSameHistory(lineage.getFirstEpoch(), journal.epoch())) {
            throw new CorruptObjectException(
                    new EpochKey(journal.containerId(), journal.epoch()), "its tables lack the row of its history");
        }
        return lineage;
    }

    /** Returns the first epoch of the current history, which identifies it. */
    public long getFirstEpoch() {
        return histories.getLast().row.firstEpoch();
    }

    public boolean isRoot() {
        return histories.size() == 1;
    }

    /**
     * Returns whether only repairs with a {@link ContinuedVersionRow} separate the current history from {@code version} of the earlier
     * history {@code historyEpoch}. Blocks.
     */
    public boolean continuesVersion(long historyEpoch, PinnedVersion version, MetadataView tables) {
        for (int index = histories.size() - 1; index > 0; index--) {
            long parentFirstEpoch = histories.get(index - 1).row.firstEpoch();
            Optional<ContinuedVersionRow> continued = tables.getContinuedVersion(
                            histories.get(index).row.firstEpoch())
                    .filter(row -> Format.isSameHistory(parentFirstEpoch, row.epoch()));
            if (continued.isEmpty() || parentFirstEpoch == historyEpoch) {
                return continued.filter(row -> row.isAtOrAfter(version)).isPresent();
            }
        }
        return false;
    }

    /** Returns the row of a history that follows the current one. */
    public HistoryRow createSuccessor(
            long firstEpoch,
            long parentEpoch,
            long nextSerial,
            boolean renewsAllIds,
            long timeMillis,
            RandomGenerator random) {
        HistoryRow current = histories.getLast().row;
        long firstSerial = Math.max(nextSerial, current.firstSerial());
        long serialShift = current.serialShift() + firstSerial + random.nextLong(MIN_SERIAL_GAP, 2 * MIN_SERIAL_GAP);
        checkState(
                serialShift + firstSerial <= MAX_SERIAL_SHIFT,
                "the segment ids are exhausted after %s restores and repairs",
                histories.size() - 1);
        return new HistoryRow(firstEpoch, parentEpoch, firstSerial, serialShift, renewsAllIds, timeMillis);
    }

    public long toPublicId(long storedId) {
        return storedId + histories.get(findDefiningIndex(storedId)).row.getIdShift();
    }

    /** Returns the latest renewal of the segment's id. Blocks, unless there has been none. */
    public Optional<SegmentFork> findLatestFork(long storedId, MetadataView tables) {
        int index = findDefiningIndex(storedId);
        HistoryRow history = histories.get(index).row;
        if (storedId / Format.MAX_CONTAINERS >= history.firstSerial()) {
            return Optional.empty();
        }
        // Only the histories after the last complete renewal have their renewed ids in memory.
        HistoryRow previous = histories.subList(0, index).reversed().stream()
                .filter(earlier -> earlier.definesId(storedId)
                        || tables.getFork(earlier.row.firstEpoch(), storedId).isPresent())
                .findFirst()
                .orElseThrow()
                .row;
        return tables.getFork(history.firstEpoch(), storedId)
                .map(fork ->
                        new SegmentFork(storedId + previous.getIdShift(), fork.length(), fork.lastCommitTimeMillis()));
    }

    private int findDefiningIndex(long storedId) {
        int index = histories.size() - 1;
        while (!histories.get(index).definesId(storedId)) {
            index--;
        }
        return index;
    }

    /** Returns {@link #NO_SEGMENT_ID} unless {@code publicId} is the current id of its stored id. That segment need not exist. */
    public long toStoredId(long publicId) {
        long storedId = publicId - histories.get(findIssuingIndex(publicId)).row.getIdShift();
        return toPublicId(storedId) == publicId ? storedId : NO_SEGMENT_ID;
    }

    /**
     * Returns the fork of an outdated {@code publicId}, or empty if its segment did not exist at the start of the next history
     * or at the renewal of its id. Blocks.
     */
    public Optional<Fork> findFork(long publicId, MetadataView tables) {
        int index = findIssuingIndex(publicId);
        long storedId = publicId - histories.get(index).row.getIdShift();
        List<History> later = histories.subList(index + 1, histories.size());
        if (later.isEmpty()
                || storedId / Format.MAX_CONTAINERS >= later.getFirst().row.firstSerial()) {
            return Optional.empty();
        }
        OptionalLong length = later.stream()
                .flatMap(history -> tables.getFork(history.row.firstEpoch(), storedId).stream())
                .mapToLong(ForkRow::length)
                .min();
        return length.isPresent() ? Optional.of(new Fork(storedId, length.getAsLong())) : Optional.empty();
    }

    /** Returns whether a history of this lineage may have issued {@code publicId}, given the current one's {@code nextSerial}. Blocks. */
    public boolean isIssued(long publicId, long nextSerial, MetadataView tables) {
        int index = findIssuingIndex(publicId);
        HistoryRow history = histories.get(index).row;
        long storedId = publicId - history.getIdShift();
        long serial = storedId / Format.MAX_CONTAINERS;
        return serial < history.firstSerial()
                ? tables.getFork(history.firstEpoch(), storedId).isPresent()
                : serial
                        < (index + 1 < histories.size()
                                ? histories.get(index + 1).row.firstSerial()
                                : nextSerial);
    }

    /**
     * Returns whether the deleted segment had an id below {@code publicBound} in the history that issued that bound, and has not
     * existed at a later renewal of its id. Returns false for a bound of a discarded history. Blocks.
     */
    public boolean isEndedBelow(long storedId, long publicBound, long nextSerial, MetadataView tables) {
        int index = findIssuingIndex(publicBound);
        long storedBound = publicBound - histories.get(index).row.getIdShift();
        List<History> later = histories.subList(index + 1, histories.size());
        if (later.isEmpty()) {
            return storedId < storedBound && storedBound / Format.MAX_CONTAINERS <= nextSerial;
        }
        return storedId < storedBound
                && storedBound / Format.MAX_CONTAINERS < MIN_SERIAL_GAP
                && storedId / Format.MAX_CONTAINERS < later.getFirst().row.firstSerial()
                && later.stream()
                        .allMatch(history -> tables.getFork(history.row.firstEpoch(), storedId)
                                .isEmpty());
    }

    private int findIssuingIndex(long publicId) {
        int index = histories.size() - 1;
        while (index > 0 && histories.get(index).row.getIdShift() > publicId) {
            index--;
        }
        return index;
    }
}
