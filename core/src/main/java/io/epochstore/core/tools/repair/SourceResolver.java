package io.epochstore.core.tools.repair;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.tools.inspect.RangeReader;
import io.epochstore.core.tools.inspect.StoredRange;
import io.epochstore.core.tools.repair.ByteSource.Role;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Turns rows, listed keys and log sections into {@link ByteSource}s. Thread-safe; methods block. */
final class SourceResolver {
    private static final int MAX_PROBE_BYTES = 1 << 20;

    private final RepairContext context;
    private final Disposal disposal;
    private final LogSalvage log;
    private final RestorePoints restorePoints;
    private final DiscardedChunks discardedChunks;
    private final SpareChunks spareChunks;
    private final Predicate<ChunkKey> isUnreliable;
    private final RangeReader reader;
    private final Set<ChunkKey> corruptFooterKeys = ConcurrentHashMap.newKeySet();

    /** Creates a resolver that verifies the payload of each damaged chunk, and of each for which {@code isUnreliable} holds. */
    SourceResolver(
            RepairContext context,
            Disposal disposal,
            LogSalvage log,
            RestorePoints restorePoints,
            DiscardedChunks discardedChunks,
            SpareChunks spareChunks,
            Predicate<ChunkKey> isUnreliable) {
        this.context = context;
        this.disposal = disposal;
        this.log = log;
        this.restorePoints = restorePoints;
        this.discardedChunks = discardedChunks;
        this.spareChunks = spareChunks;
        this.isUnreliable = isUnreliable.or(context::isDamaged).or(context::isRetired);
        this.reader =
                new RangeReader(context.getStore(), context.getEnvironment().scheduler());
    }

    /** Returns the sources in {@code page}. A chunk that is absent and may have been collected yields none. */
    List<ByteSource> resolvePage(EvidencePages.Page page) {
        List<ByteSource> sources = new ArrayList<>();
        List<Supplier<List<ByteSource>>> lookups = new ArrayList<>();
        Set<ChunkKey> rowKeys = new HashSet<>();
        for (EvidencePages.SurvivingExtent extent : page.rows()) {
            rowKeys.add(extent.row().chunk());
            if ((extent.exact() || extent.listed())
                    && !extent.row().isInLog()
                    && !isUnreliable.test(extent.row().chunk())) {
                sources.addAll(resolveRow(extent));
            } else {
                lookups.add(() -> resolveRow(extent));
            }
        }
        page.segmentChunks().stream()
                .filter(key -> !rowKeys.contains(key))
                .forEach(key -> lookups.add(() -> readFooter(key).stream()
                        .flatMap(extent -> resolveExtent(extent).stream())
                        .toList()));
        page.packedExtents().forEach(extent -> lookups.add(() -> resolveExtent(extent)));
        page.sections().forEach(section -> lookups.add(() -> resolveSection(section)));
        context.mapInParallel(lookups, Supplier::get).forEach(sources::addAll);
        List<ByteSource> damaged =
                sources.stream().filter(source -> source.role() == Role.DAMAGED).toList();
        if (!damaged.isEmpty()) {
            List<ChunkExtent> spares = spareChunks.findExtents(
                    page.segmentId(),
                    damaged.stream().mapToLong(ByteSource::startOffset).min().orElseThrow(),
                    damaged.stream().mapToLong(ByteSource::endOffset).max().orElseThrow(),
                    rowKeys);
            context.mapInParallel(spares, spare -> resolveSpare(spare, damaged)).forEach(sources::addAll);
        }
        return sources;
    }

    /** Returns the parts of {@code spare} that can replace bytes of the {@code damaged} sources. */
    private List<ByteSource> resolveSpare(ChunkExtent spare, List<ByteSource> damaged) {
        List<ByteSource> parts = new ArrayList<>();
        for (ByteSource readable :
                verifySource(ByteSource.of(new StoredRange.Checkpointed(spare), Role.SPARE, Optional.empty()))) {
            for (ByteSource original : damaged) {
                long startOffset = Math.max(readable.startOffset(), original.startOffset());
                long endOffset = Math.min(readable.endOffset(), original.endOffset());
                if (startOffset < endOffset && restorePoints.canReplace(spare.chunk(), original.getKey())) {
                    parts.add(readable.slice(startOffset, endOffset));
                }
            }
        }
        return parts;
    }

    /** Returns the extents of a chunk that no row is known to reference. Only a corrupt footer of an unmarked one is damage. */
    List<ChunkExtent> readFooter(ChunkKey key) {
        try {
            if (disposal.isDead(key) && !isStored(key)) {
                return List.of();
            }
            return context.getStore()
                    .rereadOnFailure(() -> new ChunkReader(context.getStore(), reader.scheduler()).readFooter(key));
        } catch (CorruptObjectException failure) {
            if (!failure.isMissing() && !disposal.isDead(key)) {
                corruptFooterKeys.add(key);
                context.addDamage(failure);
            }
            return List.of();
        }
    }

    /** Returns the lowest offset of {@code segmentId} that an unmarked chunk with a corrupt footer may hold, of those read so far. */
    long findFirstUnknownOffset(long segmentId) {
        return corruptFooterKeys.stream()
                .filter(key -> !(key instanceof SegmentChunkKey chunk) || chunk.segmentId() == segmentId)
                .mapToLong(key -> key instanceof SegmentChunkKey chunk ? chunk.startOffset() : 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns whether {@code key} is of a discarded history, and so does not show that its segment exists. */
    boolean isDiscarded(ChunkKey key) {
        return discardedChunks.contains(key) && disposal.isDead(key);
    }

    boolean isRetained(ChunkKey key) {
        return discardedChunks.contains(key) && discardedChunks.isRetained(key);
    }

    private List<ByteSource> resolveRow(EvidencePages.SurvivingExtent extent) {
        ExtentRow row = extent.row();
        Optional<TimeIndex> times = Optional.of(row.timeIndex());
        if (row.isDamaged()) {
            var unreadable = List.of(
                    ByteSource.of(new StoredRange.Damaged(row), row.isLost() ? Role.LOST : Role.DAMAGED, times));
            return row.isLost()
                    ? unreadable
                    : context.tryRead(() -> reader.readSection(row))
                            .map(section -> verifySource(ByteSource.of(section, Role.RELOCATED, times)))
                            .orElse(unreadable);
        }
        if (!extent.exact() && !extent.listed() && !context.isDamaged(row.chunk()) && !isStored(row.chunk())) {
            return List.of();
        }
        Role role = extent.exact() ? Role.REFERENCED : classifyExtent(row.getLocation());
        return verifySource(ByteSource.of(new StoredRange.Checkpointed(row.getLocation()), role, times));
    }

    private List<ByteSource> resolveExtent(ChunkExtent extent) {
        return findRoleWithoutRow(extent)
                .map(role -> verifySource(ByteSource.of(new StoredRange.Checkpointed(extent), role, Optional.empty())))
                .orElse(List.of());
    }

    private Optional<Role> findRoleWithoutRow(ChunkExtent extent) {
        ChunkKey key = extent.chunk();
        boolean discarded = discardedChunks.contains(key);
        if (!discarded && (!restorePoints.precedesRestore(key) || disposal.mayReplaceLostCompaction(extent))) {
            return Optional.of(classifyExtent(extent));
        }
        if (discarded
                ? !disposal.isDead(key) && discardedChunks.mayExtend(extent.segmentId())
                : !disposal.isDead(extent) && disposal.mayLackRow(extent)) {
            // No row may reference a discarded chunk, since a later repair would not find that reference.
            return Optional.of(discarded ? Role.RELOCATED : Role.UNMARKED);
        }
        return discarded && discardedChunks.canFillGaps(key) ? Optional.of(Role.DISCARDED) : Optional.empty();
    }

    private List<ByteSource> resolveSection(SegmentOperations section) {
        return verifySource(ByteSource.of(
                new StoredRange.Logged(section, log.listCopies(section.header())),
                disposal.isDead(section.header().key()) ? Role.FALLBACK : Role.RELOCATED,
                Optional.of(
                        TimeIndex.of(section.getEndOffset(), section.header().commitTimeMillis()))));
    }

    private Role classifyExtent(ChunkExtent extent) {
        if (disposal.isDead(extent)) {
            return disposal.mayReplaceLostCompaction(extent) ? Role.RELOCATED : Role.FALLBACK;
        }
        return discardedChunks.lacksIntent(extent.chunk()) ? Role.RELOCATED : Role.UNMARKED;
    }

    private boolean isStored(ChunkKey key) {
        return context.getStore().objects().exists(key.format());
    }

    /** Splits a source in an unreliable chunk into its readable parts. */
    private List<ByteSource> verifySource(ByteSource source) {
        if (source.range().listCopies().stream().noneMatch(isUnreliable)) {
            return List.of(source);
        }
        List<ByteSource> parts = new ArrayList<>();
        boolean live = source.isLive();
        if (live) {
            parts.add(source.withRole(Role.DAMAGED));
        }
        addReadableParts(
                live ? source.withRole(Role.RELOCATED) : source, listChecksumBoundaries(source.range()), parts);
        return parts;
    }

    /** Bisects, so that one corrupt block or append costs a logarithmic number of requests. */
    private void addReadableParts(ByteSource source, List<Long> boundaries, List<ByteSource> parts) {
        int length = Math.toIntExact(boundaries.getLast() - boundaries.getFirst());
        boolean divisible = boundaries.size() > 2;
        if (!divisible || length <= MAX_PROBE_BYTES) {
            try {
                var _ = context.getStore()
                        .rereadOnFailure(() -> reader.readBytes(source.range(), boundaries.getFirst(), length));
                parts.add(source.slice(boundaries.getFirst(), boundaries.getLast()));
                return;
            } catch (CorruptObjectException failure) {
                if (source.isLive()) {
                    context.addDamage(failure);
                }
                divisible &= !failure.isMissing() && !failure.isRefused();
            }
        }
        if (divisible) {
            int middleIndex = boundaries.size() / 2;
            addReadableParts(source, boundaries.subList(0, middleIndex + 1), parts);
            addReadableParts(source, boundaries.subList(middleIndex, boundaries.size()), parts);
        }
    }

    private static List<Long> listChecksumBoundaries(StoredRange range) {
        Stream<Long> startOffsets = range instanceof StoredRange.Logged logged
                ? logged.operations().streamAppendOffsets().boxed()
                : Stream.iterate(
                        range.getStartOffset(),
                        offset -> offset < range.getEndOffset(),
                        offset -> offset + ChunkExtent.BLOCK_BYTES);
        return Stream.concat(startOffsets, Stream.of(range.getEndOffset())).toList();
    }
}
