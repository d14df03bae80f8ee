package io.epochstore.repair;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.metadata.ForkRow;
import io.epochstore.core.format.metadata.HistoryRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.recovery.AncestorLink;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.HistoryLink;
import io.epochstore.core.recovery.Inheritance;
import io.epochstore.objectstore.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The histories from which a container descends, as its epoch records state them. It decides which stored bytes have a proved
 * position although no row references them: within one history, all chunks agree on an offset. Immutable.
 */
final class Ancestry {
    /** From this format on, every restore starts a history, so no key of the epoch or a later one can be from a discarded one. */
    private static final int FIRST_VERSION_WITH_HISTORIES = 6;

    private final long latestEpoch;
    private final Map<Long, EpochRecord> records;

    /** The first records of the current history and its ancestors, newest first. It ends early at a damaged one. */
    private final List<EpochRecord> firstRecords = new ArrayList<>();

    private final List<Inheritance> inheritances;

    /** The histories before those of {@link #firstRecords}, if the earliest of those is a restore. Newest first. */
    private final List<AncestorLink> ancestorLinks;

    /** The rows of {@link #inheritances}, followed by those of {@link #ancestorLinks}. */
    private final List<HistoryRow> histories;

    private final long firstEpoch;

    /** The chunks of the root history below this epoch may be from a history that a restore of formats 1 to 5 discarded. */
    private final long firstUnambiguousEpoch;

    /**
     * Follows the links of {@code records} from {@code latestEpoch} on. Blocks.
     *
     * @param isImport whether another tool has copied the store, possibly from backups that a restore separates
     */
    Ancestry(RepairContext context, Map<Long, EpochRecord> records, long latestEpoch, boolean isImport) {
        this.records = records;
        this.latestEpoch = latestEpoch;
        ContainerStore store = context.getStore();
        List<Long> historyStarts = Stream.concat(
                        new HistoryRecords(store).readAll().stream().map(HistoryRecords.Start::firstEpoch),
                        records.values().stream()
                                .filter(EpochRecord::isTerminal)
                                .map(terminal -> terminal.historyLink().nextFirstEpoch()))
                .toList();
        LongUnaryOperator findFirstEpoch = epoch -> Format.isSameHistory(Format.FIRST_EPOCH, epoch)
                ? Format.FIRST_EPOCH
                : Stream.concat(historyStarts.stream(), records.keySet().stream())
                        .filter(other -> Format.isSameHistory(other, epoch))
                        .reduce(epoch, Math::min);
        firstEpoch = findFirstEpoch.applyAsLong(latestEpoch);
        Optional<EpochRecord> first = findRecord(firstEpoch);
        while (first.flatMap(found -> found.historyLink().inheritance()).isPresent()) {
            firstRecords.add(first.get());
            first = findRecord(
                    findFirstEpoch.applyAsLong(first.get().historyLink().parentEpoch()));
        }
        inheritances = firstRecords.stream()
                .flatMap(found -> found.historyLink().inheritance().stream())
                .toList();
        ancestorLinks =
                inheritances.isEmpty() ? List.of() : inheritances.getLast().ancestorLinks();
        histories = Stream.concat(
                        inheritances.stream().map(Inheritance::history),
                        ancestorLinks.stream().map(AncestorLink::history))
                .toList();
        firstUnambiguousEpoch =
                isImport || hasImport() ? findFirstEpochWithHistories(context) : findLastSkippedEpoch() + 1;
    }

    /** Returns the intact epoch records by epoch, in ascending order. Blocks. */
    static Map<Long, EpochRecord> readRecords(RepairContext context) {
        List<Long> epochs = new ArrayList<>();
        context.listSiblingKeys(new EpochKey(context.getContainerId(), 0), (key, _) -> epochs.add(key.epoch()));
        Map<Long, EpochRecord> records = new ConcurrentSkipListMap<>();
        context.forEachInParallel(
                epochs,
                epoch -> EpochRecord.readUnlessDamaged(context.getStore(), epoch)
                        .ifPresent(found -> records.put(epoch, found)));
        return records;
    }

    long getLatestEpoch() {
        return latestEpoch;
    }

    /** Returns the first epoch of the current history. */
    long getFirstEpoch() {
        return firstEpoch;
    }

    /** Returns the first serial of the current history, or {@link Long#MAX_VALUE} if the record that states it is damaged. */
    long getMaxFirstSerial() {
        if (firstEpoch == Format.FIRST_EPOCH) {
            return 0;
        }
        return inheritances.isEmpty()
                ? Long.MAX_VALUE
                : inheritances.getFirst().history().firstSerial();
    }

    /** Returns an epoch above all inherited ones, if the container began in this store with a restore or a promotion. */
    OptionalLong findRestoredEpoch() {
        long epoch = records.keySet().stream()
                .filter(candidate -> !isTerminal(candidate))
                .reduce(firstEpoch, Math::min);
        return Format.isSameHistory(Format.FIRST_EPOCH, epoch) ? OptionalLong.empty() : OptionalLong.of(epoch);
    }

    /** Returns whether the current history or an ancestor began with the import of another tool's copy. */
    boolean hasImport() {
        return inheritances.stream().anyMatch(Inheritance::isImport);
    }

    /** Returns the record of {@code epoch}, unless it is damaged or terminal. */
    Optional<EpochRecord> findRecord(long epoch) {
        return Optional.ofNullable(records.get(epoch)).filter(found -> !found.isTerminal());
    }

    boolean isTerminal(long epoch) {
        return records.containsKey(epoch) && findRecord(epoch).isEmpty();
    }

    /** Returns whether a later history continues the state of {@code epoch}. */
    boolean isParentEpoch(long epoch) {
        return inheritances.stream()
                .anyMatch(inheritance -> inheritance.history().parentEpoch() == epoch);
    }

    /** Adds the lost rows of the lineage, which define the public segment ids. */
    void writeLineage(MetadataBatch output) {
        histories.forEach(output::putHistory);
        for (EpochRecord first : firstRecords) {
            HistoryLink link = first.historyLink();
            for (int index = 0; index < link.forkedSegmentIds().length(); index++) {
                putForkIfAbsent(
                        output,
                        first.getKey().epoch(),
                        link.forkedSegmentIds().get(index),
                        link.forkLengths().get(index));
            }
        }
        ancestorLinks.forEach(link -> link.forkLengths()
                .forEach((segmentId, length) ->
                        putForkIfAbsent(output, link.history().firstEpoch(), segmentId, length)));
    }

    private static void putForkIfAbsent(MetadataBatch output, long historyEpoch, long segmentId, long length) {
        if (output.getFork(historyEpoch, segmentId).isEmpty()) {
            output.putFork(new ForkRow(historyEpoch, segmentId, length, /* lastCommitTimeMillis= */ 0));
        }
    }

    /** Returns whether {@code epoch} is of the current history. */
    boolean isCurrent(long epoch) {
        return Format.isSameHistory(latestEpoch, epoch);
    }

    /** Returns whether {@code segmentId} is proved to name the same segment in the chunks of {@code epoch} as in the current history. */
    boolean sharesSegment(long epoch, long segmentId) {
        OptionalInt laterCount = countLaterHistories(epoch);
        return laterCount.isPresent()
                && histories.stream()
                        .limit(laterCount.getAsInt())
                        .allMatch(history -> history.followsCreationOf(segmentId));
    }

    /** Returns whether only the operator can tell that the chunks of {@code epoch} are not from a discarded history. */
    boolean isAmbiguous(long epoch) {
        return epoch < firstUnambiguousEpoch && Format.isSameHistory(Format.FIRST_EPOCH, epoch);
    }

    /** Returns the offset below which the chunk {@code key} has the bytes of the segment, unless its epoch {@link #isAmbiguous}. */
    long findProvedLimit(ChunkKey key, long segmentId) {
        OptionalInt laterCount = countLaterHistories(key.epoch());
        // Only the epoch records, which a restore lacks, tell a committed log chunk from one that a fenced owner wrote.
        if (laterCount.isEmpty() || (key instanceof LogKey && laterCount.getAsInt() > inheritances.size())) {
            return 0;
        }
        return LongStream.concat(
                        inheritances.stream().mapToLong(inheritance -> inheritance.getOffsetLimit(segmentId)),
                        ancestorLinks.stream().mapToLong(link -> link.getOffsetLimit(segmentId)))
                .limit(laterCount.getAsInt())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private OptionalInt countLaterHistories(long epoch) {
        return isCurrent(epoch)
                ? OptionalInt.of(0)
                : IntStream.rangeClosed(1, histories.size())
                        .filter(count ->
                                Format.isSameHistory(histories.get(count - 1).parentEpoch(), epoch))
                        .findFirst();
    }

    /** A record from before format 6 that is damaged may be the only one that a restore has skipped. */
    private long findLastSkippedEpoch() {
        long lastEpoch = 0;
        for (EpochRecord successor : records.values()) {
            long epoch = successor.snapshot().epoch();
            // A takeover reads no journal of a skipped epoch, so the next record ends that journal at its first slot.
            boolean mayFollowSkippedEpoch = epoch > Format.FIRST_EPOCH + 1
                    && !records.containsKey(epoch - 1)
                    && successor.previousJournalEnd() == JournalState.FIRST_SLOT
                    && successor.getPermanentSeals().isEmpty();
            lastEpoch = Math.max(lastEpoch, mayFollowSkippedEpoch ? epoch - 1 : successor.lastSkippedEpoch());
        }
        return lastEpoch;
    }

    private long findFirstEpochWithHistories(RepairContext context) {
        long lastSkippedEpoch = findLastSkippedEpoch();
        List<EpochKey> keys = records.values().stream()
                .filter(found -> !found.isTerminal())
                .map(EpochRecord::getKey)
                .filter(key -> key.epoch() > lastSkippedEpoch)
                .toList();
        return context
                .mapInParallel(
                        keys,
                        key -> readVersion(context.getStore(), key) >= FIRST_VERSION_WITH_HISTORIES
                                ? key.epoch()
                                : Long.MAX_VALUE)
                .stream()
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private static int readVersion(ContainerStore store, EpochKey key) {
        return store.rereadOnFailure(() -> Envelope.readVersion(
                key,
                store.objects()
                        .readBytes(key.format(), ByteRange.all())
                        .orElseThrow(() ->
                                CorruptObjectException.forMissingObject(key, "an earlier read found it present"))));
    }
}
