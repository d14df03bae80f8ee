package io.epochstore.simulator;

import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs many simulations in parallel. A run fails by throwing. */
public final class SeedRunner {
    /** Differs from the status of a JVM that fails to start or ends with an exception. */
    private static final int VIOLATION_EXIT_STATUS = 10;

    private SeedRunner() {}

    /** Calls {@code run} for all {@code parameters}, and returns one error for each call that fails. */
    public static List<AssertionError> findFailures(String parameterName, LongStream parameters, LongConsumer run) {
        return parameters
                .parallel()
                .mapToObj(parameter -> catchFailure(parameterName + " " + parameter, () -> run.accept(parameter)))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Prints all {@code failures}, and throws if there is one. */
    public static void assertNoFailures(List<AssertionError> failures) {
        if (!failures.isEmpty()) {
            failures.forEach(failure -> System.out.println(failure.getMessage()));
            AssertionError first = failures.getFirst();
            throw new AssertionError(failures.size() + " runs failed, first " + first.getMessage(), first);
        }
    }

    /** Prints the lowest failing seed from {@code firstSeed} to {@code lastSeed} and exits, for {@code mutants/check}. */
    public static void exitOnFirstFailure(long firstSeed, long lastSeed, LongConsumer run) {
        for (long seed = firstSeed, batchSize = 1; seed <= lastSeed; seed += batchSize, batchSize *= 2) {
            List<AssertionError> failures =
                    findFailures("seed", LongStream.range(seed, Math.min(seed + batchSize, lastSeed + 1)), run);
            if (!failures.isEmpty()) {
                System.out.println(failures.getFirst().getMessage());
                System.exit(VIOLATION_EXIT_STATUS);
            }
        }
    }

    private static Optional<AssertionError> catchFailure(String name, Runnable run) {
        try {
            run.run();
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of(new AssertionError(name + ": " + failure.getMessage(), failure));
        }
    }
}
