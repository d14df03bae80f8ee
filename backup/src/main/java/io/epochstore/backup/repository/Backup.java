package io.epochstore.backup.repository;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.TaggedFields;
import java.util.List;

/**
 * One published backup, as the catalog describes it.
 *
 * @param backupId consecutive from 1
 * @param attemptNumber the number of the catalog that registered its attempt, which also names its manifests
 * @param baseNumber the number of the catalog that its attempt read before it pinned. A backup that repeats a manifest of its
 *     predecessor has the base and the start time of that one
 * @param startTimeMillis it holds every operation that was acknowledged before this time
 * @param addedChunkBuckets the ascending indexes of the source's added chunk buckets that were in use, or of which it has a chunk
 * @param addedChunkCount the chunks that the previous backup lacks, whose size is {@code addedBytes}
 * @param damagedChunkCount the referenced chunks of which the source had no intact copy
 */
public record Backup(
        long backupId,
        int attemptNumber,
        int baseNumber,
        long startTimeMillis,
        long endTimeMillis,
        List<Integer> addedChunkBuckets,
        long addedChunkCount,
        long addedBytes,
        long damagedChunkCount) {
    public Backup {
        addedChunkBuckets = List.copyOf(addedChunkBuckets);
    }

    void writeTo(BinaryWriter writer) {
        var body = new BinaryWriter()
                .writeVarLong(backupId)
                .writeVarInt(attemptNumber)
                .writeVarInt(baseNumber)
                .writeLong(startTimeMillis)
                .writeLong(endTimeMillis)
                .writeList(addedChunkBuckets, (index, list) -> list.writeVarInt(index))
                .writeVarLong(addedChunkCount)
                .writeVarLong(addedBytes)
                .writeVarLong(damagedChunkCount);
        writer.writeBytes(body.toByteArray());
    }

    static Backup readFrom(BinaryReader reader) {
        BinaryReader body = reader.readSlice(reader.readVarInt());
        var backup = new Backup(
                body.readVarLong(),
                body.readVarInt(),
                body.readVarInt(),
                body.readLong(),
                body.readLong(),
                body.readList(BinaryReader::readVarInt),
                body.readVarLong(),
                body.readVarLong(),
                body.readVarLong());
        var _ = TaggedFields.readFrom(body);
        return backup;
    }
}
