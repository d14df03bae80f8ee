package io.epochstore.repair.fsck;

import com.google.common.collect.Maps;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.repair.fsck.FsckCheckpoint.Position;
import io.epochstore.repair.fsck.FsckCheckpoint.Total;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Accumulates the problems and totals of one container, or merges those of several. Thread-safe. */
final class Findings {
    private final Map<Problem.Type, AtomicLong> problemCounts = createCounters(Problem.Type.class);
    private final Map<Total, AtomicLong> totals = createCounters(Total.class);
    private final Queue<Problem> problems = new ConcurrentLinkedQueue<>();
    private final Set<String> damagedKeys = ConcurrentHashMap.newKeySet();
    private final Queue<FsckReport.LostRange> lostRanges = new ConcurrentLinkedQueue<>();
    private final Queue<FsckReport.SuspendedSegment> suspendedSegments = new ConcurrentLinkedQueue<>();
    private final Queue<FsckReport.LostAndFoundEntry> lostAndFound = new ConcurrentLinkedQueue<>();
    private final Queue<FsckReport.QuarantinedObject> quarantine = new ConcurrentLinkedQueue<>();
    private volatile long maxProblemsPerType = FsckReport.MAX_PROBLEMS_PER_TYPE;
    private volatile FsckCheckpoint checkpoint;

    /** Continues from {@code checkpoint}. */
    Findings(FsckCheckpoint checkpoint) {
        this.checkpoint = checkpoint;
        addAll(checkpoint);
    }

    Findings createEmptyCopy() {
        return new Findings(FsckCheckpoint.createInitial(checkpoint.containerId()));
    }

    void addAll(FsckCheckpoint other) {
        other.totals().forEach(this::addToTotal);
        for (Problem.Type type : Problem.Type.values()) {
            List<Problem> listed = other.problems().stream()
                    .filter(problem -> problem.type() == type)
                    .toList();
            listed.forEach(this::addProblem);
            getCounter(problemCounts, type).addAndGet(other.problemCounts().getOrDefault(type, 0L) - listed.size());
        }
        other.problems().forEach(problem -> damagedKeys.add(problem.subject()));
        lostRanges.addAll(other.lostRanges());
        suspendedSegments.addAll(other.suspendedSegments());
        lostAndFound.addAll(other.lostAndFound());
        quarantine.addAll(other.quarantine());
    }

    /** Records that the findings cover exactly the work before {@code position}. */
    void saveCheckpoint(Position position) {
        checkpoint = new FsckCheckpoint(
                checkpoint.containerId(),
                position,
                Maps.transformValues(totals, AtomicLong::get),
                Maps.transformValues(problemCounts, AtomicLong::get),
                List.copyOf(problems),
                List.copyOf(lostRanges),
                List.copyOf(suspendedSegments),
                List.copyOf(lostAndFound),
                List.copyOf(quarantine));
    }

    FsckCheckpoint getCheckpoint() {
        return checkpoint;
    }

    Position getPosition() {
        return checkpoint.position();
    }

    void keepAllProblems() {
        maxProblemsPerType = Long.MAX_VALUE;
    }

    void addProblem(Problem.Type type, String subject, String detail) {
        addProblem(new Problem(type, subject, detail));
    }

    void addProblem(Problem problem) {
        if (getCounter(problemCounts, problem.type()).incrementAndGet() <= maxProblemsPerType) {
            problems.add(problem);
        }
    }

    /** Counts each object once, however many of its parts are damaged. */
    void addDamage(CorruptObjectException exception) {
        if (damagedKeys.add(exception.getKey())) {
            addProblem(Problem.of(exception));
        }
    }

    void addLostRange(FsckReport.LostRange range) {
        lostRanges.add(range);
    }

    void addSuspendedSegment(FsckReport.SuspendedSegment segment) {
        suspendedSegments.add(segment);
    }

    void addLostAndFoundEntry(LostAndFoundRow row) {
        lostAndFound.add(FsckReport.LostAndFoundEntry.of(row));
    }

    void addQuarantinedObject(QuarantineRow row) {
        quarantine.add(FsckReport.QuarantinedObject.of(row));
    }

    void addGap(long segmentId, String source, long expectedOffset, long actualOffset) {
        addProblem(
                Problem.Type.GAP,
                "segment " + segmentId,
                source + " at offset " + actualOffset + ", expected " + expectedOffset);
    }

    void addToTotal(Total total, long amount) {
        getCounter(totals, total).addAndGet(amount);
    }

    FsckReport buildReport(List<FsckReport.Segment> segments) {
        return new FsckReport(
                countProblems(Problem.Type.MISSING),
                countProblems(Problem.Type.LEAKED),
                countProblems(Problem.Type.CORRUPT),
                countProblems(Problem.Type.UNKNOWN),
                countProblems(Problem.Type.GAP),
                getTotal(Total.INCOMPLETE_CONTAINERS),
                getTotal(Total.MARKED_OBJECTS),
                getTotal(Total.MARKED_BYTES),
                getTotal(Total.RETAINED_BYTES),
                getTotal(Total.VERIFIED_BYTES),
                getTotal(Total.STORED_OBJECTS),
                getTotal(Total.STORED_BYTES),
                getTotal(Total.SEGMENT_CHUNK_BYTES),
                getTotal(Total.PACK_BYTES),
                getTotal(Total.LOG_BYTES),
                lostRanges.stream()
                        .mapToLong(range -> range.endOffset() - range.startOffset())
                        .sum(),
                lostRanges.stream()
                        .sorted(Comparator.comparingLong(FsckReport.LostRange::segmentId))
                        .toList(),
                List.copyOf(suspendedSegments),
                List.copyOf(lostAndFound),
                quarantine.stream()
                        .sorted(Comparator.comparing(FsckReport.QuarantinedObject::key))
                        .toList(),
                problems.stream()
                        .sorted(Comparator.comparing(Problem::type).thenComparing(Problem::subject))
                        .toList(),
                getTotal(Total.SEGMENTS),
                segments);
    }

    private long countProblems(Problem.Type type) {
        return getCounter(problemCounts, type).get();
    }

    long getTotal(Total total) {
        return getCounter(totals, total).get();
    }

    private static <E extends Enum<E>> Map<E, AtomicLong> createCounters(Class<E> type) {
        Map<E, AtomicLong> counters = new EnumMap<>(type);
        for (E key : type.getEnumConstants()) {
            counters.put(key, new AtomicLong());
        }
        return counters;
    }

    private static <E> AtomicLong getCounter(Map<E, AtomicLong> counters, E key) {
        return Objects.requireNonNull(counters.get(key));
    }
}
