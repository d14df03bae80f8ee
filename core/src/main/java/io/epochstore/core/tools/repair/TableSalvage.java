package io.epochstore.core.tools.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.CheckpointRange;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.SalvagedChunk;
import io.epochstore.core.format.table.SalvagedChunk.KeyRange;
import io.epochstore.core.format.table.TableSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of all surviving table blocks in key order, and knows which of them a lost row may supersede. It holds
 * only the chunks that overlap the current key. Not thread-safe; methods block.
 *
 * <p>With an intact journal, the newest run decides, as in any lookup. Otherwise the order of the chunks is unknown, so
 * each key yields all of its versions. Every chunk, even an unpublished one, describes only committed operations.
 */
final class TableSalvage {
    /** The age of a chunk that is not known to be live, and of an absent row. */
    private static final int OLDEST = Integer.MAX_VALUE;

    /** What the surviving journal records say about a chunk. */
    enum Status {
        PUBLISHED,
        /** A lost record may have published it. */
        UNDECIDED,
        /** It is marked or only intended. Its rows may still replace lost ones. */
        OBSOLETE
    }

    /** A row or tombstone of one chunk. */
    record Version(Row row, Status status) {}

    /**
     * The versions of one key that may be the latest.
     *
     * @param lossCause a damaged chunk that may have held a later version
     */
    record Entry(List<Version> versions, Optional<ChunkKey> lossCause) {
        byte[] getKey() {
            return versions.getFirst().row().getKey();
        }

        boolean hasTombstone() {
            return versions.stream().anyMatch(version -> version.row().isTombstone());
        }

        /** Returns the values in the chunks that may be live. */
        Stream<Row> streamLiveValues() {
            return versions.stream()
                    .filter(version -> version.status() != Status.OBSOLETE)
                    .map(Version::row)
                    .filter(row -> !row.isTombstone());
        }

        Stream<Row> streamValues() {
            return versions.stream().map(Version::row).filter(row -> !row.isTombstone());
        }

        /** Returns the versions whose marks are known to have taken effect. */
        Stream<Row> streamPublished() {
            return versions.stream()
                    .filter(version -> version.status() == Status.PUBLISHED)
                    .map(Version::row);
        }
    }

    /** A chunk with a lower {@code age} takes precedence. */
    private record Candidate(TableKey key, Status status, int age, KeyRange bounds) {}

    /**
     * A chunk with at least one verified row.
     *
     * @param checkpointTimeMillis its {@link Counter#LAST_COMMIT_TIME}, or 0
     */
    private record Source(
            Candidate chunk,
            Row firstRow,
            int lostBlockCount,
            long checkpointTimeMillis,
            CheckpointRange checkpoints) {}

    private record LostRange(ChunkKey cause, int age, KeyRange keys) {}

    private record Inspection(Optional<Source> source, List<LostRange> lostRanges) {}

    private record Cursor(Candidate chunk, PeekingIterator<Row> rows) {}

    private final RepairContext context;
    private final Inventory inventory;
    private final RowCodec codec;
    private final boolean ordered;
    private final List<Source> sources = new ArrayList<>();
    private final List<LostRange> lostRanges = new ArrayList<>();

    /** Verifies the chunks that {@code journal} lists as live. */
    TableSalvage(
            RepairContext context,
            JournalSalvage journal,
            LogSalvage log,
            Inventory inventory,
            RestorePoints restorePoints,
            TableSettings settings) {
        this.context = context;
        this.inventory = inventory;
        codec = new RowCodec(context.getContainerId());
        ordered = journal.findLostKey().isEmpty();
        List<TableChunkDescriptor> tables = journal.getState().tables();
        if (!ordered) {
            inventory.listStore();
        }
        Set<TableKey> liveKeys = Set.copyOf(Lists.transform(tables, TableChunkDescriptor::key));
        Predicate<ChunkKey> isStored =
                key -> inventory.isListed(key) || context.getStore().objects().exists(key.format());
        Set<TableKey> mergedKeys = journal.getPublications()
                .inferMergedTables(
                        settings,
                        isStored,
                        this::hasOnlyKeysIn,
                        () -> inventory
                                .streamKeys(TableKey.class)
                                .anyMatch(key -> !liveKeys.contains(key)
                                        && journal.mayBePublished(key)
                                        && coversAllEarlierCheckpoints(key)));
        List<Candidate> published = new ArrayList<>();
        for (int index = 0; index < tables.size(); index++) {
            TableChunkDescriptor table = tables.get(index);
            int age = table.level() == 0 ? -index : table.level();
            boolean mayBeMerged = !ordered
                    && (mergedKeys.contains(table.key())
                            || journal.isMarked(table.key())
                            || journal.getPublications().isOutdated(table.key()));
            if (!mayBeMerged || isStored.test(table.key())) {
                published.add(new Candidate(
                        table.key(),
                        Status.PUBLISHED,
                        ordered ? age : 0,
                        new KeyRange(table.firstKey(), table.lastKey())));
            }
        }
        inspectChunks(published);
        if (journal.getPublications()
                .mayHideLostChunk(log.getCollectedPosition() > 0, isStored.or(journal::isMarked))) {
            lostRanges.add(new LostRange(journal.findLostKey().orElseThrow(), 0, KeyRange.ALL));
        }
        if (!ordered || !lostRanges.isEmpty()) {
            inventory.listStore();
            inspectChunks(inventory
                    .streamKeys(TableKey.class)
                    .filter(key -> !liveKeys.contains(key))
                    .map(key -> journal.mayBePublished(key) && !inventory.isAbandoned(key)
                            ? new Candidate(key, Status.UNDECIDED, 0, KeyRange.ALL)
                            : new Candidate(key, Status.OBSOLETE, OLDEST, KeyRange.ALL))
                    // Its rows may describe a discarded history.
                    .filter(chunk -> chunk.status() != Status.OBSOLETE || !restorePoints.precedesRestore(chunk.key()))
                    .toList());
        }
        if (!ordered
                && (lacksCheckpoint(Math.max(journal.getCheckpointedPosition(), log.getCollectedPosition()))
                        || hasUnpairedRow())) {
            lostRanges.add(new LostRange(journal.findLostKey().orElseThrow(), 0, KeyRange.ALL));
        }
    }

    /** Returns the log position up to which the chunks that may be live have every checkpoint, or 0 before format 5. */
    long getCheckpointedPosition() {
        long position = 0;
        for (CheckpointRange range : listCheckpointRanges()) {
            if (range.startPosition() <= position) {
                position = Math.max(position, range.endPosition());
            }
        }
        return position;
    }

    /** Returns whether a checkpoint below {@code minPosition}, or below another one, is in no chunk that is stored or known to be lost. */
    private boolean lacksCheckpoint(long minPosition) {
        long endPosition = listCheckpointRanges().stream()
                .mapToLong(CheckpointRange::endPosition)
                .max()
                .orElse(0);
        boolean precedesFormat5 =
                endPosition == 0 && streamLiveSources().anyMatch(source -> source.checkpointTimeMillis() > 0);
        return !precedesFormat5
                && getCheckpointedPosition() < Math.max(minPosition, endPosition)
                && findLossCause(Table.COUNTERS.encodeKey(Counter.CHECKPOINT_END.getCode()))
                        .isEmpty();
    }

    /** Returns whether a checkpointed live segment has only one of its name row and its segment row, and no known loss explains that. */
    private boolean hasUnpairedRow() {
        byte[] counterKey = Table.COUNTERS.encodeKey(Counter.NEXT_SERIAL.getCode());
        Set<byte[]> storedKeys = new TreeSet<>(Arrays::compareUnsigned);
        Set<byte[]> requiredKeys = new TreeSet<>(Arrays::compareUnsigned);
        // An unfinished checkpoint can have written only one of the rows, but not the counter, whose key precedes
        // theirs.
        long idLimit = 0;
        Iterator<Entry> entries =
                iterateEntries(EnumSet.of(Table.COUNTERS, Table.SEGMENT_NAMES, Table.SEGMENTS)::contains);
        while (entries.hasNext()) {
            Entry entry = entries.next();
            storedKeys.add(entry.getKey());
            for (Row row : entry.hasTombstone()
                    ? List.<Row>of()
                    : entry.streamLiveValues().toList()) {
                Table table = Table.ofKey(row.getKey());
                if (Arrays.equals(row.getKey(), counterKey)) {
                    idLimit = Math.max(idLimit, codec.decodeNumber(row) * Format.MAX_CONTAINERS);
                } else if (table == Table.SEGMENT_NAMES && codec.decodeNumber(row) < idLimit) {
                    requiredKeys.add(Table.SEGMENTS.encodeKey(codec.decodeNumber(row)));
                } else if (table == Table.SEGMENTS
                        && Table.decodeField(row.getKey(), 0) < idLimit
                        && entry.streamValues()
                                .map(codec::decodeSegment)
                                .noneMatch(segment -> segment.state() == SegmentRow.State.DELETED)) {
                    requiredKeys.add(Table.SEGMENT_NAMES.encodeKey(
                            codec.decodeSegment(row).name()));
                }
            }
        }
        return requiredKeys.stream()
                .anyMatch(key ->
                        !storedKeys.contains(key) && findLossCause(key, OLDEST).isEmpty());
    }

    private Stream<Source> streamLiveSources() {
        return sources.stream().filter(source -> source.chunk().status() != Status.OBSOLETE);
    }

    private List<CheckpointRange> listCheckpointRanges() {
        return streamLiveSources()
                .map(Source::checkpoints)
                .sorted(Comparator.comparingLong(CheckpointRange::startPosition))
                .toList();
    }

    /** Returns whether the order of the chunks is known, so that a row without a loss cause is exact. */
    boolean isOrdered() {
        return ordered;
    }

    /**
     * Returns whether an obsolete chunk has a later operation than all other chunks and the log chunk of {@code logTimeMillis}. Then
     * the end of {@code journal} or of the log is lost.
     */
    boolean hasUnrecordedCheckpoint(JournalSalvage journal, long logTimeMillis) {
        // The latest epoch may be only the reservation of this repair.
        long lastPublishingEpoch = journal.getState().tables().stream()
                .mapToLong(table -> table.key().epoch())
                .max()
                .orElse(0);

        Predicate<Candidate> isRecorded =
                chunk -> chunk.status() != Status.OBSOLETE || chunk.key().epoch() < lastPublishingEpoch;
        long recordedTimeMillis = sources.stream()
                .filter(source -> isRecorded.test(source.chunk()))
                .mapToLong(Source::checkpointTimeMillis)
                .reduce(logTimeMillis, Math::max);
        return sources.stream().anyMatch(source -> source.checkpointTimeMillis() > recordedTimeMillis);
    }

    /** Returns a damaged chunk that may have held a row whose key starts with {@code prefix}. */
    Optional<ChunkKey> findLossCause(byte[] prefix) {
        return lostRanges.stream()
                .filter(lost -> lost.keys().overlapsPrefix(prefix))
                .findFirst()
                .map(LostRange::cause);
    }

    /** Returns whether a damaged chunk may have held an extent of {@code segmentId} that ends above {@code offset}. */
    boolean mayLackExtentAbove(long segmentId, long offset) {
        byte[] prefix = Table.EXTENTS.encodeKey(segmentId);
        byte[] minKey = Table.EXTENTS.encodeKey(segmentId, offset + 1);
        return lostRanges.stream()
                .map(LostRange::keys)
                .anyMatch(keys -> keys.overlapsPrefix(prefix) && Arrays.compareUnsigned(keys.lastKey(), minKey) >= 0);
    }

    /** Reads the chunks that may have rows of the {@code selected} tables again, and merges those rows. */
    Iterator<Entry> iterateEntries(Predicate<Table> selected) {
        Deque<Source> unopened = new ArrayDeque<>(sources.stream()
                .filter(source -> Arrays.stream(Table.values())
                        .filter(selected)
                        .anyMatch(table -> source.chunk().bounds().overlapsPrefix(table.encodeKey())))
                .sorted(Comparator.comparing(source -> source.firstRow().getKey(), Arrays::compareUnsigned))
                .toList());
        Queue<Cursor> cursors =
                new PriorityQueue<>(Comparator.comparing(TableSalvage::peekKey, Arrays::compareUnsigned));
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Entry computeNext() {
                while (!unopened.isEmpty() || !cursors.isEmpty()) {
                    if (!unopened.isEmpty()
                            && (cursors.isEmpty()
                                    || Arrays.compareUnsigned(
                                                    unopened.getFirst()
                                                            .firstRow()
                                                            .getKey(),
                                                    peekKey(cursors.element()))
                                            <= 0)) {
                        cursors.add(openCursor(unopened.removeFirst()));
                    } else {
                        Entry entry = takeEntry(cursors);
                        if (!entry.versions().isEmpty() && selected.test(Table.ofKey(entry.getKey()))) {
                            return entry;
                        }
                    }
                }
                return endOfData();
            }
        };
    }

    private static byte[] peekKey(Cursor cursor) {
        return requireNonNull(cursor.rows().peek()).getKey();
    }

    private Entry takeEntry(Queue<Cursor> cursors) {
        byte[] key = peekKey(cursors.element());
        List<Map.Entry<Candidate, Row>> found = new ArrayList<>(1);
        int minAge = OLDEST;
        while (!cursors.isEmpty() && Arrays.equals(peekKey(cursors.element()), key)) {
            Cursor cursor = cursors.remove();
            found.add(Map.entry(cursor.chunk(), cursor.rows().next()));
            minAge = Math.min(minAge, cursor.chunk().age());
            if (cursor.rows().hasNext()) {
                cursors.add(cursor);
            }
        }
        Optional<ChunkKey> lossCause = findLossCause(key, minAge);
        List<Version> versions = new ArrayList<>(found.size());
        for (Map.Entry<Candidate, Row> version : found) {
            // A segment id is never reused, so its deletion holds whichever chunk records it.
            boolean deletion = version.getValue().isTombstone() && Table.ofKey(key) == Table.SEGMENTS;
            if (version.getKey().status() == Status.OBSOLETE
                    ? deletion || lossCause.isPresent()
                    : version.getKey().age() == minAge) {
                versions.add(new Version(version.getValue(), version.getKey().status()));
            }
        }
        return new Entry(versions, lossCause);
    }

    private Optional<ChunkKey> findLossCause(byte[] key, int maxAge) {
        for (LostRange lost : lostRanges) {
            if (lost.age() <= maxAge && lost.keys().contains(key)) {
                return Optional.of(lost.cause());
            }
        }
        return Optional.empty();
    }

    private boolean hasOnlyKeysIn(TableKey key, KeyRange range) {
        try {
            return Iterators.all(
                    readChunk(new Candidate(key, Status.UNDECIDED, 0, KeyRange.ALL), 0, _ -> {})
                            .iterateRows(),
                    row -> range.contains(row.getKey()));
        } catch (CorruptObjectException reportedByInspection) {
            return false;
        }
    }

    private boolean coversAllEarlierCheckpoints(TableKey key) {
        return inspectChunk(new Candidate(key, Status.OBSOLETE, OLDEST, KeyRange.ALL))
                .source()
                .map(Source::checkpoints)
                .filter(range -> range.startPosition() == 0 && range.endPosition() > 0)
                .isPresent();
    }

    private void inspectChunks(List<Candidate> chunks) {
        for (Inspection inspection : context.mapInParallel(chunks, this::inspectChunk)) {
            inspection.source().ifPresent(sources::add);
            lostRanges.addAll(inspection.lostRanges());
        }
    }

    private Inspection inspectChunk(Candidate chunk) {
        var salvaged = new AtomicReference<@Nullable SalvagedChunk>();
        boolean needed = chunk.status() != Status.OBSOLETE;
        try {
            readChunk(chunk, 0, salvaged::set);
        } catch (CorruptObjectException failure) {
            // The fenced owner may still collect the inputs of a merge in a lost record.
            needed &= ordered || !failure.isMissing() || !inventory.isListed(chunk.key());
            if (needed) {
                context.addDamage(failure);
            }
        }
        Optional<SalvagedChunk> content = Optional.ofNullable(salvaged.get());
        List<KeyRange> lost = content.map(SalvagedChunk::getLostRanges).orElse(List.of(chunk.bounds()));
        return new Inspection(
                content.filter(found -> found.iterateRows().hasNext())
                        .map(found -> new Source(
                                chunk,
                                found.iterateRows().next(),
                                lost.size(),
                                findCheckpointTime(found),
                                CheckpointRange.findIn(found.iterateRows(), codec))),
                needed
                        ? lost.stream()
                                .map(keys -> new LostRange(chunk.key(), chunk.age(), keys))
                                .toList()
                        : List.of());
    }

    private long findCheckpointTime(SalvagedChunk content) {
        byte[] key = Table.COUNTERS.encodeKey(Counter.LAST_COMMIT_TIME.getCode());
        return Streams.stream(content.iterateRows())
                .filter(row -> Arrays.equals(row.getKey(), key) && !row.isTombstone())
                .mapToLong(codec::decodeNumber)
                .findFirst()
                .orElse(0);
    }

    private Cursor openCursor(Source source) {
        try {
            return new Cursor(
                    source.chunk(),
                    Iterators.peekingIterator(readChunk(source.chunk(), source.lostBlockCount(), _ -> {})
                            .iterateRows()));
        } catch (CorruptObjectException failure) {
            throw new SourceChangedException(failure);
        }
    }

    private SalvagedChunk readChunk(Candidate chunk, int maxLostBlocks, Consumer<SalvagedChunk> onAttempt) {
        return context.getStore().rereadOnFailure(() -> {
            SalvagedChunk content = SalvagedChunk.read(
                    context.getStore(), chunk.key(), chunk.bounds().firstKey());
            onAttempt.accept(content);
            if (content.getLostRanges().size() > maxLostBlocks) {
                throw new CorruptObjectException(
                        chunk.key(),
                        "the checksums of " + content.getLostRanges().size() + " blocks are wrong");
            }
            return content;
        });
    }
}
