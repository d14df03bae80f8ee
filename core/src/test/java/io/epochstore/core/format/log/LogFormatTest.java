package io.epochstore.core.format.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogOperation.AppendData;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class LogFormatTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final UUID WRITER_ID = new UUID(-3, 4);
    private static final LogKey KEY = new LogKey(1, 2, 1L << 33);

    @Property(tries = 200)
    void rangedReadsReturnTheAppendedBytes(
            @ForAll @Size(min = 1, max = 20) List<@IntRange(min = 1, max = 300) Integer> lengths,
            @ForAll @LongRange(max = 1L << 60) long startOffset,
            @ForAll Random random) {
        byte[] expected = new byte[lengths.stream().mapToInt(Integer::intValue).sum()];
        random.nextBytes(expected);
        var batch = new LogBatch();
        int index = 0;
        for (int length : lengths) {
            addAppend(batch, 9, startOffset + index, Arrays.copyOfRange(expected, index, index + length));
            addAppend(batch, 5, index, new byte[length]);
            index += length;
        }
        LogReader reader = openReader(encodeBatch(batch));
        LogHeader header = readHeader(reader);
        int from = random.nextInt(expected.length);
        int length = 1 + random.nextInt(expected.length - from);
        ByteBuf actual = reader.readPayload(header, header.findSegment(9).orElseThrow(), startOffset + from, length)
                .orElseThrow();
        assertThat(ByteBufUtil.getBytes(actual)).isEqualTo(Arrays.copyOfRange(expected, from, from + length));
        assertThat(actual.refCnt()).isOne();
        assertThat(header.findSegment(6)).isEmpty();
    }

    @Property(tries = 50, seed = "1")
    void putOfLargeAppendsHasTheChecksumOfTheWholeChunk(
            @ForAll @Size(min = 1, max = 20) List<@IntRange(min = 1024, max = 100_000) Integer> lengths,
            @ForAll Random random) {
        var batch = new LogBatch();
        long[] offsets = new long[3];
        for (int length : lengths) {
            int index = random.nextInt(offsets.length);
            byte[] payload = new byte[length];
            random.nextBytes(payload);
            addAppend(batch, 1 + index, offsets[index], payload);
            batch.add(new LogOperation.TruncateSegment(1 + random.nextInt(4), 0));
            offsets[index] += length;
        }

        try (LogChunk chunk = batch.assembleChunk(CLUSTER_ID, KEY, KEY.offset(), 1234, new TrackingAllocator())) {
            var content = (ChecksummedBuffer) chunk.retainContent();
            assertThat(ByteBufUtil.getBytes(content)).isEqualTo(ByteBufUtil.getBytes(chunk.bytes()));
            assertThat(content.getCrc32c()).isEqualTo(Checksums.computeCrc32c(content, 0, content.readableBytes()));
            content.release();
            assertThat(chunk.bytes().refCnt()).isOne();
        }
    }

    @Test
    void partOfASectionVisitsOnlyItsOwnAppends() {
        var batch = new LogBatch();
        IntStream.range(0, 4).forEach(index -> addAppend(batch, 1, 10L * index, new byte[10]));
        SegmentOperations whole =
                readHeader(openReader(encodeBatch(batch))).segments().getFirst();
        var part = new SegmentOperations(whole.header(), whole.index(), 1, 10, whole.getPosition(10), 20);

        List<Long> offsets = new ArrayList<>();
        part.visitAppends((offset, _, _) -> offsets.add(offset));

        assertThat(offsets).containsExactly(10L, 20L);
    }

    @Property(tries = 200)
    void operationsRoundTripInSegmentOrder(@ForAll @LongRange(max = 1L << 62) long number) {
        var retention = new RetentionPolicy(number, number / 2);
        List<LogOperation> operations = List.of(
                new LogOperation.OpenWriter(number, WRITER_ID, number, number / 3, -number),
                new LogOperation.SetRetention(number, retention),
                new LogOperation.TruncateSegment(number, number / 5),
                new LogOperation.SealSegment(number),
                new LogOperation.DeleteSegment(number, "größe/1"),
                new LogOperation.CreateSegment(number + 1, "größe/1", retention, -number));
        var batch = new LogBatch();
        operations.forEach(batch::add);
        assertThat(readHeader(openReader(encodeBatch(batch))).segments())
                .flatExtracting(SegmentOperations::decodeOperations)
                .isEqualTo(operations);
    }

    /** Lookups use these indexes, so their cost does not grow with the attribute updates of the live log. */
    @Test
    void headerIndexesTheOperationsOtherThanAttributeUpdates() {
        var attribute = new Attribute(new AttributeKey(1, 0), AttributeValue.ofLongs(7), Attribute.NEVER_EXPIRES);
        var deletion = new LogOperation.DeleteSegment(2, "name");
        var creation = new LogOperation.CreateSegment(3, "name", RetentionPolicy.KEEP_ALL, 0);
        var batch = new LogBatch();
        List.of(
                        new LogOperation.PutAttribute(1, attribute),
                        new LogOperation.PutAttribute(2, attribute),
                        deletion,
                        creation)
                .forEach(batch::add);

        LogHeader header = readHeader(openReader(encodeBatch(batch)));

        assertThat(header.getNameChanges()).containsExactly(deletion, creation);
        assertThat(header.segments())
                .map(SegmentOperations::getControlOperations)
                .containsExactly(List.of(), List.of(deletion), List.of(creation));
        assertThat(header.segments())
                .map(section -> section.getAttributeChanges().puts())
                .containsExactly(List.of(attribute), List.of(attribute), List.of());
    }

    @Test
    void headerLongerThanTheFirstReadIsDecoded() {
        var batch = new LogBatch();
        IntStream.range(0, 10_000).forEach(offset -> addAppend(batch, 1, offset, new byte[1]));
        assertThat(readHeader(openReader(encodeBatch(batch)))
                        .segments()
                        .getFirst()
                        .decodeOperations())
                .hasSize(10_000);
    }

    @Test
    void everyChangedByteAndEveryTruncationIsDetected() {
        byte[] bytes = encodeTwoAppends();
        for (int index = 0; index < bytes.length; index++) {
            byte[] changed = bytes.clone();
            changed[index]++;
            LogReader reader = openReader(changed);
            assertThatThrownBy(() -> reader.readChunk(readHeader(reader)))
                    .isInstanceOf(CorruptObjectException.class)
                    .hasMessageContaining(KEY.format());
            LogReader truncated = openReader(Arrays.copyOf(bytes, index));
            assertThatThrownBy(() -> truncated.readSlot(KEY)).isInstanceOf(CorruptObjectException.class);
        }
    }

    @Test
    void sealInACollectedSlotReadsAsAbsent() {
        LogHeader header = readHeader(openReader(encodeTwoAppends()));
        assertThat(openReader(Envelope.encodeSeal(CLUSTER_ID, KEY))
                        .readPayload(header, header.segments().getLast(), 0, 20))
                .isEmpty();
    }

    @Test
    void noncontiguousAppendsAreNotAssembled() {
        var batch = new LogBatch();
        addAppend(batch, 1, 0, new byte[2]);
        addAppend(batch, 1, 3, new byte[2]);
        assertThatThrownBy(() -> encodeBatch(batch)).hasMessage("append has offset 3, expected 2");
    }

    @Property(tries = 3000)
    void malformedBodyWithAValidChecksumFailsOnlyAsCorruptionOrUnknownTag(
            @ForAll @IntRange int position, @ForAll byte value) {
        BinaryReader original = Envelope.decode(CLUSTER_ID, KEY, encodeTwoAppends());
        byte[] body = original.readRawBytes(original.getRemaining());
        body[position % body.length] = value;
        try {
            assertThat(LogCodec.decode(CLUSTER_ID, KEY, Envelope.encode(CLUSTER_ID, KEY, body)))
                    .isInstanceOf(Slot.Written.class);
        } catch (IncompatibleStoreException unknownTag) {
            assertThat(unknownTag)
                    .hasMessageContaining("c1/E2/log/O")
                    .hasMessageFindingMatch("unknown (log operation|removal cause|rule|field) tag");
        } catch (CorruptObjectException exception) {
            assertThat(exception.getKey()).isEqualTo(KEY.format());
        }
    }

    private static byte[] encodeTwoAppends() {
        var batch = new LogBatch();
        addAppend(batch, 1, 1L << 32, new byte[10]);
        addAppend(batch, 2, 0, new byte[20]);
        return encodeBatch(batch);
    }

    private static void addAppend(LogBatch batch, long segmentId, long offset, byte[] payload) {
        batch.addAppend(
                new AppendData(
                        segmentId,
                        WRITER_ID,
                        1,
                        offset + 1,
                        offset,
                        offset,
                        payload.length,
                        Checksums.computeCrc32c(payload, 0, payload.length)),
                Unpooled.wrappedBuffer(payload),
                0);
    }

    private static byte[] encodeBatch(LogBatch batch) {
        try (LogChunk chunk = batch.assembleChunk(CLUSTER_ID, KEY, KEY.offset() - 1, 1234, new TrackingAllocator())) {
            byte[] bytes = ByteBufUtil.getBytes(chunk.bytes());
            assertThat(readHeader(openReader(bytes))).isEqualTo(chunk.header());
            return bytes;
        }
    }

    private static LogReader openReader(byte[] bytes) {
        var objects = new InMemoryObjectStore();
        objects.getObjects().put(KEY.format(), bytes);
        return new LogReader(new ContainerStore(objects, CLUSTER_ID, KEY.containerId()));
    }

    private static LogHeader readHeader(LogReader reader) {
        return ((Slot.Written<StoredLogHeader>) reader.readSlot(KEY)).content().header();
    }
}
