package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.layout.UploadAbandonedException;
import io.epochstore.core.format.table.MergePlan;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.state.epoch.EpochContext;
import java.util.List;
import java.util.stream.Stream;

/** Executes table merges within the node's budget. Thread-safe. */
record TableMerger(EpochContext context, TableStore tableStore, VersionSet versions, TableWriteBudget tableBudget) {
    record MergeResult(List<TableKey> inputs, List<JournalEdit> edits) {}

    /** Records intents, writes the outputs of {@code plan}, and returns what publishes them, or abandons them if an input is damaged or an upload stalls. Blocks. */
    MergeResult mergeTables(MergePlan plan) {
        List<TableKey> keys = Stream.generate(versions::allocateTableKey)
                .limit(plan.maxOutputCount())
                .toList();
        versions.commitIntents(keys);
        List<TableChunkDescriptor> outputs;
        try {
            outputs = context.rereadOnFailure(() -> mergeWithinBudget(plan, keys));
        } catch (CorruptObjectException | UploadAbandonedException _) {
            return new MergeResult(List.of(), buildAbandonEdits(keys));
        }
        // If the publishing record also held these edits and were lost, a repair would take the unused keys for lost
        // outputs.
        versions.commitEdits(buildAbandonEdits(keys.subList(outputs.size(), keys.size())));
        return new MergeResult(
                plan.getInputKeys(), List.of(new JournalEdit.ReplaceTables(plan.getInputKeys(), outputs)));
    }

    private static List<JournalEdit> buildAbandonEdits(List<TableKey> keys) {
        return keys.stream().<JournalEdit>map(JournalEdit.AbandonIntent::new).toList();
    }

    private List<TableChunkDescriptor> mergeWithinBudget(MergePlan plan, List<TableKey> keys) {
        return tableBudget.runMerge(
                tableStore.estimateMergeHeapBytes(plan), context.getScheduler(), () -> tableStore.merge(plan, keys));
    }
}
