package io.epochstore.core.format.layout;

import io.epochstore.objectstore.BucketLayout;

/** The key of a chunk of a system segment. Offsets count chunks from 0 in each epoch, so the next key is computable. */
public sealed interface SystemChunkKey extends ChunkKey
        permits JournalKey, LogKey, PackKey, TableKey, FenceKey, ProgressKey {
    long offset();

    @Override
    SystemChunkKey inBucket(int newBucket);

    /** Returns the key of the given {@code kind}, which must be that of a system segment. */
    static SystemChunkKey of(ObjectKind kind, int containerId, long epoch, long offset) {
        return switch (kind) {
            case JOURNAL -> new JournalKey(containerId, epoch, offset);
            case LOG -> new LogKey(containerId, epoch, offset);
            case PACK -> new PackKey(containerId, epoch, offset);
            case TABLE -> new TableKey(containerId, epoch, offset);
            case FENCE -> new FenceKey(containerId, epoch, offset, HASHED);
            case PROGRESS -> new ProgressKey(containerId, epoch, offset);
            case CLUSTER,
                    BACKUP_REPOSITORY,
                    BACKUP_CATALOG,
                    BACKUP_MANIFEST,
                    RESTORE_INTENT,
                    EPOCH,
                    SEGMENT,
                    SEAL,
                    RETENTION_PAUSE,
                    CLOCK,
                    GENERATION,
                    ENSEMBLE,
                    BUCKET_RECORD,
                    BUCKET_IDENTITY,
                    OWNER,
                    HISTORY,
                    IMPORT -> throw new IllegalArgumentException("kind " + kind + " is not a system segment");
        };
    }

    /** Returns the key at {@code newOffset} of the same system segment, epoch and bucket. */
    default SystemChunkKey withOffset(long newOffset) {
        return of(kind(), containerId(), epoch(), newOffset).inBucket(bucket());
    }

    @Override
    default String format() {
        return ChunkKey.formatKindPrefix(containerId(), epoch(), kind()) + "O" + offset()
                + BucketLayout.formatSuffix(bucket());
    }
}
