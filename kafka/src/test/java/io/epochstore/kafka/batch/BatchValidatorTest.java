package io.epochstore.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.server.memory.EvictingBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatchValidatorTest {
    private static final int BUDGET_BYTES = 32 << 20;
    private static final int CRC_POSITION = 17;
    private static final int ATTRIBUTES_POSITION = 21;

    private int yieldCount;
    private final ChargedMemory memory = new ChargedMemory(
            ByteBufAllocator.DEFAULT,
            new EvictingBudget(
                            "requests",
                            MemoryBudget.createStandalone(BUDGET_BYTES),
                            Duration.ofHours(1),
                            System::nanoTime)
                    .openAccount("tenant", MemoryBudget.Urgency.CONTROL, () -> {}));

    @AfterEach
    void assertMemoryIsReleased() {
        assertThat(memory.account().getChargedBytes()).isZero();
    }

    /** Each mutation gets a correct checksum, so that it reaches the decompressor and the record scanner. */
    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void acceptsOnlyMutatedBatchesThatKafkaReadsWithConsecutiveOffsets(CompressionType type) {
        byte[] original = encodeBatch(Compression.of(type).build(), 20, 40);
        assertThat(validateBatch(original).getMaxTimestamp()).isEqualTo(1019);
        var random = new Random(1);
        int refusalCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] mutated = original.clone();
            random.ints(1 + random.nextInt(3), ATTRIBUTES_POSITION, mutated.length)
                    .forEach(index -> mutated[index] = (byte) random.nextInt());
            BatchView batch;
            try {
                batch = validateBatch(fixChecksum(mutated));
            } catch (ApiException _) {
                refusalCount++;
                continue;
            }
            RecordBatch decoded =
                    MemoryRecords.readableRecords(batch.buffer().nioBuffer()).firstBatch();
            decoded.ensureValid();
            assertThat(decoded)
                    .extracting(record -> record.offset())
                    .isEqualTo(
                            LongStream.range(0, batch.getRecordCount()).boxed().toList());
            assertThat(Streams.stream(decoded)
                            .mapToLong(record -> record.timestamp())
                            .max())
                    .hasValue(decoded.maxTimestamp());
        }
        assertThat(refusalCount).isBetween(1000, 19_999);
    }

    @ParameterizedTest
    @EnumSource(
            value = CompressionType.class,
            names = {"GZIP", "SNAPPY", "LZ4", "ZSTD"})
    void refusesBatchThatDecompressesBeyondTheLimit(CompressionType type) {
        assertThat(validateBatch(encodeBatch(Compression.of(type).build(), 63, 1 << 20))
                        .getRecordCount())
                .isEqualTo(63);
        byte[] excessive = encodeBatch(Compression.of(type).build(), 65, 1 << 20);

        assertThatThrownBy(() -> validateBatch(excessive)).isInstanceOf(RecordTooLargeException.class);
    }

    @Test
    void refusesManyEmptyGzipMembers() throws IOException {
        byte[] batch = encodeBatch(Compression.gzip().build(), 1, 1);
        var output = new ByteArrayOutputStream();
        output.write(batch, 0, BatchView.HEADER_BYTES);
        for (int count = 0; count < 50_000; count++) {
            new GZIPOutputStream(output).close();
        }
        output.write(batch, BatchView.HEADER_BYTES, batch.length - BatchView.HEADER_BYTES);
        byte[] extended = output.toByteArray();
        ByteBuffer.wrap(extended).putInt(Long.BYTES, extended.length - Long.BYTES - Integer.BYTES);

        assertThatThrownBy(() -> validateBatch(fixChecksum(extended)))
                .isInstanceOf(InvalidRecordException.class)
                .hasMessageContaining("member is empty");
    }

    @Test
    void scanOfAnOversizedBatchYieldsItsThread() {
        byte[] excessive = encodeBatch(Compression.zstd().build(), 65, 1 << 20);

        assertThatThrownBy(() -> validateBatch(excessive)).isInstanceOf(RecordTooLargeException.class);
        assertThat(yieldCount).isGreaterThan(200);
    }

    @Test
    void chargesTheWindowThatAProducerChooses() {
        byte[] largeWindow = encodeBatch(Compression.zstd().level(22).build(), 2, 10);

        assertThatThrownBy(() -> validateBatch(largeWindow))
                .isInstanceOf(KafkaStorageException.class)
                .hasMessageContaining("budget");
    }

    @Test
    void refusesTransactionalBatchAndTwoBatches() {
        byte[] batch = encodeBatch(Compression.NONE, 1, 1);
        assertThatThrownBy(() -> validateBatch(Bytes.concat(batch, batch))).isInstanceOf(InvalidRecordException.class);

        batch[ATTRIBUTES_POSITION + 1] |= BatchView.TRANSACTIONAL_FLAG;
        assertThatThrownBy(() -> validateBatch(fixChecksum(batch)))
                .isInstanceOf(TransactionalIdAuthorizationException.class);
    }

    private BatchView validateBatch(byte[] bytes) {
        ByteBuf records = Unpooled.wrappedBuffer(
                ByteBuffer.allocateDirect(bytes.length).put(bytes).flip());
        return BatchValidator.validateBatch(
                records, Limits.MAX_APPEND_BYTES, OptionalLong.empty(), memory, () -> yieldCount++);
    }

    private static byte[] encodeBatch(Compression compression, int recordCount, int valueBytes) {
        SimpleRecord[] records = IntStream.range(0, recordCount)
                .mapToObj(index ->
                        new SimpleRecord(1000 + index, new byte[] {(byte) index}, new byte[valueBytes], new Header[] {
                            new RecordHeader("name", new byte[2])
                        }))
                .toArray(SimpleRecord[]::new);
        ByteBuffer buffer = MemoryRecords.withRecords(compression, records).buffer();
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }

    private static byte[] fixChecksum(byte[] batch) {
        var checksum = new CRC32C();
        checksum.update(batch, ATTRIBUTES_POSITION, batch.length - ATTRIBUTES_POSITION);
        return ByteBuffer.wrap(batch)
                .putInt(CRC_POSITION, (int) checksum.getValue())
                .array();
    }
}
