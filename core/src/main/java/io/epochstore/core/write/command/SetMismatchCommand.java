package io.epochstore.core.write.command;

import io.epochstore.core.write.commit.Charges;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** Blocks or unblocks the new appends of writers after the verification of their resends. Its result is the number that are still retryable. */
public final class SetMismatchCommand extends Command<Integer> {
    private final List<MatchedResend> resends;
    private final Set<MatchedResend> mismatches;

    /** {@code mismatches} are those of {@code resends} whose bytes differ from their originals. */
    public SetMismatchCommand(List<MatchedResend> resends, Set<MatchedResend> mismatches) {
        this.resends = List.copyOf(resends);
        this.mismatches = Set.copyOf(mismatches);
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
        int retryableCount = 0;
        for (MatchedResend resend : resends) {
            if (machine.finishVerification(resend, !mismatches.contains(resend))) {
                retryableCount++;
            }
        }
        return retryableCount;
    }
}
