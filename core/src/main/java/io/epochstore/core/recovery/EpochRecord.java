package io.epochstore.core.recovery;

import io.epochstore.core.api.EpochClaim;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The permanent object whose creation commits a takeover.
 *
 * @param attemptId lets a contender recognize its own record after a lost response
 * @param previousJournalEnd the slot of the previous epoch's first permanent journal seal; 0 in the first epoch
 * @param previousLogEnd the slot of the previous epoch's permanent log seal; 0 in the first epoch
 * @param snapshot the epoch's first journal version
 * @param journalSealCount the number of permanent seals from {@code previousJournalEnd} on
 * @param reservedUntilMillis the store's time before which no takeover follows, because a repair is running; or 0
 */
public record EpochRecord(
        String ownerId,
        UUID attemptId,
        long previousJournalEnd,
        long previousLogEnd,
        JournalState snapshot,
        int journalSealCount,
        long reservedUntilMillis) {
    private static final int JOURNAL_SEAL_COUNT_TAG = 1;
    private static final int RESERVED_UNTIL_TAG = 2;
    private static final int FORMAT_1_JOURNAL_SEAL_COUNT = 1;

    public EpochRecord(
            String ownerId, UUID attemptId, long previousJournalEnd, long previousLogEnd, JournalState snapshot) {
        this(
                ownerId,
                attemptId,
                previousJournalEnd,
                previousLogEnd,
                snapshot,
                JournalState.SEAL_COUNT,
                /* reservedUntilMillis= */ 0);
    }

    EpochRecord withReservation(long untilMillis) {
        return new EpochRecord(
                ownerId, attemptId, previousJournalEnd, previousLogEnd, snapshot, journalSealCount, untilMillis);
    }

    /** Reads and verifies the record of {@code epoch}, or returns empty if it is absent. Blocks. */
    public static Optional<EpochRecord> read(ContainerStore store, long epoch) {
        var key = new EpochKey(store.containerId(), epoch);
        return store.rereadOnFailure(() -> store.objects()
                .readBytes(key.format(), ByteRange.all())
                .map(bytes -> decode(store.clusterId(), key, bytes)));
    }

    public EpochKey getKey() {
        return new EpochKey(snapshot.containerId(), snapshot.epoch());
    }

    public EpochClaim getClaim() {
        return new EpochClaim(snapshot.epoch(), attemptId, ownerId);
    }

    /**
     * Returns the previous epoch's journal and log seals, or none for the first epoch. They must never be deleted: a
     * paused owner could create the slot again and acknowledge an operation that no successor has.
     */
    public List<SystemChunkKey> getPermanentSeals() {
        long previousEpoch = snapshot.epoch() - 1;
        if (previousEpoch < Format.FIRST_EPOCH) {
            return List.of();
        }
        Stream<SystemChunkKey> journalSeals = IntStream.range(0, journalSealCount)
                .mapToObj(index -> new JournalKey(snapshot.containerId(), previousEpoch, previousJournalEnd + index));
        return Stream.concat(journalSeals, Stream.of(new LogKey(snapshot.containerId(), previousEpoch, previousLogEnd)))
                .toList();
    }

    /**
     * Returns once the store holds this record. Blocks.
     *
     * @throws FencedException if it holds another contender's
     */
    void create(ContainerStore store) {
        if (store.createObject(getKey(), encode(store.clusterId())) == CreateResult.ALREADY_EXISTS) {
            EpochRecord stored = store.rereadOnFailure(() -> read(store, snapshot.epoch())
                    .orElseThrow(() -> CorruptObjectException.forMissingObject(getKey(), "a create found it present")));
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
        TaggedFields.writeField(body, JOURNAL_SEAL_COUNT_TAG, field -> field.writeVarInt(journalSealCount));
        if (reservedUntilMillis != 0) {
            TaggedFields.writeField(body, RESERVED_UNTIL_TAG, field -> field.writeLong(reservedUntilMillis));
        }
        return Envelope.encode(clusterId, getKey(), body.toByteArray());
    }

    static EpochRecord decode(UUID clusterId, EpochKey key, byte[] bytes) {
        BinaryReader body = Envelope.decode(clusterId, key, bytes);
        String ownerId = body.readString();
        UUID attemptId = body.readUuid();
        long journalEnd = body.readVarLong();
        long logEnd = body.readVarLong();
        JournalState snapshot = JournalState.readFrom(body, new JournalKey(key.containerId(), key.epoch(), 0));
        TaggedFields fields = TaggedFields.readFrom(body, JOURNAL_SEAL_COUNT_TAG, RESERVED_UNTIL_TAG);
        int sealCount = fields.readField(JOURNAL_SEAL_COUNT_TAG, BinaryReader::readVarInt)
                .orElse(FORMAT_1_JOURNAL_SEAL_COUNT);
        body.check(
                sealCount >= 1 && sealCount <= JournalState.SEAL_COUNT && journalEnd <= Long.MAX_VALUE - sealCount,
                "invalid count %s of journal seals from slot %s",
                sealCount,
                journalEnd);
        return new EpochRecord(
                ownerId,
                attemptId,
                journalEnd,
                logEnd,
                snapshot,
                sealCount,
                fields.readField(RESERVED_UNTIL_TAG, BinaryReader::readLong).orElse(0L));
    }
}
