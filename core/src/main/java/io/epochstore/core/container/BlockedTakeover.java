package io.epochstore.core.container;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Damage;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.state.epoch.DamageRegistry;
import java.time.Duration;
import java.util.List;

/**
 * The damaged object that prevents a takeover.
 *
 * @param startNanos when the first of the consecutive attempts failed
 */
record BlockedTakeover(CorruptObjectException failure, long startNanos) {
    Damage toDamage() {
        return new Damage(
                List.of(new Damage.DamagedObject(
                        failure.getKey(), String.valueOf(failure.getMessage()), /* metadata= */ true)),
                List.of());
    }

    ContainerException toQueryError() {
        return DamageRegistry.toQueryError(failure);
    }

    ContainerException toMutationError(long nowNanos) {
        return DamageRegistry.toMutationError(failure, Duration.ofNanos(nowNanos - startNanos));
    }
}
