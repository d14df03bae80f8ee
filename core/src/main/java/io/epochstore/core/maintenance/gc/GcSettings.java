package io.epochstore.core.maintenance.gc;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The pacing of retention, marking, collection and the audit.
 *
 * @param interval the delay between passes of retention, marking and collection that find no backlog
 * @param batchSize the rows or keys that one pass processes, unless a backlog makes {@link BatchBudget} change that
 * @param maxClockSkew the difference between the node's and the store's clocks above which nothing expires by age
 * @param fencedEpochAuditDelays the increasing delays after a takeover at which the fenced epoch is audited
 * @param auditRotationInterval the delay between two steps of the audit of all epochs
 * @param gracePeriod how long the bytes of a deletion, a truncation or a shortened retention limit stay recoverable; may be zero
 */
public record GcSettings(
        Duration interval,
        int batchSize,
        Duration maxClockSkew,
        List<Duration> fencedEpochAuditDelays,
        Duration auditRotationInterval,
        Duration gracePeriod) {
    public static final GcSettings DEFAULT = new GcSettings(
            Duration.ofSeconds(5),
            4000,
            Duration.ofSeconds(30),
            List.of(Duration.ofSeconds(40), Duration.ofMinutes(5), Duration.ofHours(1), Duration.ofHours(8)),
            Duration.ofMinutes(5));

    public GcSettings {
        fencedEpochAuditDelays = List.copyOf(fencedEpochAuditDelays);
        checkArgument(!gracePeriod.isNegative(), "gracePeriod %s is negative", gracePeriod);
        checkArgument(batchSize > 0, "batchSize %s is not positive", batchSize);
        checkArgument(
                Stream.of(interval, maxClockSkew, auditRotationInterval).allMatch(Duration::isPositive),
                "interval %s, maxClockSkew %s and auditRotationInterval %s must be positive",
                interval,
                maxClockSkew,
                auditRotationInterval);
        checkArgument(
                fencedEpochAuditDelays.stream().allMatch(Duration::isPositive),
                "fencedEpochAuditDelays %s must be positive",
                fencedEpochAuditDelays);
    }

    /** Creates settings without a grace period. */
    public GcSettings(
            Duration interval,
            int batchSize,
            Duration maxClockSkew,
            List<Duration> fencedEpochAuditDelays,
            Duration auditRotationInterval) {
        this(interval, batchSize, maxClockSkew, fencedEpochAuditDelays, auditRotationInterval, Duration.ZERO);
    }

    public GcSettings withGracePeriod(Duration newPeriod) {
        return new GcSettings(
                interval, batchSize, maxClockSkew, fencedEpochAuditDelays, auditRotationInterval, newPeriod);
    }
}
