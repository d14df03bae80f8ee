package io.epochstore.harness.benchmark;

import io.epochstore.harness.store.BenchmarkStore;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples backlogs and memory at equal intervals of the load, into a CSV file that is current after each sample. */
final class SeriesRecorder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SeriesRecorder.class);
    private static final int MAX_SAMPLES = 100;
    private static final int MIN_INTERVAL_SECONDS = 5;

    private final LocalCluster cluster;
    private final ClusterRun clusterRun;
    private final BenchmarkStore store;
    private final TaskGroup tasks = new TaskGroup((task, failure) -> LOG.error("The {} failed", task, failure));

    SeriesRecorder(LocalCluster cluster, ClusterRun clusterRun, BenchmarkStore store) {
        this.cluster = cluster;
        this.clusterRun = clusterRun;
        this.store = store;
    }

    void startRecording(Interval window, Path file) {
        tasks.startTask("time series", () -> recordSeries(window, file));
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void recordSeries(Interval window, Path file) throws InterruptedException {
        int intervalSeconds = Math.max(MIN_INTERVAL_SECONDS, (int) Math.ceil(window.toSeconds() / MAX_SAMPLES));
        List<String> lines = new ArrayList<>();
        for (int seconds = 0; seconds < window.toSeconds(); seconds += intervalSeconds) {
            RunClock.sleepUntil(window.resolveTime(seconds));
            try {
                SequencedMap<String, String> columns = takeSample(window).formatColumns();
                if (lines.isEmpty()) {
                    lines.add(String.join(",", columns.keySet()));
                }
                lines.add(String.join(",", columns.values()));
                Files.write(file, lines);
            } catch (ExecutionException | IOException e) {
                LOG.warn("The sample at {} s was not written to {}", seconds, file, e);
            }
        }
    }

    private SeriesSample takeSample(Interval window) throws InterruptedException, ExecutionException {
        return new SeriesSample(
                Math.round(RunClock.toSeconds(RunClock.readMicros() - window.startMicros())),
                clusterRun.measureRetainedBytes(),
                store.listObjects(""),
                clusterRun.pollContainerReports(),
                cluster.getNodes().stream()
                        .flatMap(node -> node.measureMemory().stream())
                        .toList());
    }
}
