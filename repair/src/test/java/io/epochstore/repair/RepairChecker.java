package io.epochstore.repair;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.repair.fsck.FsckReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Compares a repaired container with the model: no wrong byte, no wrong state without a suspension, and no loss beyond the
 * damaged objects. It then takes the operator's steps, and checks that the segments accept writes again.
 */
final class RepairChecker {
    private final RepairCluster cluster;
    private final List<ModelSegment> model;
    private final List<InjectedDamage> damage;
    private final List<RepairReport> reports;
    private RepairCluster.Node owner;

    RepairChecker(
            RepairCluster cluster,
            RepairCluster.Node owner,
            List<ModelSegment> model,
            List<InjectedDamage> damage,
            List<RepairReport> reports) {
        this.cluster = cluster;
        this.owner = owner;
        this.model = model;
        this.damage = damage;
        this.reports = new ArrayList<>(reports);
    }

    /** Returns whether the clients of {@code model} have truncated or deleted all of {@code piece}. */
    static boolean isDiscarded(List<ModelSegment> model, ByteConservation.Piece piece) {
        return model.stream()
                .anyMatch(segment -> segment.segmentId == piece.storedId()
                        && (segment.deleted || segment.startOffset >= piece.getEndOffset()));
    }

    void checkContainer() {
        assertThatCode(this::runChecks)
                .as("damage %s, reports %s", Lists.transform(damage, InjectedDamage::key), reports)
                .doesNotThrowAnyException();
    }

    private void runChecks() {
        checkSegments();
        runBackgroundJobs();
        checkSegments();
        checkFsck();
        // What only lost+found has must be as complete as a segment.
        if (commitDecision(new Decision.Adopt(_ -> true))) {
            checkSegments();
            checkFsck();
        }
        Map<Long, SegmentInfo> stored = listSegments();
        model.stream()
                .filter(segment -> !stored.containsKey(segment.segmentId))
                .forEach(segment -> assertHeldByDamage(segment, 0, segment.content.length()));
        long newId = cluster.await(owner.container().createSegment("new", RetentionPolicy.KEEP_ALL, 0))
                .segmentId();
        assertThat(newId).as("id of a new segment").isGreaterThan(model.getLast().segmentId);
        var _ = commitDecision(new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false));
        model.stream()
                .filter(segment -> stored.containsKey(segment.segmentId))
                .forEach(segment -> checkResolvedSegment(segment, requireNonNull(stored.get(segment.segmentId))));
    }

    private void runBackgroundJobs() {
        cluster.await(owner.container().compactNow());
        cluster.await(owner.container().auditNow(Format.FIRST_EPOCH));
        cluster.await(owner.container().collectNow());
    }

    private void checkFsck() {
        FsckReport fsck = cluster.runFsck();
        assertThat(fsck.problems()).as("problems after the repair").isEmpty();
        assertThat(fsck.lostRanges())
                .as("losses that fsck lists")
                .containsExactlyInAnyOrderElementsOf(streamLostRanges().toList());
        assertThat(owner.container().getStatus().isDamaged()).isFalse();
    }

    /** Returns whether {@code decision} had an effect. */
    private boolean commitDecision(Decision decision) {
        List<RepairReport> added = cluster.commitDecision(decision);
        if (!added.isEmpty()) {
            reports.addAll(added);
            owner.process().kill();
            owner = cluster.startServingNode();
        }
        return !added.isEmpty();
    }

    private Map<Long, SegmentInfo> listSegments() {
        return Maps.uniqueIndex(cluster.await(owner.container().listSegments("", "", 1000)), SegmentInfo::segmentId);
    }

    private void checkSegments() {
        Map<Long, SegmentInfo> stored = listSegments();
        assertThat(Lists.transform(model, segment -> segment.segmentId)).containsAll(stored.keySet());
        for (ModelSegment segment : model) {
            SegmentInfo info = stored.get(segment.segmentId);
            if (info != null) {
                segment.resolvePendingAppend(info.length());
                checkState(segment, info);
                checkBytes(segment, info);
            } else if (!segment.deleted) {
                assertThat(reports)
                        .as("unreported loss of segment %s", segment.segmentId)
                        .anyMatch(RepairReport::segmentsMayBeMissing);
                assertThat(isDescribedByDamage(segment))
                        .as("excess loss of segment %s", segment.segmentId)
                        .isTrue();
            }
        }
    }

    private void checkState(ModelSegment segment, SegmentInfo info) {
        Suspension suspension = findReportedSuspension(segment);
        assertThat(info.suspended())
                .as("unreported or absent suspension of %s", info)
                .isEqualTo(suspension != Suspension.NONE);
        assertThat(cluster.await(owner.container().getSegmentInfo(info.name()))).isEqualTo(info);
        assertThat(info.startOffset()).as("truncation of %s", info).isLessThanOrEqualTo(segment.startOffset);
        assertThat(info.sealed() && !segment.sealed)
                .as("added seal of %s", info)
                .isFalse();
        if (!info.name().equals(segment.name)) {
            assertThat(info.name()).startsWith("lost+found/");
            assertThat(RepairCluster.getContainerOfName(info.name())).isEqualTo(RepairCluster.CONTAINER_ID);
        }
        if (suspension != Suspension.APPENDS) {
            assertThat(info)
                    .as("unreported loss of the tail")
                    .returns((long) segment.content.length(), SegmentInfo::length)
                    .returns(segment.sealed, SegmentInfo::sealed);
        }
        if (suspension == Suspension.NONE) {
            assertThat(segment.deleted)
                    .as("unreported loss of the deletion of %s", info)
                    .isFalse();
            assertThat(info)
                    .as("unreported loss of a change")
                    .returns(segment.name, SegmentInfo::name)
                    .returns((long) segment.startOffset, SegmentInfo::startOffset)
                    .returns(segment.retention, SegmentInfo::retention);
        } else {
            assertThat(damage.stream().anyMatch(InjectedDamage::metadata) || hasConsecutiveDamagedRecords())
                    .as("excess suspension of %s", info)
                    .isTrue();
            if (segment.deleted
                    || !info.name().equals(segment.name)
                    || info.startOffset() != segment.startOffset
                    || info.length() != segment.content.length()) {
                // Several losses together can hide a deletion that only the absence of rows proved.
                assertThat(isDescribedByDamage(segment)
                                || (segment.deleted && (damage.size() > 1 || isAdoptedWithoutProof(segment))))
                        .as("excess loss of the deletion, name, truncation or tail of %s", info)
                        .isTrue();
            }
            assertThatThrownBy(() -> cluster.await(owner.container().truncateSegment(segment.segmentId, info.length())))
                    .isInstanceOfSatisfying(
                            ContainerException.class,
                            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.SEGMENT_SUSPENDED));
        }
    }

    /** Each record is repeated by the next one, and an epoch record by slot 1 of its journal. */
    private boolean hasConsecutiveDamagedRecords() {
        List<ChunkKey> keys = Lists.transform(damage, InjectedDamage::key);
        return keys.stream()
                .anyMatch(key -> key instanceof JournalKey slot
                        && keys.contains(
                                slot.offset() == JournalState.FIRST_SLOT
                                        ? new EpochKey(slot.containerId(), slot.epoch())
                                        : slot.withOffset(slot.offset() - 1)));
    }

    private void checkBytes(ModelSegment segment, SegmentInfo info) {
        assertThat(info.length()).as("length of %s", info).isLessThanOrEqualTo(segment.content.length());
        assertHeldByDamage(segment, info.length(), segment.content.length());
        RangeSet<Long> readable = TreeRangeSet.create(List.of(Range.closedOpen(info.startOffset(), info.length())));
        streamLostRanges()
                .filter(range -> range.segmentId() == segment.segmentId)
                .forEach(range -> {
                    assertHeldByDamage(segment, range.startOffset(), range.endOffset());
                    assertThatThrownBy(() -> cluster.readText(
                                    owner.container(), segment.segmentId, range.startOffset(), range.endOffset()))
                            .hasMessageContaining(range.key());
                    readable.remove(Range.closedOpen(range.startOffset(), range.endOffset()));
                });
        for (Range<Long> range : readable.asRanges()) {
            assertThatCode(() -> assertThat(cluster.readText(
                                    owner.container(), segment.segmentId, range.lowerEndpoint(), range.upperEndpoint()))
                            .isEqualTo(segment.content.substring(
                                    range.lowerEndpoint().intValue(),
                                    range.upperEndpoint().intValue())))
                    .as("unreported loss or wrong bytes in %s of %s", range, info)
                    .doesNotThrowAnyException();
        }
    }

    /** Checks that no offset of {@code segment} is assigned twice under its id, and no append applies twice. */
    private void checkResolvedSegment(ModelSegment segment, SegmentInfo before) {
        SegmentInfo info = cluster.await(owner.container().getSegmentInfo(before.name()));
        assertThat(info.suspended()).isFalse();
        assertThat(info.retention())
                .as("outdated retention of %s", info)
                .isEqualTo(before.suspended() ? RetentionPolicy.KEEP_ALL : segment.retention);
        // A fenced owner may have completed the upload of lost bytes meanwhile, also of an unacknowledged append.
        if (findReportedSuspension(segment) == Suspension.APPENDS && info.length() > before.length()) {
            segment.resolvePendingAppend(info.length());
            assertThat(cluster.readText(owner.container(), info.segmentId(), info.length() - 1, info.length()))
                    .isEqualTo(segment.content.substring((int) info.length() - 1, (int) info.length()));
        }
        assertThat(info.length())
                .as("length after each request to a fenced owner")
                .isBetween(before.length(), (long) segment.content.length());
        if (findReportedSuspension(segment) == Suspension.APPENDS) {
            assertThat(info.sealed() || info.segmentId() != segment.segmentId)
                    .as("reuse of the offsets of %s", info)
                    .isTrue();
            return;
        }
        assertThat(info.segmentId()).isEqualTo(segment.segmentId);
        for (ModelSegment.Writer writer : segment.writers) {
            for (long generation : writer.generations.subList(0, writer.generations.size() - 1)) {
                assertThatThrownBy(() -> appendText(writer, generation), "append of a fenced generation")
                        .isInstanceOf(ContainerException.class);
            }
            OpenedWriter opened = cluster.openWriter(owner.container(), writer.key);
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
        return cluster.await(RepairCluster.startAppend(
                owner.container(), writer.newAppend(generation, writer.lastSequence + 1, "!")));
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

    /** After its marking, only the absence of a row proves a deletion. A lost block that could have had the row ends that proof. */
    private boolean isAdoptedWithoutProof(ModelSegment segment) {
        return reports.stream()
                        .flatMap(report -> report.lostAndFound().stream())
                        .anyMatch(entry -> entry.storedId() == segment.segmentId
                                && entry.reason() == LostAndFoundRow.Reason.NO_SEGMENT)
                && damage.stream().anyMatch(object -> object.boundedSegmentIds().contains(segment.segmentId));
    }

    private Stream<FsckReport.LostRange> streamLostRanges() {
        return reports.stream().flatMap(report -> report.lostRanges().stream());
    }

    private Suspension findReportedSuspension(ModelSegment segment) {
        return reports.stream()
                .flatMap(report -> report.suspendedSegments().stream())
                .filter(found -> found.segmentId() == segment.segmentId)
                .map(FsckReport.SuspendedSegment::unproved)
                .reduce(Suspension.NONE, Comparators::max);
    }
}
