package io.epochstore.core.format.layout;

/**
 * The key of a permanent object that a contender creates before it seals a journal or log. An owner reads it after each PUT
 * of a slot. Unlike a seal, it does not depend on where the sequence ends, and no PUT of the owner can replace it.
 *
 * @param offset 0 for the journal, 1 for the log, and 2 for a position report, which is as permanent but fences nobody
 */
public record FenceKey(int containerId, long epoch, long offset, int bucket) implements SystemChunkKey {
    private static final long UNUSED_EPOCH = Integer.MAX_VALUE;

    public FenceKey {
        KeyCodec.checkFields(containerId, epoch, offset, bucket);
    }

    public static FenceKey ofJournal(int containerId, long epoch, int journalBucket) {
        return new FenceKey(containerId, epoch, 0, journalBucket);
    }

    /** Returns a key of an unused epoch, whose GET tests for an outage of the container's prefix: no damage can fail it. */
    public static FenceKey ofProbe(int containerId, int bucket) {
        return ofJournal(containerId, UNUSED_EPOCH, bucket);
    }

    public boolean isProbe() {
        return epoch == UNUSED_EPOCH;
    }

    /** Returns the log's fence in the bucket of {@code copy}. */
    public static FenceKey ofLog(LogKey copy) {
        return new FenceKey(copy.containerId(), copy.epoch(), 1, copy.bucket());
    }

    /** Returns the key of a committed position that the store contradicted while {@code epoch} was its latest. */
    public static FenceKey ofPositionReport(int containerId, long epoch) {
        return new FenceKey(containerId, epoch, 2, HASHED);
    }

    public boolean isPositionReport() {
        return equals(ofPositionReport(containerId, epoch));
    }

    @Override
    public FenceKey inBucket(int newBucket) {
        return new FenceKey(containerId, epoch, offset, newBucket);
    }

    @Override
    public ObjectKind kind() {
        return ObjectKind.FENCE;
    }

    @Override
    public String toString() {
        return format();
    }
}
