package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ElectionTest extends ControllerFixture {
    @Test
    void dampingDelaysElectionAndOutlastsIt() {
        startDamping(Stall.SILENCE);
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(10)).isFalse();

        registrations.remove(1L);
        assertThat(mayClaimWithinSeconds(0)).isTrue();
        runStep();
        assertThat(causesFailover(Stall.SILENCE, 2, 1)).isFalse();
    }

    @Test
    void silentControllerIsNotReplacedDirectlyAfterItsClaimOrFromMinority() {
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(1)).isFalse();
        assertThat(mayClaimWithinSeconds(1)).isTrue();

        failures.put(2L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(10)).isFalse();
    }

    @Test
    void congestedMemberReplacesSilentControllerOnlyAfterDelay() {
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.SILENT);
        storeHealths.put(3L, StoreHealth.SUSPECT);

        assertThat(mayClaimWithinSeconds(14)).isFalse();
        assertThat(mayClaimWithinSeconds(1)).isTrue();
    }

    @Test
    void firstHealthySuccessorClaimsWithoutDelay() {
        assertThat(Election.mayClaim(createView(), 2, getHealth(1), true)).isFalse();
        assertThat(Election.mayClaim(createView(), 2, PeerHealth.Missing.SILENT, true))
                .isTrue();
        assertThat(Election.getClaimDelayTicks(createView(), 3, this::getHealth))
                .isOne();

        failures.put(2L, PeerHealth.Missing.SILENT);
        assertThat(Election.getClaimDelayTicks(createView(), 3, this::getHealth))
                .isZero();
    }

    @Test
    void partitionedMemberDoesNotReplaceController() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        runStep();

        assertThat(Election.mayClaim(createView(), 2, PeerHealth.Missing.SILENT, true))
                .isFalse();
    }

    private boolean mayClaimWithinSeconds(int seconds) {
        controller.observeCluster(createView(), this::getHealth, nowNanos);
        nowNanos += Duration.ofSeconds(seconds).toNanos();
        return controller.mayClaim(createView(), this::getHealth, nowNanos);
    }
}
