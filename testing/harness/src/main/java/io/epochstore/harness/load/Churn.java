package io.epochstore.harness.load;

import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.Interval;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Replaces segments and writers at the workload's rates. */
final class Churn {
    private final LoadContext context;
    private final SegmentSet segments;
    private final AtomicInteger replacementCount = new AtomicInteger();
    private final AtomicInteger nextWriterNumber;

    Churn(LoadContext context, SegmentSet segments) {
        this.context = context;
        this.segments = segments;
        nextWriterNumber = new AtomicInteger(context.workload().writers());
    }

    void startTasks(TaskGroup tasks, Interval window) {
        RandomGenerator segmentRandom = context.createRandom("segment churn");
        RandomGenerator writerRandom = context.createRandom("writer churn");
        double segmentRate = context.divideRate(context.workload().segmentChurnPerSecond());
        double writerRate = context.divideRate(context.workload().writerChurnPerSecond());
        tasks.startAtRate("segment churn", window, segmentRate, _ -> planSegmentReplacement(segmentRandom));
        tasks.startAtRate("writer churn", window, writerRate, _ -> planWriterReplacement(writerRandom));
    }

    private TaskGroup.Task planSegmentReplacement(RandomGenerator random) {
        Optional<LoadSegment> reserved = segments.drawSegments(random)
                .filter(segment -> !segment.isExempt() && segment.tryReserveDeletion())
                .findFirst();
        int number = replacementCount.incrementAndGet();
        return () -> {
            if (reserved.isPresent()) {
                // The replacement is opened first, so that no scheduled append waits for its creation.
                int index = reserved.get().getIndex();
                segments.openSegment(index, context.plan().createReplacementName(index, number));
                reserved.get().sealAndDelete();
            }
        };
    }

    private TaskGroup.Task planWriterReplacement(RandomGenerator random) {
        LoadSegment segment = segments.drawSegment(random);
        int number = nextWriterNumber.getAndIncrement();
        return () -> segment.runUnlessDeleted(() -> segment.replaceWriter(number));
    }
}
