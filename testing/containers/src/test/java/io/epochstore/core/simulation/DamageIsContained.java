package io.epochstore.core.simulation;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.simulation.History.DamageReported;
import io.epochstore.core.simulation.History.DamagedObjectRead;
import io.epochstore.core.simulation.History.ObjectLost;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request fails only for an object whose fault outlasts its rereads, and no brief damage ends a writer. */
final class DamageIsContained implements Invariant {
    private static final Pattern DAMAGE_MESSAGE = Pattern.compile("object (\\S+) is (corrupt|missing|unreadable): ");
    private static final Set<String> WRITER_REQUESTS = Set.of("open-writer", "append");
    private static final Set<String> MAINTENANCE_REQUESTS = Set.of("audit", "checkpoint", "compact");

    /** For a retryable error: a listing, the retry interval, and the next takeover's rereads and listing of another lost object. */
    private static final long MAX_STALE_MILLIS = 2000 + 2000 + 4000 + 2000;

    static boolean reportsDamage(String message) {
        return DAMAGE_MESSAGE.matcher(message).lookingAt();
    }

    @Override
    public void checkHistory(History history) {
        List<ObjectLost> losses = history.getEvents(ObjectLost.class);
        List<DamagedObjectRead> reads = history.getEvents(DamagedObjectRead.class);
        for (DamageReported report : history.getEvents(DamageReported.class)) {
            Matcher matcher = DAMAGE_MESSAGE.matcher(report.message());
            require(matcher.lookingAt(), "%s names no object", report);
            String key = matcher.group(1);
            List<String> keys = listNamedCopies(key, report.message());
            String condition = matcher.group(2);
            Predicate<String> wasLost = copy -> losses.contains(new ObjectLost(copy));
            // A losing contender's delayed PUT can create a lost epoch record again.
            boolean reportsLoss =
                    condition.equals("missing") || report.message().contains("replaces a lost record");
            Predicate<String> explainsReport = copy -> (!report.serving() && reportsLoss && wasLost.test(copy))
                    || hasFailedRead(reads, report, copy, condition);
            // The first copy of a log chunk may never have been written. Then each of the others needs a fault.
            boolean otherCopiesFailed = keys.stream().anyMatch(explainsReport)
                    && keys.stream().filter(copy -> !copy.equals(key)).allMatch(explainsReport.or(wasLost));
            require(explainsReport.test(key) || otherCopiesFailed, "no lasting fault explains %s", report);
            if (!report.serving()) {
                long staleMillis = computeStaleMillis(history, report, keys);
                require(
                        staleMillis <= (report.code() == ErrorCode.UNAVAILABLE ? MAX_STALE_MILLIS : 0),
                        "%s came %s undisturbed ms after its fault",
                        report,
                        staleMillis);
            }
            require(
                    report.code() == ErrorCode.UNAVAILABLE || !WRITER_REQUESTS.contains(report.request()),
                    "a writer got the permanent error %s",
                    report);
        }
    }

    /** Returns {@code key} and, for a log chunk, the other copies that {@code message} names. Only a written one has faults. */
    private static List<String> listNamedCopies(String key, String message) {
        if (!(ChunkKey.parse(key).orElse(null) instanceof LogKey copy) || copy.bucket() == ChunkKey.HASHED) {
            return List.of(key);
        }
        return Pattern.compile(Pattern.quote(copy.inBucket(ChunkKey.HASHED).format()) + "\\.b\\d+")
                .matcher(message)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    /** Returns for how long the node ran without any fault between the last fault of {@code keys} and the request. */
    private static long computeStaleMillis(History history, DamageReported report, List<String> keys) {
        Set<String> lostKeys = new HashSet<>();
        long faultEndMillis = 0;
        RangeSet<Long> undisturbed = TreeRangeSet.create(Set.of(Range.lessThan(report.startMillis())));
        for (History.Event event : history.getEvents(History.Event.class)) {
            if (event.equals(report)) {
                break;
            }
            switch (event) {
                case ObjectLost(String key) when keys.contains(key) -> lostKeys.add(key);
                case History.ObjectRestored(String key, long timeMillis)
                when keys.contains(key) -> {
                    lostKeys.remove(key);
                    faultEndMillis = timeMillis;
                }
                case DamagedObjectRead read
                when keys.contains(read.key())
                        && read.nodeName().equals(report.nodeName())
                        && !read.condition().isEmpty() -> faultEndMillis = read.timeMillis();
                default -> {}
            }
        }
        if (!lostKeys.isEmpty()) {
            return 0;
        }
        for (History.NodeDelayed delay : history.getEvents(History.NodeDelayed.class)) {
            if (delay.endMillis() > faultEndMillis && delay.nodeName().equals(report.nodeName())) {
                undisturbed.remove(Range.closedOpen(delay.startMillis(), delay.endMillis()));
            }
        }
        return undisturbed.subRangeSet(Range.atLeast(faultEndMillis)).asRanges().stream()
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }

    /**
     * A query needs a failed read during the request, or as the last one before it. A blocked takeover, maintenance,
     * and an owner that returns {@code UNAVAILABLE} repeat an earlier failure until they have verified the object.
     */
    private static boolean hasFailedRead(
            List<DamagedObjectRead> reads, DamageReported report, String key, String condition) {
        for (DamagedObjectRead read : reads.reversed()) {
            if (read.key().equals(key) && read.nodeName().equals(report.nodeName())) {
                if (read.condition().equals(condition)) {
                    return true;
                }
                if (report.serving()
                        && report.code() != ErrorCode.UNAVAILABLE
                        && !MAINTENANCE_REQUESTS.contains(report.request())
                        && read.tick() < report.startTick()) {
                    return false;
                }
            }
        }
        return false;
    }
}
