package io.epochstore.server.rpc.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SendAccountTest {
    @Test
    void unsentDataOfManyStalledStreamsIsBounded() {
        var budget = MemoryBudget.createStandalone(1000);
        List<SendAccount> accounts =
                Stream.generate(() -> new SendAccount(budget)).limit(100).toList();
        accounts.forEach(account -> IntStream.range(0, 20).forEach(_ -> account.tryCharge(100)));

        assertThat(budget.getUsedBytes()).isEqualTo(1500);
        assertThat(accounts.get(1).getUnsentBytes()).isEqualTo(100);
        accounts.forEach(SendAccount::releaseAll);
        assertThat(budget.getUsedBytes()).isZero();
    }
}
