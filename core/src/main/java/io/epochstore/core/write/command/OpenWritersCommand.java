package io.epochstore.core.write.command;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.write.commit.Charges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Starts a new generation of each writer of a batch. */
public final class OpenWritersCommand extends Command<List<Outcome<OpenedWriter>>> {
    private List<WriterOpening> openings;
    private final long openToken;

    public OpenWritersCommand(List<WriterOpening> openings, long openToken) {
        this.openings = List.copyOf(openings);
        this.openToken = openToken;
    }

    @Override
    protected long validate() {
        Rejections.checkAtMost("batch item count", openings.size(), Limits.MAX_BATCH_ITEMS);
        return Charges.computeForOpenings(openings.size());
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {
        openings = openings.stream()
                .map(opening ->
                        opening.withSegmentId(replace.applyAsLong(opening.key().segmentId())))
                .toList();
    }

    @Override
    void pinRows(CachedRows rows, long serial) {
        for (WriterOpening opening : openings) {
            rows.segments.pin(opening.key().segmentId(), serial);
            rows.writers.pin(opening.key(), serial);
        }
    }

    @Override
    List<Outcome<OpenedWriter>> apply(StateMachine machine, long serial) {
        List<Outcome<OpenedWriter>> outcomes = new ArrayList<>(openings.size());
        Multiset<WriterKey> earlierKeys = HashMultiset.create(openings.size());
        for (WriterOpening opening : openings) {
            // A repeated key is another caller's opening, which must not pass for a retry of the first.
            long itemToken = openToken * (1 + 2L * earlierKeys.add(opening.key(), 1));
            try {
                outcomes.add(new Outcome.Success<>(machine.openWriter(opening, itemToken, getScope(), serial)));
            } catch (ContainerException rejection) {
                outcomes.add(toFailure(rejection));
            }
        }
        return outcomes;
    }
}
