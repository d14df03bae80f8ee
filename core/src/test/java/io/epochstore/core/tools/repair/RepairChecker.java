package io.epochstore.core.tools.repair;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.tools.fsck.FsckReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compares a repaired container with the model: no wrong byte, no unreported loss, and no loss beyond the damaged objects. */
record RepairChecker(
        RepairCluster cluster,
        Container container,
        List<ModelSegment> model,
        List<InjectedDamage> damage,
        List<RepairReport> reports) {
    /** Checks the container before and after all background jobs, and then that it accepts writes. */
    void checkContainer() {
        assertThatCode(this::runChecks)
                .as("damage %s, reports %s", Lists.transform(damage, InjectedDamage::key), reports)
                .doesNotThrowAnyException();
    }

    private void runChecks() {
        checkSegments();
        cluster.await(container.compactNow());
        cluster.await(container.auditNow(Format.FIRST_EPOCH));
        cluster.await(container.collectNow());
        checkSegments();
        FsckReport fsck = cluster.runFsck();
        assertThat(fsck.problems()).as("problems after the repair").isEmpty();
        assertThat(fsck.lostRanges())
                .as("losses that fsck lists")
                .containsExactlyInAnyOrderElementsOf(streamLostRanges().toList());
        assertThat(container.getStatus().isDamaged()).isFalse();

        long newId = cluster.await(container.createSegment("new", RetentionPolicy.KEEP_ALL, 0))
                .segmentId();
        assertThat(newId).as("id of a new segment").isGreaterThan(model.getLast().segmentId);
        Map<Long, SegmentInfo> stored = listSegments();
        model.stream()
                .filter(segment -> stored.containsKey(segment.segmentId))
                .forEach(segment -> checkWriters(segment, requireNonNull(stored.get(segment.segmentId))));
    }

    private Map<Long, SegmentInfo> listSegments() {
        return Maps.uniqueIndex(cluster.await(container.listSegments("", "", 1000)), SegmentInfo::segmentId);
    }

    private void checkSegments() {
        Map<Long, SegmentInfo> stored = listSegments();
        assertThat(Lists.transform(model, segment -> segment.segmentId)).containsAll(stored.keySet());
        for (ModelSegment segment : model) {
            SegmentInfo info = stored.get(segment.segmentId);
            segment.resolvePendingAppend(info == null ? 0 : info.length());
            if (info != null) {
                checkAttributes(segment, info);
                checkBytes(segment, info);
            } else if (!segment.deleted) {
                assertThat(reports)
                        .as("unreported loss of segment %s", segment.segmentId)
                        .anyMatch(RepairReport::segmentsMayBeMissing);
                assertThat(isDescribedByDamage(segment))
                        .as("excess loss of segment %s", segment.segmentId)
                        .isTrue();
                assertHeldByDamage(segment, 0, segment.content.length());
            }
        }
    }

    private void checkAttributes(ModelSegment segment, SegmentInfo info) {
        if (findUncertainty(segment).isPresent()) {
            assertThat(damage).as("excess loss: %s", findUncertainty(segment)).anyMatch(InjectedDamage::metadata);
        }
        if (!info.name().equals(segment.name)) {
            assertReported(segment, "name", RepairReport.UncertainSegment::nameLost);
            assertThat(info.name()).startsWith("lost+found/");
            assertThat(RepairCluster.getContainerOfName(info.name())).isEqualTo(RepairCluster.CONTAINER_ID);
        }
        assertThat(cluster.await(container.getSegmentInfo(info.name()))).isEqualTo(info);
        if (segment.deleted || info.startOffset() != segment.startOffset) {
            assertReported(segment, "deletion or truncation", RepairReport.UncertainSegment::startUncertain);
        }
        if (info.length() != segment.content.length()) {
            assertReported(segment, "tail", RepairReport.UncertainSegment::tailUncertain);
            assertThat(info.sealed()).as("seal of %s", info).isTrue();
        }
        if (!info.retention().equals(segment.retention)) {
            assertThat(info.retention()).as("outdated retention of %s", info).isEqualTo(RetentionPolicy.KEEP_ALL);
            assertThat(findUncertainty(segment).map(RepairReport.UncertainSegment::clearedRetention))
                    .as("unreported loss of retention")
                    .isPresent();
        }
        assertThat(info.sealed())
                .as("unreported loss or addition of the seal of %s", info)
                .isEqualTo(segment.sealed
                        || findUncertainty(segment)
                                .filter(RepairReport.UncertainSegment::sealedByRepair)
                                .isPresent());
    }

    private void checkBytes(ModelSegment segment, SegmentInfo info) {
        assertThat(info.length()).as("length of %s", info).isLessThanOrEqualTo(segment.content.length());
        assertHeldByDamage(segment, 0, info.startOffset());
        assertHeldByDamage(segment, info.length(), segment.content.length());
        RangeSet<Long> readable = TreeRangeSet.create(List.of(Range.closedOpen(info.startOffset(), info.length())));
        streamLostRanges()
                .filter(range -> range.segmentId() == segment.segmentId)
                .forEach(range -> {
                    assertHeldByDamage(segment, range.startOffset(), range.endOffset());
                    assertThatThrownBy(() -> cluster.readText(
                                    container, segment.segmentId, range.startOffset(), range.endOffset()))
                            .hasMessageContaining(range.key());
                    readable.remove(Range.closedOpen(range.startOffset(), range.endOffset()));
                });
        for (Range<Long> range : readable.asRanges()) {
            assertThatCode(() -> assertThat(cluster.readText(
                                    container, segment.segmentId, range.lowerEndpoint(), range.upperEndpoint()))
                            .isEqualTo(segment.content.substring(
                                    range.lowerEndpoint().intValue(),
                                    range.upperEndpoint().intValue())))
                    .as("unreported loss or wrong bytes in %s of %s", range, info)
                    .doesNotThrowAnyException();
        }
    }

    private void checkWriters(ModelSegment segment, SegmentInfo info) {
        if (info.sealed()
                && findUncertainty(segment)
                        .filter(found -> found.writersUncertain() || found.tailUncertain())
                        .isPresent()) {
            return;
        }
        for (ModelSegment.Writer writer : segment.writers) {
            for (long generation : writer.generations.subList(0, writer.generations.size() - 1)) {
                assertThatThrownBy(() -> appendText(writer, generation), "append of a fenced generation")
                        .isInstanceOf(ContainerException.class);
            }
            OpenedWriter opened = cluster.openWriter(container, writer.key);
            assertThat(opened.lastSequence())
                    .as("last sequence of %s", writer.key)
                    .isEqualTo(writer.lastSequence);
            assertThat(opened.generation()).isGreaterThan(writer.generations.getLast());
            if (!info.sealed()) {
                assertThat(appendText(writer, opened.generation())).isEqualTo(segment.content.length());
                segment.applyAppend(writer, "!");
            }
        }
    }

    private long appendText(ModelSegment.Writer writer, long generation) {
        return cluster.await(
                RepairCluster.startAppend(container, writer.newAppend(generation, writer.lastSequence + 1, "!")));
    }

    private void assertReported(
            ModelSegment segment, String attribute, Predicate<RepairReport.UncertainSegment> isReported) {
        assertThat(findUncertainty(segment).filter(isReported))
                .as("unreported loss of the %s of segment %s", attribute, segment.segmentId)
                .isPresent();
        // Several losses together can hide a deletion that only the absence of rows proved.
        assertThat(isDescribedByDamage(segment) || (segment.deleted && damage.size() > 1))
                .as("excess loss of the %s of segment %s", attribute, segment.segmentId)
                .isTrue();
    }

    /** Asserts that a damaged object held each retained byte from {@code startOffset} to {@code endOffset}. */
    private void assertHeldByDamage(ModelSegment segment, long startOffset, long endOffset) {
        RangeSet<Long> lost = TreeRangeSet.create(List.of(Range.closedOpen(startOffset, endOffset)));
        lost.remove(segment.deleted ? Range.all() : Range.lessThan((long) segment.startOffset));
        damage.forEach(
                object -> lost.removeAll(object.heldBytes().getOrDefault(segment.segmentId, TreeRangeSet.create())));
        assertThat(lost.asRanges())
                .as("excess loss of bytes of segment %s", segment.segmentId)
                .isEmpty();
    }

    private boolean isDescribedByDamage(ModelSegment segment) {
        return damage.stream()
                .anyMatch(object ->
                        object.metadata() && object.describedSegmentIds().contains(segment.segmentId));
    }

    private Stream<FsckReport.LostRange> streamLostRanges() {
        return reports.stream().flatMap(report -> report.lostRanges().stream());
    }

    private Optional<RepairReport.UncertainSegment> findUncertainty(ModelSegment segment) {
        return reports.stream()
                .flatMap(report -> report.uncertainSegments().stream())
                .filter(found -> found.segmentId() == segment.segmentId)
                .findFirst();
    }
}
