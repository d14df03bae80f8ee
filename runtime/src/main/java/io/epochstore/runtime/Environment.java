package io.epochstore.runtime;

import java.util.random.RandomGenerator;

/** Every source of nondeterminism in a process, except the object store. All three are thread-safe. */
public record Environment(Clock clock, RandomGenerator random, Scheduler scheduler) {
    /** Returns this environment with {@code newScheduler} in place of its scheduler. */
    public Environment withScheduler(Scheduler newScheduler) {
        return new Environment(clock, random, newScheduler);
    }
}
