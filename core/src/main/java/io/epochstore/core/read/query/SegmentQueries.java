package io.epochstore.core.read.query;

import static com.google.common.base.Preconditions.checkNotNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.OffsetRange;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.table.LongScanQueue;
import io.epochstore.core.read.range.SegmentReader;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.AttributeScanner;
import io.epochstore.core.state.segment.CommitTimeBound;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.NodeRuleCache;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Answers the read-only requests of {@link io.epochstore.core.api.SegmentStore}. Thread-safe; methods block.
 *
 * <p>A query takes its snapshot after the request arrived, so it sees all that this owner has acknowledged. Its answer,
 * a rejection included, waits for a confirmation that no successor could have acknowledged more by then.
 */
public final class SegmentQueries {
    /** A running lookup holds a future for each run of the tables, which the charge of a listing does not cover for a whole page. */
    private static final int MAX_CONCURRENT_ROWS = 64;

    private static final Comparator<String> UTF8_ORDER =
            Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);
    private static final Comparator<Map.Entry<String, Long>> NAME_ORDER = Map.Entry.comparingByKey(UTF8_ORDER);

    private final EpochContext context;
    private final CommittedState state;
    private final OwnershipConfirmer confirmer;
    private final SegmentReaders readers;
    private final NodeRuleCache.EpochRules rules;
    private final AttributeScanner attributeScanner;

    public SegmentQueries(
            EpochContext context,
            CommittedState state,
            OwnershipConfirmer confirmer,
            SegmentReaders readers,
            NodeRuleCache.EpochRules rules) {
        this.rules = rules;
        this.attributeScanner = new AttributeScanner(context.getScheduler());
        this.context = context;
        this.state = state;
        this.confirmer = confirmer;
        this.readers = readers;
    }

    public SegmentInfo getSegmentInfo(long segmentId, NameScope scope) {
        return readLinearizably(
                snapshot -> snapshot.requireSegment(segmentId, scope).toInfo());
    }

    public SegmentInfo getSegmentInfo(String name, NameScope scope) {
        Rejections.checkName(name);
        Rejections.checkAccess(name, scope);
        return readLinearizably(snapshot -> requireSegment(snapshot, name).toInfo());
    }

    private static SegmentState requireSegment(Snapshot snapshot, String name) {
        SegmentState segment = snapshot.loadSegmentsByName(List.of(name)).get(name);
        if (segment == null) {
            throw new ContainerException(ErrorCode.SEGMENT_NOT_FOUND, "segment '" + name + "' does not exist");
        }
        return segment;
    }

    public List<SegmentInfo> listSegments(String prefix, String afterName, int limit, NameScope scope) {
        Rejections.checkNamePart("prefix", prefix);
        Rejections.checkAccess(prefix, scope);
        Rejections.checkNamePart("afterName", afterName);
        Rejections.checkAtLeast("limit", limit, 1);
        Rejections.checkAtMost("limit", limit, Limits.MAX_PAGE_SIZE);
        return readLinearizably(snapshot -> listPage(snapshot, prefix, afterName, limit));
    }

    /** Returns up to {@code limit} segments whose names start with {@code prefix} and follow {@code afterName}. Blocks. */
    public static List<SegmentInfo> listPage(Snapshot snapshot, String prefix, String afterName, int limit) {
        List<SegmentInfo> page = new ArrayList<>();
        for (List<Long> segmentIds :
                Lists.partition(listSegmentIds(snapshot, prefix, afterName, limit), MAX_CONCURRENT_ROWS)) {
            Map<Long, SegmentState> segments = snapshot.loadSegments(segmentIds);
            segmentIds.forEach(id -> page.add(checkNotNull(segments.get(id), "the named segment %s has no row", id)
                    .toInfo()));
        }
        return page;
    }

    /** Holds at most {@code limit} names of the log while it waits for the tables, since a query is charged by its limit. */
    private static List<Long> listSegmentIds(Snapshot snapshot, String prefix, String afterName, int limit) {
        List<Map.Entry<String, Long>> created = snapshot
                .getNameChanges(name -> name.startsWith(prefix) && UTF8_ORDER.compare(name, afterName) > 0)
                .entrySet()
                .stream()
                .flatMap(change -> change.getValue().map(id -> Map.entry(change.getKey(), id)).stream())
                .collect(Comparators.least(limit, NAME_ORDER));
        List<Map.Entry<String, Long>> stored = snapshot.tables()
                .runBoundedQuery(
                        2L * Limits.MAX_NAME_BYTES * limit,
                        tables -> tables.scanSegmentNames(prefix, afterName)
                                .filter(name -> !snapshot.isDeletedInLog(name.getValue()))
                                .limit(limit)
                                .toList());
        return Streams.stream(Iterators.mergeSorted(List.of(created.iterator(), stored.iterator()), NAME_ORDER))
                .limit(limit)
                .map(Map.Entry::getValue)
                .toList();
    }

    public RecoveryQueries getRecoveryQueries(Lineage lineage, NameScope scope) {
        return new RecoveryQueries(context, this, rules, lineage, scope);
    }

    public UsageQueries getUsageQueries() {
        return new UsageQueries(context, this);
    }

    public List<SegmentRule> listRules(NameScope scope) {
        Rejections.checkAccess("", scope);
        // The confirmation comes first, so that no query holds the rules while it waits.
        context.getScheduler().await(confirmer.confirmRead());
        return state.read(snapshot -> rules.readRules(
                snapshot, found -> List.copyOf(found.getRulesById().values())));
    }

    public long findOffset(long segmentId, long timeMillis, NameScope scope) {
        return readLinearizably(snapshot -> {
            SegmentState segment = snapshot.requireSegment(segmentId, scope);
            long startOffset = segment.getStartOffset();
            long minCommitMillis = CommitTimeBound.findMinRecordedTimeMillis(snapshot.tables(), timeMillis);
            long offset = snapshot.tables()
                    .findOffsetByTime(segmentId, startOffset, minCommitMillis)
                    .orElseGet(() -> snapshot.findSections(segmentId).stream()
                            .filter(section -> section.chunk().getEffectiveCommitTimeMillis() >= minCommitMillis
                                    && section.operations().getEndOffset() > startOffset)
                            .mapToLong(section ->
                                    Math.max(startOffset, section.operations().startOffset()))
                            .findFirst()
                            .orElse(segment.getLength()));
            Rejections.checkEndIsProved(segment, offset);
            return offset;
        });
    }

    public AttributeScan scanAttributes(long segmentId, AttributeRange range, int limit, NameScope scope) {
        return readLinearizably(planScan(snapshot -> snapshot.requireSegment(segmentId, scope), range, limit));
    }

    /** Only a rejection waits for a confirmation. */
    public AttributeScan scanUnconfirmedAttributes(String name, AttributeRange range, int limit, NameScope scope) {
        Rejections.checkName(name);
        Rejections.checkAccess(name, scope);
        Function<Snapshot, AttributeScan> scan = planScan(snapshot -> requireSegment(snapshot, name), range, limit);
        try {
            return readLatest(scan);
        } catch (ContainerException _) {
            return readLinearizably(scan);
        }
    }

    private Function<Snapshot, AttributeScan> planScan(
            Function<Snapshot, SegmentState> findSegment, AttributeRange range, int limit) {
        Rejections.checkAttributeRange(range);
        Rejections.checkAtLeast("limit", limit, 1);
        Rejections.checkAtMost("limit", limit, Limits.MAX_ATTRIBUTE_PAGE_SIZE);
        return snapshot -> {
            SegmentState segment = findSegment.apply(snapshot);
            return new AttributeScan(
                    segment.toInfo(), attributeScanner.scanDescending(snapshot, segment, range, limit));
        };
    }

    public OffsetRange findEventTimeRange(long segmentId, long sinceMillis, long untilMillis, NameScope scope) {
        Rejections.checkAtLeast("sinceMillis", sinceMillis, 0);
        Rejections.checkAtLeast("untilMillis", untilMillis, sinceMillis);
        return readLinearizably(snapshot -> EventTimeIndex.findRange(
                attributeScanner, snapshot, snapshot.requireSegment(segmentId, scope), sinceMillis, untilMillis));
    }

    public RangeRead openRead(long segmentId, long offset, long maxLength, NameScope scope, String tenant) {
        return readLinearizably(planRead(segmentId, offset, maxLength, scope, tenant), RangeRead::close);
    }

    public RangeRead openUnconfirmedRead(long segmentId, long offset, long maxLength, NameScope scope, String tenant) {
        return state.read(planRead(segmentId, offset, maxLength, scope, tenant));
    }

    private Function<Snapshot, RangeRead> planRead(
            long segmentId, long offset, long maxLength, NameScope scope, String tenant) {
        Rejections.checkAtLeast("maxLength", maxLength, 0);
        return snapshot -> {
            SegmentState segment = snapshot.requireSegment(segmentId, scope);
            Rejections.checkReadable(segment, offset);
            if (maxLength > 0) {
                Rejections.checkEndIsProved(segment, offset);
            }
            long endOffset = offset + Math.min(maxLength, segment.getLength() - offset);
            SegmentReader reader = readers.openReader(tenant, segmentId, offset, endOffset);
            // The first fetch overlaps the ownership confirmation.
            reader.prefetch();
            return new SegmentRangeRead(context, readers, segment.toInfo(), endOffset, reader);
        };
    }

    /** Returns the error for each of {@code publicIds}, which name no segment. */
    public Map<Long, ContainerException> explainAbsences(List<Long> publicIds, Lineage lineage, NameScope scope) {
        return readLinearizably(
                snapshot -> Maps.toMap(publicIds, new ForkQueries(snapshot, lineage, scope)::explainAbsence));
    }

    /** A fork never changes, so this needs no confirmation of ownership. */
    public Optional<Lineage.Fork> findFork(long publicId, Lineage lineage) {
        return state.read(snapshot -> lineage.findFork(publicId, snapshot.tables()));
    }

    /** Returns {@code info}, which has a stored id, with its public id and its fork. */
    public SegmentInfo toPublicInfo(SegmentInfo info, Lineage lineage) {
        return lineage.isRoot()
                ? info
                : info.withSegmentId(lineage.toPublicId(info.segmentId()))
                        .withFork(state.read(snapshot -> lineage.findLatestFork(info.segmentId(), snapshot.tables())));
    }

    private <T> T readLatest(Function<Snapshot, T> query) {
        return LongScanQueue.runRestartable(() -> state.read(query));
    }

    <T> T readLinearizably(Function<Snapshot, T> query) {
        return readLinearizably(query, _ -> {});
    }

    private <T> T readLinearizably(Function<Snapshot, T> query, Consumer<T> discardResult) {
        CompletableFuture<Void> confirmation = confirmer.confirmRead();
        T result;
        try {
            result = readLatest(query);
        } catch (ContainerException rejection) {
            context.getScheduler().await(confirmation);
            throw rejection;
        }
        try {
            context.getScheduler().await(confirmation);
        } catch (CancellationException stopped) {
            discardResult.accept(result);
            throw stopped;
        }
        return result;
    }
}
