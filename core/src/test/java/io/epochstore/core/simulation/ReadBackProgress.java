package io.epochstore.core.simulation;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochstore.core.api.Container;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The segments for which each step of a read-back has completed. A renewal fails the running queries, and a low journal limit
 * can cause one more often than all segments can be read. A retry therefore continues after a renewal, and otherwise restarts.
 */
final class ReadBackProgress {
    private final SetMultimap<String, Long> completedIdsByStep = HashMultimap.create();
    private @Nullable Container container;
    private long epoch;

    void beginAttempt(Container attemptContainer) {
        long attemptEpoch = attemptContainer.getStatus().epoch();
        if (!attemptContainer.equals(container) || attemptEpoch == epoch) {
            completedIdsByStep.clear();
        }
        container = attemptContainer;
        epoch = attemptEpoch;
    }

    /** Calls {@code action} for each of {@code segmentIds} for which {@code step} has not completed. */
    void runRemaining(String step, Set<Long> segmentIds, LongConsumer action) {
        for (long segmentId : segmentIds) {
            if (!completedIdsByStep.containsEntry(step, segmentId)) {
                action.accept(segmentId);
                completedIdsByStep.put(step, segmentId);
            }
        }
    }
}
