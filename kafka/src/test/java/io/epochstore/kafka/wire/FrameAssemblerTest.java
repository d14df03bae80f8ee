package io.epochstore.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.server.memory.EvictingBudget;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameAssemblerTest {
    private long nowNanos;
    private final EvictingBudget budget = new EvictingBudget(
            "requests", MemoryBudget.createStandalone(192 << 20), Duration.ofSeconds(1), () -> nowNanos);
    private final List<FrameAssembler> assemblers = new ArrayList<>();

    @BeforeEach
    void fillBudgetWithIncompleteFrames() {
        do {
            startFrame(8_000_000);
        } while (!assemblers.getLast().isAwaitingMemory());
        assertThat(assemblers).hasSizeGreaterThan(15);
    }

    @AfterEach
    void closeAssemblers() {
        assemblers.forEach(FrameAssembler::close);
    }

    @Test
    void incompleteFramesLeaveRoomForAFastAppendOfTheLargestSize() {
        assertThat(openAccount().tryReserve(ProtocolLimits.MAX_MESSAGE_BYTES)).isTrue();
    }

    @Test
    void inputOfSpeedTestsLeavesThatRoom() {
        int chargeCount = 0;
        while (openAccount().tryChargeForSpeedTest(32 << 10, FrameAssembler.MIN_SPEED_TESTED_FRAME_BYTES)) {
            chargeCount++;
        }

        assertThat(chargeCount).isPositive();
        startFrame(900_000);
        assertThat(assemblers.getLast().isAwaitingMemory()).isFalse();
        assertThat(openAccount().tryReserve(ProtocolLimits.MAX_MESSAGE_BYTES)).isTrue();
    }

    @Test
    void inputOfSpeedTestsTakesAtMostASixteenthOfAnEmptyBudget() {
        closeAssemblers();
        long chargedBytes = 0;
        while (openAccount().tryChargeForSpeedTest(32 << 10, FrameAssembler.MIN_SPEED_TESTED_FRAME_BYTES)) {
            chargedBytes += 32 << 10;
        }

        assertThat(chargedBytes).isEqualTo(12 << 20);
    }

    @ParameterizedTest
    @CsvSource({"300, false", "301, true"})
    void onlyAFastFrameUsesThatRoom(long delayMillis, boolean isExpectedToWait) {
        startFrame(15_000_000);
        FrameAssembler assembler = assemblers.getLast();
        assertThat(assembler.isSpeedTestRunning()).isTrue();

        nowNanos += Duration.ofMillis(delayMillis).toNanos();
        assembler.addInput(Unpooled.buffer().writeZero(512 << 10));

        assertThat(assembler.pollFrame()).isNull();
        assertThat(assembler.isAwaitingMemory()).isEqualTo(isExpectedToWait);
        assertThat(assembler.isSpeedTestRunning()).isFalse();
    }

    private void startFrame(int sizeBytes) {
        var memory = new ChargedMemory(ByteBufAllocator.DEFAULT, openAccount());
        var assembler = new FrameAssembler(_ -> memory);
        assemblers.add(assembler);
        assembler.addInput(Unpooled.buffer()
                .writeInt(sizeBytes)
                .writeShort(ApiKeys.PRODUCE.id)
                .writeShort(9)
                .writeInt(0));
        assertThat(assembler.pollFrame()).isNull();
    }

    private EvictingBudget.Account openAccount() {
        return budget.openAccount("tenant", MemoryBudget.Urgency.CONTROL, () -> {});
    }
}
