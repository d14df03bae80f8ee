package io.epochstore.core.simulation;

/** Conditions and scans see exactly the attribute updates of the applied appends, each once and in order. */
final class AttributesFollowAppends implements Invariant {
    @Override
    public void checkHistory(History history) {
        var differences = history.getEvents(History.AttributesDiffered.class);
        require(differences.isEmpty(), "%s", differences);
    }
}
