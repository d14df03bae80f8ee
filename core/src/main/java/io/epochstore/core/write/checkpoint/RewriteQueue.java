package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.table.MergePlan;
import io.epochstore.core.format.table.TableRewrite;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.state.epoch.DamageRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Interleaves the merges of requested table rewrites with the ordinary ones. Confined to the epoch's executor. */
final class RewriteQueue {
    private final TableStore tableStore;
    private final DamageRegistry damage;
    private final Queue<Request> requests = new ArrayDeque<>();
    /** The rewrite to which the latest planned merge belongs, if it does. */
    private @Nullable TableRewrite running;

    private record Request(TableRewrite rewrite, CompletableFuture<Void> result) {}

    RewriteQueue(TableStore tableStore, DamageRegistry damage) {
        this.tableStore = tableStore;
        this.damage = damage;
    }

    void addRequest(TableRewrite rewrite, CompletableFuture<Void> result) {
        requests.add(new Request(rewrite, result));
    }

    /** Returns the next merge of {@code tables}, which must include the result of the previous one. The two kinds take turns. */
    Optional<MergePlan> chooseMerge(List<TableChunkDescriptor> tables, Optional<MergePlan> ordinaryMerge) {
        boolean yields = running != null && ordinaryMerge.isPresent();
        running = null;
        while (!yields && !requests.isEmpty()) {
            TableRewrite rewrite = requests.element().rewrite();
            Optional<MergePlan> plan = tableStore.planRewrite(rewrite, tables);
            Optional<CorruptObjectException> failure = plan.stream()
                    .flatMap(merge -> merge.getInputKeys().stream())
                    .flatMap(key -> damage.findFailure(key).stream())
                    .findFirst();
            if (failure.isPresent()) {
                requests.remove().result().completeExceptionally(failure.get());
            } else if (plan.isEmpty()) {
                requests.remove().result().complete(null);
            } else {
                running = rewrite;
                return plan;
            }
        }
        return ordinaryMerge;
    }

    /** Reports the publication of the chosen merge. An abandoned one has no inputs, and is planned again. */
    void recordResult(TableMerger.MergeResult result) {
        if (running != null && !result.inputs().isEmpty()) {
            running.recordMerge();
        }
    }
}
