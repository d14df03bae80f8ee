package io.epochstore.core.format.table;

import io.epochstore.core.format.table.BlockLoader.Window;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Looks up a sequence of keys, whose block loads overlap, and delivers the results in order. Blocks; not thread-safe.
 *
 * <p>A pending lookup holds only references to the loads of its blocks, which neighboring keys share. Memory is therefore
 * bounded whatever the number of keys and runs and the size of the rows.
 */
final class LookupPipeline {
    /** As many blocks as a scan reads ahead. */
    static final int MAX_PENDING_BLOCKS = RunIterator.TOTAL_READ_AHEAD_BLOCKS;

    static final int MAX_PENDING_LOOKUPS = 16_384;

    /**
     * @param change the row in the view's batch, which takes precedence
     * @param loads the blocks that may hold {@code key}, newest run first
     * @param newBlockCount how many of them no earlier pending lookup needs
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    private record Lookup(byte[] key, Optional<Row> change, List<CompletableFuture<Window>> loads, int newBlockCount) {}

    private final Scheduler scheduler;
    private final List<RunCursor> cursors;
    private final WriteBatch batch;
    private final Consumer<Optional<Row>> action;
    private final Queue<Lookup> pending = new ArrayDeque<>();

    /** For each run, the latest load that a lookup has waited for. */
    private final List<CompletableFuture<Window>> lastLoads;

    private int pendingBlockCount;

    LookupPipeline(Scheduler scheduler, List<RunCursor> cursors, WriteBatch batch, Consumer<Optional<Row>> action) {
        this.scheduler = scheduler;
        this.cursors = cursors;
        this.batch = batch;
        this.action = action;
        lastLoads = new ArrayList<>(Collections.nCopies(cursors.size(), new CompletableFuture<>()));
    }

    /** Probes each run, newest first, and stops at the first block in memory that has {@code key}. */
    @SuppressWarnings("ReferenceEquality") // A cursor returns the same future for all keys of a block.
    void submitKey(byte[] key) {
        while (pendingBlockCount >= MAX_PENDING_BLOCKS || pending.size() >= MAX_PENDING_LOOKUPS) {
            finishOldestLookup();
        }
        Optional<Row> change = batch.findRow(key);
        Optional<Row> found = change;
        List<CompletableFuture<Window>> loads = new ArrayList<>(0);
        int newBlockCount = 0;
        for (int index = 0; index < cursors.size() && found.isEmpty(); index++) {
            CompletableFuture<Window> load = cursors.get(index).loadBlock(key);
            if (load == null) {
                continue;
            }
            if (load.isDone()) {
                found = cursors.get(index).findRow(Futures.getCompleted(load), key);
                if (found.isEmpty() || (loads.isEmpty() && pending.isEmpty())) {
                    continue;
                }
            }
            loads.add(load);
            newBlockCount += load == lastLoads.set(index, load) ? 0 : 1;
        }
        if (pending.isEmpty() && loads.isEmpty()) {
            deliverResult(found);
        } else {
            pending.add(new Lookup(key, change, loads, newBlockCount));
            pendingBlockCount += newBlockCount;
        }
    }

    /** Delivers the results of all submitted keys. */
    void finishLookups() {
        while (!pending.isEmpty()) {
            finishOldestLookup();
        }
    }

    private void finishOldestLookup() {
        Lookup lookup = pending.remove();
        pendingBlockCount -= lookup.newBlockCount();
        Optional<Row> found = lookup.change();
        for (int index = 0; index < lookup.loads().size() && found.isEmpty(); index++) {
            found = searchBlock(scheduler.await(lookup.loads().get(index)), lookup.key());
        }
        deliverResult(found);
    }

    private void deliverResult(Optional<Row> found) {
        action.accept(found.filter(row -> !row.isTombstone()));
    }

    private static Optional<Row> searchBlock(Window window, byte[] key) {
        return new BlockCursor(window.blocks().getFirst()).findRow(key);
    }
}
