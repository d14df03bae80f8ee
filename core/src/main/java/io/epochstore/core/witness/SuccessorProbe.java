package io.epochstore.core.witness;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;

/** The last evidence of a takeover whose seals and fences are lost, for an owner that reaches neither the witness nor its peers. */
public final class SuccessorProbe {
    private SuccessorProbe() {}

    /** Throws {@link FencedException} if the epoch after {@code epoch} has been claimed. Blocks for one round of GETs. */
    public static void throwIfSuperseded(ContainerStore store, Scheduler scheduler, long epoch) {
        List<ChunkKey> keys = store.listSuccessorProbes(epoch).stream().distinct().toList();
        Parallel.forEach(scheduler, "probe-successor", keys.size(), keys, key -> {
            if (store.rereadOnFailure(() -> store.objects().exists(key.format()))) {
                throw new FencedException(key, "a later epoch exists");
            }
        });
    }
}
