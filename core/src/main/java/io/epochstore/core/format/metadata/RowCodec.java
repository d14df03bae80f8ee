package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.chunk.ExtentEncoding;
import io.epochstore.core.format.chunk.RawEncoding;
import io.epochstore.core.format.chunk.ZstdEncoding;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.table.KeyBound;
import io.epochstore.core.format.table.Row;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** Converts between typed rows and the byte-array rows of one container. Thread-safe. */
public final class RowCodec {
    private static final int WRITER_FINGERPRINTS_TAG = 1;
    private static final int WRITER_DIGEST_TAG = 2;
    private static final int WRITER_MISMATCH_TAG = 3;
    private static final int WRITER_UNPROVED_TAG = 33;
    private static final int SEGMENT_SUSPENSION_TAG = 5;
    private static final int SEGMENT_GRACE_TAG = 19;
    private static final int SEGMENT_IMPORT_TAG = 31;
    private static final int SEGMENT_INITIAL_OFFSET_TAG = 32;
    private static final int PACK_PAGE_KEY_BYTES = 1 + 4 * Long.BYTES;
    private static final int EXTENT_ZSTD_ENCODING_TAG = 10;
    private static final int EXTENT_SPLIT_APPEND_TAG = 31;
    private static final int PACK_INLINE_EXTENTS_TAG = 13;

    /** The index of a state is its stored code. */
    private static final List<SegmentRow.State> STATES =
            List.of(SegmentRow.State.OPEN, SegmentRow.State.SEALED, SegmentRow.State.DELETED);

    private static final List<Suspension> SUSPENSIONS = List.of(Suspension.values());
    private static final List<ImportState> IMPORT_STATES = List.of(ImportState.values());

    private final int containerId;
    private final String sourceName;

    public RowCodec(int containerId) {
        this.containerId = containerId;
        sourceName = ChunkKey.formatContainerPrefix(containerId) + "*/table/*";
    }

    static byte[] encodeWriterKey(WriterKey key) {
        return Table.WRITERS.encodeKey(key.segmentId(), key.writerIdHigh(), key.writerIdLow());
    }

    /**
     * Keying by end offset makes every lookup a forward seek. The commit time increases with the offset, so the same
     * order also serves a seek by time.
     */
    static byte[] encodeExtentKey(ExtentRow extent) {
        return Table.EXTENTS.encodeKey(extent.segmentId(), extent.getEndOffset(), extent.getLastCommitTimeMillis());
    }

    /** Returns the position of the segment's first extent whose last commit is at or after {@code timeMillis}. */
    KeyBound getExtentTimeBound(long segmentId, long timeMillis) {
        KeyBound segmentStart = KeyBound.before(Table.EXTENTS.encodeKey(segmentId));
        KeyBound segmentEnd = Table.EXTENTS.getEnd(segmentId);
        return key -> segmentStart.isAfter(key) || (segmentEnd.isAfter(key) && decodeKeyField(key, 2) < timeMillis);
    }

    long decodeKeyField(byte[] key, int fieldIndex) {
        if (key.length <= (fieldIndex + 1) * Long.BYTES) {
            throw new CorruptObjectException(
                    sourceName, "row " + HexFormat.of().formatHex(key) + " lacks key field " + fieldIndex);
        }
        return Table.decodeField(key, fieldIndex);
    }

    /** Returns the key of the row that covers all segments of a pack. */
    static byte[] encodePackKey(PackKey key) {
        return appendBucket(Table.PACKS.encodeKey(key.epoch(), key.offset()), key);
    }

    /** The end of a page's range comes first, so that a forward seek finds the page of a segment. */
    static byte[] encodePackPageKey(PackRow page) {
        PackKey key = page.key();
        return page.coversAllSegments()
                ? encodePackKey(key)
                : appendBucket(
                        Table.PACKS.encodeKey(key.epoch(), key.offset(), page.lastSegmentId(), page.firstSegmentId()),
                        key);
    }

    private static byte[] appendBucket(byte[] rowKey, PackKey key) {
        return key.bucket() == ChunkKey.HASHED ? rowKey : Bytes.concat(rowKey, Longs.toByteArray(key.bucket()));
    }

    /** The bucket is the only field that is not one of a pair. */
    private PackKey decodePackKey(byte[] key) {
        var pack = new PackKey(containerId, Table.decodeField(key, 0), Table.decodeField(key, 1));
        int fieldCount = key.length / Long.BYTES;
        return fieldCount % 2 == 0 ? pack : pack.inBucket(Ints.checkedCast(Table.decodeField(key, fieldCount - 1)));
    }

    static Row encodeNumber(byte[] key, long value) {
        return new Row(key, new BinaryWriter().writeVarLong(value).toByteArray());
    }

    public long decodeNumber(Row row) {
        return decodeValue(row, BinaryReader::readVarLong);
    }

    public static Row encodeSegment(SegmentRow segment) {
        BinaryWriter value = new BinaryWriter()
                .writeString(segment.name())
                .writeLong(segment.creationToken())
                .writeByte(STATES.indexOf(segment.state()))
                .writeVarLong(segment.startOffset())
                .writeVarLong(segment.length())
                .writeVarLong(segment.retention().maxAgeMillis())
                .writeVarLong(segment.retention().maxSizeBytes())
                .writeVarLong(segment.lastCommitTimeMillis())
                .writeVarLong(segment.retentionVersion());
        if (segment.isSuspended()) {
            TaggedFields.writeField(
                    value, SEGMENT_SUSPENSION_TAG, field -> field.writeByte(SUSPENSIONS.indexOf(segment.suspension())));
        }
        if (!segment.grace().equals(GracePeriods.NONE)) {
            TaggedFields.writeField(value, SEGMENT_GRACE_TAG, segment.grace()::writeTo);
        }
        if (segment.isImportOpen()) {
            TaggedFields.writeField(
                    value, SEGMENT_IMPORT_TAG, field -> field.writeByte(IMPORT_STATES.indexOf(segment.importState())));
        }
        if (segment.initialStartOffset() > 0) {
            TaggedFields.writeField(
                    value, SEGMENT_INITIAL_OFFSET_TAG, field -> field.writeVarLong(segment.initialStartOffset()));
        }
        return new Row(Table.SEGMENTS.encodeKey(segment.segmentId()), value.toByteArray());
    }

    public SegmentRow decodeSegment(Row row) {
        return decodeValue(row, value -> {
            var segment = new SegmentRow(
                    Table.decodeField(row.getKey(), 0),
                    value.readString(),
                    value.readLong(),
                    STATES.get(value.readByte()),
                    value.readVarLong(),
                    value.readVarLong(),
                    new RetentionPolicy(value.readVarLong(), value.readVarLong()),
                    value.readVarLong(),
                    value.readVarLong());
            if (!value.hasRemaining()) {
                return segment;
            }
            TaggedFields fields = TaggedFields.readFrom(
                    value, SEGMENT_SUSPENSION_TAG, SEGMENT_GRACE_TAG, SEGMENT_IMPORT_TAG, SEGMENT_INITIAL_OFFSET_TAG);
            return segment.toBuilder()
                    .setSuspension(fields.readField(SEGMENT_SUSPENSION_TAG, field -> SUSPENSIONS.get(field.readByte()))
                            .orElse(Suspension.NONE))
                    .setGrace(fields.readField(SEGMENT_GRACE_TAG, GracePeriods::readFrom)
                            .orElse(GracePeriods.NONE))
                    .setImportState(fields.readField(SEGMENT_IMPORT_TAG, field -> IMPORT_STATES.get(field.readByte()))
                            .orElse(ImportState.NONE))
                    .setInitialStartOffset(fields.readField(SEGMENT_INITIAL_OFFSET_TAG, BinaryReader::readVarLong)
                            .orElse(0L))
                    .build();
        });
    }

    public static Row encodeWriter(WriterRow writer) {
        ImmutableLongArray offsets = writer.recentOffsets();
        BinaryWriter value = new BinaryWriter()
                .writeVarLong(writer.generation())
                .writeLong(writer.openToken())
                .writeVarLong(writer.lastSequence())
                .writeVarLong(writer.lastActiveTimeMillis())
                .writeVarLong(writer.lastAppendEndOffset())
                .writeVarInt(offsets.length());
        for (int index = 0; index < offsets.length(); index++) {
            value.writeVarLong(offsets.get(index) - (index == 0 ? 0 : offsets.get(index - 1)));
        }
        if (!writer.recentFingerprints().isEmpty()) {
            TaggedFields.writeField(
                    value,
                    WRITER_FINGERPRINTS_TAG,
                    field -> writer.recentFingerprints().forEach(field::writeVarLong));
        }
        AppendDigest digest = writer.digest();
        if (digest.appendCount() > 0) {
            TaggedFields.writeField(
                    value,
                    WRITER_DIGEST_TAG,
                    field -> field.writeVarLong(digest.appendCount()).writeLong(digest.value()));
        }
        if (writer.mismatchBits().signum() != 0) {
            TaggedFields.writeField(
                    value,
                    WRITER_MISMATCH_TAG,
                    field -> field.writeRawBytes(writer.mismatchBits().toByteArray()));
        }
        if (writer.isSequenceUnproved()) {
            TaggedFields.writeField(value, WRITER_UNPROVED_TAG, _ -> {});
        }
        return new Row(encodeWriterKey(writer.getKey()), value.toByteArray());
    }

    public WriterRow decodeWriter(Row row) {
        byte[] key = row.getKey();
        return decodeValue(row, value -> {
            long generation = value.readVarLong();
            long openToken = value.readLong();
            long lastSequence = value.readVarLong();
            long lastActiveTimeMillis = value.readVarLong();
            long lastAppendEndOffset = value.readVarLong();
            ImmutableLongArray recentOffsets = readRecentOffsets(value);
            TaggedFields fields = TaggedFields.readFrom(
                    value, WRITER_FINGERPRINTS_TAG, WRITER_DIGEST_TAG, WRITER_MISMATCH_TAG, WRITER_UNPROVED_TAG);
            return new WriterRow(
                    Table.decodeField(key, 0),
                    new UUID(Table.decodeField(key, 1), Table.decodeField(key, 2)),
                    generation,
                    openToken,
                    lastSequence,
                    lastActiveTimeMillis,
                    lastAppendEndOffset,
                    recentOffsets,
                    fields.readField(WRITER_FINGERPRINTS_TAG, RowCodec::readFingerprints)
                            .orElse(ImmutableLongArray.of()),
                    fields.readField(
                                    WRITER_DIGEST_TAG, field -> new AppendDigest(field.readVarLong(), field.readLong()))
                            .orElse(AppendDigest.EMPTY),
                    fields.readField(
                                    WRITER_MISMATCH_TAG,
                                    field -> new BigInteger(1, field.readRawBytes(field.getRemaining())))
                            .orElse(BigInteger.ZERO),
                    fields.readField(WRITER_UNPROVED_TAG, _ -> true).isPresent());
        });
    }

    private static ImmutableLongArray readFingerprints(BinaryReader field) {
        ImmutableLongArray.Builder fingerprints = ImmutableLongArray.builder();
        while (field.hasRemaining()) {
            fingerprints.add(field.readVarLong());
        }
        return fingerprints.build();
    }

    private static ImmutableLongArray readRecentOffsets(BinaryReader value) {
        ImmutableLongArray.Builder offsets = ImmutableLongArray.builder();
        long offset = 0;
        for (int remaining = value.readVarInt(); remaining > 0; remaining--) {
            offset += value.readVarLong();
            offsets.add(offset);
        }
        return offsets.build();
    }

    public static Row encodeExtent(ExtentRow extent) {
        BinaryWriter value = new BinaryWriter().writeVarInt(extent.length());
        extent.chunk().writeTo(value);
        writeEarlierSamples(value.writeVarInt(extent.position()), extent.timeIndex());
        if (extent.encoding() instanceof ZstdEncoding encoding) {
            TaggedFields.writeField(value, EXTENT_ZSTD_ENCODING_TAG, encoding::writeTo);
        }
        if (extent.timeIndex().endsWithinAppend()) {
            TaggedFields.writeField(value, EXTENT_SPLIT_APPEND_TAG, _ -> {});
        }
        return new Row(encodeExtentKey(extent), value.toByteArray());
    }

    public ExtentRow decodeExtent(Row row) {
        return decodeValue(row, value -> {
            long endOffset = Table.decodeField(row.getKey(), 1);
            long timeMillis = Table.decodeField(row.getKey(), 2);
            int length = value.readVarInt();
            ChunkKey chunk = ChunkKey.readFrom(value, containerId);
            int position = value.readVarInt();
            TimeIndex times = readTimeIndex(value, endOffset, timeMillis);
            TaggedFields fields = TaggedFields.readFrom(value, EXTENT_ZSTD_ENCODING_TAG, EXTENT_SPLIT_APPEND_TAG);

            var extent = new ExtentRow(
                    Table.decodeField(row.getKey(), 0),
                    endOffset - length,
                    length,
                    chunk,
                    position,
                    fields.readField(
                                    EXTENT_SPLIT_APPEND_TAG,
                                    _ -> new TimeIndex(times.samples(), /* endsWithinAppend= */ true))
                            .orElse(times),
                    fields.<ExtentEncoding>readField(EXTENT_ZSTD_ENCODING_TAG, ZstdEncoding::readFrom)
                            .orElse(RawEncoding.INSTANCE));
            // The location validates the position, the key and the encoding.
            return extent.isDamaged() ? extent : ExtentRow.of(extent.getLocation(), extent.timeIndex());
        });
    }

    /** Writes all samples but the last, relative to that one. */
    static void writeEarlierSamples(BinaryWriter value, TimeIndex timeIndex) {
        List<TimeIndex.Sample> samples = timeIndex.samples();
        TimeIndex.Sample last = samples.getLast();
        value.writeVarInt(samples.size() - 1);
        for (int index = 0; index < samples.size() - 1; index++) {
            TimeIndex.Sample sample = samples.get(index);
            value.writeVarLong(last.endOffset() - sample.endOffset())
                    .writeVarLong(last.timeMillis() - sample.timeMillis());
        }
    }

    /** Reads what {@link #writeEarlierSamples} has written, given the last sample. */
    static TimeIndex readTimeIndex(BinaryReader value, long endOffset, long timeMillis) {
        int earlierCount = value.readVarInt();
        checkArgument(
                earlierCount <= value.getRemaining(), "sample count %s exceeds the size of the row", earlierCount);
        var samples = new TimeIndex.Sample[earlierCount + 1];
        for (int index = 0; index < earlierCount; index++) {
            samples[index] = new TimeIndex.Sample(endOffset - value.readVarLong(), timeMillis - value.readVarLong());
        }
        samples[earlierCount] = new TimeIndex.Sample(endOffset, timeMillis);
        return new TimeIndex(List.of(samples));
    }

    static byte[] encodeDamagedExtentKey(ExtentRow extent) {
        var chunk = (LogKey) extent.chunk();
        byte[] key = Table.DAMAGED_EXTENTS.encodeKey(
                chunk.epoch(), chunk.offset(), extent.segmentId(), extent.startOffset());
        return chunk.bucket() == ChunkKey.HASHED ? key : Bytes.concat(key, Longs.toByteArray(chunk.bucket()));
    }

    DamagedExtentRow decodeDamagedExtent(Row row) {
        byte[] key = row.getKey();
        return decodeValue(
                row,
                value -> new DamagedExtentRow(
                        new LogKey(
                                containerId,
                                Table.decodeField(key, 0),
                                Table.decodeField(key, 1),
                                key.length > 1 + 4 * Long.BYTES
                                        ? Ints.checkedCast(Table.decodeField(key, 4))
                                        : ChunkKey.HASHED),
                        Table.decodeField(key, 2),
                        Table.decodeField(key, 3),
                        value.readVarInt()));
    }

    static Row encodePack(PackRow pack) {
        BinaryWriter value = new BinaryWriter()
                .writeVarInt(pack.sizeBytes())
                .writeVarLong(pack.createTimeMillis())
                .writeList(
                        pack.storedExtents(),
                        (extent, writer) -> writer.writeVarLong(extent.segmentId())
                                .writeVarLong(extent.startOffset())
                                .writeVarInt(extent.length()));
        if (!pack.inlineExtents().isEmpty()) {
            TaggedFields.writeField(
                    value,
                    PACK_INLINE_EXTENTS_TAG,
                    field -> InlineExtentCodec.writeExtents(field, pack.inlineExtents()));
        }
        return new Row(encodePackPageKey(pack), value.toByteArray());
    }

    /** Decodes one page of a pack. A tombstone is a page without extents. */
    public PackRow decodePack(Row row) {
        return decodePack(row, 0, Long.MAX_VALUE);
    }

    /** Decodes only those inline extents of a page that belong to an inclusive range of segments. */
    List<ExtentRow> decodeInlineExtents(Row page, long minSegmentId, long maxSegmentId) {
        return decodePack(page, minSegmentId, maxSegmentId).inlineExtents();
    }

    private PackRow decodePack(Row row, long minInlineId, long maxInlineId) {
        byte[] key = row.getKey();
        boolean hasRange = key.length >= PACK_PAGE_KEY_BYTES;
        long firstSegmentId = hasRange ? decodeKeyField(key, 3) : 0;
        long lastSegmentId = hasRange ? decodeKeyField(key, 2) : Long.MAX_VALUE;
        if (row.isTombstone()) {
            return new PackRow(decodePackKey(key), 0, 0, List.of(), List.of(), firstSegmentId, lastSegmentId);
        }
        return decodeValue(
                row,
                value -> new PackRow(
                        decodePackKey(key),
                        value.readVarInt(),
                        value.readVarLong(),
                        value.readList(RowCodec::readLiveExtent),
                        TaggedFields.readFrom(value, PACK_INLINE_EXTENTS_TAG)
                                .readField(
                                        PACK_INLINE_EXTENTS_TAG,
                                        field -> InlineExtentCodec.readExtents(
                                                field, decodePackKey(key), minInlineId, maxInlineId))
                                .orElse(List.of()),
                        firstSegmentId,
                        lastSegmentId));
    }

    PackPage decodePackPage(Row row) {
        return decodeValue(
                row,
                value -> new PackPage(
                        decodePackKey(row.getKey()),
                        value.readVarInt(),
                        value.readVarLong(),
                        value.readList(RowCodec::readLiveExtent),
                        TaggedFields.readFrom(value, PACK_INLINE_EXTENTS_TAG)
                                .readField(PACK_INLINE_EXTENTS_TAG, InlineExtentCodec::readLiveExtents)
                                .orElse(List.of())));
    }

    private static PackRow.LiveExtent readLiveExtent(BinaryReader reader) {
        return new PackRow.LiveExtent(reader.readVarLong(), reader.readVarLong(), reader.readVarInt());
    }

    static Row encodeGarbage(GarbageRow garbage) {
        var value = new BinaryWriter();
        garbage.key().writeTo(value);
        value.writeVarLong(garbage.sizeBytes()).writeVarLong(garbage.markTimeMillis());
        return new Row(Table.GARBAGE.encodeKey(garbage.sequence()), value.toByteArray());
    }

    public GarbageRow decodeGarbage(Row row) {
        return decodeValue(
                row,
                value -> new GarbageRow(
                        Table.decodeField(row.getKey(), 0),
                        ChunkKey.readFrom(value, containerId),
                        value.readVarLong(),
                        value.readVarLong()));
    }

    static Row encodeProgress(SegmentProgressRow progress) {
        BinaryWriter value = new BinaryWriter().writeVarLong(progress.markedOffset());
        return new Row(Table.SEGMENT_PROGRESS.encodeKey(progress.segmentId()), value.toByteArray());
    }

    public SegmentProgressRow decodeProgress(Row row) {
        return decodeValue(
                row, value -> new SegmentProgressRow(Table.decodeField(row.getKey(), 0), value.readVarLong()));
    }

    public QuarantineRow decodeQuarantine(Row row) {
        return decodeValue(row, value -> QuarantineRow.readFrom(value, containerId));
    }

    public LostAndFoundRow decodeLostAndFound(Row row) {
        return decodeValue(row, value -> LostAndFoundRow.readFrom(row.getKey(), value, containerId));
    }

    public PinRow decodePin(Row row) {
        return decodeValue(row, value -> PinRow.readFrom(row.getKey(), value, containerId));
    }

    public PinnedKeyRow decodePinnedKey(Row row) {
        return decodeValue(row, value -> PinnedKeyRow.readFrom(row.getKey(), value, containerId));
    }

    int getContainerId() {
        return containerId;
    }

    <T> T decodeValue(Row row, Function<BinaryReader, T> decoder) {
        var reader = new BinaryReader(sourceName, row.getValue());
        try {
            T decoded = decoder.apply(reader);
            reader.expectEnd();
            return decoded;
        } catch (IllegalArgumentException | IndexOutOfBoundsException invalidField) {
            throw reader.newCorruption(
                    "row " + HexFormat.of().formatHex(row.getKey()) + " is invalid: " + invalidField);
        }
    }
}
