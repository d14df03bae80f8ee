package io.epochstore.harness.trace;

import static java.util.Comparator.comparingInt;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Identifies the bytes above a segment's verifiable length by their content, since the offset of an append with an
 * unknown outcome was never reported. An instance serves one pass over those bytes. Not thread-safe.
 */
final class SuffixMatcher {
    private final TracedSegment segment;
    private final Map<Long, Append> acknowledgedByOffset = new HashMap<>();
    private final Map<Integer, Deque<Append>> unresolvedByWriter = new HashMap<>();

    SuffixMatcher(TracedSegment segment, Collection<AcknowledgedAppend> acknowledged, Collection<Append> unresolved) {
        this.segment = segment;
        acknowledged.forEach(entry -> acknowledgedByOffset.put(entry.offset(), entry.append()));
        unresolved.stream()
                .sorted(comparingInt(Append::sequence))
                .forEach(append -> unresolvedByWriter
                        .computeIfAbsent(append.writer(), _ -> new ArrayDeque<>())
                        .add(append));
    }

    /**
     * Returns the first offset of {@code suffix} that holds neither the append acknowledged there nor the next
     * unresolved append of a writer.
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
        return acknowledgedByOffset.keySet().stream()
                .mapToLong(Long::longValue)
                .filter(skippedOffset -> skippedOffset < endOffset)
                .min();
    }

    /** Removes the append with which {@code input} starts, and returns the number of its bytes there, or 0. */
    private int matchAppend(long offset, InputStream input, boolean complete) throws IOException {
        Append acknowledged = acknowledgedByOffset.remove(offset);
        Collection<Deque<Append>> candidates =
                acknowledged == null ? unresolvedByWriter.values() : List.of(new ArrayDeque<>(List.of(acknowledged)));
        for (Deque<Append> appends : candidates) {
            if (appends.isEmpty()) {
                continue;
            }
            byte[] payload = segment.createPayload(appends.getFirst());
            byte[] actual = peekBytes(input, payload.length);
            if (Arrays.equals(actual, complete ? payload : Arrays.copyOf(payload, actual.length))) {
                appends.removeFirst();
                return actual.length;
            }
        }
        return 0;
    }

    private static byte[] peekBytes(InputStream input, int length) throws IOException {
        input.mark(length);
        byte[] bytes = input.readNBytes(length);
        input.reset();
        return bytes;
    }
}
