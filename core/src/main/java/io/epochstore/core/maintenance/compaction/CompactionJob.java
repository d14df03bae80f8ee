package io.epochstore.core.maintenance.compaction;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.core.write.checkpoint.SegmentOffset;
import java.util.ArrayList;
import java.util.List;

/** The consecutive extents of one segment that become one segment chunk. */
record CompactionJob(List<ExtentRow> inputs) {
    /** Bounds the requests and rows of one job, and so its duration. */
    static final int MAX_INPUTS = 1024;

    CompactionJob {
        checkArgument(!inputs.isEmpty() && inputs.size() <= MAX_INPUTS, "invalid input count %s", inputs.size());
        for (int index = 1; index < inputs.size(); index++) {
            ExtentRow previous = inputs.get(index - 1);
            ExtentRow next = inputs.get(index);
            checkArgument(isConsecutive(previous, next), "input %s does not continue %s", next, previous);
        }
        inputs = List.copyOf(inputs);
    }

    /** Returns a job for each run of consecutive {@code extents}, which are in order of segment id and offset. */
    static List<CompactionJob> groupConsecutive(List<ExtentRow> extents) {
        List<CompactionJob> jobs = new ArrayList<>();
        for (int firstIndex = 0, endIndex = 1; endIndex <= extents.size(); endIndex++) {
            if (endIndex == extents.size()
                    || endIndex - firstIndex == MAX_INPUTS
                    || !isConsecutive(extents.get(endIndex - 1), extents.get(endIndex))) {
                jobs.add(new CompactionJob(extents.subList(firstIndex, endIndex)));
                firstIndex = endIndex;
            }
        }
        return jobs;
    }

    private static boolean isConsecutive(ExtentRow previous, ExtentRow next) {
        return next.segmentId() == previous.segmentId() && next.startOffset() == previous.getEndOffset();
    }

    long getSegmentId() {
        return inputs.getFirst().segmentId();
    }

    long getStartOffset() {
        return inputs.getFirst().startOffset();
    }

    SegmentOffset getStart() {
        return new SegmentOffset(getSegmentId(), getStartOffset());
    }

    /** Returns whether enough buckets answer requests to read all inputs. Blocks. */
    boolean isReachable(ContainerStore store) {
        return inputs.stream().allMatch(input -> isReachable(store, input.chunk()));
    }

    private static boolean isReachable(ContainerStore store, ChunkKey chunk) {
        BucketDirectory buckets = store.buckets();
        if (buckets.isReachable(buckets.locate(chunk.format()))) {
            return true;
        }
        // The other two copies of a log chunk are a majority.
        return chunk instanceof LogKey key
                && buckets.getRecord().getRole(key.bucket()) == BucketRecord.Role.LOG
                && ExtentReader.listCopies(store, key).stream()
                                .filter(copy -> buckets.isReachable(copy.bucket()))
                                .count()
                        > 1;
    }

    /** Returns the time between the first and the last commit. */
    long getTimeSpanMillis() {
        return inputs.getLast().getLastCommitTimeMillis()
                - inputs.getFirst().timeIndex().samples().getFirst().timeMillis();
    }

    int getLength() {
        return Math.toIntExact(inputs.getLast().getEndOffset() - getStartOffset());
    }

    /** Returns whether the segment still exists in {@code rows} and every input row is unchanged. Blocks. */
    boolean isCurrent(MetadataView rows) {
        return rows.getSegment(getSegmentId())
                        .filter(segment -> !segment.isPurged())
                        .isPresent()
                && rows.scanExtents(getSegmentId(), getStartOffset())
                        .limit(inputs.size())
                        .toList()
                        .equals(inputs);
    }
}
