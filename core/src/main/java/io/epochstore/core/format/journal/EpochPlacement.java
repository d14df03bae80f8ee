package io.epochstore.core.format.journal;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The buckets of one epoch's journal and log. Each is an index or {@link ChunkKey#HASHED}.
 *
 * @param bucketRecordNumber the bucket record that the epoch cites, which is never older than its predecessor's
 * @param recordBucket the bucket of the epoch record. It holds journal slot 1, so that all claimants compete for one key
 * @param journalBucket the bucket of the later journal slots
 * @param logBuckets one or three; a log slot is stored when a majority of them hold it
 */
public record EpochPlacement(int bucketRecordNumber, int recordBucket, int journalBucket, List<Integer> logBuckets) {
    /** The placement in formats 1 and 2, and in a cluster of one bucket. */
    public static final EpochPlacement HASHED =
            new EpochPlacement(0, ChunkKey.HASHED, ChunkKey.HASHED, List.of(ChunkKey.HASHED));

    public EpochPlacement {
        logBuckets = List.copyOf(logBuckets);
        checkArgument(
                logBuckets.size() == 1
                        || (logBuckets.size() == 3 && Set.copyOf(logBuckets).size() == 3),
                "logBuckets %s are not one or three distinct buckets",
                logBuckets);
    }

    /**
     * Chooses the buckets of {@code epoch}, which follows this placement's epoch. Blocks. Without log buckets, the log
     * shares the journal's bucket, so that a failed bucket stops as few containers as possible. It also does while new log
     * buckets are unusable, since only they could end an epoch that names them.
     */
    public EpochPlacement chooseNext(ContainerStore store, Scheduler scheduler, long epoch) {
        BucketRecord bucketRecord = store.buckets().requireRecord(bucketRecordNumber, store.objects());
        List<Integer> activeLogBuckets = bucketRecord.listActive(BucketRecord.Role.LOG);
        boolean usesLogBuckets = activeLogBuckets.equals(logBuckets)
                || (!activeLogBuckets.isEmpty() && UsableBuckets.hasMajority(store, scheduler, activeLogBuckets));
        int chunkBucket = store.buckets().chooseChunkBucket();
        return new EpochPlacement(
                bucketRecord.number(),
                store.locateEpochRecord(epoch),
                chunkBucket,
                usesLogBuckets ? activeLogBuckets : List.of(chunkBucket));
    }

    /**
     * Returns whether {@link #chooseNext} would cite a newer bucket record, move the log or avoid an unhealthy bucket, and neither
     * the end of this epoch nor the log of the next would wait for a bucket that is down.
     *
     * @param mayLeaveSlowBucket whether an unhealthy bucket of the journal alone suffices
     */
    public boolean isOutdated(BucketDirectory buckets, boolean mayLeaveSlowBucket) {
        List<Integer> nextLog = buckets.getRecord().listActive(BucketRecord.Role.LOG);
        boolean movesLog = !nextLog.isEmpty() && !nextLog.equals(logBuckets);
        if (!movesLog
                && buckets.getRecord().number() <= bucketRecordNumber
                && !(mayLeaveSlowBucket && buckets.hasBetterAlternative(journalBucket))) {
            return false;
        }
        long unusableCount = nextLog.stream()
                .filter(bucket ->
                        logBuckets.contains(bucket) ? !buckets.isReachable(bucket) : !buckets.isHealthy(bucket))
                .count();
        return buckets.isReachable(journalBucket) && unusableCount <= nextLog.size() / 2;
    }

    /** Returns whether one of {@code logBuckets} is retired. Only a loss of that bucket leaves a latest epoch so. */
    public static boolean isLogRetired(List<Integer> logBuckets, BucketDirectory buckets) {
        return logBuckets.stream().anyMatch(buckets.getRecord()::isRetired);
    }

    /** Returns whether retiring or retired buckets may hold all copies of a committed log slot. */
    public boolean isLogMajorityInactive(BucketDirectory buckets) {
        return isMajorityLost(logBuckets, bucket -> buckets.getRecord().getState(bucket) != BucketRecord.State.ACTIVE);
    }

    /** Returns whether all journal slots but the first were lost with their bucket. */
    public boolean isJournalRetired(BucketDirectory buckets) {
        return buckets.getRecord().isRetired(journalBucket);
    }

    /** Returns whether the lost ones of {@code logBuckets} may have held all copies of a committed slot. */
    public static boolean isMajorityLost(List<Integer> logBuckets, Predicate<Integer> isLost) {
        return logBuckets.stream().filter(isLost).count() >= Math.min(2, logBuckets.size());
    }

    public JournalKey getJournalKey(int containerId, long epoch, long offset) {
        return new JournalKey(
                containerId, epoch, offset, offset == JournalState.FIRST_SLOT ? recordBucket : journalBucket);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeVarInt(bucketRecordNumber);
        writeBucket(recordBucket, writer);
        writeBucket(journalBucket, writer);
        writer.writeList(logBuckets, EpochPlacement::writeBucket);
    }

    static EpochPlacement readFrom(BinaryReader reader) {
        return new EpochPlacement(
                reader.readVarInt(),
                readBucket(reader),
                readBucket(reader),
                reader.readList(EpochPlacement::readBucket));
    }

    static void writeBucket(int bucket, BinaryWriter writer) {
        writer.writeVarInt(bucket + 1);
    }

    static int readBucket(BinaryReader reader) {
        int bucket = reader.readVarInt() - 1;
        reader.check(bucket < BucketLayout.MAX_BUCKETS, "invalid bucket %s", bucket);
        return bucket;
    }
}
