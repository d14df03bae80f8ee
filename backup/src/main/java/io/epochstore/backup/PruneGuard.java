package io.epochstore.backup;

import com.google.common.base.Suppliers;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.backup.repository.Repository.ReaderMarker;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.runtime.Parallel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Removes from the selection of a prune the backups that are being read, or have the only copy of needed bytes. One task uses it; methods block. */
public final class PruneGuard {
    /** Why a selected backup stays. */
    public enum Reason {
        DAMAGE("later backups have damaged bytes that it may have intact"),
        HOLD("it has bytes under a legal hold that later backups lack"),
        RECOVERABLE_HOLD(
                "it has deleted or truncated bytes under a legal hold that later backups lack; 'backup list --segments' and 'restore --segment' read them with --recoverable"),
        UNKNOWN_HOLDS(
                "it has bytes that later backups lack, and the cluster's legal holds cannot be read; pass --store, or --offline to use those of the latest backup"),
        DISCONTINUITY("later backups follow a restore or a repair, and may lack its segments, bytes or attributes"),
        REPEATED_CONTAINERS("it is the last one in which every container is current"),
        UNREADABLE("it cannot be compared with later backups; run 'epochstore backup verify'"),
        READER("a restore or verification reads it, or was interrupted");

        private final String description;

        Reason(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    private final Repository repository;
    private final Supplier<HoldSource> holds;
    private final SortedMap<Long, Reason> reasonsByBackupId = new TreeMap<>();

    /** By backup and successor, so that a prune which repeats its selection can finish between the catalogs of a follower. */
    private final Map<List<Backup>, Optional<Reason>> comparisons = new HashMap<>();

    private final Map<Integer, Optional<List<SegmentRule.Key>>> holdsByContainerId = new ConcurrentHashMap<>();

    /** {@code openHolds} runs at most once, when the first two backups are compared. */
    public PruneGuard(Repository repository, Supplier<HoldSource> openHolds) {
        holds = Suppliers.memoize(openHolds::get);
        this.repository = repository;
    }

    /** Returns the backups that the last {@link #selectDroppable} has kept. */
    public SortedMap<Long, Reason> getReasonsByBackupId() {
        return reasonsByBackupId;
    }

    /** Returns those of {@code obsolete} that may leave {@code backups}. See {@link ReaderLease} for when to call it. */
    public List<Backup> selectDroppable(List<Backup> backups, List<Backup> obsolete) {
        reasonsByBackupId.clear();
        if (obsolete.isEmpty()) {
            return obsolete;
        }
        long nowMillis = repository.getEnvironment().clock().currentTimeMillis();
        Set<Long> leasedIds = repository.listReaderMarkers().stream()
                .filter(marker -> marker.expiryTimeMillis() > nowMillis)
                .map(ReaderMarker::backupId)
                .collect(Collectors.toSet());
        Set<Backup> selected = Set.copyOf(obsolete);
        List<Backup> droppable = new ArrayList<>();
        Backup successor = backups.getLast();
        for (Backup backup : backups.reversed()) {
            if (selected.contains(backup)) {
                Optional<Reason> reason = leasedIds.contains(backup.backupId())
                        ? Optional.of(Reason.READER)
                        : isRepeatedByLatest(backup, backups)
                                ? Optional.of(Reason.REPEATED_CONTAINERS)
                                : comparisons.computeIfAbsent(
                                        List.of(backup, successor),
                                        pair -> findReason(backup, pair.getLast(), backups.getLast()));
                if (reason.isEmpty()) {
                    droppable.add(backup);
                    continue;
                }
                reasonsByBackupId.put(backup.backupId(), reason.get());
            }
            successor = backup;
        }
        return droppable.reversed();
    }

    /** The backups since have containers of very different instants, which an application may be unable to use together. */
    private static boolean isRepeatedByLatest(Backup backup, List<Backup> backups) {
        return backup.baseNumber() == backups.getLast().baseNumber()
                && backups.stream()
                        .noneMatch(earlier ->
                                earlier.baseNumber() == backup.baseNumber() && earlier.backupId() < backup.backupId());
    }

    /** Deletes the markers that killed readers have left. */
    public void deleteExpiredMarkers() {
        long nowMillis = repository.getEnvironment().clock().currentTimeMillis();
        repository.deleteObjects(repository.listReaderMarkers().stream()
                .filter(marker -> marker.expiryTimeMillis() <= nowMillis)
                .map(ReaderMarker::formatPath)
                .toList());
    }

    /** {@code successor} is the next backup that stays. It is in turn compared with its own before it is dropped. */
    private Optional<Reason> findReason(Backup backup, Backup successor, Backup latest) {
        HoldSource current = holds.get();
        Function<Integer, Optional<List<SegmentRule.Key>>> findHolds = containerId -> {
            if (!holdsByContainerId.containsKey(containerId)) {
                holdsByContainerId.put(containerId, current.findHolds(containerId));
            }
            return holdsByContainerId.getOrDefault(containerId, Optional.empty());
        };
        return Parallel.map(
                        repository.getEnvironment().scheduler(),
                        "compare-container",
                        BackupCreator.MAX_CONCURRENT_CONTAINERS,
                        repository.listContainerIds(),
                        containerId -> findReason(backup, successor, latest, containerId, findHolds.apply(containerId)))
                .stream()
                .flatMap(Optional::stream)
                .min(Comparator.naturalOrder());
    }

    private Optional<Reason> findReason(
            Backup backup,
            Backup successor,
            Backup latest,
            int containerId,
            Optional<List<SegmentRule.Key>> currentHolds) {
        try {
            StoredVersion version = StoredVersion.read(repository, backup, containerId);
            StoredVersion next = StoredVersion.read(repository, successor, containerId);
            if (!Set.copyOf(version.getManifest().damagedKeys())
                    .containsAll(next.getManifest().damagedKeys())) {
                return Optional.of(Reason.DAMAGE);
            }
            if (isDiscontinued(version.getManifest(), next.getManifest())) {
                return Optional.of(Reason.DISCONTINUITY);
            }
            if (currentHolds.isEmpty()) {
                return findOnlyCopy(version, next, _ -> true).map(_ -> Reason.UNKNOWN_HOLDS);
            }
            RuleSet rules = StoredVersion.read(repository, latest, containerId)
                    .getRows()
                    .loadRules();
            return findOnlyHeldCopy(version, next, rules, currentHolds.get());
        } catch (CorruptObjectException _) {
            return Optional.of(Reason.UNREADABLE);
        }
    }

    /** Nothing records which rows a repair has lost, and it keeps the generation unless it references further chunks. */
    private static boolean isDiscontinued(Manifest manifest, Manifest next) {
        return manifest.historyEpoch() != next.historyEpoch()
                || manifest.version().compareTo(next.version()) > 0;
    }

    /** A hold of the latest backup that {@code version} already has under the same id has prevented every removal since. */
    private static Optional<Reason> findOnlyHeldCopy(
            StoredVersion version, StoredVersion next, RuleSet latestRules, List<SegmentRule.Key> currentHolds) {
        List<SegmentRule.Key> newHolds = currentHolds.stream()
                .filter(key -> latestRules.findId(key).isEmpty())
                .toList();
        List<Map.Entry<Long, SegmentRule>> holds = latestRules.getRulesById().entrySet().stream()
                .filter(entry -> entry.getValue() instanceof SegmentRule.Hold)
                .toList();
        if (newHolds.isEmpty()
                && (holds.isEmpty()
                        || version.getRows()
                                .loadRules()
                                .getRulesById()
                                .entrySet()
                                .containsAll(holds))) {
            return Optional.empty();
        }
        return findOnlyCopy(
                version,
                next,
                name -> latestRules.isHeld(name) || newHolds.stream().anyMatch(key -> key.selects(name)));
    }

    private static Optional<Reason> findOnlyCopy(
            StoredVersion version, StoredVersion next, Predicate<String> isSelected) {
        return version.getRows()
                .scanSegments(0)
                .filter(segment -> !segment.isPurged() && isSelected.test(segment.name()))
                .map(segment -> compareSegment(segment, next.getRows().getSegment(segment.segmentId())))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** A later row in which the bytes are only recoverable does not replace one that retains them, since a plain restore omits those. */
    private static Optional<Reason> compareSegment(SegmentRow segment, Optional<SegmentRow> later) {
        if (!segment.isDeleted()
                && later.filter(row ->
                                !row.isDeleted() && (row.startOffset() <= segment.startOffset() || segment.isEmpty()))
                        .isEmpty()) {
            return Optional.of(Reason.HOLD);
        }
        return later.filter(row -> containsBytes(row, segment)).isPresent()
                ? Optional.empty()
                : Optional.of(Reason.RECOVERABLE_HOLD);
    }

    private static boolean containsBytes(SegmentRow later, SegmentRow segment) {
        return !later.isPurged()
                && (later.getStoredStartOffset() <= segment.getStoredStartOffset()
                        || segment.getStoredStartOffset() == segment.length());
    }
}
