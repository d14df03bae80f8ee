package io.epochstore.verifier.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.Fragment;
import io.epochstore.verifier.history.FragmentDecoder;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test breaks a correct history in one way, and expects the responsible guarantee to report it. */
class CheckReportTest {
    private static final long SEGMENT_ID = 7;
    private static final UUID WRITER_ID = new UUID(0, 1);
    private static final int LENGTH = 14;
    private static final long SECOND_MICROS = 1_000_000;
    private static final Result DONE = new Result.Done();
    private static final Result UNKNOWN = new Result.Unknown("");
    private static final List<String> SEAL_KEYS = List.of("c0/E1/log/O5", "c0/E1/journal/O2", "c0/E1/journal/O3");
    private static final List<String> PERMANENT_KEYS = List.of(
            "c0/epoch/E2", "c0/epoch/E1", "c0/E1/journal/O1", "c0/E1/log/O5", "c0/E1/journal/O2", "c0/E1/journal/O3");

    private final List<Call> calls = new ArrayList<>();
    private long timeMicros;
    private long openedMicros;

    /** Payload {@code n} has 14 bytes and normally sequence {@code n}. Payloads 1 and 2 are acknowledged. */
    @BeforeEach
    void appendTwoPayloads() {
        addCall(new Request.Create("a"), describeSegment(0, 0, false));
        addCall(new Request.OpenWriter(WRITER_ID), new Result.Opened(0));
        openedMicros = timeMicros;
        addAppend(1, new Result.Offset(0));
        addAppend(2, new Result.Offset(14));
    }

    @Test
    void correctHistoryPassesAndSurvivesTheFileFormat(@TempDir Path directory) throws IOException {
        addAppend(3, UNKNOWN);
        addCall(new Request.GetInfo(), describeSegment(0, 28, false));
        addCall(new Request.Read(0, 700), createData(0, 1, 2, 3));
        addAppend(3, new Result.Offset(28));
        addCall(new Request.Truncate(14), describeSegment(14, 42, false));
        addCall(new Request.Read(0, 700), createRefusal(ErrorReason.OFFSET_TRUNCATED));
        addReadBack(14, 42, 2, 3);
        addListing(PERMANENT_KEYS);
        assertThat(findViolations()).isEmpty();

        Path path = directory.resolve("history.jsonl");
        try (HistoryFile file = HistoryFile.create(path)) {
            calls.forEach(call ->
                    file.addCall(call.client(), call.startMicros(), call.segmentId(), call.request(), call.result()));
        }
        assertThat(HistoryFile.readCalls(path))
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("endMicros")
                .isEqualTo(calls);
    }

    @Test
    void concurrentReadMayMissAnAppend() {
        long startMicros = timeMicros;
        addAppend(3, new Result.Offset(28));
        calls.add(new Call(
                "other",
                startMicros,
                timeMicros + 1,
                SEGMENT_ID,
                new Request.GetInfo(),
                describeSegment(0, 28, false)));
        addReadBack(0, 42, 1, 2, 3);
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void detectsLostAppend() {
        addReadBack(0, 14, 1);
        assertViolates(AcknowledgedAppendsAreDurable.class, "lacks AppliedAppend");
    }

    @Test
    void detectsLostSegmentAndUnreadableBytes() {
        assertViolates(AcknowledgedAppendsAreDurable.class, "never deleted");
        addReadBack(0, 28, 1);
        assertViolates(AcknowledgedAppendsAreDurable.class, "returned 14 bytes");
    }

    @Test
    void detectsEveryInvertedBit() {
        byte[] bytes = new Payload(1, LENGTH)
                .encodeBytes()
                .concat(new Payload(2, LENGTH).encodeBytes())
                .toByteArray();
        assertThat(decodeBytes(bytes)).isEqualTo(createData(0, 1, 2));
        for (int bitIndex = 0; bitIndex < bytes.length * 8; bitIndex++) {
            byte[] corrupt = bytes.clone();
            corrupt[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            addCall(new Request.Tail(0), decodeBytes(corrupt));
            assertThat(findViolations()).containsKey(ReadsAreContiguous.class.getSimpleName());
            calls.removeLast();
        }
    }

    @Test
    void detectsReadableBytesOfFencedEpoch() {
        addAppend(3, UNKNOWN);
        addCall(new Request.Tail(0), createData(0, 1, 3));
        assertViolates(ReadsAreContiguous.class, "overlaps");
    }

    @Test
    void detectsVisibleRefusedAppend() {
        addAppend(3, new Result.NotApplied(""));
        addCall(new Request.Tail(28), createData(28, 3));
        assertViolates(ReadsAreContiguous.class, "refused or never sent");
    }

    @Test
    void detectsPartialAppend() {
        addCall(new Request.GetInfo(), describeSegment(0, 21, false));
        assertViolates(ReadsAreContiguous.class, "length inside");
    }

    @Test
    void detectsGap() {
        addAppend(3, new Result.Offset(35));
        assertViolates(ReadsAreContiguous.class, "exceeds");
    }

    @Test
    void detectsStaleLengths() {
        addCall(new Request.GetInfo(), describeSegment(0, 14, false));
        addCall(new Request.Read(0, 700), createData(0, 1));
        addCall(new Request.Read(28, 700), createRefusal(ErrorReason.OFFSET_OUT_OF_RANGE));
        assertThat(findViolations().get(LengthsAreLinearizable.class.getSimpleName()))
                .hasSize(3);
    }

    @Test
    void detectsLengthBeforeItsAppendWasSent() {
        addCall(new Request.GetInfo(), describeSegment(0, 42, false));
        addAppend(3, new Result.Offset(28));
        assertViolates(LengthsAreLinearizable.class, "at least 42");
    }

    @Test
    void detectsResendAppliedTwice() {
        addAppend(2, new Result.Offset(28));
        assertViolates(AppendsApplyExactlyOnce.class, "expected sequence 3");
    }

    @Test
    void detectsOmittedOffset() {
        addAppend(3, DONE);
        assertViolates(AppendsApplyExactlyOnce.class, "omits an offset");
    }

    @Test
    void detectsSkippedSequence() {
        addAppend(4, new Result.Offset(28));
        assertViolates(AppendsApplyExactlyOnce.class, "expected sequence 3");
    }

    @Test
    void detectsIgnoredCondition() {
        addCall(new Request.Append(WRITER_ID, openedMicros, 3, new Payload(3, LENGTH), 14), new Result.Offset(28));
        assertViolates(AppendsApplyExactlyOnce.class, "expected offset");
    }

    @Test
    void detectsStaleOpenAndAppendOfFencedGeneration() {
        addCall(new Request.OpenWriter(WRITER_ID), new Result.Opened(1));
        assertViolates(OpeningFencesEarlierWriters.class, "last sequence was at least 2");
        assertViolates(OpeningFencesEarlierWriters.class, "got the acknowledgement");
        assertViolates(OpeningFencesEarlierWriters.class, "only a fenced generation");
    }

    @Test
    void detectsAppendAfterSeal() {
        addCall(new Request.Seal(), describeSegment(0, 28, true));
        addAppend(3, new Result.Offset(28));
        assertViolates(SealsAndDeletionsAreFinal.class, "sealed flag");
    }

    @Test
    void detectsSegmentAfterDeletion() {
        addCall(new Request.Delete(), DONE);
        addCall(new Request.Lookup("a"), describeSegment(0, 28, false));
        assertViolates(SealsAndDeletionsAreFinal.class, "deleted flag");
    }

    @Test
    void detectsWrongNameResolutions() {
        addCall("other", Call.NO_SEGMENT, new Request.Lookup("a"), createRefusal(ErrorReason.SEGMENT_NOT_FOUND));
        addCall("other", Call.NO_SEGMENT, new Request.ListSegments(), new Result.SegmentIds(List.of()));
        addCall("other", 8, new Request.Create("a"), new Result.Description(8, "a", 0, 0, false));
        assertThat(findViolations().get(NamesResolveToLiveSegments.class.getSimpleName()))
                .hasSize(3);
    }

    @Test
    void detectsRevertedTruncation() {
        addCall(new Request.Truncate(14), describeSegment(14, 28, false));
        addCall(new Request.Read(0, 700), createData(0, 1, 2));
        assertViolates(TruncationIsExact.class, "start offset was at least 14");
    }

    @ParameterizedTest
    @CsvSource({"0, 0, true", "5001, 0, true", "5000, 0, false", "0, 15, true", "0, 14, false"})
    void detectsEarlyRetention(long maxAgeMillis, long maxSizeBytes, boolean expectedViolation) {
        addCall(new Request.SetRetention(maxAgeMillis, maxSizeBytes), describeSegment(14, 28, false));
        assertThat(findViolations().containsKey(TruncationIsExact.class.getSimpleName()))
                .isEqualTo(expectedViolation);
    }

    @Test
    void detectsTruncationByReplacedPolicy() {
        addCall(new Request.SetRetention(0, 14), UNKNOWN);
        addCall(new Request.SetRetention(0, 0), describeSegment(0, 28, false));
        addCall(new Request.GetInfo(), describeSegment(14, 28, false));
        assertViolates(TruncationIsExact.class, "no request or policy permits");
    }

    @Test
    void detectsRetentionDuringPause() {
        long startMicros = timeMicros;
        addCall(new Request.SetRetention(0, 14), describeSegment(0, 28, false));
        addCall(new Request.GetInfo(), describeSegment(14, 28, false));
        var pause = new Request.InjectFault(FaultKind.RETENTION_PAUSE, "");
        calls.add(new Call(Call.SCENARIO_CLIENT, startMicros, timeMicros + 1, Call.NO_SEGMENT, pause, DONE));
        assertViolates(PausedRetentionRemovesNothing.class, "[0, 14]");
    }

    @Test
    void detectsCreateAppliedTwice() {
        addCall("other", Call.NO_SEGMENT, new Request.Create("b"), UNKNOWN);
        addCall("other", 8, new Request.Lookup("b"), new Result.Description(8, "b", 0, 0, false));
        addCall("other", 8, new Request.Delete(), DONE);
        assertThat(findViolations()).doesNotContainKey(CreatesApplyAtMostOnce.class.getSimpleName());

        addCall("other", Call.NO_SEGMENT, new Request.Create("b"), createRefusal(ErrorReason.SEGMENT_EXISTS));
        addCall("other", 9, new Request.Lookup("b"), new Result.Description(9, "b", 0, 0, false));
        assertViolates(CreatesApplyAtMostOnce.class, "segmentId=9");
    }

    @Test
    void detectsRefusedCreateThatApplied() {
        long startMicros = timeMicros;
        addCall("other", 8, new Request.Lookup("b"), new Result.Description(8, "b", 0, 0, false));
        addCall("other", 8, new Request.Delete(), DONE);
        addCall("other", 9, new Request.Create("b"), new Result.Description(9, "b", 0, 0, false));
        Result refusal = createRefusal(ErrorReason.SEGMENT_EXISTS);
        calls.add(new Call("client", startMicros, timeMicros + 1, Call.NO_SEGMENT, new Request.Create("b"), refusal));
        assertViolates(CreatesApplyAtMostOnce.class, "segmentId=8");
    }

    @Test
    void detectsRefusedSealThatApplied() {
        long startMicros = timeMicros;
        addCall(new Request.GetInfo(), describeSegment(0, 28, true));
        addCall(new Request.Delete(), DONE);
        Result refusal = createRefusal(ErrorReason.SEGMENT_NOT_FOUND);
        calls.add(new Call("other", startMicros, timeMicros + 1, SEGMENT_ID, new Request.Seal(), refusal));
        assertViolates(SealsAndDeletionsAreFinal.class, "sealed=true");
    }

    @Test
    void detectsRetentionThatSplitsAnAppend() {
        addCall(new Request.SetRetention(0, 14), describeSegment(7, 28, false));
        assertViolates(TruncationIsExact.class, "splits");
    }

    @Test
    void detectsListingOfDeletedSegment() {
        addCall(new Request.Delete(), DONE);
        addCall("other", Call.NO_SEGMENT, new Request.ListSegments(), new Result.SegmentIds(List.of(SEGMENT_ID)));
        assertViolates(NamesResolveToLiveSegments.class, "was deleted before");
    }

    @Test
    void detectsReadAboveMaxLength() {
        addCall(new Request.Read(0, 14), createData(0, 1, 2));
        assertViolates(ReadsAreContiguous.class, "more than maxLength");
    }

    @Test
    void detectsTimeLookupAboveLength() {
        addCall(new Request.FindOffset(timeMicros), new Result.Offset(42));
        addReadBack(0, 28, 1, 2);
        assertViolates(LengthsAreLinearizable.class, "at least 42");
    }

    @Test
    void detectsExpiredOffsetAndInternalErrorOfRawClient() {
        var resend = new Request.Append(WRITER_ID, openedMicros, 1, new Payload(1, LENGTH), Request.Append.ANY_OFFSET);
        addCall(Call.RAW_CLIENT_PREFIX + "node", SEGMENT_ID, resend, createRefusal(ErrorReason.SEQUENCE_EXPIRED));
        addCall(Call.RAW_CLIENT_PREFIX + "node", SEGMENT_ID, resend, new Result.Unknown("INTERNAL: defect"));
        assertViolates(ErrorsHaveCauses.class, "SEQUENCE_EXPIRED");
        assertViolates(ErrorsHaveCauses.class, "INTERNAL");
    }

    @Test
    void detectsTimeLookupThatSkipsAnAppend() {
        addCall(new Request.FindOffset(0), new Result.Offset(28));
        assertViolates(TimeLookupsSkipNothing.class, "skips");
    }

    @Test
    void detectsAnswerOfFencedOwner() {
        addCall(Call.SCENARIO_CLIENT, Call.NO_SEGMENT, new Request.InjectFault(FaultKind.ZOMBIE_PAUSE, "node"), DONE);
        addCall(Call.RAW_CLIENT_PREFIX + "node", SEGMENT_ID, new Request.Lookup("a"), describeSegment(0, 28, false));
        assertViolates(FencedOwnersAnswerNothing.class, "a fenced owner answered");
        assertViolates(FencedOwnersAnswerNothing.class, "no call that was sent during");
    }

    @ParameterizedTest
    @CsvSource({
        "c0/E1/pack/O0",
        "c0/E1/segment/7/O0-1",
        "c0/E1/log/O6",
        "c0/E1/log/O5",
        "c0/E1/journal/O3",
        "c0/E1/journal/O4",
        "c0/E1/journal/O1",
        "c0/epoch/E1"
    })
    void detectsLeakedOrMissingObject(String key) {
        addListing(List.copyOf(Sets.symmetricDifference(Set.copyOf(PERMANENT_KEYS), Set.of(key))));
        assertThat(findViolations().get(GarbageIsDeleted.class.getSimpleName())).hasSize(1);
    }

    @Test
    void detectsTheLossOfAllSealsOfAnEpoch() {
        addListing(List.copyOf(Sets.difference(Set.copyOf(PERMANENT_KEYS), Set.copyOf(SEAL_KEYS))));
        assertThat(findViolations().get(GarbageIsDeleted.class.getSimpleName())).hasSize(1);
    }

    @Test
    void detectsSlowCall() {
        calls.add(
                new Call("other", 0, 31 * SECOND_MICROS, SEGMENT_ID, new Request.GetInfo(), new Result.NotApplied("")));
        assertViolates(RequestsCompleteInBoundedTime.class, "31000 ms");
        calls.add(new Call(
                Call.SCENARIO_CLIENT,
                0,
                SECOND_MICROS / 2,
                Call.NO_SEGMENT,
                new Request.InjectFault(FaultKind.ZOOKEEPER_OUTAGE, ""),
                DONE));
        assertViolates(RequestsCompleteInBoundedTime.class, "30500 ms");
    }

    @ParameterizedTest
    @CsvSource({
        "256000000, 31, 1, true",
        "512000000, 31, 1, true",
        "512000000, 30, 31, true",
        "512000000, 30, 30, false"
    })
    void detectsSlowOrStalledSubscription(
            int deliveredBytes, long seconds, long stallSeconds, boolean expectedViolation) {
        var data = new Result.Data(0, List.of(new Fragment(1, 0, deliveredBytes)), false);
        calls.add(new Call("other", 0, seconds * SECOND_MICROS, SEGMENT_ID, new Request.Tail(0), data));
        calls.add(new Call(
                "other",
                0,
                stallSeconds * SECOND_MICROS,
                Call.NO_SEGMENT,
                new Request.AwaitDelivery(SEGMENT_ID),
                DONE));
        assertThat(findViolations().containsKey(RequestsCompleteInBoundedTime.class.getSimpleName()))
                .isEqualTo(expectedViolation);
    }

    @Test
    void detectsCorruptionErrorWithoutFault() {
        addCall(new Request.Read(0, 700), createRefusal(ErrorReason.DATA_CORRUPTED));
        assertViolates(ErrorsHaveCauses.class, "DATA_CORRUPTED");
    }

    @Test
    void correctHistoryOfAttributesHoldsAndUndoPasses() {
        addCall(new Request.ScanAttributes(), createAttributes(1, 2));
        addCall(new Request.Read(0, 700), createData(0, 1, 2));
        addCall(new Request.FollowPrefix(0, 14), createData(0, 1));
        addUnattributedCall(new Request.SetHold(SEGMENT_ID), DONE);
        addCall(new Request.Delete(), createRefusal(ErrorReason.SEGMENT_HELD));
        addUnattributedCall(new Request.ReleaseHold(SEGMENT_ID), DONE);
        addCall(new Request.Delete(), DONE);
        addCall(new Request.FollowPrefix(14, 28), createRefusal(ErrorReason.SEGMENT_NOT_FOUND));
        addUnattributedCall(
                new Request.Recover(SEGMENT_ID), new Result.Copy(createData(0, 1, 2), createAttributes(1, 2)));
        addUnattributedCall(new Request.Erase(SEGMENT_ID), DONE);
        addUnattributedCall(new Request.ListDeleted(), new Result.SegmentIds(List.of()));
        addUnattributedCall(new Request.SearchObjects(), new Result.PayloadIds(List.of(9)));
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void detectsAttributesThatDifferFromTheAppends() {
        addCall(new Request.ScanAttributes(), createAttributes(1));
        assertViolates(AttributesMatchAppends.class, "lacks an attribute");
        addAppend(3, UNKNOWN);
        addCall(new Request.ScanAttributes(), createAttributes(1, 2, 3, 4));
        assertViolates(AttributesMatchAppends.class, "no append explains attribute 4");
        addCall(new Request.Read(0, 700), createData(0, 1, 2));
        assertViolates(AttributesMatchAppends.class, "whose append the later");
    }

    @Test
    void detectsSkippedRepeatedAndWronglyRefusedPrefixDeliveries() {
        addCall(new Request.FollowPrefix(0, 14), createData(0, 1));
        assertViolates(PrefixDeliversEachByteOnce.class, "ended at offset 14");
        addCall(new Request.FollowPrefix(0, 28), createData(0, 1, 2));
        assertViolates(PrefixDeliversEachByteOnce.class, "follows offset 14");
        addCall(new Request.FollowPrefix(0, 14), createRefusal(ErrorReason.OFFSET_TRUNCATED));
        assertViolates(TruncationIsExact.class, "no request or policy");
    }

    @Test
    void detectsRemovalUnderAHoldAndRefusalWithoutOne() {
        addCall(new Request.Delete(), createRefusal(ErrorReason.SEGMENT_HELD));
        addUnattributedCall(new Request.SetHold(SEGMENT_ID), DONE);
        addCall(new Request.GetInfo(), describeSegment(0, 28, false));
        addCall(new Request.Truncate(14), describeSegment(14, 28, false));
        addUnattributedCall(new Request.Erase(SEGMENT_ID), DONE);
        assertViolates(HoldsPreventRemovals.class, "no hold explains");
        assertViolates(HoldsPreventRemovals.class, "start offset changed");
        assertViolates(HoldsPreventRemovals.class, "did not prevent");
    }

    @Test
    void detectsIncompleteUndo() {
        addCall(new Request.Delete(), DONE);
        addUnattributedCall(
                new Request.Recover(SEGMENT_ID), new Result.Copy(createData(14, 2), createAttributes(1, 2)));
        addUnattributedCall(new Request.Recover(SEGMENT_ID), new Result.SegmentIds(List.of()));
        addUnattributedCall(new Request.ListDeleted(), new Result.SegmentIds(List.of()));
        assertViolates(UndoRestoresRemovedBytes.class, "other bytes");
        assertViolates(UndoRestoresRemovedBytes.class, "other attributes");
        assertViolates(UndoRestoresRemovedBytes.class, "was not recovered");
        assertViolates(UndoRestoresRemovedBytes.class, "is not recoverable");
    }

    @Test
    void detectsRemainsOfAnErasedSegment() {
        addCall(new Request.Delete(), DONE);
        addUnattributedCall(new Request.Erase(SEGMENT_ID), DONE);
        addUnattributedCall(new Request.ListDeleted(), new Result.SegmentIds(List.of(SEGMENT_ID)));
        addUnattributedCall(new Request.SearchObjects(), new Result.PayloadIds(List.of(2)));
        assertViolates(ErasureLeavesNothing.class, "ListDeleted");
        assertViolates(ErasureLeavesNothing.class, "SearchObjects");
    }

    @Test
    void detectsSearchThatMissesStoredBytes() {
        addUnattributedCall(new Request.SetHold(SEGMENT_ID), DONE);
        addUnattributedCall(new Request.ListDeleted(), new Result.SegmentIds(List.of(SEGMENT_ID)));
        addUnattributedCall(new Request.SearchObjects(), new Result.PayloadIds(List.of()));
        assertViolates(ErasureLeavesNothing.class, "missed");
    }

    private void addUnattributedCall(Request request, Result result) {
        addCall("client", Call.NO_SEGMENT, request, result);
    }

    private static Result.Attributes createAttributes(int... payloadIds) {
        return new Result.Attributes(
                IntStream.of(payloadIds).boxed().collect(Collectors.toMap(Integer::longValue, id -> id)));
    }

    private void assertViolates(Class<? extends Guarantee> guarantee, String expectedText) {
        assertThat(findViolations().get(guarantee.getSimpleName())).anyMatch(message -> message.contains(expectedText));
    }

    private Map<String, List<String>> findViolations() {
        return CheckReport.checkCalls(calls, Duration.ofSeconds(30)).violations();
    }

    private void addAppend(int payloadId, Result result) {
        addCall(
                new Request.Append(
                        WRITER_ID, openedMicros, payloadId, new Payload(payloadId, LENGTH), Request.Append.ANY_OFFSET),
                result);
    }

    private void addReadBack(long startOffset, long length, int... payloadIds) {
        addCall(
                Call.READ_BACK_CLIENT,
                SEGMENT_ID,
                new Request.Lookup("a"),
                describeSegment(startOffset, length, false));
        addCall(
                Call.READ_BACK_CLIENT,
                SEGMENT_ID,
                new Request.Read(startOffset, 700),
                createData(startOffset, payloadIds));
    }

    private void addListing(List<String> keys) {
        addCall(Call.SCENARIO_CLIENT, Call.NO_SEGMENT, new Request.ListObjects(), new Result.Keys(keys, SEAL_KEYS));
    }

    private void addCall(Request request, Result result) {
        addCall("client", SEGMENT_ID, request, result);
    }

    private void addCall(String client, long segmentId, Request request, Result result) {
        timeMicros += 2 * SECOND_MICROS;
        calls.add(new Call(client, timeMicros - SECOND_MICROS, timeMicros, segmentId, request, result));
    }

    private static Result describeSegment(long startOffset, long length, boolean sealed) {
        return new Result.Description(SEGMENT_ID, "a", startOffset, length, sealed);
    }

    private static Result createRefusal(ErrorReason reason) {
        return new Result.Refused(reason, "");
    }

    private static Result.Data createData(long offset, int... payloadIds) {
        return new Result.Data(
                offset,
                IntStream.of(payloadIds)
                        .mapToObj(id -> new Fragment(id, 0, LENGTH))
                        .toList(),
                false);
    }

    private static Result decodeBytes(byte[] bytes) {
        var decoder = new FragmentDecoder(0);
        decoder.addBytes(0, ByteString.copyFrom(bytes, 0, 10));
        decoder.addBytes(10, ByteString.copyFrom(bytes).substring(10));
        return decoder.toResult(false);
    }
}
