package io.epochstore.harness.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.workload.Workloads;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScheduleTest {
    @Test
    void waitsUntilTheFileHoldsTheStartTime(@TempDir Path directory) throws Exception {
        Path file = Files.createFile(directory.resolve("start"));
        var window = new FutureTask<>(createSchedule(new StartTime.FromFile(file))::awaitWindow);
        Thread waiter = Thread.ofPlatform().daemon().start(window);
        assertThat(Tasks.waitUntil(Duration.ofMinutes(1), () -> waiter.getState() == Thread.State.TIMED_WAITING))
                .isTrue();

        Instant startTime = Instant.parse("2100-01-31T12:00:00Z");
        Files.writeString(file, startTime + "\r\n");

        assertThat(window.get())
                .isEqualTo(Interval.ofSeconds(startTime.plusSeconds(630).toEpochMilli() * 1000, 10));
    }

    @Test
    void refusesMalformedStartTime(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("start"), "noon");

        assertThatIllegalArgumentException()
                .isThrownBy(createSchedule(new StartTime.FromFile(file))::awaitWarmup)
                .withMessageContaining(file.toString());
    }

    @Test
    void processCanJoinOnlyUntilTheWarmupEnds() throws Exception {
        assertThat(createSchedule(new StartTime.Fixed(Instant.now().minusSeconds(1)))
                        .awaitWarmup()
                        .toSeconds())
                .isEqualTo(600);
        assertThatIllegalArgumentException()
                .isThrownBy(createSchedule(new StartTime.Fixed(Instant.now().minusSeconds(610)))::awaitWarmup)
                .withMessageContaining("behind the schedule");
    }

    @Test
    void windowStartsOnTimeIfTheWarmupSettlesLate() throws Exception {
        Schedule schedule = createSchedule(new StartTime.Fixed(Instant.now().minusSeconds(630)));

        assertThat(schedule.chooseWindow(new CompletableFuture<>())).isEqualTo(schedule.awaitWindow());
    }

    private static Schedule createSchedule(StartTime startTime) {
        return new Schedule(Workloads.createWorkload("'warmupSeconds': 600"), startTime, 30);
    }
}
