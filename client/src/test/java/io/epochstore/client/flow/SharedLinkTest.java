package io.epochstore.client.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A default buffer, and one thread whose blocking appends go to many containers in rotation, in steps of 100 ms. */
final class SharedLinkTest {
    private static final int STEPS_PER_SECOND = 10;
    private static final int PAYLOAD_BYTES = 10_000;

    private int step;
    private final AppendBuffer buffer =
            new AppendBuffer(512 << 20, Duration.ofMinutes(2), () -> step * 1_000_000_000L / STEPS_PER_SECOND);
    private final Queue<Submission> link = new ArrayDeque<>();
    private List<AppendBuffer.Account> writers = List.of();
    private AppendBuffer.@Nullable Waiter waiter;
    private int admittedCount;
    private int maxAgeSeconds;
    private int blockedStepCount;

    private record Submission(AppendBuffer.Account writer, int step) {}

    @ParameterizedTest
    @CsvSource({"2, 1", "32, 1", "256, 1", "256, 10"})
    void slowLinkSlowsTheCaller(int containerCount, int stepsPerResponse) {
        writers =
                IntStream.range(0, containerCount).mapToObj(buffer::openAccount).toList();

        runLoad(400, 100_000, 120, stepsPerResponse);

        assertThat(maxAgeSeconds).isLessThan(60);
        assertThat(admittedCount).isGreaterThan(400 * 120);
    }

    @Test
    void outageOfAllContainersDelaysNoAppend() {
        writers = IntStream.range(0, 256).mapToObj(buffer::openAccount).toList();

        runLoad(10, 500, 10_000, 1);
        runLoad(50, 500, 0, 1);
        runLoad(10, 500, 10_000, 1);

        assertThat(blockedStepCount).isZero();
    }

    @Test
    void burstToUnavailableContainersDoesNotBlockAnother() {
        writers = IntStream.range(0, 8).mapToObj(buffer::openAccount).toList();

        runLoad(10, 100_000, 0, 1);

        assertThat(buffer.tryReserve(buffer.openAccount(8), PAYLOAD_BYTES, /* canWait= */ true))
                .isTrue();
    }

    private void runLoad(int durationSeconds, int offeredRate, int linkRate, int stepsPerResponse) {
        for (int endStep = step + durationSeconds * STEPS_PER_SECOND; step < endStep; step++) {
            int acknowledgedCount = step % stepsPerResponse == 0 ? stepsPerResponse * linkRate / STEPS_PER_SECOND : 0;
            for (int count = 0; count < acknowledgedCount && !link.isEmpty(); count++) {
                buffer.releaseAcknowledged(link.remove().writer(), PAYLOAD_BYTES);
            }
            for (int count = 0; count < offeredRate / STEPS_PER_SECOND && tryAdmit(); count++) {
                admittedCount++;
            }
            blockedStepCount += waiter == null ? 0 : 1;
            if (!link.isEmpty()) {
                maxAgeSeconds = Math.max(maxAgeSeconds, (step - link.element().step()) / STEPS_PER_SECOND);
            }
        }
    }

    private boolean tryAdmit() {
        if (waiter == null) {
            waiter = buffer.addWaiter(writers.get(admittedCount % writers.size()), PAYLOAD_BYTES);
        } else {
            buffer.serveWaiters();
        }
        if (!waiter.result().isDone()) {
            return false;
        }
        link.add(new Submission(waiter.writer(), step));
        waiter = null;
        return true;
    }
}
