package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.layout.UploadAbandonedException;
import io.epochstore.core.format.table.MergePlan;
import io.epochstore.core.format.table.TableRewrite;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.core.write.checkpoint.TableMerger.MergeResult;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of the tables. Confined to the epoch's executor; each publication runs as a task.
 *
 * <p>A publication applies the waiting checkpoints and then the waiting transactions, writes their rows, and
 * commits one journal record. Table merges are published between publications, so the tables that a publication reads
 * cannot be collected while it runs. A publication that needs a damaged table chunk waits for it, and merges avoid it.
 */
public final class Publisher implements AutoCloseable {
    private final EpochContext context;
    private final TableStore tableStore;
    private final VersionSet versions;
    private final TableWriteBudget tableBudget;
    private final TableMerger merger;
    private final RewriteQueue rewrites;
    private final Duration maxDelay;
    private final OneShotTimer timer;
    private final OneShotTimer damagePollTimer;
    private Batch waiting = new Batch();
    private boolean publishing;
    private boolean merging;
    private @Nullable MergeResult unpublishedMerge;
    private boolean closed;

    /** A table key whose intent the previous publication recorded, which saves one journal record for each. */
    private @Nullable TableKey reservedTableKey;

    /** The failure for whose object the running publication waits. */
    private volatile @Nullable CorruptObjectException publicationFailure;

    /** The input of one publication. */
    private static final class Batch {
        final List<UploadedCheckpoint> checkpoints = new ArrayList<>();
        final List<Consumer<Transaction>> transactions = new ArrayList<>();
        final CompletableFuture<Void> durable = new CompletableFuture<>();
        boolean due;
        boolean hasBacklog;
    }

    public Publisher(
            EpochContext context,
            TableStore tableStore,
            VersionSet versions,
            TableWriteBudget tableBudget,
            Duration maxDelay) {
        this.context = context;
        this.tableStore = tableStore;
        this.versions = versions;
        this.tableBudget = tableBudget;
        this.merger = new TableMerger(context, tableStore, versions, tableBudget);
        this.rewrites = new RewriteQueue(tableStore, context.damage());
        this.maxDelay = maxDelay;
        this.timer = new OneShotTimer(context.executor(), this::publishNow);
        this.damagePollTimer = new OneShotTimer(context.executor(), this::startDueWork);
    }

    /** Runs {@code body} in a publication, and returns its result when its changes are durable. Thread-safe. */
    public <T> CompletableFuture<T> submitTransaction(Urgency urgency, Function<Transaction, T> body) {
        var result = new CompletableFuture<T>();
        context.executor().execute(() -> {
            // A repeated publication runs the body again, and the last result counts.
            var value = new AtomicReference<T>();
            waiting.transactions.add(transaction -> value.set(body.apply(transaction)));
            Futures.addListener(waiting.durable, () -> result.complete(value.get()));
            if (urgency == Urgency.IMMEDIATE) {
                publishNow();
            } else if (!closed) {
                timer.startIfIdle(maxDelay);
                if (urgency == Urgency.BACKLOG) {
                    waiting.hasBacklog = true;
                    startDueWork();
                }
            }
        });
        return result;
    }

    CompletableFuture<Void> submitCheckpoint(UploadedCheckpoint checkpoint) {
        Batch batch = waiting;
        batch.checkpoints.add(checkpoint);
        publishNow();
        return batch.durable;
    }

    /** Returns a future that completes when the remaining merges of {@code rewrite} are durable. Thread-safe. */
    public CompletableFuture<Void> rewriteTables(TableRewrite rewrite) {
        var result = new CompletableFuture<Void>();
        context.executor().execute(() -> {
            rewrites.addRequest(rewrite, result);
            startDueWork();
        });
        return result;
    }

    /** Publishes whatever waits, and starts a table merge if one is due. */
    public void publishNow() {
        waiting.due = !waiting.checkpoints.isEmpty() || !waiting.transactions.isEmpty();
        startDueWork();
    }

    /** Returns the failure of a table chunk without which nothing can be published. Thread-safe. */
    public Optional<CorruptObjectException> findBlockingDamage() {
        List<TableChunkDescriptor> tables = versions.getCurrent().journal().tables();
        return tableStore.isLevel0Full(tables) && planMerge(tables).isEmpty()
                ? findDamagedTable(tables)
                : Optional.ofNullable(publicationFailure)
                        // Unlike the publication's, the recorded failure does not include the result of an old listing.
                        .map(failure -> ChunkKey.parse(failure.getKey())
                                .flatMap(context.damage()::findFailure)
                                .orElse(failure));
    }

    private Optional<CorruptObjectException> findDamagedTable(List<TableChunkDescriptor> tables) {
        return tables.stream()
                .flatMap(table -> context.damage().findFailure(table.key()).stream())
                .findFirst();
    }

    private Optional<MergePlan> planMerge(List<TableChunkDescriptor> tables) {
        return tableStore.planMerge(tables, key -> context.damage().containsObject(key.format()));
    }

    /** Starts no more publications or merges. */
    @Override
    public void close() {
        closed = true;
        damagePollTimer.cancel();
        timer.cancel();
    }

    /** Undoes {@link #close}. */
    public void resumePublishing() {
        closed = false;
        publishNow();
    }

    private void startDueWork() {
        if (closed) {
            return;
        }
        List<TableChunkDescriptor> tables = versions.getCurrent().journal().tables();
        if (!merging) {
            rewrites.chooseMerge(tables, planMerge(tables)).ifPresent(this::startMerge);
        }
        if (!merging && tableStore.planMerge(tables).isPresent()) {
            damagePollTimer.startIfIdle(EpochContext.DAMAGE_POLL_INTERVAL);
        }
        waiting.due |= waiting.hasBacklog && !(merging && tableStore.hasOversizedUnit(tables));
        // While level 0 is full, only the merge that relieves it is published.
        boolean takesBatch =
                (waiting.due || GarbageSpill.isDue(versions.getCurrent().journal()))
                        && !tableStore.isLevel0Full(tables);
        if (publishing || (!takesBatch && unpublishedMerge == null)) {
            return;
        }
        Batch batch = takesBatch ? takeWaiting() : new Batch();
        MergeResult merge = unpublishedMerge;
        unpublishedMerge = null;
        publishing = true;
        context.executeAfter(
                context.getScheduler()
                        .forkAction("publish", () -> RequestClass.CHECKPOINT.run(() -> publish(batch, merge))),
                _ -> {
                    publishing = false;
                    merging &= merge == null;
                    Optional.ofNullable(merge).ifPresent(rewrites::recordResult);
                    batch.durable.complete(null);
                    startDueWork();
                });
    }

    private Batch takeWaiting() {
        timer.cancel();
        Batch batch = waiting;
        waiting = new Batch();
        JournalState journal = versions.getCurrent().journal();
        if (GarbageSpill.isDue(journal)) {
            batch.transactions.add(transaction -> GarbageSpill.moveMarks(journal, transaction));
        }
        return batch;
    }

    private void publish(Batch batch, @Nullable MergeResult merge) {
        List<TableKey> takenKeys = new ArrayList<>();
        List<JournalEdit> edits = context.retryUntilReadable(
                () -> prepareEditsInHealthyBuckets(batch, merge, takenKeys), failure -> publicationFailure = failure);
        publicationFailure = null;
        versions.commitEdits(edits);
        if (merge != null) {
            tableStore.evictChunks(merge.inputs());
        }
    }

    private List<JournalEdit> prepareEditsInHealthyBuckets(
            Batch batch, @Nullable MergeResult merge, List<TableKey> takenKeys) {
        while (true) {
            try {
                return prepareEdits(batch, merge, takenKeys);
            } catch (UploadAbandonedException _) {
                // The next attempt takes keys in other buckets.
            }
        }
    }

    /** {@code takenKeys} accumulates the table keys of all attempts, of which each abandons those of the earlier ones. */
    private List<JournalEdit> prepareEdits(Batch batch, @Nullable MergeResult merge, List<TableKey> takenKeys) {
        DurableVersion base = versions.getCurrent();
        try (var tables = new Level0Writer(context, tableStore, tableBudget, base, () -> takeTableKey(takenKeys))) {
            var publication = new Publication(base, tables);
            takenKeys.forEach(publication::abandonIntent);
            if (merge != null) {
                publication.addEdits(merge.edits());
            }
            if (!batch.checkpoints.isEmpty()) {
                publication.addCheckpoints(batch.checkpoints);
            }
            for (Consumer<Transaction> transaction : batch.transactions) {
                tables.prepareBatch();
                transaction.accept(publication);
            }
            List<TableChunkDescriptor> chunks = tables.finishChunks();
            if (!chunks.isEmpty()) {
                reservedTableKey = versions.allocateTableKey();
                publication.addEdits(List.of(
                        new JournalEdit.ReplaceTables(List.of(), chunks), new JournalEdit.AddIntent(reservedTableKey)));
            }
            return publication.getEdits();
        }
    }

    private TableKey takeTableKey(List<TableKey> takenKeys) {
        TableKey key = reservedTableKey;
        reservedTableKey = null;
        if (key == null) {
            key = versions.allocateTableKey();
            versions.commitIntents(List.of(key));
        }
        takenKeys.add(key);
        return key;
    }

    private void startMerge(MergePlan plan) {
        merging = true;
        context.startTask(
                "merge-tables", () -> RequestClass.CHECKPOINT.call(() -> merger.mergeTables(plan)), result -> {
                    unpublishedMerge = result;
                    startDueWork();
                });
    }
}
