package io.epochstore.repair;

import com.google.common.collect.Sets;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.recovery.EpochRecord;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the buckets of an epoch whose record may be lost, or may be that of a second claimant. Methods block. */
final class SurvivingPlacement {
    private SurvivingPlacement() {}

    /** Prefers the first journal slot, which only the claimant that could serve has written. */
    static EpochPlacement findPlacement(RepairContext context, long epoch) {
        ContainerStore store = context.getStore();
        if (store.buckets().getRecord().getBucketCount() == 1) {
            return EpochPlacement.HASHED;
        }
        var firstSlot =
                new JournalKey(store.containerId(), epoch, JournalState.FIRST_SLOT, store.locateEpochRecord(epoch));
        return readIfIntact(store, () -> JournalRecord.readClaim(store, firstSlot))
                .map(JournalEdit.ConfirmClaim::placement)
                .or(() -> readIfIntact(store, () -> EpochRecord.read(store, epoch))
                        .filter(found -> !found.isTerminal())
                        .map(found -> found.snapshot().placement()))
                .orElseGet(() -> inferFromListing(context, firstSlot));
    }

    /** Damage that matters is recorded by the step that needs the object. */
    private static <T> Optional<T> readIfIntact(ContainerStore store, Supplier<Optional<T>> read) {
        try {
            return store.rereadOnFailure(read);
        } catch (CorruptObjectException _) {
            return Optional.empty();
        }
    }

    private static EpochPlacement inferFromListing(RepairContext context, JournalKey firstSlot) {
        BucketRecord buckets = context.getStore().buckets().getRecord();
        NavigableSet<Integer> journalBuckets = new TreeSet<>();
        NavigableSet<Integer> logBuckets = new TreeSet<>();
        context.listSiblingKeys(firstSlot, (key, _) -> {
            if (!key.equals(firstSlot)) {
                journalBuckets.add(key.bucket());
            }
        });
        context.listSiblingKeys(
                new LogKey(firstSlot.containerId(), firstSlot.epoch(), 0), (key, _) -> logBuckets.add(key.bucket()));
        Set<Integer> dedicated = Sets.filter(logBuckets, bucket -> buckets.getRole(bucket) == BucketRecord.Role.LOG);
        List<Integer> active = buckets.listActive(BucketRecord.Role.LOG);
        int journalBucket = Stream.concat(journalBuckets.stream(), Sets.difference(logBuckets, dedicated).stream())
                .findFirst()
                .orElse(firstSlot.bucket());
        if (dedicated.isEmpty()) {
            return journalBucket == ChunkKey.HASHED
                    ? EpochPlacement.HASHED
                    : new EpochPlacement(buckets.number(), firstSlot.bucket(), journalBucket, List.of(journalBucket));
        }
        return new EpochPlacement(
                buckets.number(),
                firstSlot.bucket(),
                journalBucket,
                active.containsAll(dedicated) ? active : List.copyOf(dedicated));
    }
}
