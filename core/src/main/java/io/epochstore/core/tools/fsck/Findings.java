package io.epochstore.core.tools.fsck;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.QuarantineRow;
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

/** Accumulates the problems and totals of all containers. Thread-safe. */
final class Findings {
    /** The sums that {@link FsckReport} and {@link Fsck.Progress} describe. */
    enum Total {
        FINISHED_CONTAINERS,
        CHECKED_OBJECTS,
        INCOMPLETE_CONTAINERS,
        MARKED_OBJECTS,
        MARKED_BYTES,
        VERIFIED_BYTES,
        STORED_OBJECTS,
        STORED_BYTES,
        SEGMENT_CHUNK_BYTES,
        PACK_BYTES,
        LOG_BYTES
    }

    private final Map<Problem.Type, AtomicLong> problemCounts = createCounters(Problem.Type.class);
    private final Map<Total, AtomicLong> totals = createCounters(Total.class);
    private final Queue<Problem> problems = new ConcurrentLinkedQueue<>();
    private final Set<String> damagedKeys = ConcurrentHashMap.newKeySet();
    private final Queue<FsckReport.LostRange> lostRanges = new ConcurrentLinkedQueue<>();
    private final Queue<FsckReport.QuarantinedObject> quarantine = new ConcurrentLinkedQueue<>();
    private volatile long maxProblemsPerType = FsckReport.MAX_PROBLEMS_PER_TYPE;

    void keepAllProblems() {
        maxProblemsPerType = Long.MAX_VALUE;
    }

    void addProblem(Problem.Type type, String subject, String detail) {
        if (getCounter(problemCounts, type).incrementAndGet() <= maxProblemsPerType) {
            problems.add(new Problem(type, subject, detail));
        }
    }

    /** Counts each object once, however many of its parts are damaged. */
    void addDamage(CorruptObjectException exception) {
        if (damagedKeys.add(exception.getKey())) {
            Problem problem = Problem.of(exception);
            addProblem(problem.type(), problem.subject(), problem.detail());
        }
    }

    void addLostRange(FsckReport.LostRange range) {
        lostRanges.add(range);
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
                segments.stream()
                        .mapToLong(segment -> segment.length() - segment.startOffset())
                        .sum(),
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
                quarantine.stream()
                        .sorted(Comparator.comparing(FsckReport.QuarantinedObject::key))
                        .toList(),
                problems.stream()
                        .sorted(Comparator.comparing(Problem::type).thenComparing(Problem::subject))
                        .toList(),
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
