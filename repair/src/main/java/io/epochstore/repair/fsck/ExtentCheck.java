package io.epochstore.repair.fsck;

import static io.epochstore.repair.fsck.CheckContext.PAGE_SIZE;

import com.google.common.math.LongMath;
import io.epochstore.core.api.Damage;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.RangeReader;
import io.epochstore.core.tools.inspect.StoredRange;
import io.epochstore.repair.fsck.FsckCheckpoint.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks that extents cover each segment without a gap or overlap, and verifies the segment chunks that they reference. */
final class ExtentCheck {
    /** Each batch ends by waiting for its slowest read. */
    private static final int BATCH_SIZE = 2 * PAGE_SIZE;

    /**
     * Consecutive extents of one version.
     *
     * @param startOffset the offset that the first extent must contain
     * @param unlisted the packed extents that their pack's row does not list, and so does not keep alive
     */
    private record Page(long startOffset, long segmentLength, List<ExtentRow> extents, List<ExtentRow> unlisted) {}

    private final CheckContext context;
    private final ContainerInspector inspector;
    private final List<ExtentRow> pendingChunks = new ArrayList<>();
    private int pendingRowCount;

    ExtentCheck(CheckContext context) {
        this.context = context;
        this.inspector = context.inspector();
    }

    void verifySegments(List<SegmentRow> segments, Position start) {
        for (SegmentRow segment : segments) {
            long segmentId = segment.segmentId();
            if (segmentId >= start.segmentId()) {
                verifySegment(segment, segmentId == start.segmentId() ? start.offset() : 0);
                finishFullBatch(Position.atExtent(segmentId + 1, 0));
            }
        }
        verifyPendingChunks();
    }

    private void verifySegment(SegmentRow segment, long startOffset) {
        List<Damage.DamagedRange> losses = new ArrayList<>();
        verifyPages(segment.segmentId(), startOffset, losses);
        losses.stream()
                .filter(range -> range.endOffset() > segment.getStoredStartOffset())
                .forEach(range -> context.findings()
                        .addLostRange(FsckReport.LostRange.of(range, segment.name(), segment.getStoredStartOffset())
                                .withSegmentId(toPublicId(range.segmentId()))));
    }

    private long toPublicId(long storedId) {
        return inspector
                .runQuery(version -> Lineage.load(version.journal(), version.metadata()))
                .toPublicId(storedId);
    }

    private void verifyPages(long segmentId, long startOffset, List<Damage.DamagedRange> losses) {
        Optional<Page> next = readPage(
                segmentId,
                startOffset > 0 || context.drawSample(context.options().historyRowFraction())
                        ? startOffset
                        : inspector.runQuery(version -> findLastHistoryOffset(version.metadata(), segmentId)));
        while (next.isPresent()) {
            Page page = next.get();
            long endOffset = verifyContiguity(segmentId, page);
            page.unlisted()
                    .forEach(extent -> context.findings()
                            .addProblem(
                                    Problem.Type.CORRUPT,
                                    extent.chunk().format(),
                                    "its row does not list " + extent.getLocation()));
            page.extents().stream()
                    .filter(ExtentRow::isLost)
                    .forEach(extent -> LostRanges.appendExtent(losses, extent));
            page.extents().stream().filter(this::selectChunk).forEach(pendingChunks::add);
            pendingRowCount += page.extents().size();
            if (page.extents().size() < PAGE_SIZE) {
                if (endOffset != page.segmentLength()) {
                    context.findings().addGap(segmentId, "the extents end", page.segmentLength(), endOffset);
                }
                return;
            }
            // The losses of a segment are reported at its end, so a checkpoint within it would omit them.
            finishFullBatch(losses.isEmpty() ? Position.atExtent(segmentId, endOffset) : null);
            next = readPage(segmentId, endOffset);
        }
    }

    private void finishFullBatch(@Nullable Position checkpoint) {
        if (pendingRowCount >= BATCH_SIZE) {
            verifyPendingChunks();
            if (checkpoint != null) {
                context.findings().saveCheckpoint(checkpoint);
            }
        }
    }

    /** Bisects for the start of the last extent that precedes {@link FsckOptions#firstEpoch}; returns 0 if none does. */
    private long findLastHistoryOffset(MetadataView metadata, long segmentId) {
        Optional<SegmentRow> row = metadata.getSegment(segmentId);
        long historyOffset = 0;
        long lowOffset = row.map(SegmentRow::getStoredStartOffset).orElse(0L);
        long highOffset = row.map(SegmentRow::length).orElse(0L);
        while (lowOffset < highOffset) {
            long middleOffset = LongMath.mean(lowOffset, highOffset);
            Optional<ExtentRow> history = metadata.findExtent(segmentId, middleOffset)
                    .filter(extent -> extent.chunk().epoch() < context.options().firstEpoch());
            if (history.isPresent()) {
                historyOffset = history.get().startOffset();
                lowOffset = history.get().getEndOffset();
            } else {
                highOffset = middleOffset;
            }
        }
        return historyOffset;
    }

    /** Returns empty if the segment is purged, or exists only in the live log. */
    private Optional<Page> readPage(long segmentId, long offset) {
        return inspector.runQuery(version -> {
            MetadataView metadata = version.metadata();
            return metadata.getSegment(segmentId).filter(row -> !row.isPurged()).map(row -> {
                long startOffset = Math.max(offset, row.getStoredStartOffset());
                List<ExtentRow> extents = metadata.scanExtents(segmentId, startOffset)
                        .limit(PAGE_SIZE)
                        .toList();
                return new Page(
                        startOffset,
                        row.length(),
                        extents,
                        extents.stream()
                                .filter(extent -> isUnlisted(metadata, extent))
                                .toList());
            });
        });
    }

    private static boolean isUnlisted(MetadataView metadata, ExtentRow extent) {
        return extent.isPacked()
                && extent.chunk() instanceof PackKey key
                && metadata.findPackPage(key, extent.segmentId())
                        .filter(pack -> pack.liveExtents().contains(PackRow.LiveExtent.of(extent)))
                        .isEmpty();
    }

    /** Returns the offset at which {@code page} ends. */
    private long verifyContiguity(long segmentId, Page page) {
        // The first extent may start earlier: it may be partly truncated, or merged since the previous page.
        long expectedOffset = page.extents().isEmpty()
                ? page.startOffset()
                : Math.min(page.startOffset(), page.extents().getFirst().startOffset());
        for (ExtentRow extent : page.extents()) {
            if (extent.startOffset() != expectedOffset) {
                context.findings()
                        .addGap(
                                segmentId,
                                "the extent in " + extent.chunk() + " starts",
                                expectedOffset,
                                extent.startOffset());
            }
            expectedOffset = extent.getEndOffset();
        }
        return expectedOffset;
    }

    private boolean selectChunk(ExtentRow extent) {
        return !extent.isPacked()
                && !extent.isLost()
                && (extent.chunk().epoch() >= context.options().firstEpoch()
                        || context.drawSample(extent.chunk(), context.options().historyFraction()));
    }

    private void verifyPendingChunks() {
        List<ExtentRow> payloads = new ArrayList<>();
        List<ExtentRow> footers = new ArrayList<>();
        for (ExtentRow extent : pendingChunks) {
            boolean includePayload = extent.isInLog()
                    || context.drawSample(extent.chunk(), context.options().payloadFraction());
            (includePayload ? payloads : footers).add(extent);
        }
        context.verifyAll(payloads, extent -> verifyExtent(extent, true), ExtentCheck::isReferenced);
        context.verifyAll(
                CheckContext.MAX_CONCURRENT_PROBES,
                footers,
                extent -> verifyExtent(extent, false),
                ExtentCheck::isReferenced);
        pendingChunks.clear();
        pendingRowCount = 0;
    }

    private static boolean isReferenced(ContainerInspector.Version version, ExtentRow extent) {
        return extent.chunk() instanceof LogKey key
                ? version.metadata().isReferenced(key)
                : version.metadata().isReferenced((SegmentChunkKey) extent.chunk());
    }

    private long verifyExtent(ExtentRow extent, boolean includePayload) {
        if (extent.isInLog()) {
            var reader =
                    new RangeReader(inspector.getStore(), context.environment().scheduler());
            StoredRange.Logged section = reader.readSection(extent);
            // As in the live log, damage to one copy is a problem although another may be intact, but an outage is
            // none.
            StoredRange.Logged checked =
                    inspector.getStore().buckets().isReachable(extent.chunk().bucket())
                            ? new StoredRange.Logged(section.operations(), List.of((LogKey) extent.chunk()))
                            : section;
            return reader.readBytes(checked, extent.startOffset(), extent.length()).length;
        }
        return context.chunks().verifyChunk(extent.chunk(), List.of(extent.getLocation()), includePayload);
    }
}
