package io.epochstore.core.simulation;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.core.simulation.History.Acknowledged;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Checks runs against all invariants, and totals their rare paths. Thread-safe. */
final class RunChecker {
    /** Differs from the status of a JVM that fails to start or ends with an exception. */
    private static final int VIOLATION_EXIT_STATUS = 10;

    private final Multiset<RarePath> rarePaths = ConcurrentHashMultiset.create();
    private final LongAdder acknowledgementCount = new LongAdder();

    /** Prints the lowest failing seed from {@code arguments[0]} to {@code arguments[1]}, for {@code mutants/check}. */
    public static void main(String[] arguments) {
        var checker = new RunChecker();
        long lastSeed = Long.parseLong(arguments[1]);
        long seed = Long.parseLong(arguments[0]);
        for (long batchSize = 1; seed <= lastSeed; seed += batchSize, batchSize *= 2) {
            List<AssertionError> failures = checker.checkSeeds(seed, Math.min(batchSize, lastSeed - seed + 1));
            if (!failures.isEmpty()) {
                System.out.println(failures.getFirst().getMessage());
                System.exit(VIOLATION_EXIT_STATUS);
            }
        }
    }

    /** Runs seeds with random faults, and returns one error for each that fails. */
    List<AssertionError> checkSeeds(long firstSeed, long seedCount) {
        return checkRuns("seed", LongStream.range(firstSeed, firstSeed + seedCount), ContainerSimulation::runSeed);
    }

    /** Calls {@code run} for all {@code parameters} in parallel, and returns one error for each run that fails. */
    List<AssertionError> checkRuns(
            String parameterName, LongStream parameters, LongFunction<ContainerSimulation.Result> run) {
        return parameters
                .parallel()
                .mapToObj(parameter -> checkRun(
                        parameterName + " " + parameter,
                        () -> run.apply(parameter).history()))
                .flatMap(Optional::stream)
                .toList();
    }

    long getAcknowledgementCount() {
        return acknowledgementCount.sum();
    }

    int getCount(RarePath path) {
        return rarePaths.count(path);
    }

    private Optional<AssertionError> checkRun(String name, Supplier<History> run) {
        try {
            History history = run.get();
            history.getRarePaths().forEachEntry(rarePaths::add);
            acknowledgementCount.add(history.getEvents(Acknowledged.class).size());
            Invariant.listInvariants().forEach(invariant -> invariant.checkHistory(history));
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of(new AssertionError(name + ": " + failure.getMessage(), failure));
        }
    }
}
