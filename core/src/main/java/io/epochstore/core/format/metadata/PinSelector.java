package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;

/** The keys that a pin keeps in addition to those listed under it. */
public sealed interface PinSelector {
    /** Selects no further key. */
    record ListedKeys() implements PinSelector {
        private static final int TAG = 1;
    }

    /** Selects every key whose epoch is below {@code endEpoch}. */
    record EarlierEpochs(long endEpoch) implements PinSelector {
        private static final int TAG = 2;
    }

    /** Selects the table chunks of {@code version}, and the chunks that their rows reference. */
    record Version(PinnedVersion version) implements PinSelector {
        private static final int TAG = 3;
    }

    default void writeTo(BinaryWriter writer) {
        switch (this) {
            case ListedKeys _ -> writer.writeByte(ListedKeys.TAG);
            case EarlierEpochs(long endEpoch) ->
                writer.writeByte(EarlierEpochs.TAG).writeVarLong(endEpoch);
            case Version(PinnedVersion version) -> version.writeTo(writer.writeByte(Version.TAG));
        }
    }

    static PinSelector readFrom(BinaryReader reader, int containerId) {
        int tag = reader.readByte();
        return switch (tag) {
            case ListedKeys.TAG -> new ListedKeys();
            case EarlierEpochs.TAG -> new EarlierEpochs(reader.readVarLong());
            case Version.TAG -> new Version(PinnedVersion.readFrom(reader, containerId));
            default -> throw reader.newUnknownTag("pin selector", tag);
        };
    }
}
