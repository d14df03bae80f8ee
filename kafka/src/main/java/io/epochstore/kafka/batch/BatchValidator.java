package io.epochstore.kafka.batch;

import io.netty.buffer.ByteBuf;
import java.util.OptionalLong;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;

/** Checks the records of a produce request, so that every stored batch is readable and has the offsets that it claims. */
public final class BatchValidator {
    private BatchValidator() {}

    /**
     * Returns the only batch of {@code records}, with a correct maximum timestamp, or throws an {@link ApiException}.
     *
     * @param logAppendTime if present, it replaces the timestamps of all records
     * @param yieldThread lets other tasks run during a long scan
     */
    public static BatchView validateBatch(
            ByteBuf records, int maxSizeBytes, OptionalLong logAppendTime, ChargedMemory memory, Runnable yieldThread) {
        var batch = new BatchView(records, records.readerIndex());
        int sizeBytes = records.readableBytes();
        if (sizeBytes > BatchView.MAGIC_POSITION
                && records.getByte(batch.index() + BatchView.MAGIC_POSITION) != BatchView.MAGIC) {
            throw new InvalidRecordException("only record batches of format 2 are supported");
        }
        if (sizeBytes > maxSizeBytes) {
            throw new RecordTooLargeException(
                    "the batch has %d bytes; max.message.bytes is %d".formatted(sizeBytes, maxSizeBytes));
        }
        if (sizeBytes < BatchView.HEADER_BYTES || batch.getSizeBytes() != sizeBytes || !batch.isWellFormed()) {
            throw new InvalidRecordException(
                    "the %d bytes are not exactly one batch with consecutive offsets".formatted(sizeBytes));
        }
        if (!batch.hasValidChecksum()) {
            throw new CorruptRecordException("the batch does not have the CRC32C that its header states");
        }
        checkAttributesAndProducer(batch);
        long maxTimestamp = Long.MIN_VALUE;
        try (var scanner = new RecordScanner(batch, memory, yieldThread)) {
            for (int index = 0; index < batch.getRecordCount(); index++) {
                maxTimestamp = Math.max(maxTimestamp, scanner.readNextTimestamp());
            }
            scanner.expectEnd();
        }
        batch.setMaxTimestamp(logAppendTime.orElse(maxTimestamp), logAppendTime.isPresent());
        return batch;
    }

    private static void checkAttributesAndProducer(BatchView batch) {
        if ((batch.getAttributes() & BatchView.TRANSACTIONAL_FLAG) != 0) {
            throw new TransactionalIdAuthorizationException("transactions are not supported");
        }
        if ((batch.getAttributes() & ~(BatchView.COMPRESSION_MASK | BatchView.LOG_APPEND_TIME_FLAG)) != 0) {
            throw new InvalidRecordException(
                    "a client may not set the attributes 0x%04x".formatted(batch.getAttributes()));
        }
        if (batch.getProducerId() != BatchView.NO_PRODUCER_ID
                && (batch.getProducerId() < 0 || batch.getProducerEpoch() < 0 || batch.getBaseSequence() < 0)) {
            throw new InvalidRecordException("producer id %d, epoch %d or sequence %d is negative"
                    .formatted(batch.getProducerId(), batch.getProducerEpoch(), batch.getBaseSequence()));
        }
    }
}
