package io.epochstore.core.segment;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import java.util.ArrayList;
import java.util.List;

/** Starts a new generation of each writer of a batch. */
public final class OpenWritersCommand extends Command<List<Outcome<OpenedWriter>>> {
    private final List<WriterKey> keys;
    private final long openToken;

    public OpenWritersCommand(List<WriterKey> keys, long openToken) {
        this.keys = List.copyOf(keys);
        this.openToken = openToken;
    }

    @Override
    long validate() {
        Rejections.checkAtMost("batch item count", keys.size(), Limits.MAX_BATCH_ITEMS);
        return (long) Math.max(1, keys.size()) * MemoryAccount.OPERATION_BYTES;
    }

    @Override
    void pinRows(StateMachine machine, long serial) {
        for (WriterKey key : keys) {
            machine.pinSegment(key.segmentId(), serial);
            machine.pinWriter(key, serial);
        }
    }

    @Override
    List<Outcome<OpenedWriter>> apply(StateMachine machine, long serial) {
        List<Outcome<OpenedWriter>> outcomes = new ArrayList<>(keys.size());
        for (WriterKey key : keys) {
            try {
                outcomes.add(new Outcome.Success<>(machine.openWriter(key, openToken, serial)));
            } catch (ContainerException rejection) {
                outcomes.add(toFailure(rejection));
            }
        }
        return outcomes;
    }
}
