package io.epochstore.core.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class ExtentGrouperTest {
    private static final CompactionSettings SETTINGS = CompactionSettings.DEFAULT;
    private static final long SEGMENT_ID = 7;

    /** A negative length stands for a segment chunk. */
    @Property(tries = 300, seed = "1")
    void jobsCoverEachPackedExtentOnce(
            @ForAll @Size(max = 80) List<@IntRange(min = -12_000_000, max = 30_000_000) Integer> lengths) {
        List<ExtentRow> extents = new ArrayList<>();
        long offset = (1L << 32) - 100_000_000;
        for (int length : lengths) {
            extents.add(
                    length < 0
                            ? createChunk(offset, -length, TimeIndex.of(offset - length, 0))
                            : createPacked(offset, length + 1, 0));
            offset = extents.getLast().getEndOffset();
        }

        List<CompactionJob> jobs = ExtentGrouper.groupExtents(extents, 0, true, SETTINGS);

        List<ExtentRow> inputs =
                jobs.stream().flatMap(job -> job.inputs().stream()).toList();
        assertThat(inputs)
                .doesNotHaveDuplicates()
                .allMatch(input -> input.isPacked() || input.length() < SETTINGS.smallChunkBytes());
        assertThat(inputs.stream().filter(ExtentRow::isPacked).toList())
                .isEqualTo(extents.stream().filter(ExtentRow::isPacked).toList());
        assertThat(jobs).allMatch(job -> job.getLength() <= SETTINGS.targetChunkBytes());
    }

    @Example
    void slowSegmentKeepsLogarithmicChunkCountAndRewrites() {
        List<ExtentRow> extents = new ArrayList<>();
        long writtenBytes = 0;
        for (int index = 0; index < 1024; index++) {
            writtenBytes += evictExtent(extents, createPacked(index * 100L, 100, index));
            assertThat(extents).hasSizeLessThanOrEqualTo(10);
        }
        assertThat(writtenBytes).isLessThan(6L * 1024 * 100);
    }

    @Example
    void repeatedMergingKeepsTimeLookupWithinFourHours() {
        long hourMillis = Duration.ofHours(1).toMillis();
        int hourCount = 24 * 60;
        List<ExtentRow> extents = new ArrayList<>();
        for (int hour = 0; hour < hourCount; hour++) {
            evictExtent(extents, createPacked(hour, 1, hour * hourMillis));
        }

        assertThat(extents).hasSizeLessThan(2 * 60);
        for (ExtentRow extent : extents) {
            for (long hour = extent.startOffset(); hour < extent.getEndOffset(); hour++) {
                assertThat(extent.findOffsetByTime(hour * hourMillis)).isBetween(hour - 4, hour);
            }
        }
    }

    @Example
    void partlyTruncatedChunkIsNotMerged() {
        ExtentRow packed = createPacked(400, 100, 0);
        List<ExtentRow> extents = new ArrayList<>();
        for (int offset = 0; offset < 400; offset += 100) {
            extents.add(createChunk(offset, 100, TimeIndex.of(offset + 100, 0)));
        }
        extents.add(packed);

        assertThat(ExtentGrouper.groupExtents(extents, 0, true, SETTINGS)).containsExactly(new CompactionJob(extents));
        assertThat(ExtentGrouper.groupExtents(extents, 1, true, SETTINGS))
                .containsExactly(new CompactionJob(List.of(packed)));
    }

    @Example
    void gapBetweenInputsIsRejected() {
        assertThatThrownBy(() -> new CompactionJob(List.of(createPacked(0, 10, 0), createPacked(11, 10, 0))))
                .hasMessageContaining("does not continue");
    }

    /** Appends {@code packed} to {@code extents}, applies the resulting job, and returns the bytes that it writes. */
    private static int evictExtent(List<ExtentRow> extents, ExtentRow packed) {
        extents.add(packed);
        CompactionJob job = Iterables.getOnlyElement(ExtentGrouper.groupExtents(extents, 0, true, SETTINGS));
        extents.subList(extents.size() - job.inputs().size(), extents.size()).clear();
        extents.add(createChunk(job.getStartOffset(), job.getLength(), TimeIndex.concatenate(job.inputs())));
        return job.getLength();
    }

    private static ExtentRow createPacked(long offset, int length, long timeMillis) {
        return new ExtentRow(
                SEGMENT_ID, offset, length, new PackKey(0, 1, offset), 0, TimeIndex.of(offset + length, timeMillis));
    }

    private static ExtentRow createChunk(long offset, int length, TimeIndex timeIndex) {
        return new ExtentRow(
                SEGMENT_ID, offset, length, new SegmentChunkKey(0, 1, SEGMENT_ID, offset, 0), 0, timeIndex);
    }
}
