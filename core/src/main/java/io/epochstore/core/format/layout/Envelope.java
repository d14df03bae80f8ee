package io.epochstore.core.format.layout;

import io.epochstore.objectstore.BucketLayout;
import java.util.UUID;
import java.util.function.Function;

/**
 * The checksummed frame around an object's metadata: the whole object, its header or its footer.
 *
 * <p>It names the cluster and the key, so that an object copied to another key or bucket is rejected.
 *
 * @param kind the stored kind: that of the key, or {@link ObjectKind#SEAL}
 * @param body a reader positioned at the verified body
 */
public record Envelope(ObjectKind kind, UUID clusterId, BinaryReader body) {
    /** The number of leading bytes that {@link #readLength} needs. */
    public static final int PREFIX_BYTES = 8;

    /** The first four bytes of an envelope: "EPST". */
    public static final int MAGIC = 0x45505354;

    /** Returns {@code body} framed as the object {@code key}. */
    public static byte[] encode(UUID clusterId, ChunkKey key, byte[] body) {
        return encode(key.kind(), clusterId, formatName(key), body);
    }

    /** Returns a seal for a log or journal slot that states nothing about earlier slots. */
    public static byte[] encodeSeal(UUID clusterId, SystemChunkKey key) {
        return encode(
                ObjectKind.SEAL,
                clusterId,
                formatName(key),
                new BinaryWriter().writeBoolean(false).toByteArray());
    }

    /**
     * Returns a seal for the slot directly after the content of a log or journal. It states that every earlier slot is
     * committed, so that a contender detects the loss of the last one.
     */
    public static byte[] encodeEndSeal(UUID clusterId, SystemChunkKey key) {
        return encode(
                ObjectKind.SEAL,
                clusterId,
                formatName(key),
                new BinaryWriter().writeBoolean(true).toByteArray());
    }

    /** Returns {@code body} framed as an object that belongs to no container. */
    public static byte[] encode(ObjectKind kind, UUID clusterId, String key, byte[] body) {
        var identity = new BinaryWriter().writeVarInt(kind == ObjectKind.EPOCH ? Format.VERSION : Format.FIRST_VERSION);
        kind.writeTo(identity);
        identity.writeUuid(clusterId).writeString(key);
        int length = Math.addExact(PREFIX_BYTES + identity.getSize() + Integer.BYTES, body.length);
        return new BinaryWriter(length)
                .writeInt(MAGIC)
                .writeInt(length)
                .writeRawBytes(identity.toByteArray())
                .writeRawBytes(body)
                .writeChecksum()
                .toByteArray();
    }

    /** Returns the total length of the envelope that starts with {@code prefix}. The value is not yet verified. */
    public static int readLength(String key, byte[] prefix) {
        var reader = new BinaryReader(key, prefix);
        int magic = reader.readInt();
        reader.check(magic == MAGIC, "unexpected magic number 0x%s", Integer.toHexString(magic));
        int length = reader.readInt();
        reader.check(length >= PREFIX_BYTES + Integer.BYTES, "invalid envelope length %s", length);
        return length;
    }

    /**
     * Verifies the envelope at the start of {@code bytes} and returns a reader of its body. Later bytes are ignored.
     *
     * @throws CorruptObjectException if it is damaged, is a seal, or belongs to another key or cluster
     * @throws IncompatibleStoreException if its format version is unsupported
     */
    public static BinaryReader decode(UUID clusterId, ChunkKey key, byte[] bytes) {
        return decode(key.kind(), clusterId, key.format(), bytes);
    }

    /** Like {@link #decode(UUID, ChunkKey, byte[])}, for an object that belongs to no container. */
    public static BinaryReader decode(ObjectKind kind, UUID clusterId, String key, byte[] bytes) {
        return parse(clusterId, key, bytes).requireKind(kind);
    }

    /** Like {@link #decode}, for a slot that may hold a seal. {@code readContent} must consume the whole body. */
    public static <T> Slot<T> decodeSlot(
            UUID clusterId, SystemChunkKey key, byte[] bytes, Function<BinaryReader, Slot.Written<T>> readContent) {
        Envelope envelope = parse(clusterId, key.format(), bytes);
        Slot<T> slot = envelope.kind == ObjectKind.SEAL
                ? new Slot.Sealed<>(envelope.body.readBoolean() ? key.offset() : 0)
                : readContent.apply(envelope.requireKind(key.kind()));
        envelope.body.expectEnd();
        return slot;
    }

    /** Verifies the envelope at the start of {@code bytes}, and returns whether it is a seal. */
    public static boolean isSeal(UUID clusterId, SystemChunkKey key, byte[] bytes) {
        return parse(clusterId, key.format(), bytes).kind == ObjectKind.SEAL;
    }

    /** Returns the format version of the envelope {@code bytes}. */
    public static int readVersion(ChunkKey key, byte[] bytes) {
        BinaryReader reader = BinaryReader.verifyChecksum(key.format(), bytes, 0, readLength(key.format(), bytes));
        reader.skipBytes(PREFIX_BYTES);
        return reader.readVarInt();
    }

    /** A slot is named without its bucket, so that all its copies have the same bytes. */
    private static String formatName(ChunkKey key) {
        return (key instanceof LogKey || key instanceof JournalKey ? key.inBucket(ChunkKey.HASHED) : key).format();
    }

    private BinaryReader requireKind(ObjectKind expectedKind) {
        body.check(kind == expectedKind, "expected kind %s, found %s", expectedKind, kind);
        return body;
    }

    private static Envelope parse(UUID clusterId, String key, byte[] bytes) {
        Envelope envelope = parse(key, bytes);
        envelope.body.check(
                envelope.clusterId.equals(clusterId),
                "expected cluster id %s, found %s",
                clusterId,
                envelope.clusterId);
        return envelope;
    }

    /** Verifies an envelope whose cluster and kind are not yet known. */
    public static Envelope parse(String key, byte[] bytes) {
        BinaryReader reader = BinaryReader.verifyChecksum(key, bytes, 0, readLength(key, bytes));
        reader.skipBytes(PREFIX_BYTES);
        int version = reader.readVarInt();
        if (version < Format.FIRST_VERSION || version > Format.VERSION) {
            throw new IncompatibleStoreException(
                    "object %s has format version %d; this build supports versions %d to %d"
                            .formatted(key, version, Format.FIRST_VERSION, Format.VERSION));
        }
        var envelope = new Envelope(ObjectKind.readFrom(reader), reader.readUuid(), reader);
        String storedKey = reader.readString();
        boolean isSlot = envelope.kind == ObjectKind.LOG
                || envelope.kind == ObjectKind.JOURNAL
                || envelope.kind == ObjectKind.SEAL;
        String omittedSuffix = isSlot ? BucketLayout.formatSuffix(BucketLayout.parseBucket(key)) : "";
        reader.check(key.equals(storedKey + omittedSuffix), "its content belongs to key %s", storedKey);
        return envelope;
    }
}
