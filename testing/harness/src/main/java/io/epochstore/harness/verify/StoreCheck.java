package io.epochstore.harness.verify;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.harness.history.History;
import io.epochstore.harness.history.HistorySegment;
import io.epochstore.harness.store.BenchmarkStore;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.Workload;
import io.epochstore.objectstore.ListPage;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;

/** Finds leaked and missing objects in the store of a settled cluster. All methods block. */
public final class StoreCheck {
    private static final int CONCURRENT_REQUESTS = 32;
    /** The read-back verifies all of the run's payloads, so fsck only samples them. */
    private static final double PAYLOAD_FRACTION = 0.02;

    private static final double SAMPLED_HISTORY_CHUNKS = 2000;
    private static final double SAMPLED_HISTORY_ROWS = 2_000_000;
    private static final int MAX_EXAMPLES = 20;

    private final BenchmarkStore store;
    private final Workload workload;
    private final Violations violations;
    private final StoreListing listing;

    /** Lists the epochs that the run wrote, up to {@code finalEpochs}, which is indexed by container id. */
    public StoreCheck(BenchmarkStore store, Workload workload, List<Long> finalEpochs, Violations violations)
            throws InterruptedException, ExecutionException {
        this.store = store;
        this.workload = workload;
        this.violations = violations;
        List<String> prefixes = new ArrayList<>();
        for (int containerId = 0; containerId < finalEpochs.size(); containerId++) {
            for (long epoch = BenchmarkStore.getFirstRunEpoch(workload);
                    epoch <= finalEpochs.get(containerId);
                    epoch++) {
                prefixes.add(ChunkKey.formatEpochPrefix(containerId, epoch));
            }
        }
        Queue<ListPage.Entry> entries = new ConcurrentLinkedQueue<>();
        Tasks.runForEach(prefixes, CONCURRENT_REQUESTS, prefix -> entries.addAll(store.listObjects(prefix)));
        listing = new StoreListing(entries, store::readFooter);
    }

    /** Compares the whole store with its metadata. */
    public void checkMetadata() {
        listing.checkNoPacksRemain(violations);
        double historyChunks = (double) workload.historyChunksPerContainer() * workload.containers();
        FsckReport report = store.runFsck(new FsckOptions(
                PAYLOAD_FRACTION,
                BenchmarkStore.getFirstRunEpoch(workload),
                Math.min(1, SAMPLED_HISTORY_CHUNKS / Math.min(historyChunks, SAMPLED_HISTORY_ROWS)),
                Math.min(1, SAMPLED_HISTORY_ROWS / historyChunks)));
        violations.addAll(new Violations.Summary(
                Map.of(
                        ViolationKind.LEAKED_OBJECT, report.leakedObjects() + report.unknownObjects(),
                        ViolationKind.MISSING_OBJECT, report.missingObjects(),
                        ViolationKind.CORRUPT_METADATA,
                                report.corruptObjects() + report.gaps() + report.incompleteContainers()),
                report.problems().stream()
                        .limit(MAX_EXAMPLES)
                        .map(problem -> "fsck: " + problem)
                        .toList()));
    }

    /**
     * Compares the listing with {@code segments}, whose final states the read-back has recorded.
     *
     * @return their listed chunks
     */
    public List<ListPage.Entry> checkListedChunks(List<SegmentTrace> segments)
            throws InterruptedException, ExecutionException {
        Tasks.runForEach(segments, CONCURRENT_REQUESTS, trace -> listing.checkSegment(trace, violations));
        return segments.stream()
                .map(SegmentTrace::getSegment)
                .flatMap(listing::streamChunks)
                .toList();
    }

    /** Probes each segment's preloaded chunks on both sides of its start offset, and at a random index. */
    public void checkPreloadedChunks(List<SegmentTrace> segments, History history)
            throws InterruptedException, ExecutionException {
        List<SegmentTrace> preloaded = segments.stream()
                .filter(trace -> trace.getSegment().preloadedLength() > 0)
                .toList();
        Tasks.runForEach(preloaded, CONCURRENT_REQUESTS, trace -> {
            HistorySegment segment = history.getSegment(trace.getSegment().name());
            long firstRetained = trace.isDeletionRequested()
                    ? segment.chunkCount()
                    : Math.min(segment.chunkCount(), trace.getProvenState().startOffset() / History.CHUNK_BYTES);
            long randomIndex = new SplittableRandom(trace.getSegment().payloadSeed()).nextLong(segment.chunkCount());
            LongStream.of(firstRetained - 1, firstRetained, randomIndex)
                    .filter(index -> index >= 0 && index < segment.chunkCount())
                    .distinct()
                    .forEach(index -> checkKey(segment.getChunkKey(index), index >= firstRetained));
        });
    }

    private void checkKey(String key, boolean retained) {
        boolean exists = store.containsKey(key);
        if (exists && !retained) {
            violations.add(ViolationKind.LEAKED_OBJECT, "%s remains after its truncation", key);
        } else if (retained && !exists) {
            violations.add(ViolationKind.MISSING_OBJECT, "%s is retained, but absent", key);
        }
    }
}
