package io.epochstore.harness.store;

import io.epochstore.harness.history.History;
import io.epochstore.harness.trace.PreloadedBytes;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Presents a preloaded {@link History} to the checker. Immutable. */
public final class HistoryBytes implements PreloadedBytes {
    private final History history;
    private final Set<String> segmentNames;

    private HistoryBytes(History history) {
        this.history = history;
        this.segmentNames = Set.copyOf(history.getPlan().segmentNames());
    }

    public static PreloadedBytes of(Optional<History> history) {
        return history.<PreloadedBytes>map(HistoryBytes::new).orElse(PreloadedBytes.NONE);
    }

    @Override
    public OptionalLong findLength(String segmentName) {
        return segmentNames.contains(segmentName)
                ? OptionalLong.of(history.getSegment(segmentName).length())
                : OptionalLong.empty();
    }

    @Override
    public byte[] readBytes(String segmentName, long offset, int length) {
        return history.getSegment(segmentName).readBytes(offset, length);
    }

    @Override
    public long getCommitTimeMillis(String segmentName, long offset) {
        return history.getSegment(segmentName).getCommitTimeMillis(offset);
    }

    @Override
    public long findOffset(String segmentName, long timeMillis) {
        return history.getSegment(segmentName).findOffset(timeMillis);
    }
}
