package io.epochstore.core.layout;

import java.util.Optional;
import java.util.UUID;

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

    private static final int MAGIC = 0x45505354; // "EPST"

    /** Returns {@code body} framed as the object {@code key}. */
    public static byte[] encode(UUID clusterId, ChunkKey key, byte[] body) {
        return encode(key.kind(), clusterId, key.format(), body);
    }

    /** Returns the seal for a log or journal slot. All contenders produce the same bytes. */
    public static byte[] encodeSeal(UUID clusterId, SystemChunkKey key) {
        return encode(ObjectKind.SEAL, clusterId, key.format(), new byte[0]);
    }

    static byte[] encode(ObjectKind kind, UUID clusterId, String key, byte[] body) {
        var identity = new BinaryWriter().writeVarInt(Format.VERSION);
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
        return decodeUnlessSeal(clusterId, key, bytes)
                .orElseThrow(() -> new CorruptObjectException(key, "expected kind " + key.kind() + ", found a seal"));
    }

    /** Like {@link #decode}, but returns empty for a seal. */
    public static Optional<BinaryReader> decodeUnlessSeal(UUID clusterId, ChunkKey key, byte[] bytes) {
        Envelope envelope = parse(key.format(), bytes);
        BinaryReader body = envelope.body;
        body.check(
                envelope.clusterId.equals(clusterId),
                "expected cluster id %s, found %s",
                clusterId,
                envelope.clusterId);
        if (envelope.kind == ObjectKind.SEAL) {
            return Optional.empty();
        }
        body.check(envelope.kind == key.kind(), "expected kind %s, found %s", key.kind(), envelope.kind);
        return Optional.of(body);
    }

    static Envelope parse(String key, byte[] bytes) {
        BinaryReader reader = BinaryReader.verifyChecksum(key, bytes, 0, readLength(key, bytes));
        reader.skipBytes(PREFIX_BYTES);
        int version = reader.readVarInt();
        if (version != Format.VERSION) {
            throw new IncompatibleStoreException("object %s has format version %d; this build supports version %d"
                    .formatted(key, version, Format.VERSION));
        }
        var envelope = new Envelope(ObjectKind.readFrom(reader), reader.readUuid(), reader);
        String storedKey = reader.readString();
        reader.check(storedKey.equals(key), "its content belongs to key %s", storedKey);
        return envelope;
    }
}
