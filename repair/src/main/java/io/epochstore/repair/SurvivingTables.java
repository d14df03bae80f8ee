package io.epochstore.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.LogPositions;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.SalvagedChunk;
import io.epochstore.core.format.table.SalvagedChunk.KeyRange;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of all surviving table blocks in key order, and knows which of them a lost object may supersede. It holds only
 * the chunks that overlap the current key. Not thread-safe; methods block.
 *
 * <p>The <em>listed</em> chunks are those of the proved journal version; among them the newest run decides, as in any lookup.
 * Every other chunk of the current history also describes only committed operations, but at an unknown time. Its rows are
 * offered where the listed ones may be outdated.
 */
final class SurvivingTables {
    /** The age of a chunk that is not listed, and of an absent row. */
    private static final int OLDEST = Integer.MAX_VALUE;

    private static final long BLOCK_CACHE_BYTES = 4 << 20;

    /** What the proved journal version says about a chunk. */
    enum Status {
        LISTED,
        /** It was allocated later, or its intent is pending, so a lost record may have published it. */
        NEWER,
        /** A merge has replaced it, or its upload was abandoned. */
        OBSOLETE
    }

    /** A row or tombstone of one chunk. */
    record Version(Row row, Status status) {}

    /**
     * The versions of one key that may be the latest. The one that is most likely so comes first.
     *
     * @param lossCause a damaged listed chunk that may have held a later version
     */
    record Entry(List<Version> versions, Optional<ChunkKey> lossCause) {
        byte[] getKey() {
            return versions.getFirst().row().getKey();
        }

        boolean hasTombstone() {
            return versions.stream().anyMatch(version -> version.row().isTombstone());
        }

        boolean hasValueIn(Status status) {
            return versions.stream()
                    .anyMatch(version ->
                            version.status() == status && !version.row().isTombstone());
        }

        Stream<Row> streamValues() {
            return versions.stream().map(Version::row).filter(row -> !row.isTombstone());
        }

        /** Returns the most likely value, unless only obsolete chunks have the key. */
        Optional<Row> findLikelyValue() {
            return Optional.of(versions.getFirst())
                    .filter(version -> version.status() != Status.OBSOLETE
                            && !version.row().isTombstone())
                    .map(Version::row);
        }
    }

    /** Among listed chunks, the one with the lower {@code age} takes precedence. */
    private record Candidate(TableKey key, Status status, int age, KeyRange bounds) {}

    /** A chunk with at least one verified row. A counter that it lacks is 0. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared, and the key is never modified.
    private record Source(Candidate chunk, byte[] firstKey, int lostBlockCount, long checkpointEnd, long nextSerial) {}

    private record LostRange(ChunkKey cause, int age, KeyRange keys) {}

    private record Inspection(Optional<Source> source, List<LostRange> lostRanges) {}

    private record Cursor(Candidate chunk, PeekingIterator<Row> rows) {}

    private static final Comparator<TableKey> ALLOCATION_ORDER =
            Comparator.comparingLong(TableKey::epoch).thenComparingLong(TableKey::offset);

    private static final Comparator<Candidate> LIKELY_ORDER = Comparator.<Candidate, Boolean>comparing(
                    chunk -> chunk.status() != Status.NEWER)
            .thenComparing(Candidate::status)
            .thenComparing(Candidate::key, ALLOCATION_ORDER.reversed());

    private final RepairContext context;
    private final boolean outdated;
    private final long firstEpoch;
    private final long firstSerial;
    private final boolean isRootHistory;
    private final PinnedVersion provedVersion;
    private final MetadataView provedRows;
    private final List<Source> sources = new ArrayList<>();
    private final List<LostRange> lostRanges = new ArrayList<>();

    /** The listed chunks that have {@link Counter#NEXT_SERIAL}. */
    private final List<Source> counterSources;

    /**
     * Verifies the listed chunks, and reads {@code storedKeys}, which must all be of the current history.
     *
     * @param outdated whether lost journal records or log chunks may have changed any row since the proved version
     */
    SurvivingTables(RepairContext context, Survey survey, Stream<TableKey> storedKeys, boolean outdated) {
        this.context = context;
        this.outdated = outdated;
        firstEpoch = survey.ancestry().getFirstEpoch();
        firstSerial = survey.ancestry().getMaxFirstSerial();
        isRootHistory =
                Format.isSameHistory(Format.FIRST_EPOCH, survey.ancestry().getLatestEpoch());
        SurvivingJournal journal = survey.journal();
        JournalState version = journal.getVersion();
        provedVersion = PinnedVersion.of(version);
        provedRows = new MetadataView(
                context.getContainerId(),
                new TableStore(
                                context.getStore(),
                                context.getEnvironment().scheduler(),
                                new BlockCache(BLOCK_CACHE_BYTES),
                                TableSettings.DEFAULT)
                        .openView(version.tables()));
        Map<TableKey, Candidate> candidates = new LinkedHashMap<>();
        for (TableChunkDescriptor table : version.tables()) {
            int age = table.level() == 0 ? -candidates.size() : table.level();
            candidates.put(
                    table.key(),
                    new Candidate(table.key(), Status.LISTED, age, new KeyRange(table.firstKey(), table.lastKey())));
        }
        Optional<TableKey> lastListedKey = candidates.keySet().stream().max(ALLOCATION_ORDER);
        storedKeys.forEach(key -> {
            boolean newer = version.intents().contains(key)
                    || lastListedKey
                            .filter(last -> ALLOCATION_ORDER.compare(key, last) < 0)
                            .isEmpty();
            candidates.putIfAbsent(
                    key, new Candidate(key, newer ? Status.NEWER : Status.OBSOLETE, OLDEST, KeyRange.ALL));
        });
        if (!journal.hasTableList()) {
            lostRanges.add(new LostRange(journal.findLossCause().orElseThrow(), 0, KeyRange.ALL));
        }
        for (Inspection inspection :
                context.mapPayloadsInParallel(List.copyOf(candidates.values()), this::inspectChunk)) {
            inspection.source().ifPresent(sources::add);
            lostRanges.addAll(inspection.lostRanges());
        }
        counterSources = sources.stream()
                .filter(source -> source.chunk().status() == Status.LISTED && source.nextSerial() > 0)
                .toList();
    }

    /** Returns whether lost journal records or log chunks may have changed any row. */
    boolean isOutdated() {
        return outdated;
    }

    /** Returns whether no lost object can have replaced {@code entry}. */
    boolean isExact(Entry entry) {
        return !outdated && entry.lossCause().isEmpty();
    }

    /** Returns false unless the listed chunks are intact, and a row of theirs references {@code key}. */
    boolean isReferencedByProvedVersion(ChunkKey key) {
        return lostRanges.isEmpty()
                && context.readUnlessDamaged(() -> provedVersion.isReferenced(key, provedRows))
                        .orElse(false);
    }

    /** Returns whether any chunk, listed or not, has checkpointed the log beyond slot {@code logOffset} of {@code epoch}. */
    boolean hasCheckpointAfter(long epoch, long logOffset) {
        long position = LogPositions.computePosition(epoch, logOffset);
        return sources.stream().anyMatch(source -> LogPositions.isAfter(source.checkpointEnd(), position));
    }

    /**
     * Returns whether the listed chunks have a row of {@code segmentId} in {@code table}, if it had one at some checkpoint after its
     * creation. A chunk whose counter has passed the id forms such a checkpoint with all older chunks, so newer ones may be lost.
     * Levels above 0 count as one, since their chunks descend separately.
     */
    boolean coversSegment(Table table, long segmentId) {
        byte[] prefix = table.encodeKey(segmentId);
        int maxLostAge = lostRanges.stream()
                .filter(lost -> lost.keys().overlapsPrefix(prefix))
                .mapToInt(LostRange::age)
                .max()
                .orElse(Integer.MIN_VALUE);
        return counterSources.stream()
                .filter(source -> source.nextSerial() > segmentId / Format.MAX_CONTAINERS)
                .anyMatch(source -> maxLostAge == Integer.MIN_VALUE
                        || (Math.min(source.chunk().age(), 1) > maxLostAge && hasCheckpointedCounter(source)));
    }

    /** Like {@link #coversSegment}. Only a repair adds to lost+found, and it starts a history, so the root history has no such row. */
    boolean coversLostAndFound(long segmentId) {
        return isRootHistory || coversSegment(Table.LOST_AND_FOUND, segmentId);
    }

    /** The counter with which a history begins also covers the segments of its inherited log, whose rows follow in newer chunks. */
    private boolean hasCheckpointedCounter(Source source) {
        return source.checkpointEnd() != 0 && source.nextSerial() > firstSerial;
    }

    /** Returns a damaged listed chunk that may have held a row whose key starts with {@code prefix}. */
    Optional<ChunkKey> findLossCause(byte[] prefix) {
        return lostRanges.stream()
                .filter(lost -> lost.keys().overlapsPrefix(prefix))
                .findFirst()
                .map(LostRange::cause);
    }

    /** Returns whether a lost chunk may have had a row with {@code key} that the history inherited or began with. An owner's level 0 has none. */
    boolean mayLackInitialRow(byte[] key) {
        return lostRanges.stream()
                .anyMatch(lost -> lost.keys().contains(key)
                        && (lost.age() > 0
                                || !(lost.cause() instanceof TableKey)
                                || lost.cause().epoch() <= firstEpoch));
    }

    /** Returns how many listed chunks have lost rows. */
    long countDamagedChunks() {
        return lostRanges.stream().map(LostRange::cause).distinct().count();
    }

    /** Reads the chunks that may have rows of the {@code selected} tables again, and merges those rows. */
    Iterator<Entry> iterateEntries(Predicate<Table> selected) {
        Deque<Source> unopened = sources.stream()
                .filter(source -> source.chunk().status() == Status.LISTED || outdated || !lostRanges.isEmpty())
                .filter(source -> Arrays.stream(Table.values())
                        .filter(selected)
                        .anyMatch(table -> source.chunk().bounds().overlapsPrefix(table.encodeKey())))
                .sorted(Comparator.comparing(Source::firstKey, Arrays::compareUnsigned))
                .collect(Collectors.toCollection(ArrayDeque::new));
        Queue<Cursor> cursors =
                new PriorityQueue<>(Comparator.comparing(SurvivingTables::peekKey, Arrays::compareUnsigned));
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Entry computeNext() {
                while (!unopened.isEmpty() || !cursors.isEmpty()) {
                    if (cursors.isEmpty()
                            || (!unopened.isEmpty()
                                    && Arrays.compareUnsigned(
                                                    unopened.getFirst().firstKey(), peekKey(cursors.element()))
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
        Map<Candidate, Row> rows = new TreeMap<>(LIKELY_ORDER);
        while (!cursors.isEmpty() && Arrays.equals(peekKey(cursors.element()), key)) {
            Cursor cursor = cursors.remove();
            rows.put(cursor.chunk(), cursor.rows().next());
            if (cursor.rows().hasNext()) {
                cursors.add(cursor);
            }
        }
        int minAge = rows.keySet().stream().mapToInt(Candidate::age).min().orElseThrow();
        Optional<ChunkKey> lossCause = lostRanges.stream()
                .filter(lost -> lost.age() <= minAge && lost.keys().contains(key))
                .findFirst()
                .map(LostRange::cause);
        List<Version> versions = new ArrayList<>(rows.size());
        rows.forEach((chunk, row) -> {
            if (chunk.status() == Status.LISTED ? chunk.age() == minAge : outdated || lossCause.isPresent()) {
                versions.add(new Version(row, chunk.status()));
            }
        });
        return new Entry(versions, lossCause);
    }

    private Inspection inspectChunk(Candidate chunk) {
        var salvaged = new AtomicReference<@Nullable SalvagedChunk>();
        boolean listed = chunk.status() == Status.LISTED;
        try {
            var _ = readChunk(chunk, 0, content -> {
                salvaged.set(content);
                if (content.isCorrected() && content.getLostRanges().isEmpty()) {
                    throw new CorruptObjectException(chunk.key(), "its parity has restored all of its rows");
                }
            });
        } catch (CorruptObjectException failure) {
            if (listed) {
                context.addDamage(failure);
            }
        }
        Optional<SalvagedChunk> content = Optional.ofNullable(salvaged.get());
        List<KeyRange> lost = content.map(SalvagedChunk::getLostRanges).orElse(List.of(chunk.bounds()));
        return new Inspection(
                content.filter(found -> found.iterateRows().hasNext())
                        .map(found -> new Source(
                                chunk,
                                found.iterateRows().next().getKey(),
                                lost.size(),
                                findCounter(found, Counter.CHECKPOINT_END),
                                findCounter(found, Counter.NEXT_SERIAL))),
                lost.stream()
                        .filter(_ -> listed)
                        .map(keys -> new LostRange(chunk.key(), chunk.age(), keys))
                        .toList());
    }

    private long findCounter(SalvagedChunk content, Counter counter) {
        byte[] key = Table.COUNTERS.encodeKey(counter.getCode());
        return Streams.stream(content.iterateRows())
                .takeWhile(row -> Arrays.compareUnsigned(row.getKey(), key) <= 0)
                .filter(row -> Arrays.equals(row.getKey(), key) && !row.isTombstone())
                .mapToLong(new RowCodec(context.getContainerId())::decodeNumber)
                .findFirst()
                .orElse(0);
    }

    private Cursor openCursor(Source source) {
        try {
            SalvagedChunk content = readChunk(source.chunk(), source.lostBlockCount(), _ -> {});
            return new Cursor(source.chunk(), Iterators.peekingIterator(content.iterateRows()));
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
