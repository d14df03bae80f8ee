package io.epochstore.core.write.command;

import io.epochstore.core.write.commit.Charges;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Blocks the new appends of writers after resends whose bytes differ from those of their originals. Its result is the number that are still retryable. */
public final class SetMismatchCommand extends Command<Integer> {
    private final List<MatchedResend> resends;

    public SetMismatchCommand(List<MatchedResend> resends) {
        this.resends = List.copyOf(resends);
    }

    @Override
    protected long validate() {
        return Charges.computeForAppends(resends.size(), 0);
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {
        throw new IllegalStateException("a MatchedResend has a stored segment id");
    }

    @Override
    void pinRows(CachedRows rows, long serial) {
        for (MatchedResend resend : resends) {
            rows.segments.pin(resend.writer().segmentId(), serial);
            rows.writers.pin(resend.writer(), serial);
        }
    }

    @Override
    Integer apply(StateMachine machine, long serial) {
        List<MatchedResend> retryable =
                resends.stream().filter(machine::isRetryable).toList();
        retryable.forEach(resend -> machine.applyComparison(resend.writer(), resend.sequence(), /* isMatch= */ false));
        return retryable.size();
    }
}
