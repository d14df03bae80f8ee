package io.epochstore.core.recovery;

import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.EpochEnd;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** How an owner ends its own epoch. The methods that use the store block. */
public final class Handoff {
    /** Keeps a grant within one RPC message. The target reads any older header from the store. */
    private static final int MAX_GRANT_BYTES = 3 << 20;

    /** The decoded content of a {@link HandoffGrant}. */
    record GrantContent(EpochRecord epochRecord, List<StoredLogHeader> headers) {}

    private Handoff() {}

    /**
     * Creates the next epoch's record for {@code offer}, without seals. The owner must have stopped writing its journal and
     * log for good, and every slot that it has issued must have committed.
     *
     * @param last the final journal version, and the headers of at least its live log
     * @param log closed
     * @throws FencedException if a contender has claimed that epoch
     */
    public static HandoffGrant grantNextEpoch(
            ContainerStore store,
            Environment environment,
            HandoffOffer offer,
            Duration leaseDuration,
            RecoveredState last,
            EpochLog log,
            List<Long> minimumNameVersions) {
        EpochRecord next = EpochRecord.buildSuccessor(
                        store,
                        environment.scheduler(),
                        offer.ownerId(),
                        offer.attemptId(),
                        last.journal(),
                        EpochEnd.ofStoppedOwner(last.journal(), log.getCommittedOffset()),
                        store.getTimeMillis(environment.clock()))
                .withLeaseDuration(leaseDuration);
        next.create(store);
        BinaryWriter content = new BinaryWriter().writeBytes(next.encode(store.clusterId()));
        for (StoredLogHeader stored : last.liveLog().reversed()) {
            LogKey key = stored.header().key();
            boolean prefetched = key.epoch() == offer.prefetchedEpoch()
                    ? key.offset() < offer.prefetchedLogOffset()
                    : key.epoch() < offer.prefetchedEpoch();
            if (prefetched || content.getSize() + stored.header().estimateHeapBytes() > MAX_GRANT_BYTES) {
                break;
            }
            stored.writeTo(content, log.getStoredCopy(key));
        }
        return new HandoffGrant(
                new TakeoverHint(next.snapshot().epoch(), JournalState.FIRST_SLOT, 0, next.attemptId()),
                ByteBuffer.wrap(content.writeChecksum().toByteArray()).asReadOnlyBuffer(),
                minimumNameVersions);
    }

    /**
     * Seals an owner's epoch in one round, which saves an unknown successor two. Safe at any time: a slot that turns out to
     * be occupied only makes the successor seal a later one.
     *
     * @param logEnd every log slot below it has committed
     */
    public static void sealOwnEpoch(ContainerStore store, Scheduler scheduler, JournalState lastVersion, long logEnd) {
        JournalKey firstSeal = lastVersion.getJournalKey(lastVersion.offset() + 1);
        JournalKey secondSeal = lastVersion.getJournalKey(lastVersion.offset() + 2);
        List<LogKey> logSeals = lastVersion.listLogCopies(logEnd);
        List<Runnable> creates = List.of(
                () -> store.createObject(firstSeal, Envelope.encodeEndSeal(store.clusterId(), firstSeal)),
                () -> store.createObject(secondSeal, Envelope.encodeSeal(store.clusterId(), secondSeal)),
                () -> new LogQuorum(store, scheduler)
                        .sealOwnSlot(logSeals, Envelope.encodeEndSeal(store.clusterId(), logSeals.getFirst())));
        Parallel.forEach(scheduler, "self-seal", creates.size(), creates, Runnable::run);
    }

    static GrantContent decodeGrant(ContainerStore store, HandoffGrant grant) {
        var key = new EpochKey(store.containerId(), grant.position().epoch());
        byte[] bytes = new byte[grant.content().remaining()];
        grant.content().duplicate().get(bytes);
        BinaryReader reader = BinaryReader.verifyChecksum(key.format(), bytes, 0, bytes.length);
        EpochRecord epochRecord = EpochRecord.decode(store.clusterId(), key, reader.readBytes());
        List<StoredLogHeader> headers = new ArrayList<>();
        while (reader.hasRemaining()) {
            headers.add(StoredLogHeader.readFrom(reader, store.containerId()));
        }
        return new GrantContent(epochRecord, headers);
    }
}
