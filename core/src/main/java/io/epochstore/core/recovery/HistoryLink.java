package io.epochstore.core.recovery;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.HistoryRecords;
import java.util.Optional;

/**
 * What the terminal record of a history, or the first record of the next, states about the boundary.
 *
 * @param nextFirstEpoch in a terminal record, the first epoch of the next history; otherwise 0
 * @param parentEpoch the last epoch with a state before the next history, or 0
 * @param renewsAllIds in a terminal record, this binds every later attempt to start the next history
 * @param forkedSegmentIds in a first record, the stored ids of the renewed segments. The tables have a second copy
 * @param forkLengths one for each of {@code forkedSegmentIds}
 * @param inheritance present in a first record
 */
public record HistoryLink(
        long nextFirstEpoch,
        long parentEpoch,
        boolean renewsAllIds,
        ImmutableLongArray forkedSegmentIds,
        ImmutableLongArray forkLengths,
        Optional<Inheritance> inheritance) {
    static final HistoryLink NONE = ofTerminalRecord(new HistoryRecords.Start(0, 0, /* renewsAllIds= */ false, 0));

    static HistoryLink ofTerminalRecord(HistoryRecords.Start start) {
        return new HistoryLink(
                start.firstEpoch(),
                start.endedEpoch(),
                start.renewsAllIds(),
                ImmutableLongArray.of(),
                ImmutableLongArray.of(),
                Optional.empty());
    }

    HistoryRecords.Start toStart() {
        return new HistoryRecords.Start(nextFirstEpoch, parentEpoch, renewsAllIds, /* importId= */ 0);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeVarLong(nextFirstEpoch).writeVarLong(parentEpoch).writeBoolean(renewsAllIds);
        writer.writeVarInt(forkedSegmentIds.length());
        for (int index = 0; index < forkedSegmentIds.length(); index++) {
            writer.writeVarLong(forkedSegmentIds.get(index)).writeVarLong(forkLengths.get(index));
        }
        writer.writeBoolean(inheritance.isPresent());
        inheritance.ifPresent(inherited -> inherited.writeTo(writer));
    }

    static HistoryLink readFrom(BinaryReader reader) {
        long nextFirstEpoch = reader.readVarLong();
        long parentEpoch = reader.readVarLong();
        boolean renewsAllIds = reader.readBoolean();
        ImmutableLongArray.Builder segmentIds = ImmutableLongArray.builder();
        ImmutableLongArray.Builder lengths = ImmutableLongArray.builder();
        for (int count = reader.readVarInt(); count > 0; count--) {
            segmentIds.add(reader.readVarLong());
            lengths.add(reader.readVarLong());
        }
        return new HistoryLink(
                nextFirstEpoch,
                parentEpoch,
                renewsAllIds,
                segmentIds.build(),
                lengths.build(),
                reader.readBoolean() ? Optional.of(Inheritance.readFrom(reader)) : Optional.empty());
    }
}
