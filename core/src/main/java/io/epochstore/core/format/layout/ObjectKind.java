package io.epochstore.core.format.layout;

/** The type of a stored object. The codes are part of the stored format. */
public enum ObjectKind {
    CLUSTER(1),
    EPOCH(2),
    JOURNAL(3),
    LOG(4),
    PACK(5),
    TABLE(6),
    SEGMENT(7),
    /** Occupies a log or journal slot, so that the epoch's owner cannot write it. */
    SEAL(8),
    RETENTION_PAUSE(9),
    ENSEMBLE(10);

    private final int code;

    ObjectKind(int code) {
        this.code = code;
    }

    void writeTo(BinaryWriter writer) {
        writer.writeByte(code);
    }

    static ObjectKind readFrom(BinaryReader reader) {
        int code = reader.readByte();
        for (ObjectKind kind : values()) {
            if (kind.code == code) {
                return kind;
            }
        }
        throw reader.newUnknownTag("object kind", code);
    }
}
