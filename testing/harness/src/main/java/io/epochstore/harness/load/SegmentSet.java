package io.epochstore.harness.load;

import static java.util.Objects.requireNonNull;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.TracedSegment;
import io.epochstore.harness.workload.Seeds;
import io.epochstore.harness.workload.Workload;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The current segment at each index of a shard, and the traces of all segments that it has had. Thread-safe. */
final class SegmentSet {
    private static final int CONCURRENT_CREATIONS = 2000;
    private static final int MAX_DRAWS = 1000;

    private final LoadContext context;
    private final IntFunction<EpochstoreClient> clientByIndex;
    private final WriterClients writerClients;
    private final TailReaders tailReaders;
    private final List<Integer> indexes;
    private final AtomicReferenceArray<LoadSegment> segments;
    private final Queue<SegmentTrace> traces = new ConcurrentLinkedQueue<>();

    SegmentSet(
            LoadContext context,
            IntFunction<EpochstoreClient> clientByIndex,
            WriterClients writerClients,
            TailReaders tailReaders) {
        this.context = context;
        this.clientByIndex = clientByIndex;
        this.writerClients = writerClients;
        this.tailReaders = tailReaders;
        segments = new AtomicReferenceArray<>(context.workload().segments());
        indexes = IntStream.range(0, segments.length())
                .filter(context.shard()::contains)
                .boxed()
                .toList();
    }

    /** Creates the initial segments, and opens their writers and subscriptions. */
    void openSegments() throws InterruptedException, ExecutionException {
        Tasks.runForEach(
                indexes,
                CONCURRENT_CREATIONS,
                index -> openSegment(index, context.plan().getNames().get(index)));
    }

    /** Opens the segment called {@code name}, and then directs the appends of {@code index} to it. */
    void openSegment(int index, String name) throws InterruptedException, ExecutionException {
        EpochstoreClient client = clientByIndex.apply(index);
        long retentionMillis = context.plan().getRetentionMillis(index);
        TracedSegment traced = new TracedSegment(
                name,
                createOrFindSegment(client, name, new RetentionPolicy(retentionMillis, 0)),
                Seeds.deriveSeed(context.workload().seed(), name),
                context.preloadedBytes().findLength(name).orElse(0),
                retentionMillis,
                context.workload().payloadFile());
        SegmentTrace trace = new SegmentTrace(traced, context.preloadedBytes(), context.violations());
        traces.add(trace);
        LoadSegment segment = new LoadSegment(context, client, writerClients, index, trace);
        segment.addWriters(listWriterNumbers(index));
        tailReaders.followSegment(segment, context.plan().getRole(index).tailed());
        segments.set(index, segment);
    }

    LoadSegment getSegment(int index) {
        return requireNonNull(segments.get(index));
    }

    Stream<LoadSegment> streamSegments() {
        return indexes.stream().map(this::getSegment);
    }

    LoadSegment drawSegment(RandomGenerator random) {
        return getSegment(indexes.get(random.nextInt(indexes.size())));
    }

    /** Returns a lazy, bounded sequence of uniform draws, from which a caller takes the first that qualifies. */
    Stream<LoadSegment> drawSegments(RandomGenerator random) {
        return Stream.generate(() -> drawSegment(random)).limit(MAX_DRAWS);
    }

    List<SegmentTrace> getTraces() {
        return List.copyOf(traces);
    }

    private long createOrFindSegment(EpochstoreClient client, String name, RetentionPolicy retention)
            throws InterruptedException, ExecutionException {
        if (context.preloadedBytes().findLength(name).isEmpty()) {
            return client.createSegment(name, retention).get().segmentId();
        }
        long segmentId = client.getSegmentInfo(name).get().segmentId();
        client.setRetention(segmentId, retention).get();
        return segmentId;
    }

    /** Assigns writers round-robin. With fewer writers than segments, a writer id appends to several segments. */
    private List<Integer> listWriterNumbers(int index) {
        Workload workload = context.workload();
        return IntStream.iterate(
                        index % workload.writers(),
                        number -> number < workload.writers(),
                        number -> number + workload.segments())
                .boxed()
                .toList();
    }
}
