package io.epochstore.core.simulation;

import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.Answered;
import io.epochstore.core.simulation.History.ClaimedWithoutFence;
import io.epochstore.core.simulation.History.Created;
import io.epochstore.core.simulation.History.Observed;
import io.epochstore.core.simulation.History.Response;
import io.epochstore.core.simulation.History.Span;
import java.util.List;

/** A superseded owner acknowledges nothing and answers nothing, and no response is older than an earlier response. */
final class FencedEpochsHaveNoEffect implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (History segment : history.splitBySegment()) {
            List<Absent> absences = segment.getEvents(Absent.class);
            List<Observed> observations = segment.getEvents(Observed.class);
            for (Response response : segment.getEvents(Response.class)) {
                Span span = response.span();

                require(
                        response instanceof Absent
                                || absences.isEmpty()
                                || !absences.getFirst().span().precedes(span),
                        "%s follows the segment's deletion",
                        response);
                for (Observed earlier : observations) {
                    if (earlier.span().precedes(span)) {
                        require(
                                canFollow(earlier.info(), response),
                                "%s contradicts the earlier %s",
                                response,
                                earlier);
                    }
                }
            }
        }
        for (Answered answer : history.getEvents(Answered.class)) {
            require(answer.span().servingEpoch() >= answer.span().latestEpoch(), "a fenced epoch returned %s", answer);
        }
        List<ClaimedWithoutFence> claims = history.getEvents(ClaimedWithoutFence.class);
        require(claims.isEmpty(), "a superseded epoch could still commit: %s", claims);
    }

    private static boolean canFollow(SegmentInfo earlier, Response response) {
        return switch (response) {
            case Absent _, Created _ -> true;
            case Acknowledged append -> !earlier.sealed() || append.getEndOffset() <= earlier.length();
            case Observed(SegmentInfo later, var _) ->
                later.startOffset() >= earlier.startOffset()
                        && (earlier.sealed()
                                ? later.sealed() && later.length() == earlier.length()
                                : later.length() >= earlier.length());
        };
    }
}
