package io.epochstore.core.simulation;

import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.simulation.History.DamageReported;
import io.epochstore.core.simulation.History.DamagedObjectRead;
import io.epochstore.core.simulation.History.ObjectLost;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request fails only for an object whose fault outlasts its rereads, and no brief damage ends a writer. */
final class DamageIsContained implements Invariant {
    private static final Pattern DAMAGE_MESSAGE = Pattern.compile("object (\\S+) is (corrupt|missing|unreadable): ");
    private static final Set<String> WRITER_REQUESTS = Set.of("open-writer", "append");
    private static final Set<String> MAINTENANCE_REQUESTS = Set.of("audit", "checkpoint", "compact");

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
            String condition = matcher.group(2);
            boolean lost = !report.serving() && condition.equals("missing") && losses.contains(new ObjectLost(key));
            require(lost || hasFailedRead(reads, report, key, condition), "no lasting fault explains %s", report);
            require(
                    report.code() == ErrorCode.UNAVAILABLE || !WRITER_REQUESTS.contains(report.request()),
                    "a writer got the permanent error %s",
                    report);
        }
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
