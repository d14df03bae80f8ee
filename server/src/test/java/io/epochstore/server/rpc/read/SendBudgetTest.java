package io.epochstore.server.rpc.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.epochstore.core.api.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SendBudgetTest {
    private final MemoryBudget memory = MemoryBudget.createStandalone(1000);
    private final List<String> resetStreams = new ArrayList<>();
    private long nowNanos;
    private final SendBudget budget = new SendBudget(memory, 500, new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void unsentDataOfManyStalledStreamsIsBounded() {
        List<SendBudget.Account> accounts =
                Stream.generate(() -> openAccount("stalled")).limit(100).toList();

        accounts.forEach(account -> IntStream.range(0, 20).forEach(_ -> account.tryCharge(100)));

        assertThat(memory.getUsedBytes()).isEqualTo(1500);
        assertThat(accounts.get(1).getUnsentBytes()).isEqualTo(100);
        accounts.forEach(SendBudget.Account::releaseAll);
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void refusalResetsOnlyStreamsWithoutRecentProgress() {
        SendBudget.Account idle = openAccount("idle");
        SendBudget.Account slow = openAccount("slow");
        SendBudget.Account stalled = openAccount("stalled");
        SendBudget.Account waiting = openAccount("waiting");
        assertThat(idle.tryCharge(1)).isTrue();
        idle.releaseAll();
        assertThat(slow.tryCharge(750)).isTrue();
        assertThat(stalled.tryCharge(750)).isTrue();

        nowNanos += SendBudget.STALL_TIMEOUT.toNanos() - 1;
        slow.recordProgress();
        assertThat(waiting.tryCharge(100)).isFalse();
        assertThat(resetStreams).isEmpty();

        nowNanos++;
        assertThat(waiting.tryCharge(100)).isFalse();
        assertThat(resetStreams).containsExactly("stalled");
        stalled.releaseAll();
        assertThat(waiting.tryCharge(100)).isTrue();
    }

    private SendBudget.Account openAccount(String streamName) {
        return budget.openAccount(() -> resetStreams.add(streamName));
    }
}
