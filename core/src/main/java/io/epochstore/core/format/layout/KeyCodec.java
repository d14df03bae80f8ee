package io.epochstore.core.format.layout;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.BucketLayout;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the text form of a {@link ChunkKey}, and reads and writes its binary form. */
final class KeyCodec {
    private static final Pattern KEY_PATTERN =
            Pattern.compile("c(?<container>\\d+)/(?:epoch/E(?<record>\\d+)|E(?<epoch>\\d+)/"
                    + "(?:(?<kind>journal|log|pack|table|fence|progress)/O(?<offset>\\d+)"
                    + "|segment/(?<segment>\\d+)/O(?<start>\\d+)-(?<serial>\\d+)))(?:\\.b\\d+)?");

    /** Set in the kind byte of a key that is followed by its bucket. */
    private static final int BUCKET_FLAG = 0x80;

    private KeyCodec() {}

    static void checkFields(int containerId, long epoch, long offset, int bucket) {
        checkArgument(
                bucket >= ChunkKey.HASHED && bucket < BucketLayout.MAX_BUCKETS, "bucket %s is out of range", bucket);
        checkArgument(
                containerId >= 0 && containerId < Format.MAX_CONTAINERS, "containerId %s is out of range", containerId);
        checkArgument(epoch >= 0 && offset >= 0, "negative epoch %s or offset %s", epoch, offset);
    }

    static Optional<ChunkKey> parse(String text) {
        Matcher matcher = KEY_PATTERN.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        try {
            // The comparison rejects leading zeros: such a key names a different object.
            return Optional.of(buildKey(matcher).inBucket(BucketLayout.parseBucket(text)))
                    .filter(key -> key.format().equals(text));
        } catch (IllegalArgumentException numberOutOfRange) {
            return Optional.empty();
        }
    }

    private static ChunkKey buildKey(Matcher matcher) {
        int containerId = Integer.parseInt(matcher.group("container"));
        if (matcher.group("record") != null) {
            return new EpochKey(containerId, parseGroup(matcher, "record"));
        }
        long epoch = parseGroup(matcher, "epoch");
        if (matcher.group("kind") != null) {
            ObjectKind kind = ObjectKind.valueOf(matcher.group("kind").toUpperCase(Locale.ROOT));
            return SystemChunkKey.of(kind, containerId, epoch, parseGroup(matcher, "offset"));
        }
        return new SegmentChunkKey(
                containerId,
                epoch,
                parseGroup(matcher, "segment"),
                parseGroup(matcher, "start"),
                parseGroup(matcher, "serial"));
    }

    private static long parseGroup(Matcher matcher, String group) {
        return Long.parseLong(matcher.group(group));
    }

    static void write(BinaryWriter writer, ChunkKey key) {
        if (key.bucket() == ChunkKey.HASHED) {
            key.kind().writeTo(writer);
        } else {
            writer.writeByte(key.kind().getCode() | BUCKET_FLAG).writeVarInt(key.bucket());
        }
        writer.writeVarLong(key.epoch());
        switch (key) {
            case EpochKey _ -> {}
            case SystemChunkKey system -> writer.writeVarLong(system.offset());
            case SegmentChunkKey segment ->
                writer.writeVarLong(segment.segmentId())
                        .writeVarLong(segment.startOffset())
                        .writeVarLong(segment.serial());
        }
    }

    static ChunkKey read(BinaryReader reader, int containerId) {
        int code = reader.readByte();
        ObjectKind kind = ObjectKind.ofCode(code & ~BUCKET_FLAG, reader);
        if ((code & BUCKET_FLAG) == 0) {
            return readFields(reader, containerId, kind);
        }
        int bucket = reader.readVarInt();
        reader.check(
                kind != ObjectKind.EPOCH && bucket < BucketLayout.MAX_BUCKETS,
                "a key of kind %s names bucket %s",
                kind,
                bucket);
        return readFields(reader, containerId, kind).inBucket(bucket);
    }

    private static ChunkKey readFields(BinaryReader reader, int containerId, ObjectKind kind) {
        long epoch = reader.readVarLong();
        return switch (kind) {
            case EPOCH -> new EpochKey(containerId, epoch);
            case JOURNAL, LOG, PACK, TABLE, FENCE, PROGRESS ->
                SystemChunkKey.of(kind, containerId, epoch, reader.readVarLong());
            case SEGMENT ->
                new SegmentChunkKey(
                        containerId, epoch, reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
            case CLUSTER,
                    BACKUP_REPOSITORY,
                    BACKUP_CATALOG,
                    BACKUP_MANIFEST,
                    RESTORE_INTENT,
                    SEAL,
                    RETENTION_PAUSE,
                    CLOCK,
                    GENERATION,
                    ENSEMBLE,
                    BUCKET_RECORD,
                    BUCKET_IDENTITY,
                    OWNER,
                    HISTORY,
                    IMPORT -> throw reader.newCorruption("kind " + kind + " has no chunk key");
        };
    }
}
