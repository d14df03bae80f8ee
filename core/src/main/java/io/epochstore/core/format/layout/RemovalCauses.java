package io.epochstore.core.format.layout;

import io.epochstore.core.api.Removal;
import java.util.List;

/** The stored form of a removal's cause, which log operations and table rows share. */
public final class RemovalCauses {
    /** The index of a cause is its stored code. */
    private static final List<Removal.Cause> CAUSES =
            List.of(Removal.Cause.TRUNCATION, Removal.Cause.DELETION, Removal.Cause.RETENTION);

    private RemovalCauses() {}

    public static BinaryWriter writeCause(Removal.Cause cause, BinaryWriter writer) {
        return writer.writeByte(CAUSES.indexOf(cause));
    }

    public static Removal.Cause readCause(BinaryReader reader) {
        int code = reader.readByte();
        if (code < 0 || code >= CAUSES.size()) {
            throw reader.newUnknownTag("removal cause", code);
        }
        return CAUSES.get(code);
    }
}
