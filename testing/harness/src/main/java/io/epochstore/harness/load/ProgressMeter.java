package io.epochstore.harness.load;

import io.epochstore.harness.trace.AcknowledgedAppend;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** Counts acknowledgements for live output. The report is computed from the trace instead. Thread-safe. */
final class ProgressMeter {
    private final LongAdder sizeBytes = new LongAdder();
    private final Recorder latencyMicros = new Recorder(2);

    void recordAcknowledgement(AcknowledgedAppend entry) {
        sizeBytes.add(entry.append().length());
        latencyMicros.recordValue(entry.acknowledgedMicros() - entry.append().scheduledMicros());
    }

    LoadProgress takeSnapshot(long violationCount) {
        double p99Millis = latencyMicros.getIntervalHistogram().getValueAtPercentile(99) / 1000.0;
        return new LoadProgress(sizeBytes.sumThenReset(), p99Millis, violationCount);
    }
}
