package io.epochstore.core.read.tail;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.TailEvent;
import io.epochstore.core.api.TailListener;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One consumer's subscriptions and its undelivered events. Confined to the container's executor. */
public final class TailSubscriber {
    private final TailListener listener;
    private final NameScope scope;
    private final Map<Long, TailSubscription> subscriptionsById = new LinkedHashMap<>();
    private List<TailEvent> pendingEvents = new ArrayList<>();

    public TailSubscriber(TailListener listener, NameScope scope) {
        this.listener = listener;
        this.scope = scope;
    }

    NameScope getScope() {
        return scope;
    }

    /** Reports at once that the subscription {@code subscriptionId} could not start. */
    public void rejectSubscription(long subscriptionId, ContainerException failure) {
        addEvent(toEvent(subscriptionId, failure));
        flushEvents();
    }

    static TailEvent toEvent(long subscriptionId, ContainerException failure) {
        return new TailEvent.Failed(
                subscriptionId, failure.getCode(), String.valueOf(failure.getMessage()), failure.getOffset());
    }

    Map<Long, TailSubscription> getSubscriptionsById() {
        return subscriptionsById;
    }

    boolean isReady() {
        return listener.isReady();
    }

    void addEvent(TailEvent event) {
        pendingEvents.add(event);
    }

    void flushEvents() {
        if (!pendingEvents.isEmpty()) {
            List<TailEvent> events = pendingEvents;
            pendingEvents = new ArrayList<>();
            listener.onEvents(events);
        }
    }
}
