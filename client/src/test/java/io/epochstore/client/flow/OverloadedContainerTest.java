package io.epochstore.client.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.knownbug.KnownBug;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A default buffer, and one container that acknowledges the appends in their order, in steps of 100 ms. */
final class OverloadedContainerTest {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
    private static final int STEPS_PER_SECOND = 10;
    private static final int OFFERED_RATE = 15_000;

    private int step;
    private final AppendBuffer buffer =
            new AppendBuffer(512 << 20, REQUEST_TIMEOUT, () -> step * 1_000_000_000L / STEPS_PER_SECOND);
    private final AppendBuffer.Account writer = buffer.openAccount(0);
    private final Queue<Integer> submissionSteps = new ArrayDeque<>();
    private AppendBuffer.@Nullable Waiter waiter;
    private int payloadBytes = 128;
    private boolean isBlocking;
    private int maxAgeSeconds;
    private long acknowledgedCount;

    /** The steps in which an append was refused, or had to wait. */
    private int refusedStepCount;

    private void runLoad(int durationSeconds, int offeredRate, int acknowledgementRate) {
        for (int endStep = step + durationSeconds * STEPS_PER_SECOND; step < endStep; step++) {
            for (int count = 0;
                    count < acknowledgementRate / STEPS_PER_SECOND && submissionSteps.poll() != null;
                    count++) {
                buffer.releaseAcknowledged(writer, payloadBytes);
                acknowledgedCount++;
            }
            int admittedCount = 0;
            for (; admittedCount < offeredRate / STEPS_PER_SECOND && tryAdmit(); admittedCount++) {
                submissionSteps.add(step);
            }
            refusedStepCount += admittedCount < offeredRate / STEPS_PER_SECOND ? 1 : 0;
            if (!submissionSteps.isEmpty()) {
                maxAgeSeconds = Math.max(maxAgeSeconds, (step - submissionSteps.element()) / STEPS_PER_SECOND);
            }
        }
    }

    private boolean tryAdmit() {
        if (!isBlocking) {
            return buffer.tryReserve(writer, payloadBytes);
        }
        if (waiter == null) {
            waiter = buffer.addWaiter(writer, payloadBytes);
        } else {
            buffer.serveWaiters();
        }
        boolean isAdmitted = waiter.result().isDone();
        waiter = isAdmitted ? null : waiter;
        return isAdmitted;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writersAreSlowedBeforeTheirAppendsTimeOut(boolean blocking) {
        isBlocking = blocking;

        runLoad(300, OFFERED_RATE, 2500);

        assertThat(maxAgeSeconds).isLessThan(40);
        assertThat(acknowledgedCount).isGreaterThan(299 * 2500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stallsOfAnOverloadedContainerDoNotFillTheBuffer(boolean blocking) {
        isBlocking = blocking;

        for (int round = 0; round < 5; round++) {
            runLoad(30, OFFERED_RATE, 2500);
            runLoad(50, OFFERED_RATE, 0);
        }

        assertThat((long) maxAgeSeconds).isLessThan(REQUEST_TIMEOUT.toSeconds());
    }

    /** The link carries 10 Mbit/s, and the writer could fill the buffer in one step. */
    @Test
    void uploadThroughBlockingAppendsFollowsItsLink() {
        isBlocking = true;
        payloadBytes = 125_000;

        runLoad(300, 1_000_000, 10);

        assertThat(maxAgeSeconds).isLessThan(40);
        assertThat(acknowledgedCount).isGreaterThan(299 * 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stallsOfAHealthyContainerDelayNoAppend(boolean blocking) {
        isBlocking = blocking;

        for (int stallSeconds : new int[] {1, 5, 10, 50}) {
            runLoad(5, OFFERED_RATE, 2 * OFFERED_RATE);
            runLoad(stallSeconds, OFFERED_RATE, 0);
            runLoad(stallSeconds, OFFERED_RATE, 2 * OFFERED_RATE);
        }

        assertThat(refusedStepCount).isZero();
    }

    @Test
    void burstToAHealthyContainerIsNotRefused() {
        runLoad(60, 100, 20_000);
        runLoad(1, 100_000, 20_000);
        runLoad(60, 100, 20_000);

        assertThat(refusedStepCount).isZero();
    }

    /** Only {@code tryAppend} is admitted before the rate of the container is measured. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendsOfABurstDoNotTimeOut(boolean blocking) {
        isBlocking = blocking;

        runLoad(1, 500_000, 2500);
        runLoad(300, 0, 2500);

        verifyNoAppendTimedOut(/* isFailureExpected= */ !blocking);
    }

    /** The stall buffers 750,000 appends, which need 25 s at the earlier rate and 300 s at the lower one. */
    @ParameterizedTest
    @ValueSource(ints = {2 * OFFERED_RATE, 2500})
    void appendsOfAStallDoNotTimeOut(int laterAcknowledgementRate) {
        isBlocking = true;

        runLoad(5, OFFERED_RATE, 2 * OFFERED_RATE);
        runLoad(50, OFFERED_RATE, 0);
        runLoad(300, OFFERED_RATE, laterAcknowledgementRate);

        verifyNoAppendTimedOut(/* isFailureExpected= */ laterAcknowledgementRate < OFFERED_RATE);
    }

    private void verifyNoAppendTimedOut(boolean isFailureExpected) {
        Runnable assertion = () -> assertThat((long) maxAgeSeconds).isLessThan(REQUEST_TIMEOUT.toSeconds());
        if (isFailureExpected) {
            KnownBug.expectFailure("bug-small-appends-time-out-in-buffer", assertion::run);
        } else {
            assertion.run();
        }
    }

    @Test
    void backlogOfOneWriterDoesNotRefuseALightOne() {
        runLoad(60, OFFERED_RATE, 2500);

        assertThat(buffer.tryReserve(writer, payloadBytes)).isFalse();
        assertThat(buffer.tryReserve(buffer.openAccount(0), payloadBytes)).isTrue();
    }
}
