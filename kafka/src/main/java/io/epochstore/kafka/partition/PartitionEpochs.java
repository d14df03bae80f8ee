package io.epochstore.kafka.partition;

import io.epochstore.kafka.batch.BatchView;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link LeaderEpochs} of a partition's records. The first append under each id of its segment but the first starts one.
 *
 * @param starts oldest first
 */
public record PartitionEpochs(List<Start> starts) {
    private static final PartitionEpochs INITIAL = new PartitionEpochs(List.of(new Start(LeaderEpochs.INITIAL, 0)));

    record Start(int epoch, long firstOffset) {}

    /** An epoch, and the offset after its last record. */
    public record End(int epoch, long endOffset) {}

    static PartitionEpochs ofOrigins(PartitionOrigins partitionOrigins) {
        List<PartitionOrigin> origins = partitionOrigins.origins().reversed();
        if (origins.size() <= 1) {
            return INITIAL;
        }
        List<Start> starts = new ArrayList<>(INITIAL.starts);
        for (PartitionOrigin origin : origins.subList(1, origins.size())) {
            starts.add(new Start(
                    LeaderEpochs.computeNextEpoch(starts.getLast().epoch(), origin.timeMillis()),
                    origin.firstOffset()));
        }
        return new PartitionEpochs(starts);
    }

    int getCurrentEpoch() {
        return starts.getLast().epoch();
    }

    public int findEpoch(long offset) {
        int index = starts.size() - 1;
        while (index > 0 && starts.get(index).firstOffset() > offset) {
            index--;
        }
        return starts.get(index).epoch();
    }

    /** Returns the end of the latest epoch up to {@code epoch}. The current one ends at {@code endOffset}. */
    public End findEnd(int epoch, long endOffset) {
        int index = starts.size() - 1;
        long nextOffset = endOffset;
        for (; index > 0 && starts.get(index).epoch() > epoch; index--) {
            nextOffset = Math.min(nextOffset, starts.get(index).firstOffset());
        }
        return new End(starts.get(index).epoch(), nextOffset);
    }

    /** Sets the epoch in the header of each of the whole {@code batches}. */
    public void assignEpochs(ByteBuf batches) {
        for (int index = batches.readerIndex(); index < batches.writerIndex(); ) {
            var batch = new BatchView(batches, index);
            batch.assignLeaderEpoch(findEpoch(batch.getBaseOffset()));
            index += batch.getSizeBytes();
        }
    }
}
