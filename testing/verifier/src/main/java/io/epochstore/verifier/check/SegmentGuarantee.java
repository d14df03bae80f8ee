package io.epochstore.verifier.check;

import java.util.function.Consumer;

/** A guarantee that holds for each segment by itself. */
interface SegmentGuarantee extends Guarantee {
    void checkSegment(SegmentHistory segment, Consumer<String> violations);

    @Override
    default void checkHistory(RecordedHistory history, Consumer<String> violations) {
        history.segments()
                .forEach(segment -> checkSegment(
                        segment, message -> violations.accept("segment " + segment.segmentId + ": " + message)));
    }
}
