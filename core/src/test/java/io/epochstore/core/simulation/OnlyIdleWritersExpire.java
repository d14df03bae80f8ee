package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.OffsetLost;
import io.epochstore.core.simulation.History.OpenTokenLost;
import io.epochstore.core.simulation.History.WriterExpired;

/** A writer's row expires only after the idle timeout, and only when a retry can duplicate no retained append. */
final class OnlyIdleWritersExpire implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (OpenTokenLost loss : history.getEvents(OpenTokenLost.class)) {
            require(loss.openMillis() <= loss.cutoffMillis(), "%s precedes the idle timeout", loss);
        }
        for (OffsetLost loss : history.getEvents(OffsetLost.class)) {
            require(loss.payload().createMillis() <= loss.cutoffMillis(), "%s precedes the idle timeout", loss);
            require(loss.minEndOffset() <= loss.laterStartOffset(), "%s although the append is retained", loss);
            for (Acknowledged append : history.getEvents(Acknowledged.class)) {
                require(
                        !append.payload().equals(loss.payload()) || append.getEndOffset() <= loss.laterStartOffset(),
                        "%s although %s is retained",
                        loss,
                        append);
            }
        }
        for (WriterExpired expiry : history.getEvents(WriterExpired.class)) {
            require(expiry.openMillis() <= expiry.cutoffMillis(), "%s precedes the idle timeout", expiry);
            for (Acknowledged append : history.getEvents(Acknowledged.class)) {
                if (append.payload().writer().equals(expiry.writer())) {
                    require(
                            append.getEndOffset() <= expiry.laterStartOffset(),
                            "%s although %s is retained",
                            expiry,
                            append);
                    require(
                            append.payload().createMillis() <= expiry.cutoffMillis(),
                            "%s although %s is recent",
                            expiry,
                            append);
                }
            }
        }
    }
}
