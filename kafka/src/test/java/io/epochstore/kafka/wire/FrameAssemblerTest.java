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
import org.junit.jupiter.api.Test;

class FrameAssemblerTest {
    private final EvictingBudget budget =
            new EvictingBudget("requests", MemoryBudget.createStandalone(192 << 20), Duration.ofSeconds(1), () -> 0);

    @Test
    void incompleteFramesLeaveRoomForAFastAppendOfTheLargestSize() {
        List<FrameAssembler> assemblers = new ArrayList<>();
        do {
            var memory = new ChargedMemory(ByteBufAllocator.DEFAULT, openAccount());
            assemblers.add(new FrameAssembler(_ -> memory));
            assemblers
                    .getLast()
                    .addInput(Unpooled.buffer()
                            .writeInt(8_000_000)
                            .writeShort(ApiKeys.PRODUCE.id)
                            .writeShort(9)
                            .writeInt(0));
            assertThat(assemblers.getLast().pollFrame()).isNull();
        } while (!assemblers.getLast().isAwaitingMemory());

        boolean isReserved = openAccount().tryReserve(ProtocolLimits.MAX_MESSAGE_BYTES);
        assemblers.forEach(FrameAssembler::close);

        assertThat(isReserved).isTrue();
        assertThat(assemblers).hasSizeGreaterThan(15);
    }

    private EvictingBudget.Account openAccount() {
        return budget.openAccount("tenant", MemoryBudget.Urgency.CONTROL, () -> {});
    }
}
