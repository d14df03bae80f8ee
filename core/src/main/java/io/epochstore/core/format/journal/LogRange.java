package io.epochstore.core.format.journal;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.LogKey;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The log slots of {@code epoch} from {@code startOffset} up to, but excluding, {@code endOffset}. Never empty. */
public record LogRange(long epoch, long startOffset, long endOffset) {
    public LogRange {
        checkArgument(
                startOffset >= 0 && startOffset < endOffset, "invalid log range [%s, %s)", startOffset, endOffset);
    }

    public boolean contains(LogKey key) {
        return key.epoch() == epoch && key.offset() >= startOffset && key.offset() < endOffset;
    }

    public Stream<LogKey> streamKeys(int containerId) {
        return LongStream.range(startOffset, endOffset).mapToObj(offset -> new LogKey(containerId, epoch, offset));
    }
}
