package io.epochstore.harness.load;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentWriter;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.verify.VerifyingReader;
import io.epochstore.protocol.v1.ErrorReason;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.StampedLock;
import java.util.random.RandomGenerator;

/** One segment under load, with its writers. Thread-safe. */
final class LoadSegment {
    private final LoadContext context;
    private final EpochstoreClient client;
    private final WriterClients writerClients;
    private final int index;
    private final SegmentTrace trace;
    private final VerifyingReader reader;
    private final List<LoadWriter> writers = new CopyOnWriteArrayList<>();
    /** Shared by procedures that need the segment to exist; taken exclusively, and for ever, to delete it. */
    private final StampedLock deletionLock = new StampedLock();

    private volatile boolean sealRequested;

    LoadSegment(
            LoadContext context, EpochstoreClient client, WriterClients writerClients, int index, SegmentTrace trace) {
        this.context = context;
        this.client = client;
        this.writerClients = writerClients;
        this.index = index;
        this.trace = trace;
        this.reader = new VerifyingReader(client, trace);
    }

    int getIndex() {
        return index;
    }

    EpochstoreClient getClient() {
        return client;
    }

    EpochstoreClient getClient(LoadWriter writer) {
        return writerClients.getClient(index, writer.getNumber());
    }

    SegmentTrace getTrace() {
        return trace;
    }

    VerifyingReader getReader() {
        return reader;
    }

    List<LoadWriter> getWriters() {
        return List.copyOf(writers);
    }

    boolean isExempt() {
        return context.plan().getRole(index).exempt();
    }

    /** Returns the microseconds for which the client's backpressure has blocked the caller. */
    long submitAppend(int length, long scheduledMicros, RandomGenerator random) {
        return writers.get(random.nextInt(writers.size())).submitAppend(length, scheduledMicros);
    }

    void addWriters(List<Integer> numbers) throws InterruptedException, ExecutionException {
        writers.addAll(openWriters(numbers));
    }

    /** Opens writer {@code number}, and abandons an existing writer without closing it. */
    void replaceWriter(int number) throws InterruptedException, ExecutionException {
        writers.set(number % writers.size(), openWriters(List.of(number)).getFirst());
    }

    void truncateToLength() throws InterruptedException, ExecutionException {
        long length = trace.getProvenState().length();
        trace.recordTruncationRequest(length);
        measureRemoval(() -> reader.checkResponse(id -> client.truncateSegment(id, length)));
        trace.recordTruncation(length);
    }

    /** Runs {@code task} while deletion is excluded. Does nothing if the segment is already reserved for deletion. */
    void runUnlessDeleted(TaskGroup.Task task) throws InterruptedException, ExecutionException {
        long stamp = deletionLock.tryReadLock();
        if (stamp != 0) {
            try {
                task.run();
            } finally {
                deletionLock.unlockRead(stamp);
            }
        }
    }

    /** Returns whether the caller has obtained the right to call {@link #sealAndDelete}. */
    boolean tryReserveDeletion() {
        return deletionLock.tryWriteLock() != 0;
    }

    /** Seals the segment while its last appends are in flight, reads the run's bytes back, and deletes it. */
    void sealAndDelete() throws InterruptedException, ExecutionException {
        sealRequested = true;
        reader.checkResponse(client::sealSegment);
        Tasks.waitUntil(LoadGenerator.DRAIN_TIMEOUT, () -> !trace.hasUnresolvedAppends());
        reader.checkRange(trace.getSegment().preloadedLength(), trace.getVerifiableLength());
        trace.recordDeletionRequest();
        measureRemoval(() -> client.deleteSegment(trace.getSegment().id()).get());
    }

    private void measureRemoval(TaskGroup.Task request) throws InterruptedException, ExecutionException {
        long startMicros = RunClock.readMicros();
        request.run();
        context.maxRemovalMicros().accumulate(RunClock.readMicros() - startMicros);
    }

    private List<LoadWriter> openWriters(List<Integer> numbers) throws InterruptedException, ExecutionException {
        List<CompletableFuture<SegmentWriter>> requests = numbers.stream()
                .map(number -> writerClients
                        .getClient(index, number)
                        .openWriter(
                                trace.getSegment().id(),
                                new UUID(context.workload().seed(), number)))
                .toList();
        List<LoadWriter> opened = new ArrayList<>();
        for (int position = 0; position < numbers.size(); position++) {
            opened.add(new LoadWriter(
                    context,
                    trace,
                    this::onAppendFailed,
                    numbers.get(position),
                    requests.get(position).get()));
        }
        return opened;
    }

    private void onAppendFailed(Throwable error) {
        boolean expected = (sealRequested && VerifyingReader.isRefusal(error, ErrorReason.SEGMENT_SEALED))
                || reader.isExpectedDeletion(error);
        if (!expected) {
            context.violations().addFailure("append to " + trace.getSegment(), error);
        }
    }
}
