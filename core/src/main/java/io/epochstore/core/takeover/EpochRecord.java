package io.epochstore.core.takeover;

import io.epochstore.core.api.EpochClaim;
import io.epochstore.core.journal.JournalState;
import io.epochstore.core.layout.BinaryReader;
import io.epochstore.core.layout.BinaryWriter;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.Envelope;
import io.epochstore.core.layout.EpochKey;
import io.epochstore.core.layout.FencedException;
import io.epochstore.core.layout.Format;
import io.epochstore.core.layout.JournalKey;
import io.epochstore.core.layout.LogKey;
import io.epochstore.core.layout.SystemChunkKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The permanent object whose creation commits a takeover.
 *
 * @param attemptId lets a contender recognize its own record after a lost response
 * @param previousJournalEnd the slot of the previous epoch's permanent journal seal; 0 in the first epoch
 * @param previousLogEnd the slot of the previous epoch's permanent log seal; 0 in the first epoch
 * @param snapshot the epoch's first journal version
 */
public record EpochRecord(
        String ownerId, UUID attemptId, long previousJournalEnd, long previousLogEnd, JournalState snapshot) {
    /** Reads and verifies the record of {@code epoch} with one GET, or returns empty if it is absent. Blocks. */
    public static Optional<EpochRecord> read(ContainerStore store, long epoch) {
        var key = new EpochKey(store.containerId(), epoch);
        return store.objects()
                .readBytes(key.format(), ByteRange.all())
                .map(bytes -> decode(store.clusterId(), key, bytes));
    }

    public EpochKey getKey() {
        return new EpochKey(snapshot.containerId(), snapshot.epoch());
    }

    public EpochClaim getClaim() {
        return new EpochClaim(snapshot.epoch(), attemptId, ownerId);
    }

    /**
     * Returns the previous epoch's two seals, or none for the first epoch. They must never be deleted: a paused owner
     * could create the slot again and acknowledge an operation that no successor has.
     */
    public List<SystemChunkKey> getPermanentSeals() {
        long previousEpoch = snapshot.epoch() - 1;
        if (previousEpoch < Format.FIRST_EPOCH) {
            return List.of();
        }
        return List.of(
                new JournalKey(snapshot.containerId(), previousEpoch, previousJournalEnd),
                new LogKey(snapshot.containerId(), previousEpoch, previousLogEnd));
    }

    /**
     * Returns once the store holds this record. Blocks.
     *
     * @throws FencedException if it holds another contender's
     */
    void create(ContainerStore store) {
        if (store.createObject(getKey(), encode(store.clusterId())) == CreateResult.ALREADY_EXISTS) {
            EpochRecord stored = read(store, snapshot.epoch())
                    .orElseThrow(() -> CorruptObjectException.forMissingObject(getKey(), "a create found it present"));
            if (!stored.equals(this)) {
                throw new FencedException(getKey(), "the epoch was claimed by " + stored.ownerId);
            }
        }
    }

    byte[] encode(UUID clusterId) {
        BinaryWriter body = new BinaryWriter()
                .writeString(ownerId)
                .writeUuid(attemptId)
                .writeVarLong(previousJournalEnd)
                .writeVarLong(previousLogEnd);
        snapshot.writeTo(body);
        return Envelope.encode(clusterId, getKey(), body.toByteArray());
    }

    static EpochRecord decode(UUID clusterId, EpochKey key, byte[] bytes) {
        BinaryReader body = Envelope.decode(clusterId, key, bytes);
        var decoded = new EpochRecord(
                body.readString(),
                body.readUuid(),
                body.readVarLong(),
                body.readVarLong(),
                JournalState.readFrom(body, new JournalKey(key.containerId(), key.epoch(), 0)));
        body.expectEnd();
        return decoded;
    }
}
