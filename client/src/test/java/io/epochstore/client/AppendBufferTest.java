package io.epochstore.client;

import static io.epochstore.protocol.ProtocolLimits.MAX_APPEND_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.AppendBuffer.Account;
import io.epochstore.client.AppendBuffer.Waiter;
import io.epochstore.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

final class AppendBufferTest {
    /** With its overhead, an append of this size is a thousandth of the buffer. */
    private static final int SMALL_BYTES = 800;

    private final AppendBuffer buffer = new AppendBuffer(1_000_000);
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
    void oversizedAppendsAreAcceptedOneAtATimeInRotation() {
        Account otherContainer = buffer.openAccount(1);
        assertThat(buffer.tryReserve(backlogged, MAX_APPEND_BYTES)).isTrue();
        Waiter sameContainerWaiter = buffer.addWaiter(neighbor, MAX_APPEND_BYTES);
        Waiter otherContainerWaiter = buffer.addWaiter(otherContainer, MAX_APPEND_BYTES);
        assertThat(otherContainerWaiter.result()).isNotDone();

        buffer.release(backlogged, MAX_APPEND_BYTES);

        assertThat(otherContainerWaiter.result()).isCompletedWithValue(true);
        assertThat(sameContainerWaiter.result()).isNotDone();
        assertThat(buffer.close()).isNotDone();
        buffer.release(otherContainer, MAX_APPEND_BYTES);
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

        KnownBug.expectFailure(
                "bug-oversized-append-blocks-others",
                () -> assertThat(waiter.result()).isCompletedWithValue(true));
    }

    private int fillBuffer(Account writer) {
        int appendCount = 0;
        while (buffer.tryReserve(writer, SMALL_BYTES)) {
            appendCount++;
        }
        return appendCount;
    }
}
