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
    ENSEMBLE(10),
    BUCKET_RECORD(11),
    BUCKET_IDENTITY(12),
    OWNER(13),
    FENCE(14),
    PROGRESS(15),
    BACKUP_REPOSITORY(16),
    BACKUP_CATALOG(17),
    BACKUP_MANIFEST(18),
    RESTORE_INTENT(19),
    HISTORY(20),
    IMPORT(21),
    CLOCK(26),
    GENERATION(50);

    private final int code;

    ObjectKind(int code) {
        this.code = code;
    }

    int getCode() {
        return code;
    }

    void writeTo(BinaryWriter writer) {
        writer.writeByte(code);
    }

    static ObjectKind readFrom(BinaryReader reader) {
        return ofCode(reader.readByte(), reader);
    }

    /** Returns the kind whose {@code code} was read from {@code reader}. */
    static ObjectKind ofCode(int code, BinaryReader reader) {
        for (ObjectKind kind : values()) {
            if (kind.code == code) {
                return kind;
            }
        }
        throw reader.newUnknownTag("object kind", code);
    }
}
