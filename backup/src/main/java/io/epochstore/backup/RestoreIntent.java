package io.epochstore.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.repository.Backup;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.ObjectKind;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import java.util.UUID;

/** The first object of a restored store. It names the backup, so that a repeated restore cannot mix two. */
record RestoreIntent(long backupId, long backupStartTimeMillis) {
    static final String KEY = "restore-intent";

    static RestoreIntent of(Backup backup) {
        return new RestoreIntent(backup.backupId(), backup.startTimeMillis());
    }

    /** Blocks. */
    static Optional<RestoreIntent> read(ObjectStore bucket, UUID clusterId, Environment environment) {
        return Rereader.withBackoff(environment)
                .rereadOnFailure(() -> bucket.readBytes(KEY, ByteRange.all()).map(bytes -> {
                    UUID storedId = Envelope.parse(KEY, bytes).clusterId();
                    checkArgument(
                            storedId.equals(clusterId),
                            "%s holds a restore of cluster %s; a restore needs empty buckets",
                            bucket.getName(),
                            storedId);
                    BinaryReader body = Envelope.decode(ObjectKind.RESTORE_INTENT, clusterId, KEY, bytes);
                    var intent = new RestoreIntent(body.readVarLong(), body.readLong());
                    var _ = TaggedFields.readFrom(body);
                    return intent;
                }));
    }

    /** Stores this intent unless {@code bucket} has one, and returns the stored one. Blocks. */
    RestoreIntent establish(ObjectStore bucket, UUID clusterId, Environment environment) {
        byte[] body = new BinaryWriter()
                .writeVarLong(backupId)
                .writeLong(backupStartTimeMillis)
                .toByteArray();
        bucket.create(KEY, Unpooled.wrappedBuffer(Envelope.encode(ObjectKind.RESTORE_INTENT, clusterId, KEY, body)));
        return Rereader.withBackoff(environment)
                .rereadOnFailure(() -> read(bucket, clusterId, environment)
                        .orElseThrow(() -> CorruptObjectException.forMissingObject(KEY, "it was just created")));
    }
}
