package io.epochstore.core.state.segment;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.format.metadata.MetadataView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The <em>gaps</em> that scans have found in one version of a container's tables: ranges with many expired or deleted attributes,
 * and no other. Expired rows stay for a grace period, and each lookup would cross them again. Thread-safe.
 */
final class AttributeGapCache {
    private static final int MAX_GAP_COUNT = 256;

    /** The start offset determines which attributes have expired. */
    private record Namespace(long segmentId, long startOffset, long namespace) {
        Namespace(SegmentState segment, AttributeRange range) {
            this(segment.getId(), segment.getStartOffset(), range.namespace());
        }
    }

    @GuardedBy("this")
    private final Map<Namespace, RangeSet<Long>> gaps = new HashMap<>();

    @GuardedBy("this")
    private @Nullable MetadataView version;

    @GuardedBy("this")
    private int gapCount;

    @SuppressWarnings("ReferenceEquality") // Each version of the tables has one view.
    synchronized void addGap(MetadataView tables, SegmentState segment, AttributeRange gap) {
        if (tables != version || gapCount == MAX_GAP_COUNT) {
            version = tables;
            gaps.clear();
            gapCount = 0;
        }
        RangeSet<Long> indexes = gaps.computeIfAbsent(new Namespace(segment, gap), _ -> TreeRangeSet.create());
        gapCount -= indexes.asRanges().size();
        indexes.add(Range.closed(gap.firstIndex(), gap.lastIndex()).canonical(DiscreteDomain.longs()));
        gapCount += indexes.asRanges().size();
    }

    /** Returns the parts of {@code range} that are in no known gap of {@code tables}, in descending order. */
    @SuppressWarnings("ReferenceEquality") // Each version of the tables has one view.
    synchronized List<AttributeRange> removeGaps(MetadataView tables, SegmentState segment, AttributeRange range) {
        RangeSet<Long> indexes = tables == version ? gaps.get(new Namespace(segment, range)) : null;
        if (indexes == null) {
            return List.of(range);
        }
        return indexes
                .complement()
                .subRangeSet(Range.closed(range.firstIndex(), range.lastIndex()))
                .asDescendingSetOfRanges()
                .stream()
                .map(part -> ContiguousSet.create(part, DiscreteDomain.longs()))
                .filter(part -> !part.isEmpty())
                .map(part -> new AttributeRange(range.namespace(), part.first(), part.last()))
                .toList();
    }
}
