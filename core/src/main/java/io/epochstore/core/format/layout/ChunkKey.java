package io.epochstore.core.format.layout;

import io.epochstore.objectstore.BucketLayout;
import java.util.Locale;
import java.util.Optional;

/**
 * The key of an object of one container. A key is written with at most one content and is never reused. It includes the
 * object's bucket, so every intent, reference, mark and listing records the placement.
 */
public sealed interface ChunkKey permits EpochKey, SystemChunkKey, SegmentChunkKey {
    /** The {@link #bucket} of a key that is hashed over the format buckets. */
    int HASHED = BucketLayout.HASHED;

    int containerId();

    /** Returns the epoch whose owner writes the object. */
    long epoch();

    ObjectKind kind();

    /** Returns the index of the object's bucket, or {@link #HASHED}. */
    int bucket();

    /** Returns the key, of another object, that differs from this one only in its bucket. */
    ChunkKey inBucket(int newBucket);

    /** Returns the key in the object store, for example {@code c7/E3/log/O12}, or {@code c7/E3/log/O12.b2} in bucket 2. */
    String format();

    /** Writes the compact encoding, which omits the container id and does not preserve order. */
    default void writeTo(BinaryWriter writer) {
        KeyCodec.write(writer, this);
    }

    /** Reads a key that {@link #writeTo} wrote. */
    static ChunkKey readFrom(BinaryReader reader, int containerId) {
        return KeyCodec.read(reader, containerId);
    }

    /** Reads a key that {@link #writeTo} wrote; a key that is not a {@code type} is corruption. */
    static <K extends ChunkKey> K readFrom(BinaryReader reader, int containerId, Class<K> type) {
        ChunkKey key = readFrom(reader, containerId);
        reader.check(type.isInstance(key), "expected a %s, found %s", type.getSimpleName(), key);
        return type.cast(key);
    }

    /** Returns the key whose {@link #format()} is exactly {@code text}, or empty if there is none. */
    static Optional<ChunkKey> parse(String text) {
        return KeyCodec.parse(text);
    }

    /** Returns the prefix of all keys of a container. */
    static String formatContainerPrefix(int containerId) {
        return "c" + containerId + "/";
    }

    /** Returns the prefix of all keys of an epoch, except its epoch record. */
    static String formatEpochPrefix(int containerId, long epoch) {
        return formatContainerPrefix(containerId) + "E" + epoch + "/";
    }

    /** Returns the prefix of all keys of {@code kind} that {@code epoch} has written. */
    static String formatKindPrefix(int containerId, long epoch, ObjectKind kind) {
        return formatEpochPrefix(containerId, epoch) + kind.name().toLowerCase(Locale.ROOT) + "/";
    }
}
