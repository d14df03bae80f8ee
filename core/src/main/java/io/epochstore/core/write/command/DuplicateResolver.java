package io.epochstore.core.write.command;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.state.epoch.DamageRegistry;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommittedState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads the original offsets of duplicates from the committed state. Confined to the epoch's executor.
 *
 * <p>Keeping those offsets in memory would cost 32 KB for each writer that acknowledges nothing. One lookup runs at a time,
 * for all waiting batches, which stay charged to the append budget.
 */
final class DuplicateResolver {
    private final EpochContext context;
    private final CommittedState state;
    private final List<Request> waiting = new ArrayList<>();
    private List<Request> running = List.of();

    private record Request(Collection<Duplicate> duplicates, Consumer<Function<Duplicate, Outcome<Long>>> onOutcomes) {}

    DuplicateResolver(EpochContext context, CommittedState state) {
        this.context = context;
        this.state = state;
    }

    /** Calls {@code onOutcomes} once. The originals of {@code duplicates} must be in the latest snapshot. */
    void resolveDuplicates(Collection<Duplicate> duplicates, Consumer<Function<Duplicate, Outcome<Long>>> onOutcomes) {
        waiting.add(new Request(duplicates, onOutcomes));
        startLookupIfIdle();
    }

    /** Passes on the outcomes of those {@code duplicates} whose originals have committed, and are readable. */
    void compareDuplicates(List<Duplicate> duplicates, Consumer<Map<Duplicate, Outcome<Long>>> onOutcomes) {
        context.startTask("compare-resends", () -> findComparisons(duplicates), onOutcomes);
    }

    /** Answers the remaining duplicates with {@code refusal}. The other appends of their batches keep their outcomes. */
    void close(ContainerException refusal) {
        waiting.addAll(0, running);
        running = List.of();
        waiting.forEach(request -> request.onOutcomes().accept(_ -> Command.toFailure(refusal)));
        waiting.clear();
    }

    private void startLookupIfIdle() {
        if (!running.isEmpty() || waiting.isEmpty()) {
            return;
        }
        running = List.copyOf(waiting);
        waiting.clear();
        List<Duplicate> duplicates = running.stream()
                .flatMap(request -> request.duplicates().stream())
                .toList();
        context.startTask("find-original-offsets", () -> findOutcomes(duplicates), outcomes -> {
            running.forEach(request -> request.onOutcomes().accept(outcomes));
            running = List.of();
            startLookupIfIdle();
        });
    }

    /** Blocks. */
    private Map<Duplicate, Outcome<Long>> findComparisons(List<Duplicate> duplicates) {
        try {
            return state.read(snapshot -> DuplicateLookup.findComparisons(snapshot, duplicates));
        } catch (CorruptObjectException _) {
            // The lookup after the commit reports it.
            return Map.of();
        }
    }

    /** Blocks. A failure is always retryable, because it also reaches duplicates whose own rows are readable. */
    private Function<Duplicate, Outcome<Long>> findOutcomes(List<Duplicate> duplicates) {
        try {
            Map<Duplicate, Outcome<Long>> outcomes =
                    state.read(snapshot -> DuplicateLookup.findOutcomes(snapshot, duplicates));
            return duplicate -> requireNonNull(outcomes.get(duplicate));
        } catch (CorruptObjectException failure) {
            return _ -> Command.toFailure(DamageRegistry.toMutationError(failure, Duration.ZERO));
        }
    }
}
