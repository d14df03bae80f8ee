package io.epochstore.core.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The offset or the failure of each append of an {@link AppendColumns}. Only the container changes it, before its reply. */
public final class AppendResults {
    private final long[] offsets;

    /** Empty until an append fails. */
    private List<Outcome.@Nullable Failure<Long>> failures = Collections.emptyList();

    public AppendResults(int count) {
        offsets = new long[count];
    }

    public int getCount() {
        return offsets.length;
    }

    public boolean hasFailures() {
        return !failures.isEmpty();
    }

    /** Returns null if the append at {@code index} is durable. */
    public Outcome.@Nullable Failure<Long> getFailure(int index) {
        return hasFailures() ? failures.get(index) : null;
    }

    /** Returns the segment offset of a durable append. */
    public long getOffset(int index) {
        return offsets[index];
    }

    public void setOffset(int index, long offset) {
        offsets[index] = offset;
    }

    public void setOutcome(int index, Outcome<Long> outcome) {
        switch (outcome) {
            case Outcome.Success<Long> success -> offsets[index] = success.value();
            case Outcome.Failure<Long> failure -> {
                if (!hasFailures()) {
                    failures = new ArrayList<>(Collections.nCopies(offsets.length, null));
                }
                failures.set(index, failure);
            }
        }
    }

    public List<Outcome<Long>> toOutcomes() {
        List<Outcome<Long>> outcomes = new ArrayList<>(offsets.length);
        for (int index = 0; index < offsets.length; index++) {
            Outcome.Failure<Long> failure = getFailure(index);
            outcomes.add(failure == null ? new Outcome.Success<>(offsets[index]) : failure);
        }
        return outcomes;
    }
}
