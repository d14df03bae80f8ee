package io.epochstore.server.host;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Damage;
import io.epochstore.protocol.v1.DamageReport;
import java.util.Comparator;
import java.util.Optional;

/** Converts the damage of containers to the protocol's messages. */
final class DamageReports {
    private static final int MAX_LISTED_ITEMS = 16;

    private DamageReports() {}

    /** Returns the report on the container of {@code status}, or empty if it has no damage. */
    static Optional<DamageReport> createReport(ContainerStatus status) {
        Damage damage = status.damage();
        if (damage.objects().isEmpty()) {
            return Optional.empty();
        }
        DamageReport.Builder report = DamageReport.newBuilder()
                .setContainerId(status.containerId())
                .setContainerDamaged(status.isDamaged())
                .setObjectCount(damage.objects().size())
                .setRangeCount(damage.ranges().size());
        damage.objects().stream()
                .sorted(Comparator.comparing(object -> !object.metadata()))
                .limit(MAX_LISTED_ITEMS)
                .forEach(object ->
                        report.addObjectsBuilder().setKey(object.key()).setCause(object.cause()));
        damage.ranges().stream()
                .limit(MAX_LISTED_ITEMS)
                .forEach(range -> report.addRangesBuilder()
                        .setSegmentId(range.segmentId())
                        .setStartOffset(range.startOffset())
                        .setEndOffset(range.endOffset())
                        .setKey(range.key()));
        return Optional.of(report.build());
    }
}
