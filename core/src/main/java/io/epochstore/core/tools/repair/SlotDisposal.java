package io.epochstore.core.tools.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.recovery.EpochRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Decides which journal and log slots and which epoch records must stay, so that every earlier owner remains fenced. */
final class SlotDisposal {
    private final RepairContext context;
    private final Disposal disposal;

    SlotDisposal(RepairContext context, Disposal disposal) {
        this.context = context;
        this.disposal = disposal;
    }

    /** Returns the seals that the next epoch record names. */
    static List<SystemChunkKey> listPermanentSeals(JournalSalvage journal, LogSalvage log) {
        List<SystemChunkKey> seals = new ArrayList<>();
        LongStream.range(0, JournalState.SEAL_COUNT)
                .forEach(index -> seals.add(journal.getSlots().getKey(journal.getEndOffset() + index)));
        seals.addAll(log.getSlots().listSealCopies(log.getEndOffset()));
        return seals;
    }

    /** Discards the journal and log that the repair has absorbed, except their permanent slots. */
    void disposeOfLatestEpoch(JournalSalvage journal, LogSalvage log) {
        List<SystemChunkKey> seals = listPermanentSeals(journal, log);
        SystemChunkKey firstSlot = journal.getSlots().getKey(JournalState.FIRST_SLOT);
        seals.forEach(this::acceptDamagedSeal);
        acceptDamagedSeal(firstSlot);
        log.getAdditionalSeals().forEach(key -> disposal.keepPermanently(key, "it may fence the log's owner"));
        Stream.of(journal.getSlots(), log.getSlots())
                .flatMap(
                        slots -> slots.getStoredOffsets().stream().flatMap(offset -> slots.listCopies(offset).stream()))
                .filter(key -> !seals.contains(key) && !key.equals(firstSlot))
                .forEach(disposal::discardObject);
        log.getWrittenKeys().forEach(disposal::discardObject);
        discardProgressMarkers(journal.getSlots());
    }

    private void discardProgressMarkers(SurvivingSlots<JournalRecord> journal) {
        SystemChunkKey slot = journal.getKey(JournalState.FIRST_SLOT + 1);
        context.listSiblingKeys(
                new ProgressKey(slot.containerId(), slot.epoch(), 0, slot.bucket()),
                (key, _) -> disposal.discardObject(key));
    }

    /** Handles the damaged records and seals, and the listed slots, of the epochs before {@code latestEpoch}. Blocks. */
    void disposeOfEarlierEpochs(long latestEpoch, Inventory inventory) {
        inventory.streamKeys(ProgressKey.class).forEach(disposal::discardObject);
        Map<Long, List<SystemChunkKey>> slotsByEpoch = new TreeMap<>();
        Streams.concat(context.getDamage().keySet().stream(), inventory.streamKeys(SystemChunkKey.class))
                .forEach(key -> {
                    if (key instanceof EpochKey) {
                        slotsByEpoch.computeIfAbsent(key.epoch() - 1, _ -> new ArrayList<>());
                    } else if ((key instanceof JournalKey || key instanceof LogKey) && key.epoch() < latestEpoch) {
                        slotsByEpoch
                                .computeIfAbsent(key.epoch(), _ -> new ArrayList<>())
                                .add((SystemChunkKey) key);
                    }
                });
        List<Long> epochs = slotsByEpoch.keySet().stream()
                .filter(epoch -> !disposal.isQuarantined(getSuccessorKey(epoch)))
                .toList();
        Streams.forEachPair(
                epochs.stream(),
                context.mapInParallel(epochs, epoch -> context.readEpochRecord(epoch + 1)).stream(),
                (epoch, successor) -> successor.ifPresentOrElse(
                        found -> disposeOfSlots(requireNonNull(slotsByEpoch.get(epoch)), found),
                        () -> acceptLostSuccessor(epoch)));
    }

    private void disposeOfSlots(List<SystemChunkKey> slots, EpochRecord successor) {
        slots.stream().filter(key -> !successor.isPermanent(key)).forEach(disposal::discardObject);
        for (SystemChunkKey seal : successor.getPermanentSeals()) {
            if (acceptDamagedSeal(seal) && seal instanceof LogKey) {
                context.listSiblingKeys(seal, (key, _) -> {
                    if (((LogKey) key).offset() > seal.offset()) {
                        disposal.quarantineObject(key, "a fenced owner wrote it beyond the damaged seal " + seal);
                    }
                });
            }
        }
    }

    /** Whatever occupies a seal's slot fences as well as the seal did. */
    private boolean acceptDamagedSeal(SystemChunkKey seal) {
        if (context.isDamaged(seal)) {
            disposal.keepPermanently(seal, "it occupies the slot of a permanent seal");
        }
        return context.isDamaged(seal);
    }

    /** Nothing says any longer which seals of {@code epoch} are permanent, so all of them are kept. */
    private void acceptLostSuccessor(long epoch) {
        EpochKey successor = getSuccessorKey(epoch);
        disposal.keepPermanently(successor, "it stands for a lost epoch record");
        SurvivingSlots<JournalRecord> journal = SurvivingSlots.listJournal(context, epoch);
        if (journal.getStoredOffsets().contains(JournalState.FIRST_SLOT)) {
            disposal.keepPermanently(journal.getKey(JournalState.FIRST_SLOT), "it excludes a second claimant");
        }
        for (SurvivingSlots<?> slots : List.of(journal, SurvivingSlots.listLog(context, epoch))) {
            slots.readSlots(slots.getStoredOffsets());
            slots.getSeals().tailSet(slots.getProvenOffset()).stream()
                    .flatMap(offset -> slots.listSealCopies(offset).stream())
                    .forEach(
                            seal -> disposal.keepPermanently(seal, "the lost " + successor + " may name it as a seal"));
            // A majority of the copies seals a slot. The others are marked, as by a takeover.
            slots.getSeals().tailSet(slots.getProvenOffset()).stream()
                    .flatMap(offset -> slots.listCopies(offset).stream())
                    .forEach(disposal::discardObject);
        }
        discardProgressMarkers(journal);
        // No record has marked the journal of that epoch. The slots below its seals fence nobody.
        journal.getSeals().tailSet(journal.getProvenOffset()).stream()
                .limit(1)
                .flatMap(firstSeal -> journal.getStoredOffsets().headSet(firstSeal).stream())
                .filter(offset -> offset != JournalState.FIRST_SLOT
                        && journal.findContent(offset).isPresent())
                .flatMap(offset -> journal.listCopies(offset).stream())
                .forEach(disposal::discardObject);
    }

    private EpochKey getSuccessorKey(long epoch) {
        return new EpochKey(context.getContainerId(), epoch + 1);
    }
}
