package io.epochstore.client.flow;

import static io.epochstore.protocol.ProtocolLimits.MAX_APPEND_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.flow.AppendBuffer.Account;
import io.epochstore.client.flow.AppendBuffer.Waiter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class AppendBufferTest {
    /** With its overhead, an append of this size is a thousandth of the buffer. */
    private static final int SMALL_BYTES = 800;

    private final AppendBuffer buffer = new AppendBuffer(1_000_000, Duration.ofMinutes(2), () -> 0);
    private final Account backlogged = buffer.openAccount(0);
    private final Account neighbor = buffer.openAccount(0);

    @Test
    void blockedBacklogDoesNotRefuseAnotherWriterOfItsContainer() {
        assertThat(fillBuffer(backlogged)).isEqualTo(500);
        Waiter waiter = buffer.addWaiter(backlogged, SMALL_BYTES);

        assertThat(fillBuffer(neighbor)).isGreaterThan(150);
        assertThat(waiter.result()).isNotDone();
    }

    @Test
    void sharesOfTwoBacklogsConverge() {
        int firstCount = fillBuffer(backlogged);
        int secondCount = 0;
        for (int round = 0; round < 500; round++) {
            buffer.release(backlogged, SMALL_BYTES);
            firstCount += fillBuffer(backlogged) - 1;
            secondCount += fillBuffer(neighbor);
        }

        assertThat(secondCount).isBetween(firstCount - 2, firstCount + 2);
    }

    @Test
    void largestAppendNeitherWaitsForSmallOnesNorRefusesThem() {
        Account otherContainer = buffer.openAccount(1);
        assertThat(fillBuffer(backlogged)).isPositive();

        assertThat(buffer.tryReserve(neighbor, MAX_APPEND_BYTES)).isTrue();
        assertThat(buffer.tryReserve(otherContainer, SMALL_BYTES)).isTrue();
        assertThat(buffer.tryReserve(buffer.openAccount(0), SMALL_BYTES)).isTrue();
    }

    @Test
    void callersOfOversizedAppendsReturnOneAtATimeInRotation() {
        Account otherContainer = buffer.openAccount(1);
        assertThat(buffer.tryReserve(backlogged, MAX_APPEND_BYTES)).isTrue();
        Waiter sameContainerWaiter = buffer.addWaiter(neighbor, MAX_APPEND_BYTES);
        Waiter otherContainerWaiter = buffer.addWaiter(otherContainer, MAX_APPEND_BYTES);
        assertThat(otherContainerWaiter.returnable()).isNotDone();

        buffer.release(backlogged, MAX_APPEND_BYTES);

        assertThat(otherContainerWaiter.returnable()).isCompletedWithValue(true);
        assertThat(sameContainerWaiter.returnable()).isNotDone();
        assertThat(buffer.close()).isNotDone();
        buffer.release(otherContainer, MAX_APPEND_BYTES);
        assertThat(sameContainerWaiter.returnable()).isCompletedWithValue(true);
        assertThat(buffer.close()).isNotDone();
        buffer.release(neighbor, MAX_APPEND_BYTES);
        assertThat(buffer.close()).isDone();
    }

    @Test
    void backlogOfOversizedAppendsDoesNotRefuseSmallOnes() {
        assertThat(buffer.tryReserve(backlogged, MAX_APPEND_BYTES)).isTrue();
        assertThat(buffer.addWaiter(backlogged, MAX_APPEND_BYTES).result()).isNotDone();

        assertThat(buffer.tryReserve(neighbor, SMALL_BYTES)).isTrue();
    }

    @Test
    void unacknowledgedOversizedAppendDoesNotBlockThatOfAnotherContainer() {
        assertThat(buffer.tryReserve(backlogged, MAX_APPEND_BYTES)).isTrue();

        Waiter waiter = buffer.addWaiter(buffer.openAccount(1), MAX_APPEND_BYTES);

        assertThat(waiter.result()).isCompletedWithValue(true);
        buffer.release(waiter.writer(), MAX_APPEND_BYTES);
        assertThat(waiter.returnable()).isCompletedWithValue(true);
    }

    @Test
    void interruptedCallerLeavesOnlyOneOversizedAppendBehind() {
        assertThat(buffer.tryReserve(backlogged, MAX_APPEND_BYTES)).isTrue();
        Waiter interrupted = buffer.addWaiter(buffer.openAccount(1), MAX_APPEND_BYTES);
        interrupted.returnable().complete(false);

        Waiter next = buffer.addWaiter(buffer.openAccount(2), MAX_APPEND_BYTES);

        assertThat(next.result()).isNotDone();
        assertThat(buffer.tryReserve(buffer.openAccount(3), MAX_APPEND_BYTES)).isFalse();
        buffer.release(interrupted.writer(), MAX_APPEND_BYTES);
        assertThat(next.result()).isCompletedWithValue(true);
    }

    private int fillBuffer(Account writer) {
        int appendCount = 0;
        while (buffer.tryReserve(writer, SMALL_BYTES)) {
            appendCount++;
        }
        return appendCount;
    }
}
