package io.epochstore.core.maintenance.retention;

import static io.epochstore.core.format.metadata.RetentionRow.IMMEDIATELY;
import static io.epochstore.core.format.metadata.RetentionRow.NEVER;

import com.google.common.collect.Lists;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.PartitionGuard;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.RetentionRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.state.segment.NodeRuleCache;
import io.epochstore.core.write.checkpoint.Transaction;
import io.epochstore.core.write.checkpoint.Urgency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Truncates the segments whose entries in the retention queue are due, and reschedules them. Thread-safe.
 *
 * <p>A checkpoint enqueues each segment whose change {@linkplain SegmentRow#affectsRetention affects retention}. No other
 * segment is read before its due time, so the work does not depend on the number of segments.
 */
public final class RetentionEnforcer {
    /** A segment that is due within this many passes is polled, which costs less than rescheduling it. */
    private static final int MAX_POLLED_PASSES = 12;

    /** The result for {@code entry}, which was computed from the row {@code segment}. */
    private record Evaluation(
            RetentionRow entry, Optional<SegmentRow> segment, long truncationOffset, long dueTimeMillis) {}

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final ExpiryClock clock;
    private final MaintenanceLoop loop;
    private final TruncationGate gate;
    private final PartitionGuard.RetentionFilter partitionFilter;
    private final RetentionRules rules;
    private final EmptySegmentSweep emptySegments;
    private final GraceSweep gracePeriods;

    private volatile boolean awaitsRepairRelease;

    // Confined to the loop.
    private CompletableFuture<?> pendingReschedule = CompletableFuture.completedFuture(null);
    private boolean queueComplete;

    /** The position in the entries that are due immediately; empty before the first pass. */
    private OptionalLong nextSegmentId = OptionalLong.empty();

    /** A lower bound on all other due times, so that only an epoch's first scan crosses the tombstones below it. */
    private long headTimeMillis = IMMEDIATELY + 1;

    public RetentionEnforcer(
            MaintenanceContext context,
            GcSettings settings,
            ExpiryClock clock,
            TruncationGate gate,
            PartitionGuard.RetentionFilter partitionFilter,
            NodeRuleCache.EpochRules ruleCache) {
        this.rules = new RetentionRules(context.host(), ruleCache);
        this.context = context;
        this.settings = settings;
        this.clock = clock;
        this.gate = gate;
        this.partitionFilter = partitionFilter;
        this.gracePeriods = new GraceSweep(context, clock, settings.batchSize());
        this.emptySegments = new EmptySegmentSweep(context, settings.batchSize());
        this.loop = new MaintenanceLoop("retention", context);
    }

    public void start() {
        loop.start(this::runPass);
    }

    public boolean isPaused() {
        return gate.isPaused() || gate.isRecordDamaged() || clock.isSkewed() || awaitsRepairRelease;
    }

    private Duration runPass() {
        // At time 0 nothing has expired by age, and size limits still apply.
        long timeMillis = clock.readSafeTimeMillis().orElse(0);
        gate.rereadDamagedRecord();
        awaitsRepairRelease = isRepairPinned();
        if (gate.isPaused() || awaitsRepairRelease) {
            return settings.interval();
        }
        // The entries that a pending transaction replaces are still visible, and must not be rescheduled twice.
        boolean mayReschedule = pendingReschedule.isDone();
        boolean firstPass = nextSegmentId.isEmpty();
        if (!queueComplete && nextSegmentId.orElse(0) == 0) {
            backfillQueue();
        }
        List<RetentionRow> entries = Stream.concat(
                        readImmediateEntries().stream(), readScheduledEntries(timeMillis, mayReschedule).stream())
                .sorted(Comparator.comparingLong(RetentionRow::segmentId))
                .toList();
        List<Evaluation> evaluations = readRows(rows ->
                context.lookUpInParallel("retention-lookup", entries, entry -> evaluateEntry(rows, entry, timeMillis)));
        Map<Boolean, List<Evaluation>> dueByIsPartition = selectDueTruncations(evaluations).stream()
                .collect(Collectors.partitioningBy(evaluation -> KafkaSegments.isPartition(
                        evaluation.segment().orElseThrow().name())));
        runTruncations(dueByIsPartition.getOrDefault(false, List.of()), timeMillis);
        runTruncations(selectPermitted(dueByIsPartition.getOrDefault(true, List.of())), timeMillis);
        runRemovals(emptySegments.planDeletions(rules), timeMillis);
        runRemovals(gracePeriods.planEnds(rules, timeMillis), timeMillis);

        List<Evaluation> changes = evaluations.stream()
                .filter(evaluation ->
                        evaluation.dueTimeMillis() != evaluation.entry().dueTimeMillis())
                .toList();
        boolean hasBacklog = entries.size() >= settings.batchSize() || !queueComplete;
        if (!changes.isEmpty() && (mayReschedule || hasBacklog)) {
            rescheduleSegments(changes, hasBacklog);
        }
        return hasBacklog || firstPass ? Duration.ZERO : settings.interval();
    }

    /** A repair may have lost a hold on any name, also a future one. It starts a history, so the first history has no such pin. */
    private boolean isRepairPinned() {
        return !Format.isSameHistory(
                        Format.FIRST_EPOCH,
                        context.host().getDurableVersion().journal().epoch())
                && readRows(rows ->
                        rows.scanPins().anyMatch(pin -> pin.holder() == PinRow.Holder.REPAIR && !pin.released()));
    }

    /** Enqueues one page of the segments of tables that an older format, a bulk load or a repair wrote without a queue. */
    private void backfillQueue() {
        long firstSegmentId = readRows(rows -> rows.getCounter(Counter.RETENTION_BACKFILL));
        if (firstSegmentId == Long.MAX_VALUE) {
            queueComplete = true;
            return;
        }
        List<SegmentRow> page = readRows(rows ->
                rows.scanSegments(firstSegmentId).limit(settings.batchSize()).toList());
        boolean lastPage = page.size() < settings.batchSize();
        List<SegmentRow> limited = page.stream()
                .filter(segment -> !segment.isEmpty() && !segment.retention().equals(RetentionPolicy.KEEP_ALL))
                .toList();
        // Reading one page again in each epoch costs less than a publication.
        if (!lastPage || !limited.isEmpty()) {
            long endSegmentId = lastPage ? Long.MAX_VALUE : page.getLast().segmentId() + 1;
            loop.commitTransaction(Urgency.IMMEDIATE, transaction -> {
                limited.forEach(segment -> transaction.rows().enqueueRetention(segment.segmentId()));
                transaction.rows().putCounter(Counter.RETENTION_BACKFILL, endSegmentId);
            });
        }
        queueComplete = lastPage;
    }

    private List<RetentionRow> readImmediateEntries() {
        var first = new RetentionRow(IMMEDIATELY, nextSegmentId.orElseGet(this::chooseFirstSegmentId));
        List<RetentionRow> page = readEntries(first, IMMEDIATELY);
        nextSegmentId = OptionalLong.of(
                page.size() < settings.batchSize() ? 0 : page.getLast().segmentId() + 1);
        return page;
    }

    private List<RetentionRow> readScheduledEntries(long timeMillis, boolean mayAdvanceHead) {
        if (timeMillis < headTimeMillis) {
            return List.of();
        }
        List<RetentionRow> page = readEntries(new RetentionRow(headTimeMillis, 0), timeMillis);
        if (mayAdvanceHead) {
            headTimeMillis = page.isEmpty() ? timeMillis : page.getFirst().dueTimeMillis();
        }
        return page;
    }

    private List<RetentionRow> readEntries(RetentionRow first, long maxDueTimeMillis) {
        return readRows(rows -> rows.scanRetentionQueue(first, maxDueTimeMillis)
                .limit(settings.batchSize())
                .toList());
    }

    /** The cursor is not durable: if each epoch started at the lowest id, frequent takeovers would starve the highest. */
    private long chooseFirstSegmentId() {
        long nextSerial = readRows(rows -> rows.getCounter(Counter.NEXT_SERIAL));
        return context.environment().random().nextLong(nextSerial + 1) * Format.MAX_CONTAINERS;
    }

    private Evaluation evaluateEntry(MetadataView rows, RetentionRow entry, long timeMillis) {
        Optional<SegmentRow> row = rows.getSegment(entry.segmentId());
        if (row.isEmpty() || row.get().isDeleted()) {
            return new Evaluation(entry, row, 0, NEVER);
        }
        SegmentRow segment = row.get();
        var limits = new RetentionLimits(rows, segment);
        long offset = limits.findTruncationOffset(clock, timeMillis);
        long pollMillis = MAX_POLLED_PASSES * settings.interval().toMillis();
        boolean nextAppendEnqueues = segment.isEmpty() || segment.exceedsSizeLimit();
        if (offset > segment.startOffset()
                || (nextAppendEnqueues && segment.lastCommitTimeMillis() > timeMillis - pollMillis)) {
            return new Evaluation(entry, row, offset, IMMEDIATELY);
        }
        long dueTimeMillis = limits.findDueTimeMillis();
        return new Evaluation(
                entry, row, offset, dueTimeMillis <= timeMillis + pollMillis ? IMMEDIATELY : dueTimeMillis);
    }

    /** A held segment stays due, so the first pass after its release truncates it. */
    private List<Evaluation> selectDueTruncations(List<Evaluation> evaluations) {
        List<Evaluation> candidates = evaluations.stream()
                .filter(evaluation -> evaluation
                        .segment()
                        .filter(segment -> evaluation.truncationOffset() > segment.startOffset())
                        .isPresent())
                .toList();
        return rules.selectCandidates(
                candidates,
                (found, evaluation) ->
                        !found.isHeld(evaluation.segment().orElseThrow().name()));
    }

    /** A partition that the filter omits stays due too. */
    private List<Evaluation> selectPermitted(List<Evaluation> partitions) {
        if (partitions.isEmpty()) {
            return partitions;
        }
        Map<String, RetentionPolicy> policies = new TreeMap<>();
        partitions.forEach(evaluation ->
                evaluation.segment().ifPresent(segment -> policies.put(segment.name(), segment.retention())));
        Set<String> names = context.getScheduler().await(partitionFilter.selectPermitted(policies));
        return partitions.stream()
                .filter(evaluation ->
                        names.contains(evaluation.segment().orElseThrow().name()))
                .toList();
    }

    private void runTruncations(List<Evaluation> evaluations, long timeMillis) {
        runRemovals(
                Lists.transform(evaluations, evaluation -> {
                    SegmentRow segment = evaluation.segment().orElseThrow();
                    return () -> context.host()
                            .truncateForRetention(
                                    segment.segmentId(),
                                    evaluation.truncationOffset(),
                                    segment.retention(),
                                    /* hasSafeTime= */ timeMillis > 0);
                }),
                timeMillis);
    }

    /** The gate has just read from the store, whose response exposes a jump of the node's clocks before {@code timeMillis}. */
    private void runRemovals(List<Supplier<CompletableFuture<Void>>> removals, long timeMillis) {
        if (!removals.isEmpty()) {
            gate.runBatch(() -> clock.confirmsTime(timeMillis)
                    ? CompletableFuture.allOf(
                            removals.stream().map(Supplier::get).toArray(CompletableFuture<?>[]::new))
                    : CompletableFuture.allOf());
        }
    }

    private void rescheduleSegments(List<Evaluation> changes, boolean hasBacklog) {
        // After a step back of the clock, a new due time can precede the head.
        headTimeMillis = changes.stream()
                .mapToLong(Evaluation::dueTimeMillis)
                .filter(due -> due != IMMEDIATELY)
                .reduce(headTimeMillis, Math::min);
        // A discarded batch fills the block cache: a table read in the transaction delays checkpoints.
        var _ = readRows(rows -> writeDueTimes(rows.newBatch(), changes));
        boolean endsBackfill = queueComplete;
        Consumer<Transaction> body = transaction -> {
            writeDueTimes(transaction.rows(), changes);
            if (endsBackfill) {
                transaction.rows().putCounter(Counter.RETENTION_BACKFILL, Long.MAX_VALUE);
            }
        };
        if (hasBacklog) {
            loop.commitTransaction(Urgency.IMMEDIATE, body);
        } else {
            pendingReschedule = context.submitTransaction(Urgency.NEXT_CHECKPOINT, body);
        }
    }

    private static MetadataBatch writeDueTimes(MetadataBatch rows, List<Evaluation> changes) {
        List<Optional<SegmentRow>> currentRows = rows.getSegments(
                Lists.transform(changes, change -> change.entry().segmentId()));
        List<RetentionRow> entries = new ArrayList<>();
        for (int index = 0; index < changes.size(); index++) {
            Evaluation change = changes.get(index);
            Optional<SegmentRow> current = currentRows.get(index);
            // The entry that a checkpoint has added since the evaluation must survive.
            if (current.isEmpty() || !current.get().affectsRetention(change.segment())) {
                entries.add(new RetentionRow(
                        current.isEmpty() ? NEVER : change.dueTimeMillis(),
                        change.entry().segmentId()));
            }
        }
        rows.rescheduleRetention(entries);
        return rows;
    }

    private <T> T readRows(Function<MetadataView, T> query) {
        return context.host().readDurable(version -> query.apply(version.metadata()));
    }
}
