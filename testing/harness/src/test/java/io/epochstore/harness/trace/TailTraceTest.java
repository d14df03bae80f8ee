package io.epochstore.harness.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TailTraceTest {
    private final TraceFixture fixture = new TraceFixture();
    private final TailTrace tail = new TailTrace(fixture.trace, fixture.violations);
    private final byte[] payload = fixture.segment.createPayload(new Append(1, 1, 100, 0));

    @Test
    void acceptsBytesThatPrecedeTheirAcknowledgement() {
        deliverRange(0, 40, 5);
        deliverRange(40, 100, 6);
        fixture.acknowledgeAppend(1, 1, 0);
        List<Long> deliveryTimes = new ArrayList<>();
        tail.forEachDelivery((_, timeMicros) -> deliveryTimes.add(timeMicros));

        assertThat(findViolations()).isEmpty();
        assertThat(fixture.trace.getVerifiedBytes()).isEqualTo(100);
        assertThat(deliveryTimes).containsExactly(6L);
    }

    @Test
    void reportsBytesThatASuccessorReplaced() {
        deliverRange(0, 100, 5);
        fixture.acknowledgeAppend(2, 1, 0);

        assertThat(findViolations()).containsExactly(ViolationKind.WRONG_BYTES);
    }

    @Test
    void reportsBytesThatWereNeverAcknowledged() {
        deliverRange(0, 100, 5);

        assertThat(findViolations()).containsExactly(ViolationKind.STRAY_BYTES);
    }

    @Test
    void identifiesPartOfAnUnresolvedAppend() {
        fixture.sendAppend(1, 1);
        deliverRange(0, 60, 5);

        assertThat(findViolations()).containsExactly(ViolationKind.REQUEST_FAILED);
    }

    @Test
    void reportsBytesThatMatchNoUnresolvedAppend() {
        fixture.sendAppend(2, 1);
        deliverRange(0, 100, 5);

        assertThat(findViolations()).containsOnly(ViolationKind.REQUEST_FAILED, ViolationKind.STRAY_BYTES);
    }

    @Test
    void reportsSkippedBytes() {
        fixture.acknowledgeAppend(1, 1, 0);
        deliverRange(1, 100, 5);

        assertThat(findViolations()).containsExactly(ViolationKind.TAIL_DISCONTINUITY);
    }

    @Test
    void reportsASubscriptionThatStopsEarly() {
        fixture.acknowledgeAppend(1, 1, 0);
        deliverRange(0, 99, 5);

        assertThat(findViolations()).containsExactly(ViolationKind.TAIL_DISCONTINUITY);
    }

    private void deliverRange(int start, int end, long timeMicros) {
        tail.recordDelivery(start, ByteBuffer.wrap(payload, start, end - start), timeMicros);
        tail.checkDeliveries();
    }

    private Set<ViolationKind> findViolations() {
        tail.checkCompleteness();
        return fixture.findViolations();
    }
}
