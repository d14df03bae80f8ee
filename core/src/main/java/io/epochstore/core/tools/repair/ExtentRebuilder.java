package io.epochstore.core.tools.repair;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.epochstore.core.api.Damage;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.core.tools.fsck.LostRanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Produces the repaired extent rows of all segments, as a stream in key order. Blocks; not thread-safe; single use. */
final class ExtentRebuilder extends AbstractIterator<ExtentRow> implements SegmentCover.Output {
    private static final int CONCURRENT_PAGES = 16;

    private final RepairContext context;
    private final SegmentDrafts segments;
    private final Iterator<List<EvidencePages.Page>> pageGroups;
    private final SourceResolver resolver;
    private final Disposal disposal;
    private final EpochWriter writer;
    private final RestorePoints restorePoints;
    private final ChunkKey defaultLossCause;
    private final Queue<ExtentRow> ready = new ArrayDeque<>();
    private final List<Damage.DamagedRange> losses = new ArrayList<>();
    private @Nullable SegmentCover cover;

    ExtentRebuilder(
            RepairContext context,
            SegmentDrafts segments,
            EvidencePages pages,
            SourceResolver resolver,
            Disposal disposal,
            EpochWriter writer,
            RestorePoints restorePoints,
            ChunkKey defaultLossCause) {
        this.context = context;
        this.segments = segments;
        this.pageGroups = Iterators.partition(pages, CONCURRENT_PAGES);
        this.resolver = resolver;
        this.disposal = disposal;
        this.writer = writer;
        this.restorePoints = restorePoints;
        this.defaultLossCause = defaultLossCause;
    }

    /** Returns the losses among the rows so far that no earlier repair has recorded. */
    List<Damage.DamagedRange> getLosses() {
        return losses;
    }

    @Override
    protected @Nullable ExtentRow computeNext() {
        while (ready.isEmpty() && pageGroups.hasNext()) {
            List<EvidencePages.Page> livePages = new ArrayList<>();
            for (EvidencePages.Page page : pageGroups.next()) {
                if (findOwningSegment(page)
                        .filter(segment -> !segment.isDeleted() && confirmExistence(segment, page))
                        .isPresent()) {
                    livePages.add(page);
                } else {
                    discardPage(page);
                }
            }
            Streams.forEachPair(
                    livePages.stream(),
                    context.mapInParallel(livePages, resolver::resolvePage).stream(),
                    this::coverPage);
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
        disposal.addReference(extent);
        context.getProgress().rebuiltExtents.incrementAndGet();
        if (newLoss) {
            LostRanges.appendExtent(losses, extent);
        }
    }

    @Override
    public void dropSource(ByteSource source) {
        if (source.role() != ByteSource.Role.LOST
                && source.role() != ByteSource.Role.SPARE
                && !(source.getKey() instanceof PackKey)) {
            source.range().listCopies().forEach(disposal::discardObject);
        }
    }

    @Override
    public long findFirstUnknownOffset(long segmentId) {
        return resolver.findFirstUnknownOffset(segmentId);
    }

    @Override
    public boolean isRetained(ChunkKey key) {
        return resolver.isRetained(key);
    }

    /** Marked bytes do not show that their segment still exists. */
    private Optional<SegmentDraft> findOwningSegment(EvidencePages.Page page) {
        return segments.findSegment(page.segmentId())
                .or(() -> hasOnlyDiscardedChunks(page)
                        ? Optional.empty()
                        : segments.recoverUnrecordedSegment(page.segmentId(), defaultLossCause))
                .or(() -> segments.mayLackNames() && hasLiveBytes(page)
                        ? segments.findOrRecoverSegment(page.segmentId())
                        : Optional.empty());
    }

    private boolean hasOnlyDiscardedChunks(EvidencePages.Page page) {
        return page.rows().isEmpty()
                && page.sections().isEmpty()
                && Stream.concat(
                                page.segmentChunks().stream(),
                                page.packedExtents().stream().map(ChunkExtent::chunk))
                        .allMatch(resolver::isDiscarded);
    }

    /** Returns false while only obsolete rows show {@code segment}, and deletes it if none of its pages has live bytes. */
    private boolean confirmExistence(SegmentDraft segment, EvidencePages.Page page) {
        segment.setObsolete(segment.isObsolete() && !hasLiveBytes(page));
        if (segment.isObsolete() && page.isLast()) {
            segment.markDeleted();
        }
        return !segment.isObsolete();
    }

    private boolean hasLiveBytes(EvidencePages.Page page) {
        return page.rows().stream()
                        .anyMatch(extent -> extent.exact()
                                || (extent.row().isInLog()
                                        && extent.listed()
                                        && !disposal.isDead(extent.row().chunk())))
                || streamUnmarkedKeys(page).findAny().isPresent();
    }

    private Stream<ChunkKey> streamUnmarkedKeys(EvidencePages.Page page) {
        return Stream.concat(
                page.segmentChunks().stream()
                        .filter(key -> !disposal.isDead(key)
                                || disposal.mayReplaceLostCompaction(key, key.segmentId(), key.startOffset())),
                page.packedExtents().stream()
                        .filter(extent -> !disposal.isDead(extent) || disposal.mayReplaceLostCompaction(extent))
                        .map(ChunkExtent::chunk));
    }

    private void discardPage(EvidencePages.Page page) {
        if (!segments.isProvenDeleted(page.segmentId())) {
            streamUnmarkedKeys(page)
                    .forEach(key -> disposal.quarantineObject(
                            key, "no surviving row describes its segment " + page.segmentId()));
        }
        Stream.concat(page.streamReferencedKeys(), page.segmentChunks().stream())
                .filter(key -> !(key instanceof PackKey))
                .flatMap(key -> key instanceof LogKey slot
                        ? ExtentReader.listCopies(context.getStore(), slot).stream()
                        : Stream.of(key))
                .forEach(disposal::discardObject);
    }

    private void coverPage(EvidencePages.Page page, List<ByteSource> sources) {
        if (cover == null) {
            cover = new SegmentCover(
                    segments.requireSegment(page.segmentId()),
                    this,
                    restorePoints,
                    defaultLossCause,
                    context.getTimeMillis());
        }
        cover.addPage(page, sources);
        if (page.isLast()) {
            cover = null;
        }
    }
}
