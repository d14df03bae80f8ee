package io.epochstore.harness.trace;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Everything that clients sent to one segment and got back, and the rules that apply to it. Thread-safe.
 *
 * <p>A correct segment consists of exactly the acknowledged appends. An append that stays <em>unresolved</em>, without
 * a definite outcome, is a violation too, but its bytes may be in the segment.
 */
public final class SegmentTrace {
    private static final int COMPARISON_BLOCK_BYTES = 64 * 1024;

    /** Commit times come from the store's {@code Date} header, which has a resolution of one second. */
    private static final long COMMIT_TIME_ERROR_MICROS = 2_000_000;

    /** The appends that may be above the verifiable length, as a trace file stores them. */
    private record Suffix(
            List<AcknowledgedAppend> acknowledged, List<Append> unresolved, Map<Long, Append> identified) {}

    private final TracedSegment segment;
    private final PreloadedBytes preloadedBytes;
    private final Violations violations;

    private final AppendLog log;
    /** Acknowledgements that arrived before those of lower offsets. */
    private final NavigableMap<Long, AcknowledgedAppend> reorderBuffer = new TreeMap<>();
    /** The latest state that any response has proven. */
    private SegmentState provenState;

    /** By offset, the appends that a reader saw above the verifiable length. Every other reader must see the same. */
    private final Map<Long, Append> identifiedAppends = new HashMap<>();

    private final Set<Append> unresolvedAppends = new HashSet<>();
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

    /** Estimates, by bisection, the lowest offset that must still be readable at {@code timeMicros}. */
    public synchronized long findFirstUnexpiredOffset(long timeMicros) {
        long low = Math.max(provenState.startOffset(), requestedStartOffset);
        long high = segment.retentionMillis() == 0 ? low : log.getEndOffset();
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (findLatestWriteMicros(middle, middle + 1) + segment.retentionMillis() * 1000 > timeMicros) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns the total size of the reads that {@link #checkBytes} has accepted. */
    public synchronized long getVerifiedBytes() {
        return verifiedBytes;
    }

    public synchronized boolean isDeletionRequested() {
        return deletionRequested;
    }

    public synchronized boolean hasUnresolvedAppends() {
        return !unresolvedAppends.isEmpty();
    }

    public synchronized void recordSend(Append append) {
        unresolvedAppends.add(append);
    }

    /** Records the definite failure of a sent append, which must then not be in the segment. */
    public synchronized void recordRejection(Append append) {
        unresolvedAppends.remove(append);
    }

    public synchronized void recordAcknowledgement(AcknowledgedAppend entry) {
        unresolvedAppends.remove(entry.append());
        if (provenState.sealed() && entry.getEndOffset() > provenState.length()) {
            violations.add(ViolationKind.STRAY_BYTES, "%s acknowledged %s beyond %s", segment, entry, provenState);
        }
        provenState = provenState.mergeWith(new SegmentState(0, entry.getEndOffset(), false));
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
        long checkedOffset = Math.max(provenState.startOffset(), requestedStartOffset);
        recordTruncation(startOffset);
        if (startOffset <= checkedOffset) {
            return;
        }
        long ageMillis = (timeMicros - findLatestWriteMicros(checkedOffset, startOffset)) / 1000;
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
        return computeSkippedMicros(timeMicros, offset) <= COMMIT_TIME_ERROR_MICROS;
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
        return findLatestWriteMicros(provenState.startOffset(), offset) - timeMicros;
    }

    /** Compares the remaining bytes of {@code data}, which must end at or below the verifiable length. */
    public void checkBytes(long offset, ByteBuffer data) {
        int length = data.remaining();
        checkArgument(offset + length <= getVerifiableLength(), "%s bytes at %s are not verifiable", length, offset);
        byte[] expected = new byte[Math.min(length, COMPARISON_BLOCK_BYTES)];
        for (int position = 0; position < length; position += expected.length) {
            int blockLength = Math.min(expected.length, length - position);
            fillExpectedBytes(offset + position, expected, blockLength);
            int mismatchIndex = data.slice(data.position() + position, blockLength)
                    .mismatch(ByteBuffer.wrap(expected, 0, blockLength));
            if (mismatchIndex >= 0) {
                long wrongOffset = offset + position + mismatchIndex;
                violations.add(
                        ViolationKind.WRONG_BYTES,
                        "%s differs at offset %d from %s",
                        segment,
                        wrongOffset,
                        wrongOffset < segment.preloadedLength()
                                ? "its history"
                                : findAppends(wrongOffset, wrongOffset + 1));
                return;
            }
        }
        synchronized (this) {
            verifiedBytes += length;
        }
    }

    /**
     * Checks that {@code suffix}, the bytes from the verifiable length on, consists of acknowledged and unresolved
     * appends. No append may be in progress.
     *
     * @param complete whether {@code suffix} reaches the segment's end
     */
    public synchronized void checkSuffix(InputStream suffix, boolean complete) throws IOException {
        new SuffixMatcher(segment, getAppends(), reorderBuffer.values(), unresolvedAppends, identifiedAppends)
                .findStrayOffset(log.getEndOffset(), suffix, complete)
                .ifPresent(offset -> violations.add(
                        ViolationKind.STRAY_BYTES, "%s has no possible append at offset %d", segment, offset));
    }

    /** Checks the rules that hold once no append is in progress: no loss, no gap, no duplicate, and writer order. */
    public synchronized void checkCompleteness() {
        long possibleLength = log.getEndOffset();
        if (hasUnresolvedAppends()) {
            violations.add(
                    ViolationKind.REQUEST_FAILED, "%s never answered %d appends", segment, unresolvedAppends.size());
            possibleLength += Stream.concat(
                            unresolvedAppends.stream(),
                            reorderBuffer.values().stream().map(AcknowledgedAppend::append))
                    .mapToLong(Append::length)
                    .sum();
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
        TraceFile.writeJson(
                output,
                new Suffix(List.copyOf(reorderBuffer.values()), List.copyOf(unresolvedAppends), identifiedAppends));
        output.writeLong(requestedStartOffset);
        output.writeBoolean(deletionRequested);
        output.writeLong(verifiedBytes);
    }

    synchronized void readFrom(DataInput input) throws IOException {
        log.readFrom(input);
        provenState = new SegmentState(input.readLong(), input.readLong(), input.readBoolean());
        Suffix suffix = TraceFile.readJson(input, Suffix.class);
        suffix.acknowledged().forEach(entry -> reorderBuffer.put(entry.offset(), entry));
        unresolvedAppends.addAll(suffix.unresolved());
        identifiedAppends.putAll(suffix.identified());
        requestedStartOffset = input.readLong();
        deletionRequested = input.readBoolean();
        verifiedBytes = input.readLong();
    }

    /** Returns a lower bound on the commit time of the newest byte in the range, or 0 if none is known. */
    private long findLatestWriteMicros(long startOffset, long endOffset) {
        long preloadedEnd = Math.min(endOffset, segment.preloadedLength());
        long latestMicros = startOffset < preloadedEnd
                ? preloadedBytes.getCommitTimeMillis(segment.name(), preloadedEnd - 1) * 1000
                : 0;
        for (AcknowledgedAppend entry : findAppends(startOffset, endOffset)) {
            latestMicros = Math.max(latestMicros, entry.append().scheduledMicros());
        }
        return latestMicros;
    }

    private void fillExpectedBytes(long offset, byte[] target, int length) {
        int preloadedCount = Math.clamp(segment.preloadedLength() - offset, 0, length);
        if (preloadedCount > 0) {
            System.arraycopy(
                    preloadedBytes.readBytes(segment.name(), offset, preloadedCount), 0, target, 0, preloadedCount);
        }
        for (AcknowledgedAppend entry : findAppends(offset, offset + length)) {
            long start = Math.max(offset, entry.offset());
            long end = Math.min(offset + length, entry.getEndOffset());
            segment.fillPayload(entry.append(), (int) (start - entry.offset()), target, (int) (start - offset), (int)
                    (end - start));
        }
    }

    private void reportOverlap(AcknowledgedAppend entry) {
        violations.add(ViolationKind.OVERLAP, "%s acknowledged %s inside another append", segment, entry);
    }
}
