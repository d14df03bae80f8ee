package io.epochstore.core.recovery;

import io.epochstore.core.api.EpochClaim;
import io.epochstore.core.format.journal.EpochEnd;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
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
import io.epochstore.core.format.log.FenceLease;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The permanent object whose creation commits a takeover.
 *
 * @param attemptId lets a contender recognize its own record after a lost response
 * @param previousJournalEnd the slot after the previous epoch's journal; 0 in the first epoch
 * @param previousLogEnd the slot after the previous epoch's log; 0 in the first epoch
 * @param snapshot the epoch's first journal version
 * @param permanentSlots the slots of the previous epoch that are never deleted
 * @param reservedUntilMillis 0 unless a repair of format 5 or lower created the record to postpone takeovers
 * @param repairedLogEnd in the record that commits a repair, the slot of the previous log below which the repair has replayed
 *     or reported every operation; {@link #ALL_SLOTS} if it has sealed the segments for a loss of the last slots
 * @param lastSkippedEpoch 0 unless this epoch is {@linkplain #isSkipped skipped}; then so are all up to that one
 * @param leaseDuration that of the owner's {@linkplain FenceLease fence leases}, which a contender must outwait; 0 before format 7
 */
public record EpochRecord(
        String ownerId,
        UUID attemptId,
        long previousJournalEnd,
        long previousLogEnd,
        JournalState snapshot,
        PermanentSlots permanentSlots,
        long reservedUntilMillis,
        OptionalLong repairedLogEnd,
        long lastSkippedEpoch,
        HistoryLink historyLink,
        Duration leaseDuration) {
    public static final long ALL_SLOTS = Long.MAX_VALUE;

    private static final int JOURNAL_SEAL_COUNT_TAG = 1;
    private static final int RESERVED_UNTIL_TAG = 2;
    private static final int SEALS_TAG = 4;
    private static final int REPAIRED_LOG_END_TAG = 5;
    private static final int LAST_SKIPPED_EPOCH_TAG = 6;
    private static final int HISTORY_LINK_TAG = 7;
    private static final int LEASE_MILLIS_TAG = 16;
    private static final int FORMAT_1_JOURNAL_SEAL_COUNT = 1;

    /**
     * What keeps every paused process from serving the previous epoch.
     *
     * @param seals fence its owner; a handoff needs none
     * @param includesFirstJournalSlot whether that slot, which excludes a second claimant, stays; from format 3 on it does
     */
    public record PermanentSlots(List<SystemChunkKey> seals, boolean includesFirstJournalSlot) {}

    public EpochRecord(
            String ownerId,
            UUID attemptId,
            long previousJournalEnd,
            long previousLogEnd,
            JournalState snapshot,
            List<SystemChunkKey> seals) {
        this(
                ownerId,
                attemptId,
                previousJournalEnd,
                previousLogEnd,
                snapshot,
                new PermanentSlots(List.copyOf(seals), /* includesFirstJournalSlot= */ true),
                /* reservedUntilMillis= */ 0,
                /* repairedLogEnd= */ OptionalLong.empty(),
                /* lastSkippedEpoch= */ 0,
                HistoryLink.NONE,
                /* leaseDuration= */ Duration.ZERO);
    }

    /** Returns the record that follows {@code lastVersion}, with newly chosen buckets. Blocks. */
    static EpochRecord buildSuccessor(
            ContainerStore store,
            Scheduler scheduler,
            String ownerId,
            UUID attemptId,
            JournalState lastVersion,
            EpochEnd end,
            long timeMillis) {
        EpochPlacement placement = lastVersion.placement().chooseNext(store, scheduler, lastVersion.epoch() + 1);
        return new EpochRecord(
                ownerId,
                attemptId,
                lastVersion.offset() + 1,
                end.logEnd(),
                lastVersion.startNextEpoch(end, placement, timeMillis),
                end.seals());
    }

    EpochRecord withRepairedLogEnd(long offset) {
        return new EpochRecord(
                ownerId,
                attemptId,
                previousJournalEnd,
                previousLogEnd,
                snapshot,
                permanentSlots,
                reservedUntilMillis,
                OptionalLong.of(offset),
                lastSkippedEpoch,
                historyLink,
                leaseDuration);
    }

    EpochRecord withHistoryLink(HistoryLink link) {
        return new EpochRecord(
                ownerId,
                attemptId,
                previousJournalEnd,
                previousLogEnd,
                snapshot,
                permanentSlots,
                reservedUntilMillis,
                repairedLogEnd,
                lastSkippedEpoch,
                link,
                leaseDuration);
    }

    EpochRecord withLeaseDuration(Duration duration) {
        return new EpochRecord(
                ownerId,
                attemptId,
                previousJournalEnd,
                previousLogEnd,
                snapshot,
                permanentSlots,
                reservedUntilMillis,
                repairedLogEnd,
                lastSkippedEpoch,
                historyLink,
                duration);
    }

    /** Returns whether this record ends a history. It has no state, and no takeover follows it. */
    public boolean isTerminal() {
        return historyLink.nextFirstEpoch() != 0;
    }

    /**
     * Returns whether a restore of format 4 or 5 skipped this epoch, whose keys the discarded history may have used. It has no owner,
     * and its journal and log must not be read.
     */
    public boolean isSkipped() {
        return snapshot.epoch() <= lastSkippedEpoch;
    }

    /** An owner of format 1 deleted the marks of a record before it wrote the next. Format 2 is not told apart. */
    public boolean mayDependOnLastJournalRecord() {
        return !permanentSlots.includesFirstJournalSlot();
    }

    /** Returns whether a repair created this record, so that no node has served the epoch. */
    public boolean isCreatedByRepair() {
        return reservedUntilMillis != 0 || repairedLogEnd.isPresent();
    }

    /** Returns the first slot of the previous log that this epoch neither contains nor knows to be lost. */
    long getAccountedLogEnd() {
        return repairedLogEnd.orElse(previousLogEnd);
    }

    /** Reads and verifies the record of {@code epoch}, or returns empty if it is absent. Blocks. */
    public static Optional<EpochRecord> read(ContainerStore store, long epoch) {
        var key = new EpochKey(store.containerId(), epoch);
        return store.rereadOnFailure(() -> store.objects()
                .readBytes(key.format(), ByteRange.all())
                .map(bytes -> decode(store.clusterId(), key, bytes)));
    }

    /** Reads the record of an {@code epoch} that was claimed. Returns empty if it stays absent or corrupt, and throws if it is refused. Blocks. */
    public static Optional<EpochRecord> readUnlessDamaged(ContainerStore store, long epoch) {
        try {
            return Optional.of(store.rereadOnFailure(() -> read(store, epoch)
                    .orElseThrow(() -> CorruptObjectException.forMissingObject(
                            new EpochKey(store.containerId(), epoch), "epoch records are permanent"))));
        } catch (CorruptObjectException damage) {
            if (damage.isRefused()) {
                throw damage;
            }
            return Optional.empty();
        }
    }

    /** Returns empty if the record of {@code epoch} is absent, corrupt or refused. Does not wait for an absent one. */
    public static Optional<EpochRecord> readIfIntact(ContainerStore store, long epoch) {
        try {
            return read(store, epoch);
        } catch (CorruptObjectException reportedByFsck) {
            return Optional.empty();
        }
    }

    public EpochKey getKey() {
        return new EpochKey(snapshot.containerId(), snapshot.epoch());
    }

    public EpochClaim getClaim() {
        return new EpochClaim(snapshot.epoch(), attemptId, ownerId);
    }

    /**
     * Returns the previous epoch's journal and log seals, if it has any. They must never be deleted: a
     * paused owner could create the slot again and acknowledge an operation that no successor has.
     */
    public List<SystemChunkKey> getPermanentSeals() {
        return permanentSlots.seals();
    }

    /** Returns whether {@code slot}, which is of the previous epoch, must never be deleted. */
    public boolean isPermanent(SystemChunkKey slot) {
        return getPermanentSeals().contains(slot)
                || (permanentSlots.includesFirstJournalSlot()
                        && slot instanceof JournalKey
                        && slot.offset() == JournalState.FIRST_SLOT)
                || (slot instanceof JournalKey && slot.offset() < previousJournalEnd && keepsPreviousJournal());
    }

    /**
     * Returns whether the previous journal is permanent, because its intents tell the chunks of a restored history from those of
     * the discarded one. An earlier build marked that journal, and so does a reservation that found no chunk without an intent.
     */
    private boolean keepsPreviousJournal() {
        return (isSkipped() || (reservedUntilMillis != 0 && previousJournalEnd > JournalState.FIRST_SLOT + 1))
                && snapshot.garbage().stream()
                        .noneMatch(range -> range.firstKey() instanceof JournalKey slot
                                && slot.epoch() == snapshot.epoch() - 1
                                && slot.offset() < previousJournalEnd);
    }

    /**
     * Returns once the store holds this record. Blocks.
     *
     * @throws FencedException if it holds another contender's
     */
    void create(ContainerStore store) {
        if (RequestClass.APPEND.call(() -> store.createObject(getKey(), encode(store.clusterId())))
                == CreateResult.ALREADY_EXISTS) {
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

        if (reservedUntilMillis != 0) {
            TaggedFields.writeField(body, RESERVED_UNTIL_TAG, field -> field.writeLong(reservedUntilMillis));
        }
        snapshot.writePlacementField(body);
        TaggedFields.writeField(body, SEALS_TAG, field -> field.writeList(getPermanentSeals(), ChunkKey::writeTo));
        repairedLogEnd.ifPresent(
                offset -> TaggedFields.writeField(body, REPAIRED_LOG_END_TAG, field -> field.writeVarLong(offset)));
        if (isSkipped()) {
            TaggedFields.writeField(body, LAST_SKIPPED_EPOCH_TAG, field -> field.writeVarLong(lastSkippedEpoch));
        }
        if (!historyLink.equals(HistoryLink.NONE)) {
            TaggedFields.writeField(body, HISTORY_LINK_TAG, historyLink::writeTo);
        }
        if (leaseDuration.isPositive()) {
            TaggedFields.writeField(body, LEASE_MILLIS_TAG, field -> field.writeVarLong(leaseDuration.toMillis()));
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
        TaggedFields fields = TaggedFields.readFrom(
                body,
                JOURNAL_SEAL_COUNT_TAG,
                RESERVED_UNTIL_TAG,
                JournalState.PLACEMENT_TAG,
                SEALS_TAG,
                REPAIRED_LOG_END_TAG,
                LAST_SKIPPED_EPOCH_TAG,
                HISTORY_LINK_TAG,
                LEASE_MILLIS_TAG);
        int sealCount = fields.readField(JOURNAL_SEAL_COUNT_TAG, BinaryReader::readVarInt)
                .orElse(FORMAT_1_JOURNAL_SEAL_COUNT);
        body.check(
                sealCount >= 1 && sealCount <= JournalState.SEAL_COUNT && journalEnd <= Long.MAX_VALUE - sealCount,
                "invalid count %s of journal seals from slot %s",
                sealCount,
                journalEnd);
        long leaseMillis =
                fields.readField(LEASE_MILLIS_TAG, BinaryReader::readVarLong).orElse(0L);
        body.check(leaseMillis <= FenceLease.MAX_DURATION.toMillis(), "invalid lease of %s ms", leaseMillis);
        Optional<List<SystemChunkKey>> seals = fields.readField(
                SEALS_TAG,
                field -> field.readList(reader -> ChunkKey.readFrom(reader, key.containerId(), SystemChunkKey.class)));
        return new EpochRecord(
                ownerId,
                attemptId,
                journalEnd,
                logEnd,
                snapshot.applyPlacementField(fields),
                new PermanentSlots(
                        seals.orElseGet(() -> listImpliedSeals(key, journalEnd, sealCount, logEnd)), seals.isPresent()),
                fields.readField(RESERVED_UNTIL_TAG, BinaryReader::readLong).orElse(0L),
                fields.readField(REPAIRED_LOG_END_TAG, field -> OptionalLong.of(field.readVarLong()))
                        .orElseGet(OptionalLong::empty),
                fields.readField(LAST_SKIPPED_EPOCH_TAG, BinaryReader::readVarLong)
                        .orElse(0L),
                fields.readField(HISTORY_LINK_TAG, HistoryLink::readFrom).orElse(HistoryLink.NONE),
                Duration.ofMillis(leaseMillis));
    }

    /** Formats 1 and 2 always seal, and name the seals only by their offsets. */
    private static List<SystemChunkKey> listImpliedSeals(EpochKey key, long journalEnd, int sealCount, long logEnd) {
        if (key.epoch() <= Format.FIRST_EPOCH) {
            return List.of();
        }
        Stream<SystemChunkKey> journalSeals = IntStream.range(0, sealCount)
                .mapToObj(index -> new JournalKey(key.containerId(), key.epoch() - 1, journalEnd + index));
        return Stream.concat(journalSeals, Stream.of(new LogKey(key.containerId(), key.epoch() - 1, logEnd)))
                .toList();
    }
}
