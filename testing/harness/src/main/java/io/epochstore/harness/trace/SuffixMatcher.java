package io.epochstore.harness.trace;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Identifies the bytes above a segment's verifiable length by their content, since the offset of an append with an
 * unknown outcome was never reported. An instance serves one pass over those bytes. Not thread-safe.
 */
final class SuffixMatcher {
    private final TracedSegment segment;
    private final Map<Long, Append> knownByOffset = new HashMap<>();
    private final Map<Long, Append> identifiedByOffset;
    private final Table<Integer, Integer, Append> unresolvedByWriterAndSequence = HashBasedTable.create();
    private final Map<Integer, Integer> lastSequences = new HashMap<>();

    /** Creates a matcher of the bytes that follow {@code verifiable}. It adds the appends that it finds to {@code candidates}. */
    SuffixMatcher(TracedSegment segment, List<AcknowledgedAppend> verifiable, UnverifiableAppends candidates) {
        this.segment = segment;
        this.identifiedByOffset = candidates.identified();
        verifiable.forEach(entry ->
                lastSequences.put(entry.append().writer(), entry.append().sequence()));
        knownByOffset.putAll(identifiedByOffset);
        candidates.acknowledged().values().forEach(entry -> knownByOffset.put(entry.offset(), entry.append()));
        candidates
                .unresolved()
                .forEach(append -> unresolvedByWriterAndSequence.put(append.writer(), append.sequence(), append));
    }

    /**
     * Returns the first offset of {@code suffix} that does not hold the next append of a writer, or that holds
     * another append than the one acknowledged or identified there.
     *
     * @param complete whether {@code suffix} reaches the segment's end, and so must end with a whole append
     */
    OptionalLong findStrayOffset(long startOffset, InputStream suffix, boolean complete) throws IOException {
        InputStream input = new BufferedInputStream(suffix);
        long offset = startOffset;
        while (peekBytes(input, 1).length > 0) {
            int matchedLength = matchAppend(offset, input, complete);
            if (matchedLength == 0) {
                return OptionalLong.of(offset);
            }
            input.skipNBytes(matchedLength);
            offset += matchedLength;
        }
        long endOffset = offset;
        return knownByOffset.keySet().stream()
                .mapToLong(Long::longValue)
                .filter(skippedOffset -> skippedOffset < endOffset)
                .min();
    }

    /** Records the append with which {@code input} starts, and returns the number of its bytes there, or 0. */
    private int matchAppend(long offset, InputStream input, boolean complete) throws IOException {
        for (Append append : takeCandidates(offset)) {
            byte[] payload = segment.createPayload(append);
            byte[] actual = peekBytes(input, payload.length);
            if (Arrays.equals(actual, payload)) {
                lastSequences.put(append.writer(), append.sequence());
                identifiedByOffset.put(offset, append);
                return actual.length;
            }
            if (!complete && Arrays.equals(actual, Arrays.copyOf(payload, actual.length))) {
                return actual.length;
            }
        }
        return 0;
    }

    private List<Append> takeCandidates(long offset) {
        Append known = knownByOffset.remove(offset);
        if (known != null) {
            return known.sequence() == getNextSequence(known.writer()) ? List.of(known) : List.of();
        }
        return unresolvedByWriterAndSequence.rowKeySet().stream()
                .flatMap(
                        writer -> Stream.ofNullable(unresolvedByWriterAndSequence.get(writer, getNextSequence(writer))))
                .toList();
    }

    private int getNextSequence(int writer) {
        return lastSequences.getOrDefault(writer, 0) + 1;
    }

    private static byte[] peekBytes(InputStream input, int length) throws IOException {
        input.mark(length);
        byte[] bytes = input.readNBytes(length);
        input.reset();
        return bytes;
    }
}
