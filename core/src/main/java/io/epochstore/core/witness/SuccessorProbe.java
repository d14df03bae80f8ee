package io.epochstore.core.witness;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Finds the end of an epoch that has no seal, no fence and no revocation that its owner could see. */
public final class SuccessorProbe {
    private SuccessorProbe() {}

    /** Returns whether a repair may have ended the epoch of {@code version} unnoticed: it cannot fence a retired bucket, and revokes nothing. */
    public static boolean mayBeRepaired(ContainerStore store, JournalState version, ContainerWitness witness) {
        return version.placement().journalBucket()
                        >= store.buckets().getRecord().formatBucketCount()
                && witness.hasPausedRecently();
    }

    /**
     * Throws {@link FencedException} if the epoch after {@code epoch} has been claimed. Blocks for one round of GETs, or until the bucket of that
     * epoch's record counts as unreachable: commits must not depend on it. Only seals and fences then stop this owner.
     */
    public static void throwIfSuperseded(
            ContainerStore store, Scheduler scheduler, long epoch, ContainerWitness witness) {
        // A pause also makes requests to a healthy bucket time out.
        BooleanSupplier isUnreachable =
                () -> !store.buckets().isReachable(store.locateEpochRecord(epoch + 1)) && !witness.hasPausedRecently();
        if (isUnreachable.getAsBoolean()) {
            return;
        }
        CompletableFuture<Void> probe = scheduler.forkAction(
                "probe-successor", () -> RequestClass.APPEND.run(() -> readSuccessorKeys(store, scheduler, epoch)));
        while (!scheduler.awaitCompletion(probe, OutageDetector.TICK_INTERVAL)) {
            if (isUnreachable.getAsBoolean()) {
                return;
            }
        }
        scheduler.await(probe);
    }

    private static void readSuccessorKeys(ContainerStore store, Scheduler scheduler, long epoch) {
        List<ChunkKey> keys =
                store.listSuccessorProbes(epoch).stream().distinct().toList();
        Parallel.forEach(scheduler, "probe-successor", keys.size(), keys, key -> {
            if (store.rereadOnFailure(() -> store.objects().exists(key.format()))) {
                throw new FencedException(key, "a later epoch exists");
            }
        });
    }
}
