package io.epochstore.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.tools.inspect.RangeReader;
import io.epochstore.core.tools.inspect.StoredRange;
import io.epochstore.repair.ByteSource.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Turns rows, listed keys and log sections into {@link ByteSource}s. Thread-safe; methods block. */
final class SourceResolver {
    private static final int MAX_READ_BYTES = 2 << 20;
    private static final int PARTS_PER_SPLIT = 32;

    private final RepairContext context;
    private final Survey survey;
    private final SurvivingTables tables;
    private final SurvivingRows rows;
    private final boolean assumesOneHistory;
    private final Predicate<ChunkKey> isUnreliable;
    private final RangeReader reader;

    /** Creates a resolver that verifies the payload of each damaged chunk, and of each in {@code unreliableKeys}. */
    SourceResolver(
            RepairContext context,
            Survey survey,
            SurvivingTables tables,
            SurvivingRows rows,
            boolean assumesOneHistory,
            Set<String> unreliableKeys) {
        this.context = context;
        this.survey = survey;
        this.tables = tables;
        this.rows = rows;
        this.assumesOneHistory = assumesOneHistory;
        isUnreliable = key -> context.isDamaged(key)
                || context.isRetired(key)
                || (!unreliableKeys.isEmpty() && unreliableKeys.contains(key.format()));
        reader = new RangeReader(context.getStore(), context.getEnvironment().scheduler());
    }

    /** Returns the sources in {@code page} that end above {@code startOffset}, and all from other lineages. */
    List<ByteSource> resolvePage(SourcePages.Page page, long startOffset) {
        Set<ChunkKey> rowKeys = new HashSet<>();
        Set<ChunkExtent> rowExtents = new HashSet<>();
        List<ByteSource> sources = new ArrayList<>();
        for (SourcePages.SurvivingExtent extent : page.rows()) {
            if (!extent.row().isDamaged()) {
                rowKeys.add(extent.row().chunk());
                rowExtents.add(extent.row().getLocation());
            }
            if (extent.row().getEndOffset() > startOffset) {
                sources.addAll(resolveRow(extent));
            }
        }
        List<SegmentChunkKey> unreferencedKeys = page.segmentChunks().stream()
                .filter(key -> !rowKeys.contains(key))
                .toList();
        Stream.concat(
                        context.mapInParallel(unreferencedKeys, this::readFooter).stream()
                                .flatMap(List::stream),
                        page.packedExtents().stream().filter(extent -> !rowExtents.contains(extent)))
                .map(extent ->
                        ByteSource.of(new StoredRange.Checkpointed(extent), classifyExtent(extent), Optional.empty()))
                .forEach(source -> sources.addAll(splitAtProvedLimit(page.segmentId(), source)));
        page.sections().forEach(section -> sources.addAll(resolveSection(section)));
        if (rows.isUnchecked(page.segmentId())) {
            // A restored store lacks the epoch records from which an earlier repair has proved these offsets.
            sources.replaceAll(
                    source -> source.role() == Role.UNPROVED && rows.hasProvedOffsets(page.segmentId(), source)
                            ? source.withRole(Role.SPARE)
                            : source);
        }
        sources.removeIf(source -> source.endOffset() <= startOffset && isOfCurrentSegment(page.segmentId(), source));
        Predicate<ByteSource> isSuspect =
                source -> source.range().listCopies().stream().anyMatch(isUnreliable);
        List<ByteSource> verified = verifySources(sources, isSuspect);
        if (rows.isUnchecked(page.segmentId())) {
            verified = context
                    .mapPayloadsInParallel(
                            verified,
                            source -> source.isReadable() && source.role() != Role.UNPROVED && !isSuspect.test(source)
                                    ? verifyUnservedSource(source, rows.isAdopted(page.segmentId()))
                                    : List.of(source))
                    .stream()
                    .flatMap(List::stream)
                    .toList();
        }
        // No check reads an unreferenced chunk, and the damaged chunks of earlier repairs are among them.
        RangeSet<Long> gaps = TreeRangeSet.create();
        verified.stream().filter(source -> !source.isReadable()).forEach(source -> gaps.add(source.getOffsets()));
        verified = verifySources(
                verified,
                source ->
                        source.role() == Role.SPARE && gaps.intersects(source.getOffsets()) && !isSuspect.test(source));
        verified.replaceAll(source -> source.role() == Role.UNMARKED && context.mayHaveLostMark(source)
                ? source.withRole(Role.RELOCATED)
                : source);
        return assumesOneHistory ? rejectContradictions(verified, rowExtents) : verified;
    }

    /** Returns false if a discarded history may have written {@code source} for another segment with the id {@code segmentId}. */
    boolean isOfCurrentSegment(long segmentId, ByteSource source) {
        return survey.ancestry().sharesSegment(source.getKey().epoch(), segmentId);
    }

    boolean isReferencedByProvedVersion(ChunkKey key) {
        return tables.isReferencedByProvedVersion(key);
    }

    /** Returns the extents of a chunk that no row is known to reference. A corrupt footer is damage if its row may be lost. */
    List<ChunkExtent> readFooter(ChunkKey key) {
        try {
            return context.getStore()
                    .rereadOnFailure(() -> isCollected(key)
                            ? List.<ChunkExtent>of()
                            : new ChunkReader(context.getStore(), reader.scheduler()).readFooter(key));
        } catch (CorruptObjectException failure) {
            boolean mayBeLive = tables.isOutdated()
                    || tables.findLossCause(Table.EXTENTS.encodeKey()).isPresent();
            if (failure.isRefused() || (!failure.isMissing() && mayBeLive && !isMarked(key))) {
                context.addDamage(failure);
            }
            return List.of();
        }
    }

    /** A fenced owner may have deleted a marked chunk since the listing. */
    private boolean isCollected(ChunkKey key) {
        return isMarked(key) && !context.getStore().objects().exists(key.format());
    }

    private List<ByteSource> resolveRow(SourcePages.SurvivingExtent extent) {
        ExtentRow row = extent.row();
        Optional<TimeIndex> times = Optional.of(row.timeIndex());
        if (row.isLost()) {
            return List.of(ByteSource.of(new StoredRange.Damaged(row), Role.LOST, times));
        }
        boolean absent = !extent.listed();
        if (absent && !extent.exact() && !row.isInLog() && !context.isDamaged(row.chunk())) {
            // A lost row may have replaced this one. The footer of that row's chunk describes the same bytes.
            return List.of();
        }
        if (row.isInLog()) {
            context.includeReferencedChunk(row.chunk());
            return List.of(context.tryRead(() -> reader.readSection(row))
                    .map(section ->
                            ByteSource.of(section, Role.RELOCATED, times).slice(row.startOffset(), row.getEndOffset()))
                    .orElseGet(() -> ByteSource.of(new StoredRange.Damaged(row), Role.DAMAGED, times)));
        }
        var source = ByteSource.of(
                new StoredRange.Checkpointed(row.getLocation()),
                extent.exact() ? Role.REFERENCED : isMarked(row.chunk()) ? Role.SPARE : Role.UNMARKED,
                times);
        return absent && !isUnreliable.test(row.chunk()) ? verifySource(source) : List.of(source);
    }

    private Role classifyExtent(ChunkExtent extent) {
        boolean mayLackRow = tables.isOutdated()
                || tables.findLossCause(Table.EXTENTS.encodeKey(extent.segmentId(), extent.getEndOffset()))
                        .isPresent()
                || rows.isAdopted(extent.segmentId());
        return mayLackRow && !isMarked(extent.chunk()) ? Role.UNMARKED : Role.SPARE;
    }

    /** An intent counts as a mark, since its owner may have abandoned it in a record that was written after the fence. */
    private boolean isMarked(ChunkKey key) {
        JournalState version = survey.journal().getVersion();
        return rows.isMarked(key) || version.isMarked(key) || version.intents().contains(key);
    }

    private List<ByteSource> resolveSection(SegmentOperations section) {
        SurvivingLog.Chunk chunk = survey.log().getChunk(section.header());
        var source = ByteSource.of(
                new StoredRange.Logged(section, chunk.copies()),
                chunk.live() ? Role.RELOCATED : chunk.committed() ? Role.SPARE : Role.UNPROVED,
                Optional.of(
                        TimeIndex.of(section.getEndOffset(), section.header().commitTimeMillis())));
        return source.role() == Role.SPARE ? splitAtProvedLimit(section.segmentId(), source) : List.of(source);
    }

    /** Separates the part of {@code source}, which no row references, that may be from a discarded history. */
    private List<ByteSource> splitAtProvedLimit(long segmentId, ByteSource source) {
        long epoch = source.getKey().epoch();
        long limitOffset = survey.ancestry().isAmbiguous(epoch) && !assumesOneHistory
                ? 0
                : survey.ancestry().findProvedLimit(source.getKey(), segmentId);
        if (limitOffset >= source.endOffset()) {
            return List.of(source);
        }
        ByteSource unproved = source.withRole(Role.UNPROVED);
        return limitOffset <= source.startOffset()
                ? List.of(unproved)
                : List.of(
                        source.withRole(Role.SPARE).slice(source.startOffset(), limitOffset),
                        unproved.slice(limitOffset, source.endOffset()));
    }

    /** The operator's assumption does not cover a chunk whose bytes differ from those of another source. */
    private List<ByteSource> rejectContradictions(List<ByteSource> sources, Set<ChunkExtent> rowExtents) {
        Predicate<ByteSource> isCandidate = source -> source.isReadable() && source.role() != Role.UNPROVED;
        Predicate<ByteSource> isAssumed =
                source -> survey.ancestry().isAmbiguous(source.getKey().epoch())
                        && (source.range() instanceof StoredRange.Checkpointed(ChunkExtent extent)
                                ? !rowExtents.contains(extent)
                                : source.role() == Role.SPARE);
        return context.mapPayloadsInParallel(
                sources,
                source -> isCandidate.and(isAssumed).test(source)
                                && sources.stream()
                                        .filter(other ->
                                                !other.getKey().equals(source.getKey()) && isCandidate.test(other))
                                        .anyMatch(other -> hasDifferentBytes(source, other))
                        ? source.withRole(Role.UNPROVED)
                        : source);
    }

    private boolean hasDifferentBytes(ByteSource source, ByteSource other) {
        long endOffset = Math.min(source.endOffset(), other.endOffset());
        for (long offset = Math.max(source.startOffset(), other.startOffset());
                offset < endOffset;
                offset += MAX_READ_BYTES) {
            long partEnd = Math.min(endOffset, offset + MAX_READ_BYTES);
            if (!Arrays.equals(
                    context.readSource(source.slice(offset, partEnd)),
                    context.readSource(other.slice(offset, partEnd)))) {
                return true;
            }
        }
        return false;
    }

    private List<ByteSource> verifySources(List<ByteSource> sources, Predicate<ByteSource> isSelected) {
        Map<Boolean, List<ByteSource>> bySelection =
                sources.stream().collect(Collectors.partitioningBy(isSelected.and(ByteSource::isReadable)));
        List<ByteSource> verified = new ArrayList<>(requireNonNull(bySelection.get(false)));
        context.mapPayloadsInParallel(requireNonNull(bySelection.get(true)), this::verifySource)
                .forEach(verified::addAll);
        return verified;
    }

    /** Keeps an intact {@code source} as it is. The damage of an adopted one is not new: the repair that listed it has read it. */
    private List<ByteSource> verifyUnservedSource(ByteSource source, boolean isAdopted) {
        List<ByteSource> parts = verifySource(isAdopted ? source.withRole(Role.SPARE) : source);
        if (parts.stream()
                .anyMatch(part -> part.isReadable() && part.getOffsets().equals(source.getOffsets()))) {
            return List.of(source);
        }
        return isAdopted
                ? Stream.concat(Stream.of(source.withRole(Role.DAMAGED)), parts.stream())
                        .toList()
                : parts;
    }

    /** Splits {@code source} into its readable parts, which must be copied. */
    private List<ByteSource> verifySource(ByteSource source) {
        List<ByteSource> parts = new ArrayList<>();
        if (source.isLive()) {
            parts.add(source.withRole(Role.DAMAGED));
        }
        for (ByteSource part : findReadableParts(
                source.isLive() ? source.withRole(Role.RELOCATED) : source, listChecksumBoundaries(source))) {
            boolean continuesLast = !parts.isEmpty()
                    && parts.getLast().role() == part.role()
                    && parts.getLast().endOffset() == part.startOffset();
            parts.add(continuesLast ? part.slice(parts.removeLast().startOffset(), part.endOffset()) : part);
        }
        return parts;
    }

    /** Splits a failing range, so that corrupt blocks or appends cost a logarithmic number of round trips. */
    private List<ByteSource> findReadableParts(ByteSource source, List<Long> boundaries) {
        ByteSource part = source.slice(boundaries.getFirst(), boundaries.getLast());
        boolean divisible = boundaries.size() > 2;
        if (!divisible || part.endOffset() - part.startOffset() <= MAX_READ_BYTES) {
            try {
                var _ = context.readSource(part);
                return List.of(part);
            } catch (SourceChangedException unreadable) {
                CorruptObjectException failure = unreadable.getFailure();
                if (source.isLive() || failure.isRefused()) {
                    context.addDamage(failure);
                }
                if (!divisible || failure.isMissing()) {
                    return List.of();
                }
            }
        }
        int lastIndex = boundaries.size() - 1;
        int step = Math.ceilDiv(lastIndex, PARTS_PER_SPLIT);
        List<List<Long>> splits = IntStream.iterate(0, index -> index < lastIndex, index -> index + step)
                .mapToObj(index -> boundaries.subList(index, Math.min(lastIndex, index + step) + 1))
                .toList();
        return context.mapInParallel(splits, split -> findReadableParts(source, split)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<Long> listChecksumBoundaries(ByteSource source) {
        LongStream startOffsets = switch (source.range()) {
            case StoredRange.Logged logged -> logged.operations().streamAppendOffsets();
            case StoredRange.Checkpointed(ChunkExtent extent) ->
                LongStream.iterate(
                        extent.startOffset(),
                        offset -> offset < extent.getEndOffset(),
                        offset -> offset + extent.getBlockBytes());
            case StoredRange.Damaged _ -> LongStream.empty();
        };
        return Streams.concat(
                        Stream.of(source.startOffset()),
                        startOffsets
                                .filter(offset -> offset > source.startOffset() && offset < source.endOffset())
                                .boxed(),
                        Stream.of(source.endOffset()))
                .toList();
    }
}
