package io.epochstore.core.simulation;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.simulator.SeedRunner;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Checks runs against all invariants, and totals their rare paths. Thread-safe. */
final class RunChecker {
    private final Multiset<RarePath> rarePaths = ConcurrentHashMultiset.create();
    private final LongAdder acknowledgementCount = new LongAdder();

    /** Prints the lowest failing seed from {@code arguments[0]} to {@code arguments[1]}, for {@code mutants/check}. */
    public static void main(String[] arguments) {
        var checker = new RunChecker();
        SeedRunner.exitOnFirstFailure(
                Long.parseLong(arguments[0]),
                Long.parseLong(arguments[1]),
                seed -> checker.checkHistory(ContainerSimulation.runSeed(seed).history()));
    }

    /** Runs seeds with random faults, and returns one error for each that fails. */
    List<AssertionError> checkSeeds(long firstSeed, long seedCount) {
        return checkRuns("seed", LongStream.range(firstSeed, firstSeed + seedCount), ContainerSimulation::runSeed);
    }

    /** Calls {@code run} for all {@code parameters} in parallel, and returns one error for each run that fails. */
    List<AssertionError> checkRuns(
            String parameterName, LongStream parameters, LongFunction<ContainerSimulation.Result> run) {
        return SeedRunner.findFailures(
                parameterName,
                parameters,
                parameter -> checkHistory(run.apply(parameter).history()));
    }

    long getAcknowledgementCount() {
        return acknowledgementCount.sum();
    }

    int getCount(RarePath path) {
        return rarePaths.count(path);
    }

    private void checkHistory(History history) {
        history.getRarePaths().forEachEntry(rarePaths::add);
        acknowledgementCount.add(history.getEvents(Acknowledged.class).size());
        Invariant.listInvariants().forEach(invariant -> invariant.checkHistory(history));
    }
}
