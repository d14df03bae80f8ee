package io.epochstore.core.simulation;

/** The bytes that a client has removed are readable for the whole grace period. {@link AcknowledgedAppendsAreDurable} compares them. */
final class RemovalsStayRecoverable implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (History.RecoveryRefused refusal : history.getEvents(History.RecoveryRefused.class)) {
            require(
                    refusal.span().endMillis() >= refusal.retainedMillis() + refusal.graceMillis(),
                    "a grace period ended early: %s",
                    refusal);
        }
    }
}
