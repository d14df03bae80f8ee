package io.epochstore.repair;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Damage;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.tools.inspect.StoredRange;
import io.epochstore.repair.fsck.LostRanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Produces the repaired extent rows of all segments, as a stream in key order. Blocks; not thread-safe; single use. */
final class ExtentRebuilder extends AbstractIterator<ExtentRow> implements SegmentCover.Output {
    private static final int CONCURRENT_PAGES = 16;

    private final RepairContext context;
    private final SegmentDrafts segments;
    private final SurvivingRows rows;
    private final LostAndFound lostAndFound;
    private final Iterator<List<SourcePages.Page>> pageGroups;
    private final SourceResolver resolver;
    private final EpochWriter writer;
    private final ChunkKey defaultLossCause;
    private final Queue<ExtentRow> ready = new ArrayDeque<>();
    private final List<Damage.DamagedRange> losses = new ArrayList<>();
    private final Map<PackKey, List<PackRow.LiveExtent>> liveExtentsByPack = new LinkedHashMap<>();
    private @Nullable SegmentCover cover;
    private long recoveredBytes;
    private boolean revivesChunks;
    private long maxSegmentId;

    ExtentRebuilder(
            RepairContext context,
            SegmentDrafts segments,
            SurvivingRows rows,
            LostAndFound lostAndFound,
            SourcePages pages,
            SourceResolver resolver,
            EpochWriter writer,
            ChunkKey defaultLossCause) {
        this.context = context;
        this.segments = segments;
        this.rows = rows;
        this.lostAndFound = lostAndFound;
        this.pageGroups = Iterators.partition(pages, CONCURRENT_PAGES);
        this.resolver = resolver;
        this.writer = writer;
        this.defaultLossCause = defaultLossCause;
    }

    /** Returns the losses among the rows so far that no earlier repair has recorded. */
    List<Damage.DamagedRange> getLosses() {
        return losses;
    }

    /** Returns how many of the bytes so far an earlier repair has lacked. */
    long getRecoveredBytes() {
        return recoveredBytes;
    }

    /** Returns whether a row so far may reference a chunk that the proved journal version does not. */
    boolean revivesChunks() {
        return revivesChunks;
    }

    /** Returns the highest id that any object has shown so far. */
    long getMaxSegmentId() {
        return maxSegmentId;
    }

    /** Returns the extents so far that are in packs. */
    Map<PackKey, List<PackRow.LiveExtent>> getLiveExtentsByPack() {
        return liveExtentsByPack;
    }

    @Override
    protected @Nullable ExtentRow computeNext() {
        while (ready.isEmpty() && pageGroups.hasNext()) {
            List<SourcePages.Page> pages = pageGroups.next();
            Streams.forEachPair(
                    pages.stream(),
                    context
                            .mapInParallel(pages, page -> resolver.resolvePage(page, findStartOffset(page.segmentId())))
                            .stream(),
                    this::addPage);
        }
        return ready.isEmpty() ? endOfData() : ready.remove();
    }

    @Override
    public SegmentChunkKey scheduleCopy(long segmentId, List<ByteSource> parts) {
        return writer.scheduleCopy(segmentId, parts);
    }

    @Override
    public void addExtent(ExtentRow extent, boolean newLoss) {
        ready.add(extent);
        context.getProgress().rebuiltExtents.incrementAndGet();
        if (extent.isPacked()) {
            liveExtentsByPack
                    .computeIfAbsent((PackKey) extent.chunk(), _ -> new ArrayList<>())
                    .add(PackRow.LiveExtent.of(extent));
        }
        if (newLoss) {
            LostRanges.appendExtent(losses, extent);
        }
    }

    @Override
    public void addInexactReference(ChunkKey key) {
        revivesChunks = revivesChunks || !resolver.isReferencedByProvedVersion(key);
    }

    @Override
    public void countRecoveredBytes(long byteCount) {
        recoveredBytes += byteCount;
    }

    /** Returns the offset below which the segment is proved to need no byte. */
    private long findStartOffset(long segmentId) {
        return segments.isProvedDeleted(segmentId)
                ? Long.MAX_VALUE
                : segments.findSegment(segmentId)
                        .map(SegmentDraft::getStoredStartOffset)
                        .orElse(0L);
    }

    private void addPage(SourcePages.Page page, List<ByteSource> sources) {
        long segmentId = page.segmentId();
        maxSegmentId = Math.max(maxSegmentId, segmentId);
        Optional<SegmentDraft> segment = segments.findSegment(segmentId);
        Optional<String> name = segment.flatMap(SegmentDraft::findName).or(() -> lostAndFound.findName(segmentId));
        long startOffset = segment.map(SegmentDraft::getStoredStartOffset).orElse(0L);
        List<ByteSource> proved = new ArrayList<>();
        for (ByteSource source : sources) {
            if (source.role() == ByteSource.Role.UNPROVED) {
                lostAndFound.addSource(
                        segmentId,
                        name.filter(_ -> resolver.isOfCurrentSegment(segmentId, source)),
                        /* startOffset= */ 0,
                        source,
                        LostAndFoundRow.Reason.UNPROVED_POSITION);
            } else if (!segments.isProvedDeleted(segmentId)) {
                proved.add(source);
            }
        }
        if (segment.filter(SegmentDraft::keepsBytes).isPresent()) {
            coverPage(segment.get(), page, proved);
        } else if (!proved.isEmpty() && rows.isUnallocated(segmentId)) {
            throw new LostTailException();
        } else {
            copyDeletableSources(
                            segmentId,
                            proved.stream().filter(ByteSource::isReadable).toList())
                    .forEach(source -> lostAndFound.addSource(
                            segmentId, name, startOffset, source, LostAndFoundRow.Reason.NO_SEGMENT));
        }
    }

    /** Returns {@code sources}, with a copy in place of each run of those that the repair's pin does not protect. */
    private List<ByteSource> copyDeletableSources(long segmentId, List<ByteSource> sources) {
        List<ByteSource> kept = new ArrayList<>();
        List<List<ByteSource>> runs = new ArrayList<>();
        for (ByteSource source : omitCopiedSources(segmentId, sources).stream()
                .sorted(Comparator.comparingLong(ByteSource::startOffset))
                .toList()) {
            if (!isDeletable(segmentId, source)) {
                kept.add(source);
            } else if (!runs.isEmpty() && canExtendRun(runs.getLast(), source)) {
                runs.getLast().add(source);
            } else {
                runs.add(Lists.newArrayList(source));
            }
        }
        runs.forEach(run -> kept.add(copyRun(segmentId, run)));
        return kept;
    }

    /** Omits the originals of the copies that an earlier repair has listed in lost+found. */
    private List<ByteSource> omitCopiedSources(long segmentId, List<ByteSource> sources) {
        RangeSet<Long> listedOffsets = TreeRangeSet.create();
        Predicate<ByteSource> isListed = source -> lostAndFound.hasProvedOffsets(segmentId, source);
        sources.stream().filter(isListed).forEach(source -> listedOffsets.add(source.getOffsets()));
        return sources.stream()
                .filter(isListed.or(
                        source -> !context.mayHaveLostMark(source) || !listedOffsets.encloses(source.getOffsets())))
                .toList();
    }

    /** The operator may empty a retired bucket after the repair. The repair that first lists a segment copies its other chunks. */
    private boolean isDeletable(long segmentId, ByteSource source) {
        return context.isRetired(source.getKey())
                || (context.mayHaveLostMark(source) && !lostAndFound.hasStoredRow(segmentId));
    }

    private static boolean canExtendRun(List<ByteSource> run, ByteSource source) {
        return run.getLast().endOffset() == source.startOffset()
                && source.endOffset() - run.getFirst().startOffset() <= SegmentCover.TARGET_COPY_BYTES;
    }

    private ByteSource copyRun(long segmentId, List<ByteSource> run) {
        ChunkExtent copy = ChunkExtent.ofSegmentChunk(
                writer.scheduleCopy(segmentId, run),
                Math.toIntExact(run.getLast().endOffset() - run.getFirst().startOffset()));
        return ByteSource.of(new StoredRange.Checkpointed(copy), ByteSource.Role.UNMARKED, Optional.empty());
    }

    private void coverPage(SegmentDraft segment, SourcePages.Page page, List<ByteSource> sources) {
        long endOffset = sources.stream().mapToLong(ByteSource::endOffset).max().orElse(0);
        if (endOffset > segment.getLength()) {
            if (segment.isTailProved() && !rows.isTailLost()) {
                throw new LostTailException();
            }
            recoveredBytes += segment.getStoredSuspension() == Suspension.APPENDS ? endOffset - segment.getLength() : 0;
            segment.raiseLength(endOffset);
        }
        sources.forEach(source -> lostAndFound.removeServedRows(segment.getId(), source));
        for (ByteSource source : sources) {
            if (source.range() instanceof StoredRange.Logged && source.isLive()) {
                segment.lowerLiveLogStartOffset(source.startOffset());
            } else if (source.isReadable()) {
                segment.raiseCheckpointedEndOffset(source.endOffset());
            }
        }
        if (cover == null) {
            cover = new SegmentCover(
                    segment, this, defaultLossCause, context.getTimeMillis(), rows.findCopiedLength(segment));
        }
        cover.addPage(page, sources);
        if (page.isLast()) {
            cover = null;
        }
    }
}
