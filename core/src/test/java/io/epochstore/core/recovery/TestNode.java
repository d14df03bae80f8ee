package io.epochstore.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.format.log.LogBatch;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation.TruncateSegment;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.SchedulerSettings;
import io.epochstore.objectstore.scheduler.StoreScheduler;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.TrackingAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A minimal owner on the production log, journal and takeover. Each log chunk holds one operation, numbered across
 * epochs; a checkpoint stores the operation count in a table descriptor. The scenario's task calls all methods.
 */
final class TestNode {
    private final TakeoverFixture fixture;
    private final SimulatedProcess process;
    private final Environment environment;
    private final Scheduler scheduler;
    private final SerialExecutor executor;
    private final ContainerStore store;
    private final Takeover takeover;
    private @Nullable Ownership ownership;

    TestNode(TakeoverFixture fixture, SimulatedProcess process) {
        this.fixture = fixture;
        this.process = process;
        environment = process.getEnvironment();
        scheduler = environment.scheduler();
        executor = scheduler.newSerialExecutor();
        // Without hedges, the tests count the requests of the protocol alone.
        var objects = new StoreScheduler(
                        fixture.store.connect(process, new TrackingAllocator()),
                        environment,
                        SchedulerSettings.DEFAULT::maxConnections,
                        Duration.ofDays(1))
                .openSession(RetryPolicy.UNLIMITED);
        store = new ContainerStore(
                objects, TakeoverFixture.CLUSTER_ID, TakeoverFixture.CONTAINER_ID, Rereader.withBackoff(environment));
        takeover = new Takeover(store, environment);
    }

    /** Returns the number of operations in {@code state}, after checking that they are consecutive. */
    static long countOperations(RecoveredState state) {
        long count = state.journal().tables().stream()
                .mapToLong(TableChunkDescriptor::sizeBytes)
                .sum();
        for (LogHeader header : state.getLogHeaders()) {
            assertThat(getOperationIndex(header)).isEqualTo(count++);
        }
        return count;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    CompletableFuture<RecoveredState> startClaim(TakeoverHint hint) {
        return scheduler.fork("claim", () -> {
            RecoveredState state = takeover.claim(process.getName(), hint);
            fixture.recordClaim(state.journal().epoch(), countOperations(state));
            ownership = new Ownership(state);

            return state;
        });
    }

    RecoveredState claim(TakeoverHint hint) {
        return fixture.scheduler.await(startClaim(hint));
    }

    void claimWithoutServing() {
        runTask(() -> takeover.claim(process.getName(), TakeoverHint.NONE));
    }

    void prefetch(TakeoverHint position) {
        runTask(() -> takeover.prefetch(position, _ -> {}));
    }

    Optional<RecoveredState> recoverReadOnly(TakeoverHint hint) {
        return fixture.scheduler.await(scheduler.fork("recover", () -> takeover.recoverReadOnly(hint)));
    }

    Optional<RecoveredState> recoverReadOnlyWithRereads() {
        return fixture.scheduler.await(
                scheduler.fork("recover", () -> takeover.recoverReadOnlyWithRereads(TakeoverHint.NONE)));
    }

    /** Starts to write {@code count} more log chunks, as fast as the window and the live log limit allow. */
    void startAppends(long count) {
        Ownership owner = getOwnership();
        executor.execute(() -> {
            owner.targetOffset += count;
            owner.fillWindow();
        });
    }

    /** Commits {@code count} log chunks, one at a time. */
    void appendSerially(int count) {
        for (int index = 0; index < count; index++) {
            CompletableFuture<Boolean> commit = getOwnership().nextCommit;
            startAppends(1);
            fixture.scheduler.await(commit);
        }
    }

    /** Appends, checkpoints and collects continuously until this node is fenced. Does not block. */
    void startLoad() {
        startAppends(Integer.MAX_VALUE);
        Ownership owner = getOwnership();
        scheduler.start(
                "maintenance",
                () -> assertThatThrownBy(() -> {
                            while (true) {
                                owner.publishCheckpoint();
                                owner.deleteGarbage();
                            }
                        })
                        .isInstanceOf(FencedException.class));
    }

    void writeJournalRecords(int count) {
        for (int index = 0; index < count; index++) {
            fixture.scheduler.await(getOwnership().journal.submit(List.of()));
        }
    }

    void publishCheckpoint() {
        runTask(getOwnership()::publishCheckpoint);
    }

    void deleteGarbage() {
        runTask(getOwnership()::deleteGarbage);
    }

    void sealOwnEpoch() {
        runTask(() -> Handoff.sealOwnEpoch(
                store, scheduler, getOwnership().journal.getState(), getHint().logOffset()));
    }

    TakeoverHint getHint() {
        Ownership owner = getOwnership();
        return new TakeoverHint(
                owner.epoch,
                owner.journal.getState().offset() + 1,
                owner.log.getNextSlot().offset());
    }

    /** Returns the committed position, with the attempt id that confirms its claim. */
    TakeoverHint getCommittedPosition() {
        Ownership owner = getOwnership();
        return new TakeoverHint(
                owner.epoch,
                owner.journal.getState().offset() + 1,
                owner.log.getCommittedOffset(),
                takeover.getAttemptId());
    }

    long getAcknowledgedCount() {
        return getOwnership().recoveredCount + getOwnership().log.getCommittedOffset();
    }

    @Nullable
    Throwable getLogFailure() {
        return getOwnership().logFailure;
    }

    private Ownership getOwnership() {
        return Objects.requireNonNull(ownership);
    }

    private void runTask(Runnable task) {
        fixture.scheduler.await(scheduler.forkAction("task", task));
    }

    private static long getOperationIndex(LogHeader header) {
        return ((TruncateSegment)
                        header.segments().getFirst().decodeOperations().getFirst())
                .startOffset();
    }

    private final class Ownership implements EpochLog.Source {
        final long epoch;
        final long recoveredCount;
        final JournalWriter journal;
        final EpochLog log;
        final List<JournalEdit> pendingEdits = new ArrayList<>();
        CompletableFuture<Boolean> nextCommit = new CompletableFuture<>();
        long targetOffset;

        @Nullable
        Throwable logFailure;

        Ownership(RecoveredState state) {
            epoch = state.journal().epoch();
            recoveredCount = countOperations(state);
            journal = new JournalWriter(store, environment, state.journal());

            log = new EpochLog(store, state.journal(), environment, executor, this);
        }

        /** Reads no fence, so that the log seals alone must stop this owner. */
        @Override
        public List<FenceKey> listFences(int bucket) {
            return List.of();
        }

        @Override
        public CompletableFuture<Void> commitInJournal(List<JournalEdit> edits) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void onCommitted(LogChunk chunk) {
            chunk.close();
            fixture.recordAcknowledgement(epoch, getOperationIndex(chunk.header()) + 1);
            nextCommit.complete(true);
            nextCommit = new CompletableFuture<>();
            fillWindow();
        }

        @Override
        public void onFailed(Throwable cause) {
            assertThat(cause).isInstanceOf(FencedException.class);
            logFailure = cause;
        }

        void fillWindow() {
            log.requestAppend();
        }

        @Override
        public @Nullable LogChunk takeChunk(LogKey slot, long committedOffset) {
            if (slot.offset() >= Math.min(targetOffset, journal.getState().logStart() + Format.MAX_LIVE_LOG_CHUNKS)) {
                return null;
            }
            var batch = new LogBatch();
            batch.add(new TruncateSegment(1, recoveredCount + slot.offset()));
            log.requestAppend();
            return batch.assembleChunk(store.clusterId(), slot, committedOffset, 0, new TrackingAllocator());
        }

        void publishCheckpoint() {
            JournalState state = journal.getState();
            var key = new TableKey(store.containerId(), epoch, state.offset());
            var table = new TableChunkDescriptor(key, 0, (int) getAcknowledgedCount(), 0, new byte[0], new byte[0]);
            pendingEdits.add(new JournalEdit.AddIntent(key));
            pendingEdits.add(new JournalEdit.ReplaceTables(
                    state.tables().stream().map(TableChunkDescriptor::key).toList(), List.of(table)));
            pendingEdits.add(new JournalEdit.AdvanceLog(epoch, log.getCommittedOffset(), 0));
            scheduler.await(journal.submit(pendingEdits));
            pendingEdits.clear();
            executor.execute(this::fillWindow);
        }

        void deleteGarbage() {
            List<GarbageRange> garbage = journal.getState().garbage();
            List<String> keys = garbage.stream()
                    .flatMap(GarbageRange::streamKeys)
                    .map(ChunkKey::format)
                    .toList();
            Lists.partition(keys, ObjectStore.MAX_DELETE_KEYS).forEach(store.objects()::delete);
            garbage.forEach(range -> pendingEdits.add(new JournalEdit.RemoveGarbage(range.firstKey(), range.count())));
        }
    }
}
