package io.epochstore.harness.trace;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Everything that clients sent to one segment and got back, and the rules that apply to it. Thread-safe.
 *
 * <p>A correct segment consists of exactly the acknowledged appends. An append that stays <em>unresolved</em>, without
 * a definite outcome, is a violation too, but its bytes may be in the segment.
 */
public final class SegmentTrace {

    private final TracedSegment segment;
    private final PreloadedBytes preloadedBytes;
    private final Violations violations;

    private final AppendLog log;
    private final UnverifiableAppends unverifiable = new UnverifiableAppends();
    /** The latest state that any response has proven. */
    private SegmentState provenState;

    private long requestedStartOffset;
    private boolean deletionRequested;
    private long verifiedBytes;

    public SegmentTrace(TracedSegment segment, PreloadedBytes preloadedBytes, Violations violations) {
        this.segment = segment;
        this.preloadedBytes = preloadedBytes;
        this.violations = violations;
        log = new AppendLog(segment.preloadedLength());
        provenState = new SegmentState(0, segment.preloadedLength(), false);
    }

    public TracedSegment getSegment() {
        return segment;
    }

    /** Returns the state that the response to any request made from now on must include. */
    public synchronized SegmentState getProvenState() {
        return provenState;
    }

    /** Returns the offset below which every byte is acknowledged, and so can be compared. */
    public synchronized long getVerifiableLength() {
        return log.getEndOffset();
    }

    /** Returns an immutable view of the verifiable appends that overlap {@code [startOffset, endOffset)}. */
    public synchronized List<AcknowledgedAppend> findAppends(long startOffset, long endOffset) {
        return log.findAppends(startOffset, endOffset);
    }

    public List<AcknowledgedAppend> getAppends() {
        return findAppends(0, Long.MAX_VALUE);
    }

    /** Estimates the lowest offset that must still be readable at {@code timeMicros}. */
    public synchronized long findFirstUnexpiredOffset(long timeMicros) {
        long startOffset = getPermittedStartOffset();
        return segment.retentionMillis() == 0
                ? startOffset
                : findExpectedRange(startOffset, log.getEndOffset())
                        .findFirstOffsetAfter(timeMicros - segment.retentionMillis() * 1000);
    }

    /** Returns the total size of the reads that {@link #checkBytes} has accepted. */
    public synchronized long getVerifiedBytes() {
        return verifiedBytes;
    }

    public synchronized boolean isDeletionRequested() {
        return deletionRequested;
    }

    public synchronized boolean hasUnresolvedAppends() {
        return !unverifiable.unresolved().isEmpty();
    }

    public synchronized void recordSend(Append append) {
        unverifiable.unresolved().add(append);
    }

    /** Records the definite failure of a sent append, which must then not be in the segment. */
    public synchronized void recordRejection(Append append) {
        unverifiable.unresolved().remove(append);
    }

    public synchronized void recordAcknowledgement(AcknowledgedAppend entry) {
        unverifiable.unresolved().remove(entry.append());
        if (provenState.sealed() && entry.getEndOffset() > provenState.length()) {
            violations.add(ViolationKind.STRAY_BYTES, "%s acknowledged %s beyond %s", segment, entry, provenState);
        }
        provenState = provenState.mergeWith(new SegmentState(0, entry.getEndOffset(), false));
        NavigableMap<Long, AcknowledgedAppend> reorderBuffer = unverifiable.acknowledged();
        if (entry.offset() == log.getEndOffset()) {
            log.add(entry);
        } else if (reorderBuffer.putIfAbsent(entry.offset(), entry) != null) {
            reportOverlap(entry);
        }
        while (!reorderBuffer.isEmpty() && reorderBuffer.firstKey() <= log.getEndOffset()) {
            AcknowledgedAppend next = reorderBuffer.pollFirstEntry().getValue();
            if (next.offset() == log.getEndOffset()) {
                log.add(next);
            } else {
                reportOverlap(next);
            }
        }
    }

    /** Permits truncation up to {@code offset}. Call it before the request is sent. */
    public synchronized void recordTruncationRequest(long offset) {
        requestedStartOffset = Math.max(requestedStartOffset, offset);
    }

    /** Records an acknowledged truncation, which later responses must include. */
    public synchronized void recordTruncation(long offset) {
        provenState = provenState.mergeWith(new SegmentState(offset, 0, false));
    }

    /** Records that a subscriber has reached {@code length}, which later responses must include. */
    synchronized void recordVisibleLength(long length) {
        provenState = provenState.mergeWith(new SegmentState(0, length, false));
    }

    /** Permits "not found" responses. Call it before the request is sent. */
    public synchronized void recordDeletionRequest() {
        deletionRequested = true;
    }

    /**
     * Checks the state in a response.
     *
     * @param stateBeforeRequest the result of {@link #getProvenState} before the request was sent
     * @param timeMicros a time by which the reported truncation had certainly occurred
     */
    public synchronized void checkState(SegmentState stateBeforeRequest, SegmentState reported, long timeMicros) {
        if (!reported.mergeWith(stateBeforeRequest).equals(reported)) {
            violations.add(ViolationKind.STALE_READ, "%s reported %s after %s", segment, reported, stateBeforeRequest);
        } else if (reported.sealed() && reported.length() < provenState.length()) {
            violations.add(ViolationKind.STALE_READ, "%s reported %s, but reached %s", segment, reported, provenState);
        }
        checkStartOffset(reported.startOffset(), timeMicros);
        provenState = provenState.mergeWith(reported);
    }

    /** Checks that at {@code timeMicros} each byte below {@code startOffset} had expired or was truncated on request. */
    public synchronized void checkStartOffset(long startOffset, long timeMicros) {
        long checkedOffset = getPermittedStartOffset();
        recordTruncation(startOffset);
        if (startOffset <= checkedOffset) {
            return;
        }
        long ageMillis =
                (timeMicros - findExpectedRange(checkedOffset, startOffset).findLatestWriteMicros()) / 1000;
        if (segment.retentionMillis() == 0 || ageMillis < segment.retentionMillis()) {
            violations.add(
                    ViolationKind.EARLY_TRUNCATION,
                    "%s was truncated to offset %d, including bytes %d ms old; retentionMillis is %d",
                    segment,
                    startOffset,
                    ageMillis,
                    segment.retentionMillis());
        }
    }

    /** Checks that a read of acknowledged bytes ended exactly where it was asked to. */
    public void checkReadEnd(long requestedEndOffset, long endOffset) {
        if (endOffset != requestedEndOffset) {
            violations.add(
                    ViolationKind.STALE_READ,
                    "%s ended a read at offset %d; expected %d",
                    segment,
                    endOffset,
                    requestedEndOffset);
        }
    }

    /** Returns whether {@link #checkTimeLookup} would accept {@code offset} with the start offset that is proven now. */
    public synchronized boolean isTimeLookupValid(long timeMicros, long offset) {
        return computeSkippedMicros(timeMicros, offset) <= 0;
    }

    /** Checks that the result of a lookup of {@code timeMicros} skips no retained byte written since then. */
    public synchronized void checkTimeLookup(long timeMicros, long offset) {
        if (!isTimeLookupValid(timeMicros, offset)) {
            violations.add(
                    ViolationKind.WRONG_TIME_OFFSET,
                    "%s: offset %d skips bytes written %d ms after the requested time",
                    segment,
                    offset,
                    computeSkippedMicros(timeMicros, offset) / 1000);
        }
    }

    private long computeSkippedMicros(long timeMicros, long offset) {
        return findExpectedRange(provenState.startOffset(), offset).findLatestWriteMicros() - timeMicros;
    }

    /** Compares the remaining bytes of {@code data}, which must end at or below the verifiable length. */
    public void checkBytes(long offset, ByteBuffer data) {
        int length = data.remaining();
        checkArgument(offset + length <= getVerifiableLength(), "%s bytes at %s are not verifiable", length, offset);
        findExpectedRange(offset, offset + length)
                .findMismatch(data)
                .ifPresentOrElse(this::reportWrongByte, () -> addVerifiedBytes(length));
    }

    /**
     * Checks that {@code suffix}, the bytes from the verifiable length on, consists of acknowledged and unresolved
     * appends. No append may be in progress.
     *
     * @param complete whether {@code suffix} reaches the segment's end
     */
    public synchronized void checkSuffix(InputStream suffix, boolean complete) throws IOException {
        new SuffixMatcher(segment, getAppends(), unverifiable)
                .findStrayOffset(log.getEndOffset(), suffix, complete)
                .ifPresent(offset -> violations.add(
                        ViolationKind.STRAY_BYTES, "%s has no possible append at offset %d", segment, offset));
    }

    /** Checks the rules that hold once no append is in progress: no loss, no gap, no duplicate, and writer order. */
    public synchronized void checkCompleteness() {
        long possibleLength = log.getEndOffset();
        if (hasUnresolvedAppends()) {
            violations.add(
                    ViolationKind.REQUEST_FAILED,
                    "%s never answered %d appends",
                    segment,
                    unverifiable.unresolved().size());
            possibleLength += unverifiable.sumBytes();
        }
        if (provenState.length() > possibleLength) {
            violations.add(
                    ViolationKind.STRAY_BYTES,
                    "%s has length %d, but no append was acknowledged at offset %d",
                    segment,
                    provenState.length(),
                    log.getEndOffset());
        }
        Map<Integer, Integer> lastSequences = new HashMap<>();
        for (AcknowledgedAppend entry : getAppends()) {
            int sequence = entry.append().sequence();
            int lastSequence = lastSequences.getOrDefault(entry.append().writer(), 0);
            lastSequences.put(entry.append().writer(), sequence);
            if (sequence != lastSequence + 1) {
                ViolationKind kind = sequence == lastSequence ? ViolationKind.DUPLICATE : ViolationKind.WRITER_ORDER;
                violations.add(kind, "%s has %s after sequence %d of that writer", segment, entry, lastSequence);
            }
        }
    }

    synchronized void writeTo(DataOutput output) throws IOException {
        log.writeTo(output);
        output.writeLong(provenState.startOffset());
        output.writeLong(provenState.length());
        output.writeBoolean(provenState.sealed());
        TraceFile.writeJson(output, unverifiable);
        output.writeLong(requestedStartOffset);
        output.writeBoolean(deletionRequested);
        output.writeLong(verifiedBytes);
    }

    synchronized void readFrom(DataInput input) throws IOException {
        log.readFrom(input);
        provenState = new SegmentState(input.readLong(), input.readLong(), input.readBoolean());
        unverifiable.addAll(TraceFile.readJson(input, UnverifiableAppends.class));
        requestedStartOffset = input.readLong();
        deletionRequested = input.readBoolean();
        verifiedBytes = input.readLong();
    }

    private long getPermittedStartOffset() {
        return Math.max(provenState.startOffset(), requestedStartOffset);
    }

    private ExpectedRange findExpectedRange(long startOffset, long endOffset) {
        return new ExpectedRange(segment, preloadedBytes, startOffset, endOffset, findAppends(startOffset, endOffset));
    }

    private synchronized void addVerifiedBytes(int length) {
        verifiedBytes += length;
    }

    private void reportWrongByte(long offset) {
        Object source = offset < segment.preloadedLength() ? "its history" : findAppends(offset, offset + 1);
        violations.add(ViolationKind.WRONG_BYTES, "%s differs at offset %d from %s", segment, offset, source);
    }

    private void reportOverlap(AcknowledgedAppend entry) {
        violations.add(ViolationKind.OVERLAP, "%s acknowledged %s inside another append", segment, entry);
    }
}
