package io.epochstore.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryBudget.Urgency;
import io.epochstore.server.memory.EvictingBudget.Account;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large accounts can use 7,168 of the 8,192 bytes, and an account of up to 32 bytes is small. */
class EvictingBudgetTest {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

    private final MemoryBudget memory = MemoryBudget.createStandalone(8192);
    private final List<String> evictedNames = new ArrayList<>();
    private long nowNanos;
    private EvictingBudget budget = new EvictingBudget("test", memory, STALL_TIMEOUT, () -> nowNanos);

    @Test
    void evictsOnlyTheLargestStalledAccount() {
        openAccount("small", 500);
        Account stalled = openAccount("stalled", 2000);
        Account active = openAccount("active", 4600);
        Account waiting = openAccount("waiting", 0);

        nowNanos += STALL_TIMEOUT.toNanos() - 1;
        active.recordTransfer(200);
        assertThat(waiting.tryCharge(1000)).isFalse();
        assertThat(evictedNames).isEmpty();

        nowNanos++;
        assertThat(waiting.tryCharge(1000)).isTrue();
        assertThat(evictedNames).containsExactly("stalled");
        assertThat(stalled.tryCharge(1)).isFalse();
        stalled.release(2000);
        assertThat(memory.getUsedBytes()).isEqualTo(6100);
    }

    @Test
    void manySmallAccountsOfOneTenantLeaveRoomForAnother() {
        int accountCount = 0;
        while (openAccount("heavy", 0).tryCharge(32)) {
            accountCount++;
        }

        assertThat(accountCount).isEqualTo(252);
        assertThat(openAccount("light", 0).tryCharge(32)).isTrue();
    }

    @Test
    void uploadsThatShareASaturatedLinkAreNotEvicted() {
        List<Account> uploads = IntStream.range(0, 10)
                .mapToObj(index -> openAccount("upload" + index, 700))
                .toList();
        // The link carries 1/40 of the budget in each stall timeout, as 100 Mbit/s does for a default node's requests.
        for (int step = 0; step < 10; step++) {
            nowNanos += STALL_TIMEOUT.toNanos() / 10;
            uploads.forEach(upload -> upload.recordTransfer(2));
        }

        openAccount("next", 0).tryCharge(700);

        assertThat(evictedNames).isEmpty();
    }

    @Test
    void suspendedTransferIsNotStalledUntilATimeoutAfterItResumes() {
        Account active = openAccount("active", 7000);
        Account suspended = openAccount("suspended", 100);
        Account reserving = openAccount("reserving", 0);
        suspended.setWaiting(true);
        nowNanos += STALL_TIMEOUT.toNanos();
        active.recordTransfer(1000);

        assertThat(reserving.tryReserve(700)).isFalse();
        suspended.setWaiting(false);
        assertThat(reserving.tryReserve(700)).isFalse();
        assertThat(evictedNames).isEmpty();

        nowNanos += STALL_TIMEOUT.toNanos();
        active.recordTransfer(1000);
        var _ = reserving.tryReserve(700);
        assertThat(evictedNames).containsExactly("suspended");
    }

    @Test
    void waitingReservationsDoNotEvictEachOther() {
        Account active = openAccount("active", 7000);
        Account first = openAccount("first", 100);
        Account second = openAccount("second", 10);
        assertThat(first.tryReserve(700)).isFalse();
        nowNanos += STALL_TIMEOUT.toNanos();
        active.recordTransfer(1000);

        assertThat(second.tryReserve(700)).isFalse();
        active.release(700);
        assertThat(first.tryReserve(700)).isTrue();
        assertThat(second.tryReserve(700)).isFalse();
        assertThat(evictedNames).isEmpty();

        nowNanos += STALL_TIMEOUT.toNanos();
        active.recordTransfer(1000);
        first.recordTransfer(1);
        assertThat(second.tryReserve(700)).isTrue();
        assertThat(evictedNames).containsExactly("first");
    }

    @Test
    void waitingReservationsThatFillTheBudgetDoNotDeadlock() {
        Account first = openAccount("first", 3500);
        Account second = openAccount("second", 3500);
        assertThat(first.tryReserve(700)).isFalse();
        assertThat(second.tryReserve(700)).isFalse();
        nowNanos += STALL_TIMEOUT.toNanos();

        assertThat(second.tryReserve(700)).isTrue();
        assertThat(evictedNames).containsExactly("first");
    }

    @Test
    void singleBytesAreNoProgress() {
        Account slow = openAccount("slow", 7000);
        for (int step = 0; step < 10; step++) {
            nowNanos += STALL_TIMEOUT.toNanos() / 10;
            slow.recordTransfer(1);
            assertThat(slow.tryCharge(1)).isTrue();
        }

        openAccount("next", 1000);

        assertThat(evictedNames).containsExactly("slow");
    }

    @Test
    void smallAccountsUseTheReserveUpToTheCapacity() {
        assertThat(openAccount("large", 7168).tryCharge(1)).isFalse();
        for (int index = 0; index < 32; index++) {
            openAccount("small" + index, 32);
        }

        assertThat(openAccount("next", 0).tryCharge(1)).isFalse();
        assertThat(evictedNames).isEmpty();
    }

    @Test
    void spareChargesEvictNothingAndLeaveAThirdFree() {
        openAccount("stalled", 5000);
        nowNanos += STALL_TIMEOUT.toNanos();
        Account backlogged = openAccount("backlogged", 0);

        assertThat(backlogged.tryChargeSpare(461)).isTrue();
        assertThat(backlogged.tryChargeSpare(1)).isFalse();
        assertThat(evictedNames).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 1000})
    void idleAccountsOfOneTenantDoNotExcludeTheUnevictableChargesOfAnother(int accountBytes) {
        while (openAccount("heavy", 0).tryCharge(accountBytes)) {}
        assertThat(memory.getUsedBytes()).isGreaterThan(8192 * 4 / 5);
        while (budget.tryChargeUnevictable("heavy", 8, 8)) {}

        assertThat(budget.tryChargeUnevictable("light", 8, 8)).isTrue();
        assertThat(evictedNames).isEmpty();
    }

    @Test
    void unevictableChargesLeaveRoomForLargeAccounts() {
        int tenantCount = 0;
        while (budget.tryChargeUnevictable("tenant " + tenantCount, 8, 8)) {
            tenantCount++;
        }
        assertThat(memory.getUsedBytes()).isBetween(8192L * 3 / 4, 8192L * 4 / 5);

        IntStream.range(0, tenantCount).forEach(index -> budget.releaseUnevictable("tenant " + index, 8));
        openAccount("large", 7000);
        assertThat(budget.tryChargeUnevictable("light", 8, 8)).isTrue();
    }

    @Test
    void idleTimeWithoutAChargeIsNoStall() {
        Account idle = openAccount("idle", 1);
        idle.releaseAll();
        nowNanos += STALL_TIMEOUT.toNanos();
        assertThat(idle.tryCharge(7000)).isTrue();

        assertThat(openAccount("next", 0).tryCharge(1000)).isFalse();
    }

    @Test
    void withoutTimeoutTheLargestAccountIsRefusedOrEvicted() {
        budget = new EvictingBudget("test", memory, Duration.ZERO, () -> nowNanos);
        Account smaller = openAccount("smaller", 2000);

        assertThat(openAccount("largest", 5000).tryCharge(500)).isFalse();
        assertThat(evictedNames).isEmpty();
        assertThat(smaller.tryCharge(500)).isTrue();
        assertThat(evictedNames).containsExactly("largest");
    }

    @Test
    void evictsTheOldestOfSimilarAccounts() {
        budget = new EvictingBudget("test", memory, Duration.ZERO, () -> nowNanos);
        openAccount("oldest", 3500);

        assertThat(openAccount("newest", 3600).tryCharge(100)).isTrue();
        assertThat(evictedNames).containsExactly("oldest");
    }

    @Test
    void evictedBytesCountUntilTheirOwnerReleasesThem() {
        budget = new EvictingBudget("test", memory, STALL_TIMEOUT, () -> nowNanos, /* countsEvictedBytes= */ true);
        Account first = openAccount("first", 3500);
        openAccount("second", 3500);
        nowNanos += STALL_TIMEOUT.toNanos();
        Account next = openAccount("next", 1192);

        assertThat(next.tryCharge(1)).isFalse();
        first.release(100);
        assertThat(next.tryCharge(100)).isTrue();
        assertThat(next.tryCharge(1)).isFalse();
        first.close();

        assertThat(next.tryCharge(2000)).isTrue();
        assertThat(evictedNames).containsExactly("first");
    }

    @CanIgnoreReturnValue
    private Account openAccount(String name, long chargedBytes) {
        Account account = budget.openAccount(name, Urgency.CONTROL, () -> evictedNames.add(name));
        assertThat(account.tryCharge(chargedBytes)).isTrue();
        return account;
    }
}
