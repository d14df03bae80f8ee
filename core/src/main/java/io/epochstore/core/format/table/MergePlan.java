package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * One bounded merge. The caller records {@code maxOutputCount} intents, calls {@link TableStore#merge}, and replaces the
 * inputs with the outputs in one journal record.
 *
 * <p>Level-0 chunks may be published meanwhile, but only one merge may run at a time.
 *
 * @param inputs the chunks to replace, in publication order
 * @param splitKeys the ascending row keys that start a new output; if there are none, the outputs have equal sizes
 * @param deeperChunks the chunks below {@code outputLevel}; a tombstone is kept only if one of them may hold its key
 */
public record MergePlan(
        List<TableChunkDescriptor> inputs,
        int outputLevel,
        int maxOutputCount,
        List<byte[]> splitKeys,
        List<TableChunkDescriptor> deeperChunks) {
    public MergePlan {
        inputs = List.copyOf(inputs);
        splitKeys = List.copyOf(splitKeys);
        deeperChunks = List.copyOf(deeperChunks);
    }

    public List<TableKey> getInputKeys() {
        return inputs.stream().map(TableChunkDescriptor::key).toList();
    }

    /** Returns the merges that a new owner can start while exactly {@code chunks} are live. */
    public static Stream<MergePlan> streamCandidates(TableSettings settings, List<TableChunkDescriptor> chunks) {
        return new MergePolicy(settings, new Level1Capacity(settings).getFactor(chunks), chunks).planMerges();
    }
}
