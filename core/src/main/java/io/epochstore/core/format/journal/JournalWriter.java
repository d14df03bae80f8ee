package io.epochstore.core.format.journal;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.SlotWriter;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes an epoch's journal, one record at a time. Thread-safe.
 *
 * <p>Edits submitted while a record is in flight share the next record. Callers bound that queue by waiting for their
 * results. The first failure is final, since no slot may be skipped: all pending and later submissions fail with it.
 */
public final class JournalWriter {
    private record Submission(List<JournalEdit> edits, CompletableFuture<JournalState> result) {}

    private final ContainerStore store;
    private final Environment environment;
    private final SerialExecutor executor;
    private final Consumer<JournalState> witnessRecord;
    private final JournalState firstVersion;

    private volatile JournalState state;

    /** The edits with which the next record begins. */
    private volatile List<JournalEdit> repeatedEdits = List.of();

    // Confined to the executor.
    private final List<Submission> queued = new ArrayList<>();
    private boolean writing;
    private CompletableFuture<JournalState> latestRecord;
    private @Nullable CompletableFuture<JournalState> stopped;
    private @Nullable Throwable failure;

    /** Creates the writer of the slots after {@code state}, which must be the epoch's latest durable version. */
    public JournalWriter(ContainerStore store, Environment environment, JournalState state) {
        this(store, environment, state, _ -> {});
    }

    /**
     * Creates the writer of an epoch that a node serves.
     *
     * @param witnessRecord gets each confirmed version after the first slot, and blocks until that version may take effect
     */
    public JournalWriter(
            ContainerStore store, Environment environment, JournalState state, Consumer<JournalState> witnessRecord) {
        this.witnessRecord = witnessRecord;
        this.store = store;
        this.environment = environment;
        this.executor = environment.scheduler().newSerialExecutor();
        this.firstVersion = state;
        this.latestRecord = CompletableFuture.completedFuture(state);
        this.state = state;
    }

    /** Returns the latest version that is known to be durable. */
    public JournalState getState() {
        return state;
    }

    /** Returns the version with which the epoch began. It knows the buckets of every slot that has been live since. */
    public JournalState getFirstVersion() {
        return firstVersion;
    }

    /**
     * Commits {@code attemptId} in the first slot. If the store has lost an epoch record, two contenders can each have created
     * it, so until then the owner must neither answer nor write its log: its chunk would move the log's seal above a slot that
     * the other claimant writes later.
     */
    public CompletableFuture<JournalState> confirmClaim(UUID attemptId) {
        List<JournalEdit> edits = new ArrayList<>(InheritedChunks.buildEdits(firstVersion));
        edits.addFirst(new JournalEdit.ConfirmClaim(attemptId, state.placement()));
        return submit(edits);
    }

    /** Returns a future that completes once the record in flight, if any, has committed. */
    public CompletableFuture<JournalState> whenIssuedRecordCommitted() {
        return CompletableFuture.allOf().thenComposeAsync(_ -> latestRecord, executor);
    }

    /**
     * Starts no further record, and returns the last version once the record in flight has committed. Queued and later
     * submissions complete only after {@link #resumeWriting}.
     */
    public CompletableFuture<JournalState> stopWriting() {
        var lastVersion = new CompletableFuture<JournalState>();
        executor.execute(() -> {
            stopped = lastVersion;
            writeQueued();
        });
        return lastVersion;
    }

    /** Undoes {@link #stopWriting}, whose result the caller must ignore. */
    public void resumeWriting() {
        executor.execute(() -> {
            stopped = null;
            writeQueued();
        });
    }

    /**
     * Commits {@code edits} atomically, in submission order, and returns the first durable version that contains them.
     * The result fails with {@link FencedException} if the journal is fenced.
     */
    public CompletableFuture<JournalState> submit(List<? extends JournalEdit> edits) {
        var submission = new Submission(List.copyOf(edits), new CompletableFuture<>());
        executor.execute(() -> {
            queued.add(submission);
            writeQueued();
        });
        return submission.result();
    }

    private void writeQueued() {
        if (writing) {
            return;
        }
        if (stopped != null) {
            if (failure == null) {
                stopped.complete(state);
            } else {
                stopped.completeExceptionally(failure);
            }
            return;
        }
        if (queued.isEmpty()) {
            return;
        }
        List<Submission> batch = List.copyOf(queued);
        queued.clear();
        if (failure != null) {
            failBatch(batch, failure);
            return;
        }
        writing = true;
        latestRecord = batch.getFirst().result();
        Futures.addCallback(
                environment.scheduler().fork("journal-write", () -> writeRecord(batch)),
                newState -> executor.execute(() -> completeBatch(batch, newState)),
                cause -> executor.execute(() -> failBatch(batch, cause)));
    }

    private JournalState writeRecord(List<Submission> batch) {
        List<JournalEdit> newEdits = batch.stream()
                .flatMap(submission -> submission.edits().stream())
                .toList();
        List<JournalEdit> edits = new ArrayList<>(repeatedEdits);
        edits.addAll(newEdits);
        repeatedEdits = List.of(new JournalEdit.RepeatPreviousRecord(newEdits));
        long timeMillis = store.getTimeMillis(environment.clock());
        JournalState newState = state.applyEdits(edits, timeMillis);
        JournalKey key = newState.getJournalKey(newState.offset());
        if (key.offset() > JournalState.FIRST_SLOT) {
            edits.add(JournalEdit.RepeatLiveChunks.of(newState));
        }
        byte[] content =
                JournalCodec.encode(store.clusterId(), key, new JournalRecord.Delta(edits, timeMillis), newState);
        CompletableFuture<Void> markers = JournalProgress.createMarkers(store, environment.scheduler(), newState);
        SlotWriter.writeSlot(store, key, Unpooled.wrappedBuffer(content));
        // The first record permits no acknowledgement and no deletion that a successor could contradict.
        if (key.offset() > JournalState.FIRST_SLOT) {
            Fences.throwIfFenced(store, newState.getJournalFence());
            environment.scheduler().await(markers);
            witnessRecord.accept(newState);
        }
        return newState;
    }

    private void completeBatch(List<Submission> batch, JournalState newState) {
        state = newState;
        writing = false;
        batch.forEach(submission -> submission.result().complete(newState));
        writeQueued();
    }

    private void failBatch(List<Submission> batch, Throwable cause) {
        failure = cause;
        writing = false;
        batch.forEach(submission -> submission.result().completeExceptionally(cause));
        writeQueued();
    }
}
