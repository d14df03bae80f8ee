package io.epochstore.simulator;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random decisions of one run. */
public record RandomChoices(RandomGenerator random) {
    public boolean drawOneIn(int count) {
        return random.nextInt(count) == 0;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a log-uniform value from {@code min} to {@code max}, so that every order of magnitude is equally likely. */
    public int drawMagnitude(int min, int max) {
        return (int) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble()));
    }

    public Duration drawDuration(int minMillis, int maxMillis) {
        return Duration.ofMillis(drawMagnitude(minMillis, maxMillis));
    }
}
