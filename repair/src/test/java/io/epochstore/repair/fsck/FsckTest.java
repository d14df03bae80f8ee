package io.epochstore.repair.fsck;

import static io.epochstore.repair.fsck.SampleStore.LIVE_PACK;
import static io.epochstore.repair.fsck.SampleStore.SEGMENT_ID;
import static io.epochstore.repair.fsck.SampleStore.createSegmentRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.RetentionRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FsckTest {
    private final SampleStore sample = new SampleStore(_ -> {});

    @Test
    void intactStoreHasNoProblems() {
        FsckReport report = sample.runFsck(FsckOptions.FULL);
        assertThat(report.problems()).isEmpty();
        assertThat(report.incompleteContainers()).isZero();
        assertThat(report.segments()).containsExactly(new FsckReport.Segment(SEGMENT_ID, "truck", 10, 400));
        assertThat(report.retainedBytes()).isEqualTo(390);
        assertThat(report.verifiedBytes()).isEqualTo(400);
        assertThat(report.markedBytes()).isEqualTo(SampleStore.EXTENT_BYTES);
        assertThat(report.storedBytes())
                .isEqualTo(sample.getObjects().values().stream()
                        .mapToLong(bytes -> bytes.length)
                        .sum());
    }

    static List<String> listNeededKeys() {
        return List.of(
                "c0/E1/segment/65536/O100-0",
                "c0/E1/pack/O0",
                "c0/E1/table/O0",
                "c0/E1/log/O0",
                "c0/E1/log/O1",
                "c0/E1/journal/O2",
                "c0/epoch/E1");
    }

    @ParameterizedTest
    @MethodSource("listNeededKeys")
    void reportsAMissingObject(String key) {
        sample.getObjects().remove(key);
        assertThat(assertSingleProblem(sample, Problem.Type.MISSING, key).missingObjects())
                .isOne();
    }

    @ParameterizedTest
    @MethodSource("listNeededKeys")
    void reportsAChangeToAnyByte(String key) {
        byte[] bytes = Objects.requireNonNull(sample.getObjects().get(key));
        for (int index = 0; index < bytes.length; index++) {
            bytes[index]++;
            assertThat(assertSingleProblem(sample, Problem.Type.CORRUPT, key).corruptObjects())
                    .isOne();
            bytes[index]--;
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c0/E1/segment/65536/O100-1",
                "c0/E1/pack/O9",
                "c0/E2/table/O0",
                "c0/E1/log/O99",
                "c0/E1/journal/O9",
                "c0/E9/pack/O0",
                "c1/E1/pack/O0"
            })
    void reportsALeakedObject(String key) {
        sample.getObjects().put(key, new byte[1]);
        assertThat(assertSingleProblem(sample, Problem.Type.LEAKED, key).leakedObjects())
                .isOne();
    }

    @Test
    void reportsAnUnknownKey() {
        sample.getObjects().put("c0/notes.txt", new byte[1]);
        assertSingleProblem(sample, Problem.Type.UNKNOWN, "c0/notes.txt");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100, 200})
    void reportsAGapInTheExtents(long offset) {
        var damaged = new SampleStore(
                rows -> rows.deleteExtent(rows.findExtent(SEGMENT_ID, offset).orElseThrow()));
        assertThat(damaged.runFsck(FsckOptions.FULL).gaps()).isOne();
    }

    @Test
    void reportsALogThatDoesNotContinueTheTables() {
        var damaged = new SampleStore(rows -> {
            rows.putSegment(createSegmentRow(SegmentRow.State.OPEN, 301, 301));
            rows.putPendingMark(SEGMENT_ID);
        });

        assertSingleProblem(damaged, Problem.Type.GAP, "segment 65536");
    }

    @ParameterizedTest
    @CsvSource({"OPEN, 100", "DELETED, 0"})
    void reportsDeadExtentsThatMarkingWillNotVisit(SegmentRow.State state, long startOffset) {
        var damaged = new SampleStore(rows -> rows.putSegment(createSegmentRow(state, startOffset, 300)));

        assertThat(damaged.runFsck(FsckOptions.FULL).problems())
                .anyMatch(problem -> problem.detail().contains("no pending mark"));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1000, 0", "1001, 1", RetentionRow.NEVER + ", 1"})
    void reportsASegmentThatRetentionWouldVisitLate(long dueTimeMillis, int expectedProblemCount) {
        var store = new SampleStore(rows -> {
            var policy = new RetentionPolicy(1000, 0);
            rows.putSegment(new SegmentRow(SEGMENT_ID, "truck", 0, SegmentRow.State.OPEN, 10, 300, policy, 0));
            rows.putCounter(Counter.RETENTION_BACKFILL, Long.MAX_VALUE);
            rows.rescheduleRetention(List.of(new RetentionRow(dueTimeMillis, SEGMENT_ID)));
        });

        assertThat(store.runFsck(FsckOptions.FULL).problems())
                .hasSize(expectedProblemCount)
                .allMatch(problem -> problem.detail().contains("retention queue"));
    }

    @Test
    void reportsAReferencedChunkThatTheJournalMarks() {
        var damaged = new SampleStore(rows -> rows.putPack(new PackRow(SampleStore.ABANDONED_PACK, 1, 0, List.of())));

        assertSingleProblem(damaged, Problem.Type.CORRUPT, SampleStore.ABANDONED_PACK.format());
    }

    @Test
    void reportsAnExtentThatTheFooterContradicts() {
        var damaged = new SampleStore(
                rows -> rows.putExtent(new ExtentRow(SEGMENT_ID, 200, 100, LIVE_PACK, 1, TimeIndex.of(300, 0))));
        assertSingleProblem(damaged, Problem.Type.CORRUPT, LIVE_PACK.format());
    }

    @Test
    void reportsAReferencedChunkThatCouldBeCollected() {
        assertSingleProblem(
                new SampleStore(rows -> rows.addGarbage(LIVE_PACK, 1, 0)), Problem.Type.CORRUPT, LIVE_PACK.format());
        assertSingleProblem(
                new SampleStore(rows -> rows.putPack(new PackRow(LIVE_PACK, 1, 0, List.of()))),
                Problem.Type.CORRUPT,
                LIVE_PACK.format());
    }

    @Test
    void samplingSkipsPayloadsAndHistory() {
        sample.getObjects().remove("c0/E1/segment/65536/O100-0");
        FsckReport footersOnly = sample.runFsck(new FsckOptions(0, 1, 1));
        assertThat(footersOnly.verifiedBytes()).isZero();
        assertThat(footersOnly.missingObjects()).isOne();
        assertThat(sample.runFsck(new FsckOptions(1, 2, 0)).problems()).isEmpty();
        assertThat(sample.runFsck(new FsckOptions(1, 2, 0, 0)).problems()).isEmpty();
        assertThat(sample.runFsck(new FsckOptions(1, 1, 0, 0)).problems()).isNotEmpty();
    }

    private static FsckReport assertSingleProblem(SampleStore store, Problem.Type type, String subject) {
        FsckReport report = store.runFsck(FsckOptions.FULL);
        assertThat(report.problems())
                .singleElement()
                .returns(type, Problem::type)
                .returns(subject, Problem::subject);
        return report;
    }
}
