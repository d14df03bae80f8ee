package io.epochstore.kafka.partition;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.kafka.batch.BatchView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * The latest batches of an idempotent producer in one partition, by which its retries are recognized.
 *
 * @param batches oldest first; empty for a producer that has stored nothing
 */
record ProducerState(long epoch, List<StoredBatch> batches) {
    /** The most requests that an idempotent producer has in flight to one node. */
    private static final int WINDOW_BATCH_COUNT = 5;

    /** The windows of three former leaders. */
    private static final int MAX_INHERITED_BATCH_COUNT = 3 * WINDOW_BATCH_COUNT;

    private static final int FIELDS_PER_BATCH = 3;
    private static final int COMPACT_FIELDS_PER_BATCH = 4;
    private static final int MAX_VARINT_BYTES = 10;

    static final int MAX_ENCODED_BYTES =
            Long.BYTES * (1 + (WINDOW_BATCH_COUNT + MAX_INHERITED_BATCH_COUNT) * FIELDS_PER_BATCH);

    /** The compact encoding states the first batch as its difference from this one. */
    private static final StoredBatch INITIAL_BATCH = new StoredBatch(0, 0, new AppendReceipt(0, 0));

    static final ProducerState UNKNOWN = new ProducerState(-1, List.of());

    record StoredBatch(int baseSequence, int recordCount, AppendReceipt receipt) {}

    static ProducerState decode(AttributeValue value) {
        List<StoredBatch> batches = new ArrayList<>();
        for (int index = 1; index < value.getSizeBytes() / Long.BYTES; index += FIELDS_PER_BATCH) {
            long sequences = value.getLong(index);
            batches.add(new StoredBatch(
                    (int) (sequences >>> Integer.SIZE),
                    (int) sequences,
                    new AppendReceipt(value.getLong(index + 1), value.getLong(index + 2))));
        }
        return new ProducerState(value.getLong(0), batches);
    }

    AttributeValue encode() {
        long[] fields = new long[1 + batches.size() * FIELDS_PER_BATCH];
        int index = 0;
        fields[index++] = epoch;
        for (StoredBatch batch : batches) {
            fields[index++] = (long) batch.baseSequence() << Integer.SIZE | batch.recordCount();
            fields[index++] = batch.receipt().baseOffset();
            fields[index++] = batch.receipt().logAppendTimeMillis();
        }
        return AttributeValue.ofLongs(fields);
    }

    /** Returns an encoding for the cache only, in which a batch differs from the previous one by about five bytes. */
    byte[] encodeCompact() {
        ByteBuffer output = ByteBuffer.allocate(MAX_VARINT_BYTES * (1 + batches.size() * COMPACT_FIELDS_PER_BATCH));
        ByteUtils.writeVarlong(epoch, output);
        StoredBatch previous = INITIAL_BATCH;
        for (StoredBatch batch : batches) {
            ByteUtils.writeVarint(batch.baseSequence() - previous.baseSequence() - previous.recordCount(), output);
            ByteUtils.writeVarint(batch.recordCount(), output);
            ByteUtils.writeVarlong(
                    batch.receipt().baseOffset() - previous.receipt().baseOffset(), output);
            ByteUtils.writeVarlong(
                    batch.receipt().logAppendTimeMillis() - previous.receipt().logAppendTimeMillis(), output);
            previous = batch;
        }
        return Arrays.copyOf(output.array(), output.position());
    }

    static ProducerState decodeCompact(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        long epoch = ByteUtils.readVarlong(input);
        List<StoredBatch> batches = new ArrayList<>(WINDOW_BATCH_COUNT);
        while (input.hasRemaining()) {
            StoredBatch previous = batches.isEmpty() ? INITIAL_BATCH : batches.getLast();
            batches.add(new StoredBatch(
                    previous.baseSequence() + previous.recordCount() + ByteUtils.readVarint(input),
                    ByteUtils.readVarint(input),
                    new AppendReceipt(
                            previous.receipt().baseOffset() + ByteUtils.readVarlong(input),
                            previous.receipt().logAppendTimeMillis() + ByteUtils.readVarlong(input))));
        }
        return new ProducerState(epoch, batches);
    }

    /** Returns the receipt of the original if {@code batch} is a retry. */
    Optional<AppendReceipt> findOriginal(BatchView batch) {
        return batches.stream()
                .filter(stored -> batch.getProducerEpoch() == epoch
                        && stored.baseSequence() == batch.getBaseSequence()
                        && stored.recordCount() == batch.getRecordCount())
                .map(StoredBatch::receipt)
                .findFirst();
    }

    /**
     * Returns the refusal of a batch that does not continue the sequence. A producer that has stored nothing since the partition's origin may
     * continue at any sequence, but only with its oldest batch: an earlier one would otherwise be stored after it, or never.
     *
     * @param originOffset the first offset that was appended under the segment's id, or will be
     * @param isOldest whether the producer is known to have no earlier batch left
     */
    Optional<ApiException> findViolation(BatchView batch, long originOffset, boolean isOldest) {
        if (batch.getProducerEpoch() < epoch) {
            return Optional.of(new InvalidProducerEpochException("producer %d has epoch %d, but its current one is %d"
                    .formatted(batch.getProducerId(), batch.getProducerEpoch(), epoch)));
        }
        // Sequences wrap from Integer.MAX_VALUE to 0.
        int expectedSequence = batch.getProducerEpoch() > epoch
                ? 0
                : (batches.getLast().baseSequence() + batches.getLast().recordCount()) & Integer.MAX_VALUE;
        boolean precedesOrigin =
                batches.isEmpty() || batches.getLast().receipt().baseOffset() < originOffset;
        boolean mayContinue = precedesOrigin && batch.getBaseSequence() > expectedSequence;
        if (batch.getBaseSequence() == expectedSequence || (mayContinue && isOldest)) {
            return Optional.empty();
        }
        String message = "producer %d sent sequence %d; expected %d"
                .formatted(batch.getProducerId(), batch.getBaseSequence(), expectedSequence);
        return Optional.of(
                mayContinue ? new UnprovedSequenceException(message) : new OutOfOrderSequenceException(message));
    }

    /**
     * Returns the state after {@code batch}. The Java client sends to a new leader while its requests to a former one are unanswered, and
     * resends those after its timeout. Later batches therefore do not displace the inherited ones.
     *
     * @param inheritedEndOffset the batches below it were stored by former leaders, and may still be resent
     */
    ProducerState appendBatch(BatchView batch, AppendReceipt receipt, long inheritedEndOffset) {
        List<StoredBatch> all = new ArrayList<>(batch.getProducerEpoch() == epoch ? batches : List.of());
        all.add(new StoredBatch(batch.getBaseSequence(), batch.getRecordCount(), receipt));
        int inheritedCount = Iterables.indexOf(all, stored -> stored.receipt().baseOffset() >= inheritedEndOffset);
        return new ProducerState(
                batch.getProducerEpoch(),
                ImmutableList.<StoredBatch>builder()
                        .addAll(all.subList(Math.max(0, inheritedCount - MAX_INHERITED_BATCH_COUNT), inheritedCount))
                        .addAll(all.subList(Math.max(inheritedCount, all.size() - WINDOW_BATCH_COUNT), all.size()))
                        .build());
    }
}
