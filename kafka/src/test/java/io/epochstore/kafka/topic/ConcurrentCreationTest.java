package io.epochstore.kafka.topic;

import static io.epochstore.kafka.topic.SimulatedTopics.NO_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.kafka.topic.SimulatedSegmentAccess.Transport;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.runtime.Parallel;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Large topics that one node cannot all create within the timeout. That is shorter than a client's, since CPU time is not simulated. */
class ConcurrentCreationTest {
    private static final int PARTITION_COUNT = 4096;
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    @Test
    void firstSerialCreationsEndInTime() {
        assertThat(measureEndTimes(/* topicCount= */ 2, /* maxConcurrency= */ 1))
                .allMatch(endTime -> endTime.compareTo(TIMEOUT) < 0);
    }

    @Test
    void someConcurrentCreationsEndInTime() {
        List<Duration> endTimes = measureEndTimes(/* topicCount= */ 12, /* maxConcurrency= */ 12);

        KnownBug.expectFailure(
                "bug-concurrent-large-topics-time-out",
                () -> assertThat(endTimes).anyMatch(endTime -> endTime.compareTo(TIMEOUT) < 0));
    }

    /** Returns for each creation the time from the start of the first until its end. */
    private static List<Duration> measureEndTimes(int topicCount, int maxConcurrency) {
        List<Duration> endTimes = new ArrayList<>();
        var simulation = new Simulation(1, Long.MAX_VALUE);
        simulation.run(environment -> {
            var cluster = new SimulatedTopics(simulation, environment, 0, Transport.RELIABLE);
            TopicCatalog catalog = cluster.addNode(Transport.RELIABLE).catalog;
            var _ = catalog.createTopic("first", 1, TopicConfig.DEFAULT, NO_DEADLINE);
            Duration startTime = simulation.getElapsedTime();
            Parallel.forEach(
                    cluster.scheduler,
                    "creation",
                    maxConcurrency,
                    IntStream.range(0, topicCount).boxed().toList(),
                    index -> {
                        var _ = catalog.createTopic(
                                "topic-" + index, PARTITION_COUNT, TopicConfig.DEFAULT, NO_DEADLINE);
                        endTimes.add(simulation.getElapsedTime().minus(startTime));
                    });
        });
        return endTimes;
    }
}
