package io.epochstore.core.read.tail;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.TailListener;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** One consumer's subscriptions in one container. Confined to the container's executor. */
public final class TailSubscriber<K> {
    final TailListener<K> listener;
    final NameScope scope;
    final String tenant;
    final Map<K, TailSubscription<K>> subscriptionsByKey = new LinkedHashMap<>();

    /** The subscriptions that are behind and wait for {@link io.epochstore.core.api.TailSession#resume}. */
    final Set<TailSubscription<?>> awaitingResume = new LinkedHashSet<>();

    /** Whether the listener has received an event since its last flush. */
    boolean needsFlush;

    long nextReservationSerial;

    public TailSubscriber(TailListener<K> listener, NameScope scope, String tenant) {
        this.listener = listener;
        this.scope = scope;
        this.tenant = tenant;
    }

    /** Thread-safe. */
    public String getTenant() {
        return tenant;
    }

    /** Reports at once that the subscription {@code key} could not start. */
    public void rejectSubscription(K key, ContainerException failure) {
        listener.onFailure(key, failure);
        listener.flush();
    }
}
