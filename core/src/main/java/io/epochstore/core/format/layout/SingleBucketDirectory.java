package io.epochstore.core.format.layout;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.ObjectStore;

/** See {@link BucketDirectory#ofSingleBucket}. */
record SingleBucketDirectory(ObjectStore store) implements BucketDirectory {
    private static final BucketRecord RECORD = BucketRecord.createInitial(1);

    @Override
    public void loadRecord() {}

    @Override
    public BucketRecord getRecord() {
        return RECORD;
    }

    @Override
    public BucketRecord requireRecord(int number, ObjectStore objects) {
        checkArgument(number == 0, "a cluster of one bucket has no bucket record %s", number);
        return RECORD;
    }

    @Override
    public ObjectStore getBucket(int index) {
        checkArgument(index == 0, "a cluster of one bucket has no bucket %s", index);
        return store;
    }

    @Override
    public int chooseChunkBucket() {
        return HASHED;
    }

    @Override
    public boolean isReachable(int bucket) {
        return true;
    }

    @Override
    public boolean isHealthy(int bucket) {
        return true;
    }
}
