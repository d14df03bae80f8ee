package io.epochstore.core.write.command;

import io.epochstore.core.api.WriterKey;
import io.epochstore.core.write.commit.Charges;
import java.util.function.LongUnaryOperator;

/** Deletes the row of a writer whose id will never be opened again. Its result is whether the row existed. */
public final class RemoveWriterCommand extends Command<Boolean> {
    private WriterKey key;
    private final long generation;

    public RemoveWriterCommand(WriterKey key, long generation) {
        this.key = key;
        this.generation = generation;
    }

    @Override
    protected long validate() {
        return Charges.CALL_BYTES;
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {
        key = key.withSegmentId(replace.applyAsLong(key.segmentId()));
    }

    @Override
    void pinRows(CachedRows rows, long serial) {
        rows.segments.pin(key.segmentId(), serial);
        rows.writers.pin(key, serial);
    }

    @Override
    Boolean apply(StateMachine machine, long serial) {
        return machine.removeWriter(key, generation, getScope(), serial);
    }
}
